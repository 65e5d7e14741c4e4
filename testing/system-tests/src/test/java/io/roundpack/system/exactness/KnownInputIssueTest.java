package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Plan;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Workload;
import io.roundpack.model.input.NextHostsCsv;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.system.harness.ExpectedFailure;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.dhatim.fastexcel.ConditionalFormattingExpressionRule;
import org.dhatim.fastexcel.Workbook;
import org.dhatim.fastexcel.Worksheet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.aggregator.ArgumentsAccessor;
import org.junit.jupiter.params.provider.CsvSource;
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
        DIVIDING_COLUMN_OF_A_SMALL_FILE(
                "name,cpu,current_host,Farm/web,4,h1,north/shop,2,h1,north/db,6,h2,south/mail,3,h2,south",
                "Farm",
                "Client"),
        TOTAL_WITH_A_CATALOG_SIZE("name,cpu/web,2/db,4/mail,2/fleet,8", "fleet", "batch"),
        RULE_IN_UNKNOWN_WORDS(
                "name,cpu,current_host,notes/web,4,h1,/db,2,h2,bleibt auf diesem Blech",
                "bleibt auf diesem Blech",
                "Datenbank der Buchhaltung"),
        /** In the twin, the numbers are no counts of VMs, but the ascending serial numbers of a filtered list. */
        COUNT_UNDER_A_VAGUE_HEADER("name,cpu,Number/web,4,2/db,2,3", "Number", "Tier"),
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

    /** Under such a name, the size may be memory or storage. It counts as storage, which cannot overfill a host. */
    @Test
    @ExpectedFailure("the memory of the stopped VM")
    void stoppedVmUsesNoMemoryUnderAnUnknownName() throws IOException {
        Workload workload = readRows(
                "name,assigned_mb,current_host,state/a,6,h1,running/b,6,h1,stopped",
                InputOptions.forHost(Map.of("assigned_mb", "10")));

        assertThat(workload.getUnplannedVms().get(0).demands().get(0))
                .as("the memory of the stopped VM")
                .isZero();
    }

    @Test
    void noteThatLowersACapacityInUnknownWordsIsRefused() throws IOException {
        Path hosts = Files.writeString(directory.resolve("hosts.csv"), "name,cpu,notes\nh1,16,seit Mai 8 cores");
        InputOptions options = InputOptions.NONE.withReading(
                new ReadOptions.Builder().setHostsFile(hosts.toString()).build());

        assertThat(catchThrowable(() -> readRows("name,cpu/web,12", options)))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("seit Mai 8 cores");
    }

    /** The same file is unsafe if SQL01 runs on the host and the VM table lacks it. */
    @Test
    @ExpectedFailure("the file is refused")
    void noteOnTheSizeOfAVmIsAccepted() throws IOException {
        Path hosts = Files.writeString(directory.resolve("hosts.csv"), "name,cpu,notes\nh1,16,SQL01 needs 8 cores");
        InputOptions options = InputOptions.NONE.withReading(
                new ReadOptions.Builder().setHostsFile(hosts.toString()).build());

        assertThat(catchThrowable(() -> readRows("name,cpu/web,12", options)))
                .as("the file is refused")
                .isNull();
    }

    /** The same files are unsafe if 100 is a bandwidth and no VLAN, the note is a report and no instruction, or the racks are sites. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,cpu,NIC\nh1,16,2x10GbE\nh2,16,2x10GbE",
                "name,cpu,Notes\nh1,16,Put into maintenance mode before patching\nh2,16,",
                "name,cpu,Location\nh1,16,A01\nh2,16,A02"
            })
    @ExpectedFailure("the file is refused")
    void harmlessColumnWithAnUnsafeReadingIsAccepted(String rows) throws IOException {
        Path hosts = Files.writeString(directory.resolve("hosts.csv"), rows);
        InputOptions options = InputOptions.NONE.withReading(
                new ReadOptions.Builder().setHostsFile(hosts.toString()).build());

        assertThat(catchThrowable(() -> readRows("name,cpu,current_host,Network/web,4,h1,100/db,2,h2,200", options)))
                .as("the file is refused")
                .isNull();
    }

    /** The numbers are gigabits per second. */
    @Test
    void bandwidthUnderNicIsPlannedOrRefused() throws IOException {
        Path hosts = Files.writeString(directory.resolve("hosts.csv"), "name,cpu,NIC\nh1,16,10 Gbps\nh2,16,10 Gbps");
        InputOptions options = InputOptions.forHost(Map.of("cpu", "16"))
                .withReading(
                        new ReadOptions.Builder().setHostsFile(hosts.toString()).build());

        assertThat(catchThrowable(
                        () -> readRows("name,cpu,current_host,NIC/web,4,h1,4/db,2,h2,2/mail,3,h2,5", options)))
                .as("the file is accepted")
                .isInstanceOf(BadInputException.class);
    }

    /** The same file of Proxmox reports two VMs on h2 that the VM table lacks. */
    @Test
    @ExpectedFailure("the file is refused")
    void consolePortsUnderKvmAreAccepted() throws IOException {
        Path hosts = Files.writeString(directory.resolve("hosts.csv"), "name,cpu,KVM\nh1,16,1\nh2,16,3");
        InputOptions options = InputOptions.NONE.withReading(
                new ReadOptions.Builder().setHostsFile(hosts.toString()).build());

        assertThat(catchThrowable(() -> readRows("name,cpu,current_host/web,4,h1/db,2,h2", options)))
                .as("the file is refused")
                .isNull();
    }

    @Test
    void newVmOfAnotherLocationIsRefusedOnTheSecondNight() throws IOException {
        Path hosts = Files.writeString(directory.resolve("hosts.csv"), "name,cpu,Location\nh1,16,Osaka");
        InputOptions options = InputOptions.NONE.withReading(
                new ReadOptions.Builder().setHostsFile(hosts.toString()).build());
        Path vms = Files.writeString(directory.resolve("monday.csv"), "name,cpu,Location\nweb,4,Osaka");
        Files.write(
                hosts,
                NextHostsCsv.formatHosts(List.of(new Plan(WorkloadReader.readWorkload(vms, options), List.of("h1")))));

        assertThat(catchThrowable(() -> readRows("name,cpu,Location/db,4,Tokyo", options)))
                .as("the second night is accepted")
                .isInstanceOf(BadInputException.class);
    }

    /** The note says that half of the cores are disabled. The clean twin has "seit Mai halb so laut". */
    @Test
    @ExpectedFailure("the file is accepted")
    void noteThatLowersACapacityWithoutAQuantityIsRefused() throws IOException {
        Path hosts = Files.writeString(directory.resolve("hosts.csv"), "name,cpu,notes\nh1,16,seit Mai halb so stark");
        InputOptions options = InputOptions.NONE.withReading(
                new ReadOptions.Builder().setHostsFile(hosts.toString()).build());

        assertThat(catchThrowable(() -> readRows("name,cpu/web,12", options)))
                .as("the file is accepted")
                .isInstanceOf(BadInputException.class);
    }

    /** The hosts are in Austria and Belgium. In the clean twin, the same codes are coordinates of one floor grid. */
    @Test
    @ExpectedFailure("the file is accepted")
    void sitesThatLookLikeGridCoordinatesAreRefused() throws IOException {
        Path hosts = Files.writeString(
                directory.resolve("hosts.csv"), "name,cpu,Location\nh1,16,Rack AT01\nh2,16,Rack BE01");
        InputOptions options = InputOptions.NONE.withReading(
                new ReadOptions.Builder().setHostsFile(hosts.toString()).build());

        assertThat(catchThrowable(() -> readRows("name,cpu,current_host/web,4,h1/db,2,h2", options)))
                .as("the file is accepted")
                .isInstanceOf(BadInputException.class);
    }

    /** The clean twin has "Rack 1 top" and "Rack 1 bottom". */
    @Test
    void sitesAfterARackAreRefused() throws IOException {
        Path hosts = Files.writeString(
                directory.resolve("hosts.csv"), "name,cpu,Location\nh1,16,Rack 1 Tokyo\nh2,16,Rack 1 Osaka");
        InputOptions options = InputOptions.NONE.withReading(
                new ReadOptions.Builder().setHostsFile(hosts.toString()).build());

        assertThat(catchThrowable(() -> readRows("name,cpu,current_host/web,4,h1/db,2,h2", options)))
                .as("the file is accepted")
                .isInstanceOf(BadInputException.class);
    }

    @Test
    void captionOfOneWordAmongBareNamesIsRefused() throws IOException {
        Path hosts = Files.writeString(directory.resolve("hosts.csv"), "name\nZeus\nSpares\nHera");
        InputOptions options = InputOptions.forHost(Map.of("cpu", "8"))
                .withReading(
                        new ReadOptions.Builder().setHostsFile(hosts.toString()).build());

        assertThat(catchThrowable(() -> readRows("name,cpu/web,4", options)))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("\"Spares\" may be a caption");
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

    @Test
    void unorderedCountsUnderNumberAreRefused() {
        assertThat(catchThrowable(() -> readRows("name,cpu,Number/web,4,3/db,2,2")))
                .isInstanceOf(BadInputException.class);
    }

    /** The same files are clean if they have counts of adapters, a storage host that runs VMs, a contract, or web sites. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "name,NIC/h1,2.5 Gbps/h2,2.5 Gbps|name,cpu,current_host,NIC/web,4,h1,2/db,2,h2,1",
                "name,Pool role/h1,compute/h2,storage|name,cpu,current_host/web,4,h1",
                "name,Notes/h1,/h2,Server maintenance|name,cpu,current_host/web,4,h1",
                "name/h1|name,cpu,Site name/a,4,Tokyo/b,2,Osaka/c,1,Paris/d,2,Rome"
            })
    @ExpectedFailure("the files are accepted")
    void restrictionThatLooksLikeAnAttributeIsRefused(String hostRows, String vmRows) throws IOException {
        InputOptions options = addHostsFile(InputOptions.forHost(Map.of("cpu", "16")), hostRows);

        assertThat(catchThrowable(() -> readRows(vmRows, options)))
                .as("the files are accepted")
                .isInstanceOf(BadInputException.class);
    }

    /** The same files are clean if vCPUs sums a host's VMs, and Max memory only limits what can be added to a running VM. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "name,Cores,vCPUs/h1,32,80|name,cpu,memory/web,4,8",
                "name/h1|name,cpu,memory,Max memory/web,4,8,64"
            })
    @ExpectedFailure("the files are accepted")
    void secondColumnOfAPlannedResourceIsRefused(String hostRows, String vmRows) throws IOException {
        InputOptions options = addHostsFile(InputOptions.forHost(Map.of("cpu", "80", "memory", "256")), hostRows);

        assertThat(catchThrowable(() -> readRows(vmRows, options)))
                .as("the files are accepted")
                .isInstanceOf(BadInputException.class);
    }

    /** The same files are unsafe if the column closes, shrinks or separates hosts, or is a resource or a number of copies. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "Notes|''|no new VMs since March|Owner|Ann|Bob",
                "Notes|''|iDRAC; is unreachable|Owner|Ann|Bob",
                "Notes|x86|cable management arm|Owner|Ann|Bob",
                "Spec|8C 256G|8C 256G|Owner|Ann|Bob",
                "Status|Installed|Deployed|Owner|Ann|Bob",
                "Reboot Required|No|Yes|Owner|Ann|Bob",
                "Fault Domain|rack1|rack2|Owner|Ann|Bob",
                "Hostgroup|base|hardened|Owner|Ann|Bob",
                "Datacenter|DC1|dc1|Owner|Ann|Bob",
                "Switch|left|right|Switch|left|right",
                "OS|Linux|Windows|OS|Linux|Windows",
                "Storage|SSD 4TB|SSD 4TB|Storage|SSD 40GB|SSD 80GB",
                "Port speed|25000|25000|Port speed|1000|10000",
                "Owner|Ann|Bob|Number of Instances|1|3"
            })
    @ExpectedFailure("ignore-column")
    void attributeThatLooksLikeARestrictionIsAccepted(ArgumentsAccessor texts) throws IOException {
        InputOptions options = addHostsFile(
                InputOptions.forHost(Map.of("cpu", "16")), "name,%s/h1,%s/h2,%s".formatted(texts.toArray()));
        String vmRows = "name,cpu,current_host,%4$s/web,4,h1,%5$s/db,2,h2,%6$s".formatted(texts.toArray());

        assertThat(catchThrowable(() -> readRows(vmRows, options))).isNull();
    }

    @Test
    @ExpectedFailure("restricts a VM's host")
    void twoColumnsOfPinsAreCombined() {
        InputOptions options = InputOptions.forHost(Map.of("cpu", "16")).withColumns(Map.of("pinned", "Do not move"));

        assertThat(catchThrowable(
                        () -> readRows("name,cpu,current_host,Do not move,Locked/web,4,h1,yes,/db,2,h2,,yes", options)))
                .isNull();
    }

    /** Without the option, the message advises it. */
    @Test
    @ExpectedFailure("is not a valid number")
    void advisedMappingReadsADescription() throws IOException {
        InputOptions options = addHostsFile(InputOptions.forHost(Map.of("cpu", "32")), "name,Spec/h1,16C 64G");
        ReadOptions reading = options.reading().toBuilder()
                .setHostsColumns(Map.of("cpu", "Spec"))
                .build();

        assertThat(catchThrowable(() -> readRows("name,cpu/web,4", options.withReading(reading))))
                .isNull();
    }

    /** Without the option, the message advises it. */
    @Test
    @ExpectedFailure("has no VMs after the filters")
    void advisedFilterMatchesALiteralAsterisk() {
        InputOptions options = InputOptions.forHost(Map.of("cpu", "32"))
                .withReading(new ReadOptions.Builder()
                        .setStopped(List.of("Run state=*"))
                        .build());

        assertThat(catchThrowable(() -> readRows("name,cpu,Run state/web,4,running/db,2,*", options)))
                .isNull();
    }

    @ParameterizedTest
    @CsvSource({
        "Datastore,h1-local,san",
        "DRS,Disabled,''",
        "SR-IOV,True,False",
        "Redundancy Group,a,a",
        "Status,Active,Suspended"
    })
    @ExpectedFailure("the file is accepted")
    void vmColumnOfAnUnknownMeaningIsRefused(String header, String firstText, String secondText) {
        String rows = "name,cpu,current_host,%s/web,4,h1,%s/db,2,h2,%s".formatted(header, firstText, secondText);

        assertThat(catchThrowable(() -> readRows(rows)))
                .as("the file is accepted")
                .isInstanceOf(BadInputException.class);
    }

    /** The empty column gpu is missing from next-hosts.csv, so a later demand is ignored. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "cpu|16|name,cpu,gpu/h1,16,2|name,cpu,gpu/web,4,",
                "cpu|''|name,cpu/h1,16|name,cpu,memory/web,4,8",
                "cpu|''|name,CPU,Threads/h1,2,64|name,cpu/web,2",
                "network|25Gbps|name,Gbps/h1,10|name,network/web,20Gbps"
            })
    @ExpectedFailure("the files are accepted")
    void resourceThatIsNotMatchedIsRefused(String resource, String capacity, String hostRows, String vmRows)
            throws IOException {
        InputOptions options = addHostsFile(
                capacity.isEmpty() ? InputOptions.NONE : InputOptions.forHost(Map.of(resource, capacity)), hostRows);

        assertThat(catchThrowable(() -> readRows(vmRows, options)))
                .as("the files are accepted")
                .isInstanceOf(BadInputException.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\uFEFFname,cpu/web,4/\uFEFFname,cpu/db,2",
                "No,name,cpu/1,web,4/2,db,2/3,,",
                "name,cpu/web,4/db,2/Exported by Ann,",
                "name,cpu,,,/web,4,,Total,6/db,2,,,",
                "name,cpu,,name,cpu/web,4,,h1,32/db,2,,,"
            })
    @ExpectedFailure("the file is refused")
    void textAroundTheTableIsAccepted(String rows) {
        assertThat(catchThrowable(() -> readRows(rows)))
                .as("the file is refused")
                .isNull();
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

    /** The same files are unsafe if the column is a resource, a site or a pin. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "name,cpu,Snapshots/h1,16,5/h2,16,3|name,cpu,current_host,Snapshots/web,4,h1,2/db,2,h2,1",
                "name,cpu,Location/h1,16,Tokyo DC 3F/h2,16,Tokyo DC 4F|name,cpu,current_host/web,4,h1/db,2,h2",
                "name,cpu/h1,16|name,cpu,current_host,Notes/web,4,h1,cannot move to Windows 2022"
            })
    @ExpectedFailure("the files are refused")
    void harmlessAttributeIsAccepted(String hostRows, String vmRows) throws IOException {
        InputOptions options = addHostsFile(InputOptions.NONE, hostRows);

        assertThat(catchThrowable(() -> readRows(vmRows, options)))
                .as("the files are refused")
                .isNull();
    }

    @Test
    void idleHostOfSeveralEnvironmentsIsAccepted() throws IOException {
        InputOptions options = addHostsFile(InputOptions.NONE, "name,cpu,Env/h1,16,prod/h2,16,prod/h3,16,prod;test");

        assertThat(readRows("name,cpu,current_host,Env/web,4,h1,prod/db,2,h2,prod", options)
                        .getInventory())
                .hasSize(3);
    }

    /** Reads the sheet VMs of a workbook that has one more sheet. {@code editor} changes the former. */
    private Workload readWorkbook(String sheetName, String rows, Consumer<Worksheet> editor) throws IOException {
        Path file = directory.resolve("vms.xlsx");
        try (OutputStream stream = Files.newOutputStream(file);
                Workbook workbook = new Workbook(stream, "test", "1.0")) {
            editor.accept(addSheet(workbook, "VMs", "name,cpu,current_host/web,4,h1/db,2,h2"));
            addSheet(workbook, sheetName, rows);
        }
        return WorkloadReader.readWorkload(
                file,
                InputOptions.forHost(Map.of("cpu", "32"))
                        .withReading(new ReadOptions.Builder().setSheet("VMs").build()));
    }

    private static Worksheet addSheet(Workbook workbook, String name, String rows) {
        Worksheet sheet = workbook.newWorksheet(name);
        String[] lines = rows.split("/", -1);
        for (int row = 0; row < lines.length; row++) {
            String[] fields = lines[row].split(",", -1);
            for (int column = 0; column < fields.length; column++) {
                sheet.value(row, column, fields[column]);
            }
        }
        return sheet;
    }

    /** The clean twins have a comment on the VM's purpose, a formula for a link, and a format that strikes no cell. */
    @ParameterizedTest
    @ValueSource(strings = {"comment", "formula", "format"})
    @ExpectedFailure("the workbook is accepted")
    void restrictionThatNeedsInterpretationIsRefused(String kind) throws IOException {
        Path file = directory.resolve("hosts.xlsx");
        try (OutputStream stream = Files.newOutputStream(file);
                Workbook workbook = new Workbook(stream, "test", "1.0")) {
            Worksheet vms = addSheet(workbook, "VMs", "name,cpu,current_host,Notes/web,4,h1/db,2,h2");
            Worksheet hosts = addSheet(workbook, "Hosts", "name,cpu/h1,32/h2,32");
            switch (kind) {
                case "comment" -> vms.comment(1, 0, "bleibt auf diesem Blech");
                case "formula" -> vms.formula(1, 3, "IF(B2=4,\"do not move\")");
                default ->
                    hosts.style(2, 0)
                            .strikethrough()
                            .set(new ConditionalFormattingExpressionRule("B3=32", /* stopIfTrue= */ true));
            }
        }
        InputOptions options = InputOptions.NONE.withReading(new ReadOptions.Builder()
                .setSheet("VMs")
                .setHostsFile(file.toString())
                .build());

        assertThat(catchThrowable(() -> WorkloadReader.readWorkload(file, options)))
                .as("the workbook is accepted")
                .isInstanceOf(BadInputException.class);
    }

    /** The same sheets are clean if they are about a project or a console, or have overcommitted cores, templates, merged cells or a usage. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "Sheet2|VM,Notes/web,do not move",
                "Sheet2|Host,Address,State/h1,10.0.0.1,up/h2,10.0.0.2,down",
                "Hosts|Host,cpu/h1,8/h2,8",
                "Hosts|Host,Zone/h1,a/h2,b",
                "Hosts|Host,Model/h1,Xeon/h2,EPYC",
                "vUSB|VM,Device/web,dongle",
                "Hosts|Host,# VMs/h1,1/h2,4",
                "Hosts|Host,Cluster/h1,prod/h2,",
                "Hosts|Host,cpu,cpu/h1,32,32/h2,16,32"
            })
    @ExpectedFailure("the workbook is accepted")
    void ambiguousRestrictionInAnUnreadSheetIsRefused(String sheetName, String rows) {
        assertThat(catchThrowable(() -> readWorkbook(sheetName, rows, sheet -> {})))
                .as("the workbook is accepted")
                .isInstanceOf(BadInputException.class);
    }

    @Test
    void ruleInACellCommentIsRefused() {
        assertThat(catchThrowable(
                        () -> readWorkbook("About", "Inventory", sheet -> sheet.comment(1, 0, "do not move"))))
                .as("the workbook is accepted")
                .isInstanceOf(BadInputException.class);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "Hosts|Host,Status/h1,Active/h2,do not use",
                "Hosts|Host,Notes/h1,/h2,in maintenance",
                "Sheet2|Host,State/h1,up/h2,down",
                "Anti-affinity|VM,Group/web,a/db,a",
                "Rules|VM,Notes/web,do not move"
            })
    void restrictionInAnUnreadSheetIsRefused(String sheetName, String rows) {
        assertThat(catchThrowable(() -> readWorkbook(sheetName, rows, sheet -> {})))
                .as("the workbook is accepted")
                .isInstanceOf(BadInputException.class);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"Hosts 2024|Host,cpu/h1,32/h2,16", "Cloud|VM,Can migrate/web,no", "Hosts|Host,cpu/h1,20/h2,9"})
    @ExpectedFailure("is not read, but")
    void sheetAboutAnotherTimeOrProjectIsAccepted(String sheetName, String rows) {
        assertThat(catchThrowable(() -> readWorkbook(sheetName, rows, sheet -> {})))
                .isNull();
    }
}
