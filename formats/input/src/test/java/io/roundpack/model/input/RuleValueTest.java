package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.createOptions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.model.WorkloadFixture;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A value in a column of pins or groups is understood or refused. In the tables, " / " separates the rows. */
class RuleValueTest {
    private static final String RVTOOLS_HEADER = "VM,CPUs,Host,Cluster rule(s),Cluster rule name(s) / ";

    private static List<Vm> readVms(String rows, InputOptions options) {
        return WorkloadFixture.readCsv(rows.replace(" / ", "\n"), options).getVms();
    }

    private static List<Vm> readVms(String rows) {
        return readVms(rows, createOptions("cpu=8"));
    }

    private static List<Vm> readColumn(String header, String first, String second) {
        return readVms("name,cpu,current_host,%s / a,1,h1,\"%s\" / b,2,h2,\"%s\"".formatted(header, first, second));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            Movable => yes => no (USB dongle) => forbids moving a VM
            Movable => yes => never => forbids moving a VM
            Migration allowed => yes => no, licence => forbids moving a VM
            Do not move => no => #REF! => is no value, and may hide a rule
            Do not move => no => ? => is no value, and may hide a rule
            Do not move => '' => \u2713 => restricts a VM's host
            VM pinned => '' => yes => restricts a VM's host
            Node-Selectors => '' => hostname=h2 => restricts a VM's host
            DrsAutomationLevel => '' => Disabled => may restrict a VM's moves
            Keep on host => '' => x => restricts a VM's host
            vMotion => enabled => disabled => forbids moving a VM
            Live migration => supported => not supported => forbids moving a VM
            notes => '' => cannot be migrated => may be a placement rule
            notes => '' => dongle, pinned to h2 => may be a placement rule
            tags => web => env=prod;example.com/pinned=true => may be a placement rule
            Server Group => '' => #N/A => is no value, and may hide a rule
            FT State => notConfigured => #N/A => is no value, and may hide a rule
            tags => web => #N/A => is no value, and may hide a rule
            tags => web => env=prod;pinned=h7 => may be a placement rule
            tags => web => env=prod;pinned_until_may => may be a placement rule
            tags => web => movable=never => may be a placement rule
            tags => web => live-migration=disabled => may be a placement rule
            """)
    void valueThatMayForbidAMoveIsRefused(String header, String first, String second, String expectedMessage) {
        assertThatThrownBy(() -> readColumn(header, first, second)).hasMessageContainingAll("row 3", expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            tags => env=prod;pinned=yes => true
            tags => env=prod Pinned:1 => true
            tags => env=prod;pinned_host=h2 => true
            tags => pin=h2 => true
            CanBeMoved => no => true
            tags => env=prod;pin=true => true
            tags => env=prod;non-migratable => true
            tags => cpu-pinned;unpinned;pin=1234 => false
            vMotion => enabled => false
            tags => env=prod;pinned=no => false
            Do not move => - => false
            Migration => wave 2 => false
            """)
    void valueWithOneReadingIsAccepted(String header, String text, boolean expectedPin) {
        assertThat(readColumn(header, "", text)).extracting(Vm::pinned).containsExactly(false, expectedPin);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            tags => anti_affinity_DB => anti_affinity_db => is ambiguous
            tags => anti_affinity_web=true => anti_affinity_web=1 => is ambiguous
            tags => anti_affinity_web=Y => anti_affinity_web => is ambiguous
            anti_affinity_group => db => db\u200B => is ambiguous
            anti_affinity_group => db-1 => db\u20131 => is ambiguous
            anti_affinity_group => db => System.Object[] => is the type of a list
            tags => anti_affinity_db => System.String[] => is the type of a list
            anti_affinity_group => db => backup db => may list several groups
            anti_affinity_group => 1 => 1.0 => is ambiguous
            anti_affinity_group => db => \u201Cdb\u201D => is ambiguous
            anti_affinity_group => db => (web,db) => is a list in brackets
            tags => anti_affinity=db => anti_affinity=web,db => may list several groups
            tags => anti_affinity=db => anti_affinity=web|db => may list several groups
            tags => affinity_group=app => affinity_group=app[2] => may be a placement rule
            tags => affinity_group=Bob => affinity_group=Bob's shop => may be a placement rule
            tags => affinity_group=Shop => affinity_group='Shop, west' => may be a placement rule
            tags => affinity_group=App A => affinity_group=App B => may have a space
            tags => anti_affinity_App A => anti_affinity_App B => may have a space
            """)
    void groupsThatMayBeOneOrTwoAreRefused(String header, String first, String second, String expectedMessage) {
        assertThatThrownBy(() -> readColumn(header, first, second)).hasMessageContainingAll("row 3", expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,cpu,anti_affinity_group,tags / a,1,db, / b,2,,anti_affinity_db",
                "name,cpu,tags / a,1,anti-affinity=db / b,2,anti_affinity_db",
                "name,cpu,tags / a,1,anti_affinity_db prod / b,2,anti_affinity_db backup",
                "name,cpu,tags / a,1,\"anti_affinity=db,db\" / b,2,\"{'anti_affinity': 'db', 'env': 'prod'}\"",
                "name,cpu,tags / a,1,anti_affinity_db=true;anti_affinity_web=false / b,2,anti_affinity_db",
                "name,cpu,tags / a,1,anti_affinity=App A / b,2,anti_affinity=App A",
                "name,cpu,anti_affinity_group / a,1,db / b,2,backup\uFF1Bdb",
                ",,Anti-affinity / Name,CPU,group / a,1,db / b,2,db",
                ",,Anti / Name,CPU,affinity group / a,1,db / b,2,db"
            })
    void spellingsOfOneGroupKeepItsVmsApart(String rows) {
        List<Vm> vms = readVms(rows);

        assertThat(vms.get(0).antiAffinityGroups())
                .hasSize(1)
                .isSubsetOf(vms.get(1).antiAffinityGroups());
    }

    @Test
    void upperHeaderRowCompletesARuleButATitleDoesNot() {
        assertThat(readVms(",,,Do not / name,cpu,current_host,move / a,1,h1, / b,2,h2,yes"))
                .extracting(Vm::pinned)
                .containsExactly(false, true);
        assertThatThrownBy(() -> readVms(",,Server / name,cpu,Group / a,1,db / b,2,db"))
                .hasMessageContaining("\"Server Group\" is not used");
        assertThat(readVms("Affinity report,, / name,cpu,owner / a,1,ann / b,2,bob"))
                .hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"(yes/no)", "Y/N", "[x]"})
    void remarkBelowAHeaderDoesNotReplaceIt(String remark) {
        assertThat(readVms(",,,Pinned / name,cpu,current_host," + remark + " / a,1,h1, / b,2,h2,yes"))
                .extracting(Vm::pinned)
                .containsExactly(false, true);
    }

    @ParameterizedTest
    @ValueSource(strings = {"db,", ",anti-affinity=db"})
    void stoppedVmSharesAGroupThatItSpellsDifferently(String rule) {
        Workload workload = WorkloadFixture.readCsv(
                "name,cpu,current_host,state,anti_affinity_group,tags\ns,1,h1,stopped," + rule
                        + "\na,1,h1,running,,\nb,2,h2,running,,anti_affinity_db",
                "cpu=8");

        assertThat(workload.getUnplannedVms().get(0).antiAffinityGroups())
                .hasSize(1)
                .isEqualTo(workload.getVms().get(1).antiAffinityGroups());
    }

    @Test
    void oneRowMayLackTheTrailingDelimiter() {
        assertThat(readVms("name,cpu,owner, / a,1,ann, / b,2,bob, / c,4,eve")).hasSize(3);
        assertThat(readVms("name,cpu,ram,owner, / a,1,8,ann, / b,2,8,bob, / c,4,8,"))
                .hasSize(3);
    }

    @Test
    void shiftIntoAnOptionalDemandIsRefused() {
        InputOptions options =
                createOptions("memory=65536,disk=900", reading -> reading.setBlankAsZero(List.of("disk")));

        assertThatThrownBy(() -> readVms("name,memory,disk / a,49,152, / b,512,", options))
                .hasMessageContaining("row 2");
    }

    @Test
    void ruleNameWithACommaIsOneNameOnlyByOption() {
        String rows = RVTOOLS_HEADER + "a,1,h1,Affinity,\"Shop, together\" / b,2,h2,Affinity,\"CRM, together\"";

        assertThatThrownBy(() -> readVms(rows, createOptions("cpu=8", reading -> reading.setRvtools(true))))
                .hasMessageContaining("--literal-value=\"Shop, together\"");
        assertThat(readVms(
                        rows,
                        createOptions(
                                "cpu=8",
                                reading -> reading.setRvtools(true)
                                        .setLiteralValues(List.of("Shop, together", "CRM, together")))))
                .extracting(Vm::affinityGroup)
                .containsExactly("Shop, together", "CRM, together");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            name,cpu,notes / a,1, / b,2,5, => row 3
            name,cpu,anti_affinity_group,notes / a,1,front,dmz, / b,2,dmz, => row 2
            name,cpu,notes / a,1,5, / b,2,5, => row 2
            name,cpu,notes, / a,1, / b,2,5, => row 3
            name,cpu,notes, / a,1,5, / b,2,5, / c,2, => row 2
            name,cpu,ram,owner,notes, / a,1,5,8GB,ann, / b,2,5,8GB,bob, / c,2,8GB,eve,new => row 2
            name,cpu,anti_affinity_group,notes, / a,1,web,db, / b,2,web,db, / c,2,db, => row 2
            name,cpu, / a,1, / b,2,5 => row 3: "5" has no header
            name,cpu,anti_affinity_group, / a,1,backup,db / b,2,db, => row 2: "db" has no header
            name,cpu,current_host, / a,1,h1, / b,2,h2,do not move => "column 4" is not used
            """)
    void shiftedOrUnnamedFieldIsRefused(String rows, String expectedMessage) {
        assertThatThrownBy(() -> readVms(rows)).hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,cpu / a,1, / b,2,",
                "name,cpu,owner / a,1,ann, / b,2,bob,",
                "name,cpu,owner / a,1,, / b,2,bob",
                ",name,cpu / 0,a,1 / 1,b,2",
                "name,cpu, / a,1,check the size / b,2,"
            })
    void trailingDelimiterIndexAndRemarkAreHarmless(String rows) {
        assertThat(readVms(rows)).extracting(Vm::demands).containsExactly(List.of(1L), List.of(2L));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"# later\n7 7 2 # databases", "# later\n7 7 2 databases", "# later\n7 # cpu\n7 # ram\n2 # count"
            })
    void vbpItemAfterACommentIsRefused(String text) {
        assertThatThrownBy(() -> WorkloadFixture.readText(".vbp", "2\n10 10\n1\n6 6 1\n" + text, InputOptions.NONE))
                .hasMessageContaining("follows the declared item types");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            tags => anti_affinity_web=1 => anti_affinity_web=0 => may be a flag
            tags => anti_affinity_web=n => anti_affinity_web=N => may be a flag
            tags => affinity_group=0 => affinity_group=0 => may be a flag
            tags => anti_affinity_enabled=true => anti_affinity_enabled=true => may be a placement rule
            tags => anti_affinity_required=1 => anti_affinity_required=1 => may be a placement rule
            tags => anti_affinity_policy=soft => anti_affinity_policy=soft => may be a placement rule
            tags => anti_affinity_web=none => anti_affinity_web=none => may be a placement rule
            tags => web => pin_h1 => may be a placement rule
            tags => web => pin-to-h7 => may be a placement rule
            tags => anti_affinity_01 => anti_affinity_1 => is ambiguous
            anti_affinity_group => 01 => 1 => is ambiguous
            anti_affinity_group => web => web. => is ambiguous
            cluster => prod => prod. => is ambiguous
            anti_affinity_group => '' => a => names a VM that is not in this group
            affinity_group => b => a => names a VM that is not in this group
            scheduler_hints => {} => group=7f3a => may be a placement rule
            notes => '' => must stay on h2 => may be a placement rule
            notes => '' => keep apart from a => may be a placement rule
            DrsAutomationLevel => Disabled => Disabled => may restrict a VM's moves
            """)
    void valueWithTwoReadingsIsRefused(String header, String first, String second, String expectedMessage) {
        assertThatThrownBy(() -> readColumn(header, first, second)).hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            tags => anti_affinity_enabled=false
            tags => anti_affinity_web=off
            tags => pin_service;shopping
            notes => restored from h1
            notes => must run on Linux
            notes => SSH is only allowed from this host
            DrsAutomationLevel => AsSpecifiedByCluster
            """)
    void valueWithoutARuleRestrictsNothing(String header, String value) {
        assertThat(readColumn(header, value, value)).isEqualTo(readColumn(header, "", ""));
    }

    @Test
    void zeroIsAGroupBesideOtherNumbers() {
        assertThat(readColumn("tags", "anti_affinity_set=0", "anti_affinity_set=2"))
                .flatExtracting(Vm::antiAffinityGroups)
                .containsExactly("anti_affinity_set=0", "anti_affinity_set=2");
    }

    @Test
    void tagWithTheCurrentHostIsAPin() {
        assertThat(readColumn("tags", "web", "web;pin_h2"))
                .extracting(Vm::pinned)
                .containsExactly(false, true);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                ",,,Do / ,,,not / name,cpu,current_host,move",
                ",,,Do not / ,Size,, / name,cpu,current_host,move",
                ",,,pinned / ,Size,, / name,cpu,current_host,",
                "name,cpu,current_host,Do / ,#,,not / ,#,,move"
            })
    void headerOfThreeRowsKeepsItsRule(String header) {
        assertThat(readVms(header + " / a,1,h1, / b,2,h2,yes"))
                .extracting(Vm::pinned)
                .containsExactly(false, true);
    }

    @Test
    void titleOfTwoRowsIsNoRule() {
        assertThat(readVms("Report,Affinity review, / Date,May, / name,owner,cpu / a,ops,1"))
                .hasSize(1);
    }

    @Test
    void hostOfAnotherDomainIsAnotherHost() {
        String rows = "name,cpu,current_host,host / a,1,esx1.east,";

        assertThatThrownBy(() -> readVms(rows + "esx1.west")).hasMessageContaining("names a host");
        assertThat(readVms(rows + "ESX1")).hasSize(1);
    }

    @Test
    void poolBelowTheAgentPoolHoldsAgents() {
        assertThat(readVms(
                        "VM,CPUs,Host,Resource pool / a,1,h1,/dc/Resources / b,2,h1,/dc/Resources/ESX Agents/NSX",
                        createOptions("cpu=8")
                                .withReading(new ReadOptions.Builder()
                                        .setRvtools(true)
                                        .build())))
                .extracting(Vm::name)
                .containsExactly("a");
    }

    @ParameterizedTest
    @ValueSource(ints = {0x1B, 0x202E, 0x2067, 0x2028})
    void controlCharacterDoesNotReachAMessage(int codePoint) {
        String control = Character.toString(codePoint);

        assertThatThrownBy(() -> readColumn("affinity" + control + "rule", "x" + control + "y", ""))
                .hasMessageContaining("x?y")
                .hasMessageNotContaining(control);
    }
}
