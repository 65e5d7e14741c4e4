package io.roundpack.runtime;

import com.google.common.hash.Hashing;
import com.google.common.io.Resources;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.migration.MigrationProblem;
import io.roundpack.migration.shards.ShardFunction;
import io.roundpack.packing.PackingProblem;
import io.roundpack.packing.region.ShardTask;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.module.ModuleDescriptor;
import java.util.Map;

/** Binds the generic round engine to the packing problem. */
public final class TaskCode {
    private static final int VERSION_LENGTH = 16;
    private static final String VERSION = computeVersion();

    private static final Map<String, String> RELEASE_BY_VERSION = Map.of(
            "0992e84f2885584b",
            "0.1.0",
            "4f0dca1e6b68c584",
            "0.2.0",
            "076dabd43a53bd21",
            "0.3.0",
            "e30491eb69bd6d78",
            "0.4.0",
            "afb05b735b0196ce",
            "0.5.0",
            "7e4eb2963bc73cdc",
            "0.6.0",
            "f0a95f2f188a5122",
            "0.7.0",
            "85d482f7c1d399b3",
            "0.8.0");

    private TaskCode() {}

    /** Names the build that has {@code codeVersion}, for a message. */
    public static String describeVersion(String codeVersion) {
        String release = RELEASE_BY_VERSION.get(codeVersion);
        return "code version " + codeVersion + (release == null ? "" : " (release " + release + ")");
    }

    /** Returns whether {@code codeVersion} is that of {@code release} or of an earlier one. */
    public static boolean isReleaseUpTo(String codeVersion, String release) {
        String own = RELEASE_BY_VERSION.get(codeVersion);
        return own != null
                && ModuleDescriptor.Version.parse(own).compareTo(ModuleDescriptor.Version.parse(release)) <= 0;
    }

    public static boolean isEarlierRelease(String codeVersion) {
        return RELEASE_BY_VERSION.containsKey(codeVersion);
    }

    /** Returns a hash of all sources and serialization libraries that a task's output depends on. */
    public static String getVersion() {
        return VERSION;
    }

    public static SearchTaskFunction createTaskFunction() {
        return new SearchTaskFunction(
                        VERSION, PackingProblem::parse, VerifierChecks::parseProblem, MigrationProblem::parse)
                .withStandaloneFunctions(ShardTask::runTask, new ShardFunction());
    }

    private static String computeVersion() {
        try {
            // The build writes this resource.
            return Resources.asByteSource(Resources.getResource(TaskCode.class, "task-code.txt"))
                    .hash(Hashing.sha256())
                    .toString()
                    .substring(0, VERSION_LENGTH);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
