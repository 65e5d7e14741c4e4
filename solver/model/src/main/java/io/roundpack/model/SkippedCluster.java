package io.roundpack.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of the input that gets no plan, so that its hosts stay as they are.
 *
 * @param error why it is refused; null if it has no VM to plan
 */
public record SkippedCluster(
        String name, List<String> hosts, @Nullable String error) {
    public SkippedCluster {
        hosts = List.copyOf(hosts);
    }

    public boolean isRefused() {
        return error != null;
    }
}
