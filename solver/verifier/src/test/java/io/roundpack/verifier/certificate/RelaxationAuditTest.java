package io.roundpack.verifier.certificate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import io.roundpack.model.BadInputException;
import io.roundpack.model.FailureRules;
import io.roundpack.model.Host;
import io.roundpack.model.HostAssignment;
import io.roundpack.model.InputOptions;
import io.roundpack.model.InputSource;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Placement;
import io.roundpack.model.Resource;
import io.roundpack.model.RuleRelaxation;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.records.packing.ItemRecord;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.verifier.VerificationException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The audit accepts the model's relaxation, and no forged one whose optimum exceeds that of the failure rules. */
class RelaxationAuditTest {
    private static final int HOST_COUNT = 4;
    private static final int VM_COUNT = 3;

    private static Instance generateInstance(Random random) {
        boolean hasEqualSizes = random.nextInt(3) == 0;
        List<Host> hosts = IntStream.range(0, HOST_COUNT)
                .mapToObj(host -> new Host(
                                "h" + host,
                                Host.State.ON,
                                List.of(BigDecimal.valueOf(hasEqualSizes ? 12 : 4 + 4 * random.nextInt(3))))
                        .withLabels(hasEqualSizes || random.nextInt(3) > 0 ? Set.of("fast") : Set.of())
                        .withKeepOn(random.nextInt(8) == 0)
                        .withFailureDomain("rack" + random.nextInt(3)))
                .toList();
        List<Vm> vms = IntStream.range(0, VM_COUNT)
                .mapToObj(vm -> new Vm(
                                "vm" + vm,
                                vm,
                                List.of(1L + random.nextInt(7)),
                                null,
                                random.nextInt(4) == 0 ? List.of("apart") : List.of(),
                                "h" + random.nextInt(HOST_COUNT),
                                random.nextInt(6) == 0)
                        .withHostRules(random.nextInt(3) == 0 ? Set.of("fast") : Set.of(), Set.of())
                        .withSpreadGroups(random.nextInt(3) == 0 ? Set.of("spread") : Set.of()))
                .toList();
        BigDecimal headroom = new BigDecimal(random.nextBoolean() ? "0" : "0.25");
        return new Workload(
                        new InputSource("", InputOptions.NONE.withToleratedFailures(1), List.of()),
                        List.of(new Resource(
                                "cpu", "", BigInteger.ONE, BigDecimal.valueOf(12), BigDecimal.ONE, headroom)),
                        vms,
                        hosts)
                .getInstance();
    }

    private static List<int[]> listAssignments(int itemCount) {
        List<Integer> hosts = IntStream.range(0, HOST_COUNT).boxed().toList();
        return Lists.transform(Lists.cartesianProduct(Collections.nCopies(itemCount, hosts)), Ints::toArray);
    }

    /** Returns the optimum on the existing hosts. */
    private static OptionalInt computeOptimum(Instance instance, FailureRules rules) {
        List<HostAssignment> assignments = new ArrayList<>();
        for (int[] hosts : listAssignments(instance.getItemCount())) {
            if (new Placement(hosts, rules::getType)
                    .findViolation(instance.withoutFailureRules())
                    .isEmpty()) {
                for (int[] restarts : listAssignments(hosts.length)) {
                    IntStream.range(0, hosts.length)
                            .filter(item -> rules.getPinnedHost(item) != Workload.NO_HOST)
                            .forEach(item -> restarts[item] = Workload.NO_HOST);
                    assignments.add(new HostAssignment(hosts, restarts));
                }
            }
        }
        return assignments.stream()
                .filter(assignment -> assignment.findViolation(instance).isEmpty())
                .mapToInt(assignment -> assignment.computeObjective(instance))
                .min();
    }

    private static boolean hasPlacement(Instance relaxation, FailureRules rules, int maxObjective) {
        return listAssignments(relaxation.getItemCount()).stream()
                .map(hosts -> new Placement(hosts, rules::getType))
                .anyMatch(placement -> placement.findViolation(relaxation).isEmpty()
                        && placement.computeObjective(relaxation) <= maxObjective);
    }

    /** Adds a random item with demands and markers to the real items, with or without their spread groups. */
    private static Instance forgeRelaxation(Instance instance, FailureRules rules, Random random) {
        ProblemRecord.Builder record = PackingRecords.toRecord(instance.withoutFailureRules()).toBuilder();
        if (random.nextBoolean()) {
            for (ItemRecord.Builder item : record.getItemsBuilderList()) {
                List<Integer> groups = item.getConflictGroupsList().stream()
                        .filter(group -> !rules.isSpreadGroup(group))
                        .toList();
                item.clearConflictGroups().addAllConflictGroups(groups);
            }
        }
        int restrictionCount = instance.getHostSupply().getRestrictionCount();
        record.setMinHostCount(random.nextInt(HOST_COUNT + 1))
                .addItemsBuilder()
                .addDemands(random.nextLong(instance.getCapacity(0) + 1))
                .setRestriction(random.nextInt(restrictionCount));
        ItemRecord marker = ItemRecord.newBuilder()
                .addDemands(0)
                .addConflictGroups(random.nextInt(4))
                .setRestriction(random.nextInt(restrictionCount))
                .build();
        record.addAllItems(Collections.nCopies(random.nextBoolean() ? 0 : random.nextInt(4), marker));
        return PackingRecords.toInstance(record.build());
    }

    @Test
    void acceptedRelaxationHasNoHigherOptimum() {
        Random random = new Random(1);
        Multiset<Boolean> verdicts = HashMultiset.create();
        for (int trial = 0; trial < 200; trial++) {
            long seed = random.nextLong();
            if (catchThrowableOfType(BadInputException.class, () -> generateInstance(new Random(seed))) != null) {
                continue;
            }
            Instance instance = generateInstance(new Random(seed));
            FailureRules rules = instance.getFailureRules().orElseThrow();
            RelaxationAudit.checkRelaxation(instance, rules, RuleRelaxation.relaxInstance(instance));
            OptionalInt optimum = computeOptimum(instance, rules);
            for (int attempt = 0; attempt < 30 && optimum.isPresent(); attempt++) {
                Instance forged = forgeRelaxation(instance, rules, random);

                boolean isAccepted = catchThrowableOfType(
                                VerificationException.class,
                                () -> RelaxationAudit.checkRelaxation(instance, rules, forged))
                        == null;

                verdicts.add(isAccepted);
                assertThat(!isAccepted || hasPlacement(forged, rules, optimum.getAsInt()))
                        .as("seed %d: %s", seed, PackingRecords.toRecord(forged))
                        .isTrue();
            }
        }
        assertThat(verdicts.count(true)).isGreaterThan(500);
        assertThat(verdicts.count(false)).isGreaterThan(500);
    }
}
