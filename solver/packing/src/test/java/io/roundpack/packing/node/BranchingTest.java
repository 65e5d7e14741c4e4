package io.roundpack.packing.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Instance;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Checks by brute force that a split keeps the optimum, and that this check catches four wrong rules. */
class BranchingTest {
    private static final int INSTANCE_COUNT = 3000;

    /** A node with the root types that each of its types stands for. */
    private record Node(PackingNode problem, List<Pattern> members) {}

    private enum Rule {
        CORRECT,
        REGROUP_BY_SIZE {
            @Override
            Node applyTogether(Node node, int first, int second) {
                Node child = super.applyTogether(node, first, second);
                return regroup(
                        child,
                        (type, composite) -> child.problem.getDemand(type, 0) == child.problem.getDemand(composite, 0));
            }
        },
        REGROUP_BY_MEMBERS {
            @Override
            Node applyTogether(Node node, int first, int second) {
                Node child = super.applyTogether(node, first, second);
                return regroup(
                        child, (type, composite) -> child.members.get(type).equals(child.members.get(composite)));
            }
        },
        APART_INSIDE_COMPOSITES {
            @Override
            Node applyApart(Node node, int first, int second) {
                Node child = super.applyApart(node, first, second);
                for (int firstHolder : findHolders(node, first)) {
                    for (int secondHolder : findHolders(node, second)) {
                        child = super.applyApart(child, firstHolder, secondHolder);
                    }
                }
                return child;
            }
        },
        MERGE_ALL_COPIES {
            @Override
            Node applyTogether(Node node, int first, int second) {
                Node child = node;
                while (child.problem.isFeasible(Pattern.of(first, second))) {
                    child = super.applyTogether(child, first, second);
                }
                return child;
            }
        };

        Node applyTogether(Node node, int first, int second) {
            List<Pattern> members = new ArrayList<>(node.members);
            members.add(concatenate(members.get(first), members.get(second)));
            return new Node(node.problem.applyTogether(first, second), members);
        }

        Node applyApart(Node node, int first, int second) {
            return new Node(node.problem.applyApart(first, second), node.members);
        }
    }

    @Test
    void everySplitKeepsTheOptimum() {
        assertThat(findCounterexampleSeed(Rule.CORRECT)).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "CORRECT")
    void plantedRuleLosesTheOptimum(Rule rule) {
        assertThat(findCounterexampleSeed(rule)).isPresent();
    }

    private static OptionalLong findCounterexampleSeed(Rule rule) {
        return LongStream.range(0, INSTANCE_COUNT)
                .filter(seed -> {
                    SeededRandom random = new SeededRandom(seed);
                    Instance instance =
                            RandomInstances.create(seed, 4 + random.nextInt(4), 1, 6 + random.nextInt(5), 3);
                    PackingNode root = new RootTypes(instance).getNode();
                    List<Pattern> members = IntStream.range(0, root.getTypeCount())
                            .mapToObj(Pattern::of)
                            .toList();
                    return !keepsOptimum(new Node(root, members), rule, random);
                })
                .findFirst();
    }

    /** Splits on random pairs down to the leaves. */
    private static boolean keepsOptimum(Node node, Rule rule, SeededRandom random) {
        List<Pattern> pairs = IntStream.range(0, node.problem.getTypeCount())
                .boxed()
                .flatMap(second -> IntStream.rangeClosed(0, second).mapToObj(first -> Pattern.of(first, second)))
                .filter(node.problem::isFeasible)
                .toList();
        if (pairs.isEmpty()) {
            return computeOptimum(node) == node.problem.countItems();
        }
        Pattern pair = pairs.get(random.nextInt(pairs.size()));
        Node together = rule.applyTogether(node, pair.getType(0), pair.getType(1));
        Node apart = rule.applyApart(node, pair.getType(0), pair.getType(1));
        return computeOptimum(node) == Math.min(computeOptimum(together), computeOptimum(apart))
                && keepsOptimum(together, rule, random)
                && keepsOptimum(apart, rule, random);
    }

    /** Turns the newest composite into one more copy of an equivalent type. */
    private static Node regroup(Node node, BiPredicate<Integer, Integer> isEquivalent) {
        int[] counts = node.problem.copyCounts();
        int composite = counts.length - 1;
        int target = IntStream.rangeClosed(0, composite)
                .filter(type -> isEquivalent.test(type, composite))
                .min()
                .orElseThrow();
        counts[composite]--;
        counts[target]++;
        return new Node(
                node.problem.selectTypes(IntStream.rangeClosed(0, composite).toArray(), counts), node.members);
    }

    private static int[] findHolders(Node node, int rootType) {
        return IntStream.range(0, node.members.size())
                .filter(type -> IntStream.of(node.members.get(type).toArray()).anyMatch(member -> member == rootType))
                .toArray();
    }

    private static int computeOptimum(Node node) {
        int[] items = IntStream.range(0, node.problem.getTypeCount())
                .flatMap(type -> IntStream.range(0, node.problem.getCount(type)).map(copy -> type))
                .toArray();
        return countMinHosts(node.problem, items, 0, List.of());
    }

    private static int countMinHosts(PackingNode problem, int[] items, int index, List<Pattern> hosts) {
        if (index == items.length) {
            return hosts.size();
        }
        int minHostCount = Integer.MAX_VALUE;
        for (int host = 0; host <= hosts.size(); host++) {
            List<Pattern> extended = new ArrayList<>(hosts);
            Pattern pattern =
                    concatenate(host < hosts.size() ? extended.remove(host) : Pattern.of(), Pattern.of(items[index]));
            if (problem.isFeasible(pattern)) {
                extended.add(pattern);
                minHostCount = Math.min(minHostCount, countMinHosts(problem, items, index + 1, extended));
            }
        }
        return minHostCount;
    }

    private static Pattern concatenate(Pattern first, Pattern second) {
        return Pattern.of(IntStream.concat(IntStream.of(first.toArray()), IntStream.of(second.toArray()))
                .toArray());
    }
}
