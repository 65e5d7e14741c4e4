package io.roundpack.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of the input that gets no plan, so that its hosts stay as they are.
 *
 * @param inventory those of {@code hosts} that --hosts lists
 * @param error why it is refused; null if it has no VM to plan
 */
public record SkippedCluster(
        String name,
        List<String> hosts,
        List<Host> inventory,
        @Nullable String error) {
    public SkippedCluster {
        hosts = List.copyOf(hosts);
        inventory = List.copyOf(inventory);
    }

    public boolean isRefused() {
        return error != null;
    }
}
