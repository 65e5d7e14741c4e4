package io.roundpack.batch.slurm;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The arrays of a job since its last claim. Only those that end without Slurm's interruption show a fault. */
final class UnusedArrays {
    /** This many arrays in a row that end without one claim show that elements cannot start at all. */
    static final int MAX_COUNT = 3;

    private final Set<String> earlierArrayIds = new HashSet<>();
    private final Set<String> interruptedArrayIds = new HashSet<>();
    private Map<ElementId, ElementStatus> elements = Map.of();
    private int submittedCount;

    void recordSubmission() {
        submittedCount++;
    }

    void recordElements(Map<ElementId, ElementStatus> newElements) {
        elements = newElements;
        interruptedArrayIds.addAll(findArrayIds(ElementStatus::isInterrupted));
    }

    /** The claim may precede the first query that lists the array of {@code element}. */
    void recordClaim(ElementId element) {
        earlierArrayIds.add(element.getArrayId());
        resetCount();
    }

    /** Starts a new count, as after a claim. */
    void resetCount() {
        earlierArrayIds.addAll(findArrayIds(status -> true));
        interruptedArrayIds.clear();
        submittedCount = 0;
    }

    /** Under gang scheduling every new array starts suspended, so further ones would only fill the queue. */
    boolean allowsSubmission() {
        return !hasFailed() && findArrayIds(ElementStatus::awaitsContinuation).size() < MAX_COUNT;
    }

    /** Returns whether elements cannot start. The caller must wait until none is active. */
    boolean hasFailed() {
        return submittedCount - interruptedArrayIds.size() >= MAX_COUNT;
    }

    /** Returns the nodes on which an element of these arrays has failed. */
    List<String> listFailedNodes() {
        return elements.entrySet().stream()
                .filter(element -> !earlierArrayIds.contains(element.getKey().getArrayId()))
                .map(Map.Entry::getValue)
                .filter(status -> status.hasFailed() && !status.nodes().isEmpty())
                .map(ElementStatus::nodes)
                .distinct()
                .toList();
    }

    private Set<String> findArrayIds(Predicate<ElementStatus> condition) {
        return elements.entrySet().stream()
                .filter(element -> condition.test(element.getValue()))
                .map(element -> element.getKey().getArrayId())
                .filter(arrayId -> !earlierArrayIds.contains(arrayId))
                .collect(Collectors.toSet());
    }
}
