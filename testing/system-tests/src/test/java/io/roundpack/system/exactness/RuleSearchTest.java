package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.engine.RoundReport;
import io.roundpack.model.HostAssignment;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Placement;
import io.roundpack.model.RuleRelaxation;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares the relaxation of the failure rules, and whole searches with them, with brute force. */
class RuleSearchTest {
    private static final int MAX_ROUND = 400;
    private static final long BUDGET = 20_000_000;

    enum ItemKind {
        PLAIN,
        STOPPED,
        CONFINED
    }

    private static Instance generateInstance(int seed, ItemKind kind) {
        Random random = new Random(new SplittableRandom(seed).nextLong());
        Instance instance = RandomFailureRules.generateInstance(random);
        return switch (kind) {
            case PLAIN -> instance;
            case STOPPED -> RandomFailureRules.stopItems(instance, random);
            case CONFINED -> RandomFailureRules.confineItems(instance, random);
        };
    }

    @ParameterizedTest
    @EnumSource
    void relaxationHasAPlacementThatIsNoWorseThanTheOptimum(ItemKind kind) {
        int trialCount = 1000;
        int strongerCount = 0;
        for (int seed = 0; seed < trialCount; seed++) {
            Instance instance = generateInstance(seed, kind);
            Instance relaxation = RuleRelaxation.relaxInstance(instance);
            HostAssignment optimum = RuleBruteForce.findOptimum(instance);

            Placement relaxed = RelaxedPlacements.relaxAssignment(instance, relaxation, optimum);

            assertThat(optimum.findViolation(instance)).as("seed %d", seed).isEmpty();
            assertThat(relaxed.findViolation(relaxation)).as("seed %d", seed).isEmpty();
            assertThat(relaxed.computeObjective(relaxation))
                    .as("seed %d", seed)
                    .isLessThanOrEqualTo(optimum.computeObjective(instance));
            if (relaxation.getItemCount() <= 8) {
                strongerCount += BruteForce.computeOptimum(relaxation)
                                > BruteForce.computeOptimum(instance.withoutFailureRules())
                        ? 1
                        : 0;
            }
        }
        assertThat(strongerCount).isGreaterThan(trialCount / 5);
    }

    @ParameterizedTest
    @EnumSource
    void searchEndsWithTheOptimumBetweenItsBoundAndItsIncumbent(ItemKind kind) throws Exception {
        int trialCount = 60;
        int foundCount = 0;
        int provenCount = 0;
        for (int seed = 0; seed < trialCount; seed++) {
            Instance instance = generateInstance(seed, kind);
            int optimum = RuleBruteForce.findOptimum(instance).computeObjective(instance);

            RoundReport last = HostTypeSearchTest.solveAndVerify(
                    PackingRecords.toRecord(instance).toBuilder().setHeuristicsDisabled(seed % 4 == 0),
                    UnaryOperator.identity(),
                    MAX_ROUND,
                    BUDGET);

            assertThat(last.round()).as("seed %d", seed).isLessThan(MAX_ROUND);
            assertThat(optimum).as("seed %d", seed).isBetween(last.lowerBound(), last.incumbentObjective());
            foundCount += last.incumbentObjective() == optimum ? 1 : 0;
            provenCount += last.isOptimal() ? 1 : 0;
        }
        assertThat(foundCount).isEqualTo(trialCount);
        assertThat(provenCount).isGreaterThan(trialCount * 2 / 3);
    }
}
