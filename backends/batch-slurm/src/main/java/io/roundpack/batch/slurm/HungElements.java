package io.roundpack.batch.slurm;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The elements of a job that run without ever claiming an attempt, as on a node with a stale mount. A sound one claims or exits. */
final class HungElements {
    static final Duration CLAIM_TIMEOUT = Duration.ofSeconds(30);

    private record Start(Duration time, String node) {}

    private final NodeFaults nodeFaults;
    private final Set<ElementId> claimingElements = new HashSet<>();
    /** The running elements without a claim, since the first query that has shown them so. */
    private Map<ElementId, Start> startByElement = new HashMap<>();

    HungElements(NodeFaults nodeFaults) {
        this.nodeFaults = nodeFaults;
    }

    void recordElements(Map<ElementId, ElementStatus> elements, Duration now) {
        Map<ElementId, Start> starts = new HashMap<>();
        elements.forEach((element, status) -> {
            if (status.state().equals("RUNNING") && !status.nodes().isEmpty() && !claimingElements.contains(element)) {
                starts.put(element, startByElement.getOrDefault(element, new Start(now, status.nodes())));
            }
        });
        startByElement = starts;
    }

    /** A hung element makes its node a suspect only once one that has started later passes it, since all nodes may be slow. */
    void recordClaim(ElementId element, Duration now) {
        if (claimingElements.add(element)) {
            Start start = startByElement.remove(element);
            listNodes(start == null ? now : start.time()).forEach(nodeFaults::recordHang);
        }
    }

    /** Returns the nodes of the elements that have run for {@link #CLAIM_TIMEOUT} at {@code time}. */
    List<String> listNodes(Duration time) {
        return startByElement.values().stream()
                .filter(start -> time.minus(start.time()).compareTo(CLAIM_TIMEOUT) >= 0)
                .map(Start::node)
                .distinct()
                .sorted()
                .toList();
    }
}
