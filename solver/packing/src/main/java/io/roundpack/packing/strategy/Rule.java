package io.roundpack.packing.strategy;

import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/** While {@code condition} holds, {@code kind} claims slots in proportion to {@code weight}. Its first such rule applies. */
public record Rule(TaskKind kind, Predicate<PlanningContext> condition, ToDoubleFunction<PlanningContext> weight) {
    public Rule(TaskKind kind, Predicate<PlanningContext> condition, double weight) {
        this(kind, condition, context -> weight);
    }
}
