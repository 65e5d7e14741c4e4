package io.roundpack.model;

import static io.roundpack.model.WorkloadFixture.createOptions;
import static io.roundpack.model.WorkloadFixture.readCsv;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.formats.output.PlanCsv;
import org.junit.jupiter.api.Test;

class PlanTest {
    private static final String HEADER = "name,cpu,affinity_group,anti_affinity_group,current_host\n";

    @Test
    void affinityGroupIsOneItemWithTheConflictsOfAllItsVms() {
        Workload workload = readCsv(HEADER + "a,1,g,x,h1\nb,1,,x;y,\nc,2,g,y,h2\nd,3,g,,h2\n", "cpu=8");

        assertThat(workload.getInstance().copyDemands(0)).containsExactly(6);
        assertThat(workload.getInstance().copyConflictGroups(0)).containsExactly(0, 1);
        assertThat(workload.getInstance().copyConflictGroups(1)).containsExactly(0, 1);
        assertThat(workload.computeCurrentItemHosts()).containsExactly(1, Workload.NO_HOST);
    }

    @Test
    void contradictoryRulesNameTheVms() {
        assertThatThrownBy(() -> readCsv(HEADER + "a,1,g,x,\nb,1,g,,\nc,1,g,x,\n", "cpu=8"))
                .hasMessageContaining("VMs \"a\" (row 2), \"c\" (row 4), but anti_affinity_group \"x\"");
        assertThatThrownBy(() -> readCsv(HEADER + "a,4.5,g,,\nb,4,g,,\n", "cpu=8"))
                .hasMessageContaining("VMs \"a\" (row 2), \"b\" (row 3), but their total cpu (8.5) exceeds");
    }

    @Test
    void groupNamesThatLookAlikeAreMergedOrRefusedButNeverSplit() {
        Workload accented = readCsv(HEADER + "a,1,café,,\nb,1,cafe\u0301,,\n", "cpu=8");

        assertThat(accented.getInstance().getItemCount()).isOne();
        assertThatThrownBy(() -> readCsv(HEADER + "a,1,,web,\nb,1,,WEB,\n", "cpu=8"))
                .hasMessageContaining("row 3: anti_affinity_group \"WEB\" is ambiguous: row 2 spells it \"web\"");
        assertThatThrownBy(() -> readCsv(HEADER + "a,1,,N/A,\n", "cpu=8")).hasMessageContaining("placeholder");
    }

    @Test
    void overloadIsFoundWhereTheSumOfDemandsOverflows() {
        long[] largest = {Long.MAX_VALUE};
        Instance instance = new Instance(largest, new long[][] {largest, largest, {2}});

        assertThat(new Placement(new int[] {7, 7, 7}).findViolation(instance)).contains(new Placement.Overload(1, 0));
        assertThat(new Placement(new int[] {7, 3, 5}).findViolation(instance)).isEmpty();
    }

    @Test
    void spareHostsAreNeverPoweredOffAndNewHostsGetUnusedNames() {
        Workload workload = readCsv(
                HEADER + "a,1,,,h1\nb,1,,,new-1\nc,1,,,h3\nd,1,,,h4\ne,8,,,\n",
                createOptions("cpu=8").withSpareHosts(1));

        Plan plan = Plan.fromItemHosts(workload, new int[] {2, 2, 2, 2, 9});

        assertThat(plan.getHostCount()).isEqualTo(2);
        assertThat(PlanCsv.formatMigrations(plan))
                .asString()
                .isEqualTo("name,from_host,to_host\na,h1,h3\nb,new-1,h3\nd,h4,h3\n");
        assertThat(PlanCsv.formatHosts(plan))
                .asString()
                .isEqualTo("host,action\nh3,keep\nnew-2,add\nh1,spare\nnew-1,power_off\nh4,power_off\n");
    }
}
