package io.roundpack.batch.slurm;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.roundpack.store.AtomicFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** The entries of one owner in the backend's directory. Each name has the owner, because users keep files there too. */
record OwnerFiles(Path directory, String owner) {
    private static final String EPOCH_INFIX = "epoch-";
    private static final String OPTIONS_SUFFIX = "accepted-options";

    JobDirectory createJobDirectory() throws IOException {
        return new JobDirectory(Files.createTempDirectory(directory, getPrefix()));
    }

    List<JobDirectory> listJobDirectories() throws IOException {
        return listNumbers(getPrefix()).stream()
                .map(number -> new JobDirectory(resolveEntry(number)))
                .toList();
    }

    /**
     * Returns whether {@code job} was copied from a directory that still has it. Slurm knows both by one name, and the
     * arrays belong to the original.
     */
    boolean isCopy(JobDirectory job) throws IOException {
        for (String epoch : listNumbers(getPrefix() + EPOCH_INFIX)) {
            Optional<Path> original = readDirectory(epoch)
                    .map(path -> path.resolve(job.getJobName()))
                    .filter(Files::exists);
            if (original.isPresent() && !Files.isSameFile(original.get(), job.path())) {
                return true;
            }
        }
        return false;
    }

    /** Returns the directory in which the driver of {@code epoch} ran. */
    private Optional<Path> readDirectory(String epoch) throws IOException {
        Path file = resolveEntry(EPOCH_INFIX + epoch);
        try {
            return Optional.of(directory
                    .getFileSystem()
                    .provider()
                    .getPath(URI.create(new String(Files.readAllBytes(file), UTF_8))));
        } catch (IllegalArgumentException e) {
            // A damaged record must not keep an abandoned array in the queue.
            return Optional.empty();
        }
    }

    /** Records {@code epoch} with the path of the directory, and returns whether it is new. */
    boolean recordEpoch(long epoch) throws IOException {
        return AtomicFiles.createFile(
                resolveEntry(EPOCH_INFIX + epoch),
                ByteString.copyFromUtf8(directory.toRealPath().toUri().toString()));
    }

    boolean hasEpochAbove(long epoch) throws IOException {
        return listNumbers(getPrefix() + EPOCH_INFIX).stream().anyMatch(number -> Long.parseLong(number) > epoch);
    }

    void recordAcceptedOptions(List<String> sbatchOptions) throws IOException {
        if (!hasAcceptedOptions(sbatchOptions)) {
            AtomicFiles.writeFile(resolveEntry(OPTIONS_SUFFIX), formatOptions(sbatchOptions));
        }
    }

    /** Returns whether Slurm has accepted an array with {@code sbatchOptions} from any driver of the owner. */
    boolean hasAcceptedOptions(List<String> sbatchOptions) throws IOException {
        Path file = resolveEntry(OPTIONS_SUFFIX);
        return Files.exists(file)
                && ByteString.copyFrom(Files.readAllBytes(file)).equals(formatOptions(sbatchOptions));
    }

    private static ByteString formatOptions(List<String> sbatchOptions) {
        return ByteString.copyFromUtf8(String.join("\n", sbatchOptions));
    }

    private String getPrefix() {
        return "roundpack-" + owner + "-";
    }

    private Path resolveEntry(String suffix) {
        return directory.resolve(getPrefix() + suffix);
    }

    /** Returns the digits of each entry whose name is {@code prefix} and a number. */
    private List<String> listNumbers(String prefix) throws IOException {
        return MoreFiles.listFiles(directory).stream()
                .map(path -> path.getFileName().toString())
                .filter(Pattern.compile(Pattern.quote(prefix) + "\\d+").asMatchPredicate())
                .map(name -> name.substring(prefix.length()))
                .toList();
    }
}
