package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.BadInputException;
import io.roundpack.model.HostAction;
import io.roundpack.model.HostType;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Objective;
import io.roundpack.model.Plan;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CostColumnTest {
    private static final String VMS = "name,cpu,current_host/a,4,h1";

    @TempDir
    Path directory;

    private Workload readWorkload(String vms, String hosts, InputOptions options) throws IOException {
        Path hostsFile = Files.writeString(directory.resolve("hosts.csv"), hosts.replace('/', '\n'));
        return WorkloadReader.readWorkload(
                Files.writeString(directory.resolve("vms.csv"), vms.replace('/', '\n')),
                options.withReading(new ReadOptions.Builder()
                        .setHostsFile(hostsFile.toString())
                        .build()));
    }

    private Workload readWithCosts(String hosts) throws IOException {
        return readWorkload(VMS, hosts, InputOptions.NONE.withObjective(Objective.COST));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            name,cpu,cost/h1,8,300/h2,8,450                                | 150  | [2, 3]
            name,cpu,Cost/h1,8,0.50/h2,8,1.25                              | 0.25 | [2, 5]
            name;cpu;cost/h1;8;1.200,5/h2;8;7                              | 3.5  | [343, 2]
            name,cpu,cost/h1,8,300.0/h2,8,300                              | 300  | []
            name,cpu,cost,state/h1,8,2,on/h2,8,3,off/h3,8,,maintenance     | 1    | [2, 3]
            name,cpu,cost/h1,8,300/h2,8,450/h3,8,0                         | 150 1 | [2, 3, 1]
            """)
    void costsBecomeMultiplesOfTheirGreatestCommonDivisor(String hosts, String expectedUnit, String expectedCosts)
            throws IOException {
        Workload workload = readWithCosts(hosts);

        assertThat(workload.getObjectiveUnit().formatCostUnit()).isEqualTo(expectedUnit);
        assertThat(workload.getInstance().getHostSupply().getExistingTypes().stream()
                        .map(HostType::cost)
                        .toList())
                .hasToString(expectedCosts);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            name,cpu/h1,8                         | requires --hosts with a column cost
            name,cpu,cost/h1,8,3/h2,8,            | "h2" have no cost
            name,cpu,cost,state/h1,8,3,on/h2,8,0,off | "h2" are off and have a cost of 0
            name,cpu,cost/h1,8,0/h2,8,0           | nothing to minimize
            name,cpu,cost/h1,8,-3                 | must not be negative
            name,cpu,cost/h1,8,$3                 | must be a plain number
            name,cpu,cost/h1,8,120 W              | must be a plain number
            name,cpu,cost/h1,8,high               | is not a valid number
            name;cpu;cost/h1;8;1.200              | is ambiguous
            name,cpu,cost/h1,8,3/h2,8,0.123456789 | too many digits
            """)
    void refusesCostsThatItCannotMinimize(String hosts, String expectedMessage) {
        assertThatThrownBy(() -> readWithCosts(hosts))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void costsSplitNoHostTypeUnlessTheyAreMinimized() throws IOException {
        assertThat(readWorkload(VMS, "name,cpu,cost/h1,8,3/h2,8,0/h3,8,", InputOptions.NONE)
                        .hasIdenticalHosts())
                .isTrue();
    }

    @Test
    void emptyHostThatIsKeptOnCountsBesideAUsedOneOfItsType() throws IOException {
        Workload workload = readWithCosts("name,cpu,cost,keep_on/h1,8,3,/h2,8,3,true/h3,8,5,");

        assertThat(new Plan(workload, List.of("h1")).getObjective()).isEqualTo(6);
    }

    @Test
    void spareIsTheCheapestHostThatCanReplaceAUsedOne() throws IOException {
        Workload workload = readWorkload(
                VMS,
                "name,cpu,cost/h1,8,3/huge,32,900/tiny,2,1/equal,8,4",
                InputOptions.NONE.withObjective(Objective.COST).withSpareHosts(1));

        assertThat(new Plan(workload, List.of("h1")).listHosts(HostAction.Kind.SPARE))
                .containsExactly("equal");
    }

    @Test
    void resourceNamedCostStaysACapacity() throws IOException {
        Workload workload = readWorkload(
                "name,cost,current_host/a,4,h1", "name,cost/h1,6/h2,8", InputOptions.forHost(Map.of("cost", "8")));

        assertThat(workload.getHostResources("h1").get(0).hostCapacity()).isEqualByComparingTo("6");
    }
}
