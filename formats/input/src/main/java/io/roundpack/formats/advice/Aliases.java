package io.roundpack.formats.advice;

import static io.roundpack.model.Names.simplifyText;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import io.roundpack.formats.binding.TableKind;
import io.roundpack.formats.binding.Undeclared;
import io.roundpack.model.schema.ResourceKind;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The headers and values that exports use for the canonical ones. They only select the advice for an undeclared column, and never give
 * it a meaning. Each pattern matches the lower-case letters and digits of a text, and the first match counts.
 */
public final class Aliases {
    /** How the values of a column are suggested. */
    enum Values {
        NONE,
        /** Every value but a false flag or a placeholder is true. */
        FLAG,
        /** Every value but a true flag is true. */
        INVERTED_FLAG,
        /** A setting, of which those that forbid something are true. */
        POLICY,
        POWER_STATE,
        /** May also be the state of a project or an account. */
        STATUS,
        HOST_STATE,
        OWNER_KIND,
        /** A true flag is the alias's {@code value}. */
        STATE_IF_TRUE,
        STATE_IF_FALSE
    }

    /** Stands for the field of a column that may restrict a plan in a way that its header does not settle. */
    static final String REVIEW = "review";

    record Alias(Pattern header, String field, Values values, String value) {}

    static final String PROTECTION =
            ".*(donot|dont|never)(move|migrate|evict|disrupt|vmotion|touch).*|no(move|migrate|migration|vmotion|drs)|(is)?(im|un|non|not)(move?able|migratable)";
    static final String MOBILITY =
            ".*safetoevict|(is|live|can|allow)*(move?able|migratable|evictable)|(can|allow)(be|live)?(moved?|migrated?|migration|vmotion)"
                    + "|(live)?(migration|vmotion)(allowed|possible)";

    private static final String UNIT = "(in)?([kmgt]i?b|bytes|[mg]hz|cores)?";
    private static final String SITE =
            "((availability|security|network|topology.*)?zone|az|region|site|(node|host|agent)(pool|group)|(host)?aggregates?|dc|faultdomain)";
    private static final String IDENTIFIER = "(name|id|no|number|code|slug|display|fqdn)?";

    private static final List<Alias> SHARED = List.of(
            createAlias("(parent|vm|host|compute|vsphere|vmware|esxi?)?cluster" + IDENTIFIER, "cluster"),
            createAlias("(parent)?datacent(er|re)" + IDENTIFIER, "datacenter"),
            createAlias("(parent)?vcenter(name|server|ip|fqdn)?|visdkserver|viserver", "vcenter"),
            createAlias(
                    "(num(ber)?(of)?|total|physical|provisioned|virtual|logical)?(v?cpus?|cores|cpucores|processors?)(count|total|requests?|req)?"
                            + UNIT + "|maxcpu",
                    "cpu"),
            createAlias(
                    "(max|v|total|physical|provisioned|allocated|installed|server)?(mem|memory|ram)(size|total|requests?|req|assigned|capacity)?"
                            + UNIT,
                    "memory"),
            createAlias(
                    "(max|total|local)?(disk|storage|provisioned)(size|space|total)?" + UNIT + "|(root|local)gb",
                    "disk"));

    private static final List<Alias> VMS = List.of(
            createAlias("(vm|virtualmachine|instance|server|pod|guest|machine|display)(name)?|namelabel", "name"),
            createAlias("(vm|instance)?(uu)?id", "id"),
            createAlias(
                    "(current|esxi?|vm|parent|compute|osextsrvattr)?(host|node|hypervisor)(name|hostname)?|computername|residenton|runningon|runson",
                    "current_host"),
            createAlias(
                    "(vm|instance|replica|pod|server)count|countvms|copies|quantity|qty|multiplicity|demand|(num(ber)?|no|desired)?(of)?(replicas|instances|vms|servers)",
                    "count"),
            createAlias("(?!host).*power(state|status)|power", "state", Values.POWER_STATE),
            createAlias(
                    "(runtime)?connectionstate|(vm|parent|esxi?)?(host|node|hypervisor|esxi?)(connection)?(state|status|health)",
                    "state",
                    Values.HOST_STATE),
            createAlias(
                    "(osextsts)?(vm|instance|server|pod|client|run|runtime|current|ha)?(state|status|phase)|statusphase|zustand|estado|.tat|statut|stato",
                    "state",
                    Values.STATUS),
            createAlias(".*(owner|createdby|controller).*kind|controlledby|jobtype", "state", Values.OWNER_KIND),
            createState("(isa?)?template|srmplaceholder", Values.STATE_IF_TRUE, "stopped"),
            createState("(is)?(running|poweredon)", Values.STATE_IF_FALSE, "stopped"),
            createState("(is)?(agentvm|controldomain)", Values.STATE_IF_TRUE, "agent"),
            createState("(is)?(cvm|controllervm)|lock", Values.STATE_IF_TRUE, "pinned"),
            createState("isclustered", Values.STATE_IF_FALSE, "pinned"),
            createState("(host|node).*maintenance(mode)?", Values.STATE_IF_TRUE, "maintenance"),
            createState(
                    "(host|node)(ready|connected|reachable|healthy|online|alive)",
                    Values.STATE_IF_FALSE,
                    "disconnected"),
            createAlias("(ft|.*faulttolerance)(state|status|role)?", "fault_tolerant", Values.FLAG),
            createAlias(MOBILITY, "pinned", Values.INVERTED_FLAG),
            createAlias(
                    PROTECTION
                            + "|(?!.*(cpu|numa|core|version|image)).*(?<!un)pinned.*|pin(to.*)?|muststay|blockedoperations|.*nodeselectors?|(host|node)(affinity|selector|group)"
                            + "|(fixed|sticky|locked)(host|node)?|(keep|stay|remain)on(host|node)|(required|dedicated)(host|node)|hostpci\\d*"
                            + "|.*passthr(u|ough).*|v?gpus?(profile|model|type)?|(pci|usb)devices?|sriov|dongle",
                    "pinned",
                    Values.FLAG),
            createAlias(
                    "drs(.*(level|behaviou?r|mode))?|(placement|migration)(policy|mode)|(live)?(migrate|migration|vmotion)(enabled|support(ed)?)?",
                    "pinned",
                    Values.POLICY),
            createAlias("(possible|allowed|permitted)(hosts?|nodes?|owners?(nodes)?)", "allowed_hosts"),
            createAlias(
                    "(rack|domain|topology)spread(groups?)?|(rack|domain)antiaff?inity(groups?)?|spreadgroups|(different|separate|distinct)(racks?|(failure|fault)domains?)",
                    "spread_group"),
            createAlias(
                    ".*antiaff?init.*|(replica|failover|separation|redundancy|aa)groups?|(ha|failover)pair|availabilitysets?(names?)?|(keep)?(apart|separate)(from)?|conflicts?(with|groups?)?",
                    "anti_affinity_group"),
            createAlias(
                    "(cf|custom|vm)?affinity(group|rule)(name)?s?|colocat.*|(keep)?together(with)?", "affinity_group"),
            createAlias(
                    "(?!cpu|numa|core).*affinit.*|(cluster|drs|placement)?rules?(name|type)?s?|(server|placement|ha)groups?(names?|ids?)?|.*schedulerhints?"
                            + "|isstandalone|replicationmode|.*sockets?|.*cores?per.*|(data|ephemeral)(disk)?" + UNIT
                            + "|disk[2-9d-f]" + UNIT,
                    REVIEW),
            createAlias(".*(tags?|labels|annotations|metadata|properties)", "tags"),
            createAlias(SITE + IDENTIFIER, "uniform"));

    private static final List<Alias> HOSTS = List.of(
            createAlias("(esxi?|vm|hypervisor)?(host|node|hypervisor|server|computer)(name)?|namelabel", "name"),
            createAlias(
                    "(host|node|connection|power|runtime|resource|admin|service)*(state|status)|zustand|estado|.tat|(scheduling)?eligibility|binary",
                    "state",
                    Values.HOST_STATE),
            createAlias(
                    "(is|in)?(maintenance|quarantine)(mode)?|(is)?(drain(ed|ing)?|cordoned|unschedulable|disabled)",
                    "maintenance",
                    Values.FLAG),
            createAlias("(is)?(schedulable|enabled|available(forplacement)?)", "schedulable", Values.FLAG),
            createAlias("isstandalone", "standalone", Values.FLAG),
            createAlias("alwayson|(never|donot|no)poweroff", "keep_on", Values.FLAG),
            createAlias("(migration|vmotion)(link)?(speed|bandwidth)|link(speed)?[mg]bps", "link_speed"),
            createAlias("parent", "cluster"),
            createAlias(".*(running|poweredon)(vms|allocs)|vmsrunning", "running_vm_count"),
            createAlias("vmstotal|totalvms", "total_vm_count"),
            createAlias(
                    "(num(ber)?(of)?|guest|hosted|running)?(vms?|vps|instances|virtualmachines|containers|podcount)(count)?|(?!.*(max|limit|for|to)).+vms",
                    "vm_count"),
            createAlias("vcpusused|(used|allocated)vcpus", "used_vcpus"),
            createAlias("(max)?pods(alloc(atable)?)?", "pods"),
            createAlias(SITE + IDENTIFIER + "|pool|cell|arch(itecture)?|hypervisortype", "uniform"),
            createAlias(
                    ".*(ratio|overcommit|reserv(ed|ation)|allocatable|usable|taints?|limit|hosttags|availableto|poweron|wakeon|quorum|votes).*|max(?!cpu|mem|disk).+",
                    REVIEW));

    /** Words with which free text restricts a VM or a host. */
    private static final Pattern VM_RESTRICTION = Pattern.compile(
            "(?i)(?<!(cpu|numa|core|session).?)affinity|\\b(do.?not|don.?t|must.not|never|can.?not|can.t|not|non|no).?(allow.|be.|live.)?(mov|migrat|evict|disrupt|vmotion)"
                    + "|\\bpinned\\b|\\bplb_|daemon.?set|\\b(stays?|remains?|must|only|always|bound|tied|locked|licen[sc]ed?|dongle)\\b[^.;]{0,30}\\b(on|host|node)\\b"
                    + "|\\b(same|separate|different) (host|node|rack)|\\b(apart|separated?) from|together with|keep.?apart|nicht verschieben");

    /** Each match of {@link #VM_RESTRICTION} contains one of these, which are far cheaper to find in a large table. */
    private static final List<String> VM_KEYWORDS = Splitter.on(' ')
            .splitToList(
                    "affinity mov migrat evict disrupt vmotion pinned plb_ daemon on host node rack apart separat together verschieben");

    private static final Pattern HOST_RESTRICTION = Pattern.compile(
            "(?i)maintenance|\\b(do.?not|don.?t|never|no) (use|place|schedule|new|further|more|vms|power)|decommission|drain|cordon|NoSchedule|NoExecute|witness|control.?plane|\\bmaster\\b|do.not.disrupt"
                    + "|\\b(only|limited|down to|failed|faulty|broken|defective|reserved|dedicated|retired|offline)\\b");

    /** The hosts of a cluster cannot take each other's VMs if a column names two of these. */
    private static final List<Pattern> PLATFORMS = Stream.of(
                    "intel|xeon",
                    "\\bamd\\b|authenticamd|epyc|opteron",
                    "arm64|aarch64|ampere|graviton",
                    "amd64|x86.64",
                    "windows|hyper-?v",
                    "linux|ubuntu|debian|centos|qemu|kvm",
                    "vmware|esxi ")
            .map(words -> Pattern.compile(words, Pattern.CASE_INSENSITIVE))
            .toList();

    private Aliases() {}

    private static Alias createAlias(String header, String field) {
        return createAlias(header, field, Values.NONE);
    }

    private static Alias createAlias(String header, String field, Values values) {
        return new Alias(Pattern.compile(header), field, values, "");
    }

    private static Alias createState(String header, Values values, String value) {
        return new Alias(Pattern.compile(header), "state", values, value);
    }

    /** Also tries {@code header} without a remark in brackets and the prefix of a custom field, as in "cf_movable (y/n)". */
    static Optional<Alias> findAlias(TableKind table, String header) {
        List<String> keys = List.of(
                simplifyText(header),
                simplifyText(header.replaceAll(
                        "(?i)^((cf|custom|tags?|labels?|spec|status)[ _.:/]|vHost|vInfo)|[(\\[].*|[ _]\\w+/\\w+\\??$",
                        "")));
        return keys.stream()
                .flatMap(key -> Stream.concat((table == TableKind.VMS ? VMS : HOSTS).stream(), SHARED.stream())
                        .filter(alias -> alias.header.matcher(key).matches()))
                .findFirst();
    }

    /** Returns the field of a column's alias, or an empty text. */
    static String findField(Undeclared.Column column) {
        return findAlias(column.table(), column.header()).map(Alias::field).orElse("");
    }

    /** Returns whether a column with this header may hold a rule or a state. */
    public static boolean isRuleHeader(String header) {
        return Stream.of(TableKind.values())
                .flatMap(table -> findAlias(table, header).stream())
                .anyMatch(alias ->
                        alias.values != Values.NONE || alias.field.endsWith("group") || alias.field.equals(REVIEW));
    }

    static boolean mentionsRestriction(TableKind table, String text) {
        if (table == TableKind.HOSTS) {
            return HOST_RESTRICTION.matcher(text).find();
        }
        String lowerCase = Ascii.toLowerCase(text);
        return Iterables.any(VM_KEYWORDS, lowerCase::contains)
                && VM_RESTRICTION.matcher(text).find();
    }

    /** Returns the canonical resource of which {@code header} is an alias. */
    public static Optional<String> findResource(String header) {
        return findAlias(TableKind.HOSTS, header).map(Alias::field).filter(ResourceKind.CANONICAL_KINDS::containsKey);
    }

    static Optional<Pattern> findPlatform(String text) {
        return PLATFORMS.stream()
                .filter(platform -> platform.matcher(text).find())
                .findFirst();
    }

    static boolean isFailureDomainHeader(String header) {
        return simplifyText(header).matches("(rack|enclosure|chassis|(failure|fault)domain)" + IDENTIFIER);
    }

    /** Returns whether a column with this header names sites, or racks within one. */
    static boolean isLocationHeader(String header) {
        return simplifyText(header).matches("(location|city|standort|emplacement|env(ironment)?)(optional)?");
    }
}
