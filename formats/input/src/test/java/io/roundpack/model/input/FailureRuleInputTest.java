package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.formats.output.InstanceJson;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Plan;
import io.roundpack.model.SkippedCluster;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The columns and the policy of the failure rules, and the inputs that contradict them. */
class FailureRuleInputTest {
    private static final String HOSTS = "name,failure_domain / h1,r1 / h2,r1 / h3,r2";

    private HostsFixture fixture;

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new HostsFixture(directory);
    }

    private List<Workload> readFleet(String vms, String hosts, String schema, int failureCount) throws IOException {
        return fixture.readFleet(
                vms,
                fixture.createOptions(hosts, "cpu=8", HostsFixture.setSchema(schema))
                        .withToleratedFailures(failureCount));
    }

    @Test
    void mappedColumnsSurviveInstanceJsonAndNextHosts() throws IOException {
        String vms =
                "name,cpu,current_host,state,Service,Tags / a,1,h1,,db;cache, / b,1,h3,,,spread=db / c,1,h3,stopped,cache,";
        String schema = "{vms: {Service: spread_group, Tags: {field: tags, values: {spread: spread_group}}},"
                + " hosts: {Rack: failure_domain}}";

        Workload workload =
                readFleet(vms, "name,Rack / h1,r1 / h2,r1 / h3,r2", schema, 0).get(0);
        String nextHosts = fixture.writeNextHosts(List.of(workload));

        assertThat(workload.getVms().get(0).spreadGroups()).containsExactly("cache", "db");
        assertThat(workload.getVms().get(1).spreadGroups()).containsExactly("db");
        assertThat(workload.getUnplannedVms().get(0).spreadGroups()).containsExactly("cache");
        assertThat(InstanceJson.parseWorkload(InstanceJson.formatWorkload(workload)))
                .isEqualTo(workload);
        assertThat(readFleet(vms, nextHosts, schema, 0).get(0).getHosts())
                .extracting(Host::failureDomain)
                .containsExactly("r1", "r2", "r1");
    }

    @Test
    void stoppedMemberMustLeaveTheDomainOfItsPartner() throws IOException {
        Workload workload = readFleet(
                        "name,cpu,current_host,state,spread_group / a,1,h1,,cache / c,1,h2,stopped,cache",
                        "name,failure_domain / h1,r1 / h2,r1 / h3,r2",
                        "",
                        0)
                .get(0);

        assertThat(InstanceJson.parseWorkload(InstanceJson.formatWorkload(workload)))
                .isEqualTo(workload);
        assertThat(new Plan(workload, List.of("h1", "h3")).getHostCount()).isEqualTo(2);
        assertThatThrownBy(() -> new Plan(workload, List.of("h1", "h2")))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("spread");
    }

    @Test
    void domainsAloneAndGroupsOfOneVmAddNoRules() throws IOException {
        Workload workload = readFleet("name,cpu,spread_group / a,1,db / b,1,web", HOSTS, "", 0)
                .get(0);

        assertThat(workload.hasFailureRules()).isFalse();
        assertThat(workload.hasIdenticalHosts()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"0,1", "1,0"})
    void policyOfAClusterReplacesTheOption(int optionCount, int policyCount) throws IOException {
        List<Workload> workloads = readFleet(
                "name,cpu,cluster / a,1,prod / b,1,test",
                "name,cluster / h1,prod / h2,test",
                "clusters: {prod: {tolerate_failures: " + policyCount + "}}",
                optionCount);

        assertThat(workloads)
                .map(workload -> InstanceJson.parseWorkload(InstanceJson.formatWorkload(workload)))
                .extracting(Workload::toleratesFailure)
                .containsExactly(policyCount == 1, optionCount == 1);
    }

    @Test
    void onlyOneFailureCanBeTolerated() {
        assertThatThrownBy(() -> InputOptions.NONE.withToleratedFailures(2))
                .hasMessage("--tolerate-failures (2) must be 0 or 1.");
        assertThatThrownBy(() -> readFleet("name,cpu / a,1", HOSTS, "clusters: {prod: {tolerate_failures: 2}}", 0))
                .hasMessageContaining("tolerate_failures (2) must be 0 or 1.");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            name,cpu,spread_group / a,1,db / b,1,db / c,1,db                                   |                                    | 0 | requires 3 failure domains;"c" (row 4);"h3";"r2"
            name,cpu,spread_group,allowed_hosts / a,1,db,h1 / b,1,db,h2                        |                                    | 0 | requires 2 failure domains;"a";"b";"h2";"r1"
            name,cpu,spread_group,current_host,pinned / a,1,db,h1,x / b,1,db,h2,x              |                                    | 0 | requires 2 failure domains;"a";"b"
            name,cpu,spread_group,affinity_group / a,1,db,pair / b,1,db,pair                   |                                    | 0 | affinity_group "pair";spread_group "db"
            name,cpu,spread_group / a,1,db / b,1,db                                            | name,failure_domain / h1,r1 / h2,  | 0 | requires a failure_domain;"h2"
            name,cpu,spread_group / a,1,db / b,1,DB                                            |                                    | 0 | "db";"DB"
            name,cpu,spread_group / a,1,db / b,1,db                                            | name,failure_domain / h1,r1 / h2,R1 | 0 | "r1";"R1"
            name,cpu,spread_group / a,1,db / b,1,db                                            | name,failure_domain / h1,r1 / h2,N/A | 0 | "N/A"
            name,cpu,spread_group,current_host,state / a,1,db,h2,pinned / b,1,db,h1,disconnected |                                  | 0 | "b" (row 3), which the plan cannot move;"r1"
            name,cpu,spread_group / a,1,db / b,1,db                                            | name,failure_domain / h1,rack-1 / h2,rack-01 | 0 | "rack-1";"rack-01"
            name,cpu,spread_group / a,1,db1 / b,1,db01                                         |                                    | 0 | "db1";"db01"
            name,cpu,allowed_hosts / a,1,h2                                                    |                                    | 1 | a second host;"a" (row 2);"h2"
            name,cpu,allowed_hosts,anti_affinity_group / a,1,h1;h2,db / b,1,h1;h2,db           |                                    | 1 | require 3 hosts;"a";"b";"h1";"h2"
            """)
    void contradictionNamesItsVmsAndHosts(String vms, String hosts, int failureCount, String expectedParts) {
        assertThatThrownBy(() -> readFleet(vms, hosts == null ? HOSTS : hosts, "", failureCount))
                .isInstanceOf(BadInputException.class)
                .hasMessageContainingAll(expectedParts.split(";"));
    }

    @Test
    void standaloneHostThatToleratesNoFailureIsRefusedAlone() throws IOException {
        List<Workload> workloads =
                readFleet("name,cpu,current_host / a,1,h1 / b,1,solo", "name,cluster / h1,x / h2,x / solo,solo", "", 1);

        assertThat(workloads).hasSize(1);
        assertThat(workloads.get(0).getSource().listRefusedClusters())
                .singleElement()
                .matches(cluster -> String.valueOf(cluster.error()).contains("\"solo\" is a standalone host"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            b,1,solo,true,running,
            b,1,solo,,pinned,
            b,1,solo,true,running,pair / c,1,solo,,running,pair
            """)
    void standaloneHostWhoseVmsAreExemptIsPlanned(String rows) throws IOException {
        assertThat(readFleet(
                        "name,cpu,current_host,pinned,state,affinity_group / a,1,h1,,running, / " + rows,
                        "name,cluster / h1,x / h2,x / solo,solo",
                        "",
                        1))
                .hasSize(2);
    }

    @Test
    void excludedVmInTheDomainOfADisconnectedPartnerStays() throws IOException {
        Workload workload = fixture.readWorkload(
                "name,cpu,spread_group,current_host / a,1,db,h1 / b,1,db,h2 / c,1,db,h3 / d,1,,h3",
                "name,state,failure_domain / h1,disconnected,r1 / h2,on,r1 / h3,on,r2",
                "cpu=8",
                reading -> reading.setExclude(List.of("name=b")));

        assertThat(workload.getVms()).extracting(Vm::pinned).containsExactly(true, false, false);
    }

    /** The VM b runs on h1, which the plan leaves alone for another reason in each row. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            current_host=h1 | x | running      | on
            cluster=y       | y | running      | on
                            | x | disconnected | on
                            | x | running      | disconnected
                            | y | running      | disconnected
            name=b          | x | running      | maintenance
            """)
    void partnerOfAMemberThatIsLeftAloneAvoidsItsDomain(String filter, String cluster, String vmState, String hostState)
            throws IOException {
        Workload workload = fixture.readWorkload(
                "name,cpu,spread_group,current_host,cluster,state / a,1,db,h2,x, / b,1,db,h1,%s,%s / c,1,web,h2,x,"
                        .formatted(cluster, vmState),
                "name,cluster,state,failure_domain / h1,%s,%s,r1 / h2,x,on,r1 / h3,x,on,r2 / h4,x,off,r3"
                        .formatted(cluster, hostState),
                "cpu=8",
                reading -> reading.setExclude(filter == null ? List.of() : List.of(filter)));

        assertThat(workload.getVms()).extracting(Vm::allowedHosts).containsExactly(Set.of("h3", "h4"), Set.of());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            name,cpu,spread_group,current_host,state / a,1,db,h2, / b,1,db,h1,stopped | name,failure_domain / h1,r1 / h2,r1 / h3,r2
            name,cpu,spread_group,current_host / a,1,db,h2 / b,1,db,h1                | name,failure_domain / h1,r0 / h2,r1 / h3,r2
            name,cpu,affinity_group,current_host / a,1,app,h2 / b,1,app,h1            | name,cluster / h1,y / h2,x / h3,x
            """)
    void filteredMemberThatCannotConflictRestrictsNothing(String vms, String hosts) throws IOException {
        assertThat(readWithoutFirstHost(vms, hosts).getVms())
                .singleElement()
                .matches(vm -> vm.allowedHosts().isEmpty());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            name,cpu,spread_group,current_host / a,1,db,h2 / b,1,db,h1             | name,failure_domain / h1,r1 / h2,r1 | in failure_domain "r1"
            name,cpu,spread_group,current_host / a,1,db,h2 / b,1,DB,h1             | name,failure_domain / h1,R1 / h2,r1 | in failure_domain "R1"
            name,cpu,spread_group,current_host / a,1,db,h2 / b,1,db,h1             | name,failure_domain / h2,r1 / h3,r2 | a failure_domain in --hosts
            name,cpu,spread_group,current_host / a,1,db,h2 / b,1,db,h1             | name,failure_domain / h1,r1 / h1,r9 / h2,r2 / h3,r1 | one row with a failure_domain
            name,cpu,spread_group,current_host,pinned / a,1,db,h2,x / b,1,db,h1,   | name,failure_domain / h1,r1 / h2,r1 / h3,r2 | in failure_domain "r1"
            name,cpu,affinity_group,current_host / a,1,app,h2 / b,1,app,h1         | name / h1 / h2                      | shares the group "app"
            """)
    void groupThatAFilteredMemberBreaksIsRefused(String vms, String hosts, String expectedText) {
        assertThatThrownBy(() -> readWithoutFirstHost(vms, hosts))
                .hasMessageContainingAll("VM \"a\" (row 2)", "\"b\" (row 3)", expectedText);
    }

    /** apply sees a host that it has powered on in maintenance, until it enables it. */
    @Test
    void observationKeepsADisabledHostAmongThoseOfAPartner() throws IOException {
        Workload workload = fixture.readWorkload(
                "name,cpu,spread_group,current_host / a,1,db,h2 / b,1,db,h1",
                "name,state,failure_domain / h1,disconnected,r1 / h2,on,r2 / h3,on,r1 / h4,maintenance,r3",
                "cpu=8",
                reading -> reading.setIsObservation(true));

        assertThat(workload.getVms().get(0).allowedHosts()).containsExactly("h2", "h4");
    }

    private Workload readWithoutFirstHost(String vms, String hosts) throws IOException {
        return fixture.readWorkload(vms, hosts, "cpu=8", reading -> reading.setExclude(List.of("current_host=h1")));
    }

    @Test
    void groupSpansClustersOnlyIfTheyShareNoDomain() throws IOException {
        String vms = "name,cpu,cluster,spread_group / a,1,east,db / b,1,west,db / c,1,north,db";

        List<Workload> workloads =
                readFleet(vms, "name,cluster,failure_domain / h1,east,r1 / h2,west,r1 / h3,north,r2", "", 0);

        assertThat(workloads).hasSize(1);
        assertThat(workloads.get(0).getSource().listRefusedClusters())
                .extracting(SkippedCluster::error)
                .hasSize(2)
                .allSatisfy(error -> assertThat(error).contains("\"a\" (row 2)", "\"b\" (row 3)", "\"r1\""));
    }
}
