package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.createOptions;
import static io.roundpack.model.WorkloadFixture.unplaceStoppedVms;
import static io.roundpack.model.input.SiteFixture.listActions;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.roundpack.model.Outcome;
import io.roundpack.model.Plan;
import io.roundpack.model.UnplannedAction;
import io.roundpack.model.Workload;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In a resumed run of a release up to 0.8.0, stopped VMs get targets if they fit, whatever the order of their rows, and only such as have storage when they move. */
class RelocationTargetTest {
    private static final String HEADER = "name,cpu,disk,current_host,state,anti_affinity_group";

    @TempDir
    private Path directory;

    private Workload readRows(String rows) {
        String hosts = Pattern.compile("h\\d+")
                .matcher(rows)
                .results()
                .map(MatchResult::group)
                .distinct()
                .collect(joining("/"));
        return unplaceStoppedVms(new SiteFixture(directory, createOptions("cpu=10,disk=100"))
                .withHosts("name/" + hosts)
                .readRows(HEADER + rows));
    }

    @Test
    void targetsAreMissingOnlyIfNoAssignmentFits() {
        Random random = new Random(1);
        List<String> hosts = List.of("h0", "h1", "h2");
        int feasibleCount = 0;
        for (int trial = 0; trial < 300; trial++) {
            int[] loads = random.ints(hosts.size(), 10, 60).toArray();
            int[] sizes = random.ints(6, 5, 56).toArray();
            StringBuilder rows = new StringBuilder();
            for (int host = 0; host < loads.length; host++) {
                rows.append("/%c,%d,%d,h%d,running,".formatted('a' + host, host + 1, loads[host], host));
            }
            for (int vm = 0; vm < sizes.length; vm++) {
                rows.append("/%c,1,%d,h9,stopped,".formatted('s' + vm, sizes[vm]));
            }
            boolean isFeasible = Lists.cartesianProduct(Collections.nCopies(sizes.length, List.of(0, 1, 2))).stream()
                    .anyMatch(targets -> {
                        int[] sums = loads.clone();
                        IntStream.range(0, sizes.length).forEach(vm -> sums[targets.get(vm)] += sizes[vm]);
                        return Arrays.stream(sums).allMatch(sum -> sum <= 100);
                    });
            feasibleCount += isFeasible ? 1 : 0;

            List<UnplannedAction> actions = new Plan(readRows(rows.toString()), hosts).listUnplannedActions();

            assertThat(actions.stream().noneMatch(UnplannedAction::lacksTarget))
                    .as(rows.toString())
                    .isEqualTo(isFeasible);
        }
        assertThat(feasibleCount).isBetween(100, 200);
    }

    @Test
    void largeVmsAfterManySmallOnesGetTargets() {
        StringBuilder rows = new StringBuilder();
        List<String> hosts = new ArrayList<>();
        for (int host = 0; host < 26; host++) {
            hosts.add("h" + host);
            rows.append("/%c,%d,10,h%d,running,".formatted('a' + host, 1 + host % 7, host));
        }
        for (int vm = 0; vm < 220; vm++) {
            rows.append("/old%d,1,%d,h99,stopped,".formatted(vm, vm < 200 ? 3 : 85));
        }

        assertThat(new Plan(readRows(rows.toString()), hosts).listUnplannedActions())
                .hasSize(220)
                .allMatch(action -> action.targetHost() != null);
    }

    @Test
    void searchForTargetsKeepsAnAntiAffinityGroupApart() {
        Workload workload = readRows("/a,1,20,h1,running,/b,1,70,h2,running,/s,1,15,h3,stopped,g/t,1,15,h3,stopped,g"
                + "/u,1,15,h3,stopped,/v,1,60,h3,stopped,");

        List<UnplannedAction> actions = new Plan(workload, List.of("h1", "h2")).listUnplannedActions();

        assertThat(actions.subList(0, 2))
                .extracting(UnplannedAction::targetHost)
                .containsExactlyInAnyOrder("h1", "h2");
        assertThat(actions.subList(2, 4))
                .extracting(UnplannedAction::targetHost)
                .containsExactly("h2", "h1");
    }

    @Test
    void vmGetsTheOnlyHostThatItsGroupAllows() {
        Workload workload =
                readRows("/a,6,40,h1,running,/b,7,20,h2,running,g/small,1,10,h3,stopped,/large,1,55,h3,stopped,g");

        assertThat(listActions(workload, "h1", "h2"))
                .endsWith("small,stopped,h3,relocate,h2", "large,stopped,h3,relocate,h1");
    }

    @Test
    void vmThatNoHostAllowsDoesNotPreventTheSearchForOthers() {
        Workload workload = readRows("/a,6,40,h1,running,f/b,7,20,h2,running,g/c,1,0,h2,running,f"
                + "/denied,1,1,h3,stopped,f/small,1,10,h3,stopped,/large,1,55,h3,stopped,g");

        assertThat(listActions(workload, "h1", "h2", "h2"))
                .endsWith(
                        "denied,stopped,h3,relocate,", "small,stopped,h3,relocate,h2", "large,stopped,h3,relocate,h1");
    }

    @Test
    void smallVmLeavesAFullHostIfTheLargeOneHasNoTarget() {
        Workload workload =
                readRows("/a,1,35,h3,running,/b,1,80,h2,running,/small,1,10,h1,stopped,/large,1,60,h1,stopped,");

        assertThat(listActions(workload, "h1", "h2"))
                .endsWith("small,stopped,h1,relocate,h2", "large,stopped,h1,stay,");
    }

    @Test
    void everyRelocationFitsBeforeTheFirstMove() {
        String rows = "/a,1,60,h1,running,/b,1,5,h1,running,/c,1,5,h2,running,/d,1,20,h3,running,/s,1,40,h4,stopped,";

        assertThat(listActions(readRows(rows), "h2", "h1", "h2", "h3")).endsWith("s,stopped,h4,relocate,h3");
        assertThat(listActions(readRows(rows + "/t,1,40,h2,stopped,"), "h2", "h1", "h2", "h3"))
                .endsWith("s,stopped,h4,relocate,h3", "t,stopped,h2,relocate,h3");
    }

    @Test
    void stoppedVmOnADisconnectedHostNeedsNoStorageOnOthers() {
        Workload workload = new SiteFixture(directory, createOptions("cpu=10,disk=100"))
                .withHosts("name,cpu,disk,state/h1,10,0,on/h2,10,100,disconnected")
                .readRows(HEADER + "/a,1,0,h1,running,/s,1,40,h2,stopped,");

        assertThat(listActions(workload, "h1")).endsWith("s,stopped,h2,stay,");
    }

    @Test
    void pinnedVmOnAHostInMaintenanceNeedsNoStorageOnOthers() {
        Workload workload = new SiteFixture(directory, createOptions("cpu=10,disk=100"))
                .withHosts("name,cpu,disk,state/h1,10,0,on/h2,10,100,maintenance")
                .readRows("name,cpu,disk,current_host,state,pinned/a,1,0,h1,running,/s,1,40,h2,stopped,true");

        assertThat(listActions(workload, "h1")).endsWith("s,stopped,h2,stay,");
    }

    @Test
    void vmThatItsGroupDeniesATargetBlocksThePlan() {
        Workload workload = readRows("/a,6,50,h1,running,g/b,7,30,h2,running,/s,1,40,h3,stopped,g/t,1,40,h3,stopped,g"
                + "/u,1,20,h3,stopped,/v,1,1,h3,stopped,");

        assertThat(new Plan(workload, List.of("h1", "h2")).getRelocationOutcome())
                .isEqualTo(Outcome.STORAGE_MISSING);
    }

    @Test
    void hostWithoutStorageIsNotPlannedAsALargerOneIfAStoppedVmNeedsSome() {
        SiteFixture site = new SiteFixture(directory, createOptions("cpu=10,disk=100"))
                .withHosts("name,cpu,disk/h1,10,0/h2,10,100");
        String rows = HEADER + "/a,1,0,h1,running,/s,1,%d,h2,stopped,";

        assertThat(new Plan(unplaceStoppedVms(site.readRows(rows.formatted(40))), List.of("h1")).getRelocationOutcome())
                .isEqualTo(Outcome.STORAGE_MISSING);
        assertThat(listActions(site.readRows(rows.formatted(0)), "h1")).endsWith("s,stopped,h2,relocate,h1");
    }
}
