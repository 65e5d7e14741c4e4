package io.roundpack.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.base.Splitter;
import io.roundpack.cli.input.InputOptionsMixin;
import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** The options of one refusal, passed through a shell, make an input readable and keep its rules. " ; " separates the rows. */
class AdviceTest {
    @TempDir
    private Path directory;

    private List<String> writeFiles(String vms, String hosts) throws IOException {
        Files.writeString(directory.resolve("vms.csv"), vms.replace(" ; ", "\n"));
        List<String> arguments = new ArrayList<>(List.of("--host", "cpu=10"));
        if (!hosts.isEmpty()) {
            arguments.add("--hosts=" + Files.writeString(directory.resolve("hosts.csv"), hosts.replace(" ; ", "\n")));
        }
        return arguments;
    }

    private static InputOptions parseOptions(List<String> arguments) {
        InputOptionsMixin options = new InputOptionsMixin();
        new CommandLine(options).setExpandAtFiles(false).parseArgs(arguments.toArray(String[]::new));
        return options.toInputOptions();
    }

    private List<Workload> readInput(List<String> arguments) {
        return WorkloadReader.readWorkloads(directory.resolve("vms.csv"), parseOptions(arguments));
    }

    private String getRefusal(List<String> arguments) {
        return String.valueOf(catchThrowableOfType(BadInputException.class, () -> readInput(arguments))
                .getMessage());
    }

    private static List<String> splitAdvice(String refusal) throws IOException {
        String advice = refusal.lines().filter(line -> line.startsWith("  --")).collect(Collectors.joining(" "));
        Process shell = new ProcessBuilder("sh").start();
        try (OutputStream script = shell.getOutputStream()) {
            script.write(("printf '%s\\n' " + advice).getBytes(UTF_8));
        }
        return Splitter.on('\n')
                .omitEmptyStrings()
                .splitToList(new String(shell.getInputStream().readAllBytes(), UTF_8));
    }

    /** Returns one word for each rule of a VM or host. */
    private static String describeRules(List<Workload> workloads) {
        List<String> words =
                new ArrayList<>(workloads.size() > 1 ? List.of("clusters=" + workloads.size()) : List.of());
        for (Workload workload : workloads) {
            for (Vm vm : workload.getVms()) {
                Stream.of(
                                vm.pinned() ? List.of("pinned") : List.<String>of(),
                                vm.antiAffinityGroups(),
                                vm.requiredLabels(),
                                vm.allowedHosts())
                        .flatMap(rules -> rules.stream())
                        .forEach(rule -> words.add(vm.name() + ":" + rule));
            }
            workload.getUnplannedVms().forEach(vm -> words.add(vm.name() + ":" + vm.kind()));
            workload.getInventory().stream()
                    .filter(host -> !host.acceptsVms())
                    .forEach(host -> words.add(host.name() + ":" + host.state()));
        }
        return String.join(" ", words);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Owner                       | ann        | bob                     | ''
            Do not move                 | no         | yes                     | b:pinned
            Movable (y/n)               | y          | no (dongle)             | b:pinned
            karpenter.sh/do-not-disrupt | <none>     | true                    | b:pinned
            Migration mode              | Allow      | Do not allow migration  | b:pinned
            nodeSelector                | <none>     | disk=ssd                | b:pinned
            lock                        | ''         | backup                  | b:pinned
            Powerstate                  | poweredOn  | poweredOff              | b:STOPPED
            Status                      | Running    | Completed               | b:FINISHED
            Status                      | Planned    | Completed               | ''
            Status                      | Active     | Suspended               | b:pinned
            Template                    | False      | True                    | b:STOPPED
            Template                    | 7          | ubuntu                  | ''
            Host State                  | Connected  | Not Responding          | b:IMMOVABLE
            anti_affinity               | db         | db                      | a:db b:db
            tags                        | app=1;pin  | plb_anti_affinity_db os | a:pinned b:db
            tags                        | env=prod   | no-drs                  | b:pinned
            PossibleOwners              | h1;h2      | h2                      | a:h1 a:h2 b:h2
            Parent Cluster              | prod       | test                    | clusters=2
            """)
    void adviceAndDraftKeepTheRuleOfAColumn(String header, String first, String second, String expectedRules)
            throws IOException {
        List<String> arguments = writeFiles(
                "VM Name,vCPUs,Host,%s ; a,1,h1,%s ; b,2,h2,%s ; c,3,h2,".formatted(header, first, second), "");
        String draft = WorkloadReader.draftSchema(directory.resolve("vms.csv"), parseOptions(arguments));
        Path schema = Files.writeString(directory.resolve("schema.yaml"), draft.replace("!unresolved", ""));

        for (List<String> declarations : List.of(splitAdvice(getRefusal(arguments)), List.of("--schema=" + schema))) {
            assertThat(describeRules(readInput(Stream.concat(arguments.stream(), declarations.stream())
                            .toList())))
                    .startsWith(expectedRules)
                    .matches(rules -> rules.isEmpty() == expectedRules.isEmpty());
        }
    }

    @Test
    void adviceMapsTheRackToTheDomainOfSpreadGroups() throws IOException {
        List<String> arguments = writeFiles(
                "name,cpu,current_host,Rack anti-affinity ; a,1,h1,db ; b,2,h2,db", "name,cpu,Rack ; h1,8,A ; h2,8,B");
        arguments.addAll(splitAdvice(getRefusal(arguments)));

        Workload workload = readInput(arguments).get(0);

        assertThat(workload.getVms()).allMatch(vm -> vm.spreadGroups().contains("db"));
        assertThat(workload.getHosts()).extracting(host -> host.failureDomain()).containsExactly("A", "B");
    }

    @Test
    void oneRefusalCoversBothTables() throws IOException {
        List<String> arguments = writeFiles(
                "Server,cpu,RAM,Node,licence,state ; a,1,4,h1,oracle,poweredOn ; b,2,4,h2,,poweredOn",
                "Host Name,Cores,Memory Size,licence,ConnectionState,labels,Serial ; h1,8,64,oracle,Connected,rack=7,A ; h2,8,32,,Maintenance,rack=8,B ; h3,8,64,,Connected,rack=8,C");
        arguments.addAll(splitAdvice(getRefusal(arguments)));

        List<Workload> workloads = readInput(arguments);

        assertThat(describeRules(workloads)).isEqualTo("a:licence=oracle h2:MAINTENANCE");
        assertThat(workloads.get(0).getInstance().copyCapacities()).containsExactly(8, 64);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Notes        | ''        | must stay on this host | ''
            Server Group | db        | db                     | ''
            Licensed on  | h2        | ''                     | ''
            Lifecycle    | running   | powered off            | ''
            Host Memory  | 64        | 32                     | ''
            Fault Domain | a         | b                      | ''
            tags         | affinity  | ''                     | ''
            tags         | affinity_group=App A | affinity_group=App B | ''
            Movable      | yes       | #REF!                  | ''
            Seats        | 2         | 3                      | name,Seats ; h1,4 ; h2,4
            Owner        | ann       | bob                    | name,Notes ; h1, ; h2,do not use
            Owner        | ann       | bob                    | name,Approved ; h1,yes ; h2,no
            Owner        | ann       | bob                    | name,Model ; h1,Xeon ; h2,EPYC
            Owner        | ann       | bob                    | name,state ; h1,on ; h2,broken
            Owner        | ann       | bob                    | name,labels ; h1,zone=a ; h2,zone=b
            Owner        | ann       | bob                    | name,Notes ; h1, ; h2,back to the vendor on Friday
            Owner        | ann       | bob                    | name,Purpose ; h1,DMZ ; h2,General
            Owner        | ann       | bob                    | name,Version ; h1,6.5.0 ; h2,8.0.2
            Owner        | ann       | bob                    | name,Location ; h1,Tokyo ; h2,Osaka
            Licence      | oracle    | ''                     | name,Licences ; h1,oracle;sql ; h2,
            VLAN         | 10        | 20                     | name,VLANs ; h1,10 ; h2,10;20
            Constraints  | Oracle    | ''                     | ''
            HA partner   | b         | a                      | ''
            Change freeze | no       | yes                    | ''
            Farm         | north ; c,1,h1,north | south       | ''
            Owner        | ann       | bob                    | name,labels ; h1, ; h2,maintenance=true
            disk         | 10        | 20                     | name,CapacityGB ; h1,25 ; h2,25
            disk         | 10        | 20                     | ''
            Notes        | ''        | Wired to the fax line  | ''
            Zwilling     | b         | a                      | ''
            Pair ID      | 1         | 1                      | ''
            Owner node   | ann       | bob                    | ''
            Disk used (GB) | 500     | 400                    | name,Disk (GB) ; h1,640 ; h2,640
            Service VM   | yes       | no                     | ''
            Primary VM ID | 7        | ''                     | ''
            Owner        | ann       | bob                    | name,Usage ; h1,production ; h2,dmz
            Owner        | ann       | bob                    | name,Used by ; h1,acme ; h2,
            Tenant       | ann       | bob                    | name,Owner ; h1,ann ; h2,bob
            Owner        | ann       | bob                    | name,Vendor ; h1,GenuineIntel ; h2,AuthenticAMD
            Owner        | ann       | bob                    | name,labels ; h1,topology.io/id=1 ; h2,topology.io/id=2
            Burst        | 9         | 12                     | ''
            Rack         | 1         | 2                      | ''
            Server Group | none      | none                   | ''
            tags         | env=prod  | fax                    | ''
            cpu_h0,cpu_h1,cpu_h2 | 9,12,3 | 1,8,8             | ''
            Owner        | ann       | bob                    | name,Tenant ; h1,acme ; h2,
            Owner        | ann       | bob                    | name,Abschaltbar ; h1,nein ; h2,nein
            Owner        | ann       | bob                    | name,labels ; h1,os=linux ; h2,os=windows
            """)
    void adviceDoesNotIgnoreAPossibleRestriction(String header, String first, String second, String hosts)
            throws IOException {
        List<String> arguments =
                writeFiles("name,cpu,current_host,%s ; a,1,h1,%s ; b,2,h2,%s".formatted(header, first, second), hosts);
        arguments.addAll(splitAdvice(getRefusal(arguments)));

        assertThat(getRefusal(arguments)).contains("Needs a decision").doesNotContain("\n  --");
    }

    @Test
    void draftLeavesSamplesBesideAPlainColumnOpen() throws IOException {
        List<String> arguments = writeFiles("name,cpu,cpu_h0,cpu_h1,cpu_h2 ; a,4,9,7,3 ; b,2,1,8,8", "");

        assertThat(WorkloadReader.draftSchema(directory.resolve("vms.csv"), parseOptions(arguments)))
                .contains("--time-series \"cpu=cpu_h*\"")
                .doesNotContain("'ignore'");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Name,Host,NumCpu,CoresPerSocket ; a,h1,2,2 ; b,h2,4,1         | Name,Serial,Rack,Model,IP ; h1,A,R1,R640,10.0.0.1 ; h2,B,R2,R650,10.0.0.2 | ''
            VMName,ComputerName,cpu,State ; a,h1,1,Running ; b,h2,1,Off   | ComputerName,LogicalProcessorCount ; h1,8 ; h2,8 | b:STOPPED
            name,cpu,node,uptime,CPU Usage ; a,1,h1,5,2% ; b,1,h2,7,3%    | node,uptime,CPU Usage ; h1,9,5% ; h2,8,6%        | ''
            name,cpu,node,maxmem,mem ; a,1,h1,8,2 ; b,1,h2,8,3            | node,maxmem,mem ; h1,64,2 ; h2,64,3              | ''
            name,cpu,Host,Guest OS ; a,1,h1, ; b,1,h1, ; c,1,h2,BSD       | name,MachineIdentity ; h1,x ; h2,y               | ''
            name,cpu,Host,Availability Zone ; a,1,h1,east ; b,1,h2,west   | name ; h1 ; h2                                   | clusters=2
            name,cpu,Host,Zone ; a,1,h1,east ; b,1,h2,west                | name,Zone ; h1,east ; h2,west ; h3,west          | clusters=2
            name,cpu,Host,Zone,Cluster Name ; a,1,h1,east,x ; b,1,h2,west,y | ''                                             | clusters=2
            """)
    void ordinaryExportNeedsOneStep(String vms, String hosts, String expectedRules) throws IOException {
        List<String> arguments = writeFiles(vms, hosts);
        arguments.addAll(splitAdvice(getRefusal(arguments)));

        assertThat(describeRules(readInput(arguments))).isEqualTo(expectedRules);
    }

    @Test
    void filterDeclaresItsStatesIfNoVmHasAHost() throws IOException {
        List<String> arguments = writeFiles("name,cpu,Powerstate ; a,1,poweredOn ; b,1,poweredOff", "");
        arguments.add("--exclude=Powerstate=poweredOff");

        assertThat(readInput(arguments).get(0).getVms()).extracting(Vm::name).containsExactly("a");
    }

    @Test
    void adviceSurvivesAnyHeaderAndValue() throws IOException {
        Random random = new Random(32);
        String characters = "ab-@*$`'\"\\!=, \n\t\u0007\u00E9(#";
        for (int trial = 0; trial < 60; trial++) {
            List<String> texts = Stream.generate(() -> random.ints(5, 0, characters.length())
                            .mapToObj(index -> characters.substring(index, index + 1))
                            .collect(Collectors.joining("", "\"", "q\"")))
                    .map(text -> '"' + text.substring(1, text.length() - 1).replace("\"", "\"\"") + '"')
                    .limit(2)
                    .toList();
            List<String> arguments =
                    writeFiles("name,cpu,current_host,%s,Do not move ; a,1,h1,x,%s".formatted(texts.toArray()), "");
            arguments.addAll(splitAdvice(getRefusal(arguments).replace("To plan without it, pass ", "\n  ")));

            assertThat(describeRules(readInput(arguments))).as("%s", texts).isEqualTo("a:pinned");
        }
    }
}
