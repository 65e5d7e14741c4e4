package io.roundpack.model.schema;

import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.base.Enums;
import com.google.common.collect.ImmutableMap;
import io.roundpack.model.BadInputException;
import java.util.Locale;

/** What a resource measures. A stopped VM uses only {@link #STORAGE}. */
public enum ResourceKind {
    CPU,
    /** What a live migration copies. */
    MEMORY,
    STORAGE,
    /** Any other resource that only a running VM uses. */
    RUNTIME;

    /** The resources that need no declaration. */
    public static final ImmutableMap<String, ResourceKind> CANONICAL_KINDS = ImmutableMap.of(
            "cpu", CPU, "memory", MEMORY, "disk", STORAGE, "iops", RUNTIME, "network", RUNTIME, "gpu", RUNTIME, "pods",
            RUNTIME);

    public static ResourceKind parseKind(String text) {
        return Enums.getIfPresent(ResourceKind.class, text.toUpperCase(Locale.ROOT))
                .toJavaUtil()
                .orElseThrow(() -> new BadInputException(
                        "the resource kind (" + quoteText(text) + ") must be cpu, memory, storage or runtime."));
    }

    public String formatName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
