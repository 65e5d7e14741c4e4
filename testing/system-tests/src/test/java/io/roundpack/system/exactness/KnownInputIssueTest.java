package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.system.harness.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The inputs that are still misread, each with a clean file that no test of its data can tell from it. */
class KnownInputIssueTest {
    /** Slashes separate the rows. The clean twin has {@code cleanText} in place of {@code text}. */
    enum Misread {
        SINGLE_AGENT("name,cpu,current_host/web,4,h1/mail,3,h1/fw-guard,2,h2", "fw-guard", "db-backup"),
        AGENTS_ON_FEW_HOSTS(
                "name,cpu,current_host/web,4,h1/db,6,h2/mail,3,h3/scan-1,1,h1/scan-2,1,h2/scan-3,1,h3", "scan", "etcd"),
        /** In the twin, the last two VMs are new. */
        MERGED_CELLS_OF_THE_LAST_HOST("name,cpu,current_host/web,4,h1/db,2,h2/mail,3,/dns,1,"),
        /** In the twin, the other member of the group is in another file. */
        MERGED_GROUP_OF_UNRELATED_NAMES("name,cpu,anti_affinity_group/castor,4,db/pollux,4,/web,2,"),
        TOTAL_WITH_A_CATALOG_SIZE("name,cpu/web,2/db,4/mail,2/fleet,8", "fleet", "batch"),
        /** The export went on with "6/mail,3". In the twin, it is complete. */
        TRUNCATED_FILE("name,cpu/web,4/db,1");

        private final String rows;
        private final String cleanRows;

        Misread(String rows, String text, String cleanText) {
            this.rows = rows;
            cleanRows = rows.replace(text, cleanText);
        }

        Misread(String rows) {
            this(rows, "", "");
        }
    }

    @TempDir
    private Path directory;

    private Workload readRows(String rows, InputOptions options) throws IOException {
        return WorkloadReader.readWorkload(
                Files.writeString(directory.resolve("vms.csv"), rows.replace('/', '\n')), options);
    }

    private Workload readRows(String rows) throws IOException {
        return readRows(rows, InputOptions.forHost(Map.of("cpu", "32")));
    }

    @ParameterizedTest
    @EnumSource
    @ExpectedFailure("the file is accepted")
    void fileWithAnotherMeaningIsRefused(Misread misread) {
        assertThat(catchThrowable(() -> readRows(misread.rows)))
                .as("the file is accepted")
                .isInstanceOf(BadInputException.class);
    }

    @ParameterizedTest
    @EnumSource
    void cleanTwinIsAcceptedAsTheSameProblem(Misread misread) throws IOException {
        Workload twin = readRows(misread.cleanRows);

        assertThat(twin.getVms())
                .usingRecursiveFieldByFieldElementComparatorIgnoringFields("name")
                .isEqualTo(readRows(misread.rows).getVms());
    }

    /** The same file is clean if a host is called Olymp. */
    @Test
    @ExpectedFailure("the file is accepted")
    void captionOfAnUnknownWordAmongUnnumberedNamesIsRefused() throws IOException {
        Path hosts = Files.writeString(directory.resolve("hosts.csv"), "name\nZeus\nOlymp\nHera");
        InputOptions options = InputOptions.forHost(Map.of("cpu", "8"))
                .withReading(
                        new ReadOptions.Builder().setHostsFile(hosts.toString()).build());

        assertThat(catchThrowable(() -> readRows("name,cpu/web,4", options)))
                .as("the file is accepted")
                .isInstanceOf(BadInputException.class);
    }

    private InputOptions addHostsFile(InputOptions options, String rows) throws IOException {
        Path hosts = Files.writeString(directory.resolve("hosts.csv"), rows.replace('/', '\n'));
        return options.withReading(
                new ReadOptions.Builder().setHostsFile(hosts.toString()).build());
    }

    @ParameterizedTest
    @ValueSource(strings = {"name,cpu/web,4/db,2/Exported by Ann,", "id,name,cpu/1,web,4/2,db,2/3,,"})
    @ExpectedFailure("the file is refused")
    void textAroundTheTableIsAccepted(String rows) {
        assertThat(catchThrowable(() -> readRows(rows)))
                .as("the file is refused")
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,cpu,current_host,Notes/web,4,h1,/erp,2,h2,Wired to the fax line",
                "name,cpu,cpu_h0,cpu_h1,cpu_h2/web,4,9,12,3/db,2,1,8,8"
            })
    void columnThatRestrictsThePlanIsNotAdvisedToBeIgnored(String rows) {
        assertThat(catchThrowable(() -> readRows(rows)).getMessage().lines())
                .as("the advice")
                .noneMatch(line -> line.strip().startsWith("--ignore-column"));
    }

    @Test
    void restartMayUseTheDomainOfAMemberOutsideThePlan() throws IOException {
        InputOptions options = addHostsFile(
                        InputOptions.forHost(Map.of("cpu", "8")),
                        "name,state,failure_domain/h1,disconnected,r1/h2,on,r1/h3,on,r2")
                .withToleratedFailures(1);

        assertThat(readRows("name,cpu,spread_group,current_host/a,1,db,h3/b,1,db,h1", options)
                        .getVms())
                .hasSize(1);
    }

    /** The same file is clean if the hosts have two cores. */
    @Test
    @ExpectedFailure("the file is accepted")
    void socketsWithoutCoresAreRefused() throws IOException {
        InputOptions options = addHostsFile(InputOptions.NONE, "name,CPU/h1,2/h2,2");

        assertThat(catchThrowable(() -> readRows("name,cpu/web,2/db,1", options)))
                .as("the file is accepted")
                .isInstanceOf(BadInputException.class);
    }

    /** The VMs are in GiB. The same files are clean if they are small containers in MiB. */
    @Test
    @ExpectedFailure("the file is accepted")
    void plainHostOptionInAnotherUnitThanTheVmsIsRefused() throws IOException {
        InputOptions options =
                addHostsFile(InputOptions.forHost(Map.of("memory", "65536")), "name,memory/h1,65536/h2,65536");

        assertThat(catchThrowable(() -> readRows("name,memory/web,48/db,32", options)))
                .as("the file is accepted")
                .isInstanceOf(BadInputException.class);
    }
}
