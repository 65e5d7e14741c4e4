package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.base.CharMatcher;
import io.roundpack.model.ReadOptions;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Refuses an unused column whose header suggests a rule or a count and whose values would change the result. */
final class RuleColumns {
    private static final String INACTIVE_STATE =
            "(vm|powerstate)?(off|(power|powered|shut|turned)(off|down)|stopped.*|halted|suspended|saved|deallocated"
                    + "|shelved.*|deleted|terminated|decommissioned|retired|offline|orphaned|succeeded|completed|failed"
                    + "|evicted)";

    /** The kinds of column. {@code HEADER} and {@code VALUE} in a remedy stand for the offending cell's. */
    private enum Kind {
        PIN(
                "(is)?pin(ned)?(to)?(host|node)?|(host|node)(pin(ned|ning)?|affinity|selector|group)|fixed(host|node)?"
                        + "|(required|dedicated|locked)(host|node)|locked|immovable|(no|donot|dont)(move|migrate|migration|evict)",
                "restricts a VM's host",
                "--column 'pinned=HEADER' keeps the VMs with true, or with their current host's name, where they are"),
        MOBILITY(
                "(is|can|allow)?(move|movable|moveable|migrate|migratable|migration|safetoevict)(allowed)?",
                "forbids moving a VM",
                "A column named pinned keeps a VM on its current host"),
        GROUP(
                "(?!cpu|numa|core).*affinit.*|(cluster|drs|placement)?rules?(name|type)?s?|colocat.*|conflicts?(with|groups?)?"
                        + "|(server|placement|ha|spread|replica|failover)groups?(name|id)?|availabilityset(name)?"
                        + "|(keep)?(apart|separate|together)(from|with)?",
                "may be a placement rule",
                "--column 'anti_affinity_group=HEADER' separates the VMs with one value, --column"
                        + " 'affinity_group=HEADER' joins them, --rvtools reads the rules of RVTools"),
        CLUSTER(
                "(k8s|kubernetes|vmware|host|compute|esx|drs)?cluster(name|id)?|(.*availability|security|network)?zone|az"
                        + "|region|site|datacent(er|re)|(node|host)pool|nodegroup|(host)?aggregate|vcenter|visdkserver",
                "differs from row ROW, and VMs may be unable to move between them",
                "--column 'cluster=HEADER' confines each VM, --include 'HEADER=VALUE' selects one part"),
        STATE(
                ".*power(state|status)|power|(vm|instance|connection|pod|status)?(state|status|phase)",
                "marks a VM that is not running",
                "--exclude 'HEADER=VALUE' removes such rows"),
        TEMPLATE(
                "(is)?template|srmplaceholder",
                "marks a VM that cannot run",
                "--exclude 'HEADER=VALUE' removes such rows"),
        COUNT(
                "(vm|instance|replica|pod|item)?(count|copies|quantity|qty)|multiplicity|demand|anzahl"
                        + "|(num|numberof|noof|desired)?(replicas|instances|vms|copies)",
                "may be a number of copies",
                "--column 'count=HEADER' repeats each row that often"),
        OWNER(
                ".*(owner|kind|controll|createdby).*|(workload)?type|workload",
                "marks a DaemonSet pod, which runs on every host and never moves",
                "--exclude 'HEADER=DaemonSet*' removes such rows, --headroom with a quantity reserves their demand");

        private final Pattern header;
        private final String problem;
        private final String remedy;

        Kind(String header, String problem, String remedy) {
            this.header = Pattern.compile(header);
            this.problem = problem;
            this.remedy = remedy;
        }
    }

    private RuleColumns() {}

    /** Checks the unused columns of a table of VMs, given the cluster of each row. */
    static void checkVmColumns(Table table, List<Optional<String>> clusters, ReadOptions options, InputErrors errors) {
        checkColumns(table, header -> findKind(header).isPresent(), clusters, options, errors);
    }

    /** Checks the unused columns of a table of hosts, given the cluster of each row. */
    static void checkHostColumns(
            Table table, List<Optional<String>> clusters, ReadOptions options, InputErrors errors) {
        checkColumns(table, RuleColumns::isClusterHeader, clusters, options, errors);
    }

    /** Returns whether a column with this header may divide a fleet, as a cluster or a zone does. */
    static boolean isClusterHeader(String header) {
        return findKind(header).equals(Optional.of(Kind.CLUSTER));
    }

    static boolean isIgnored(String header, ReadOptions options) {
        return OptionValues.containsName(options.ignoredColumns(), header);
    }

    private static void checkColumns(
            Table table,
            Predicate<String> isChecked,
            List<Optional<String>> clusters,
            ReadOptions options,
            InputErrors errors) {
        for (List<Cell> cells :
                table.listUnusedColumns(header -> isChecked.test(header) && !isIgnored(header, options))) {
            Kind kind = findKind(cells.get(0).column()).orElseThrow();
            Map<Optional<String>, Cell> firstCellByCluster = new HashMap<>();
            for (int index = 0; index < cells.size(); index++) {
                Cell cell = cells.get(index);
                if (LabelChecker.isEmpty(cell.text(), options)) {
                    continue;
                }
                Cell firstCell = firstCellByCluster.computeIfAbsent(clusters.get(index), key -> cell);
                if (affectsResult(kind, cell.text(), firstCell.text())) {
                    errors.addColumnError(describeColumn(kind, cell, firstCell));
                    break;
                }
            }
        }
    }

    private static Optional<Kind> findKind(String header) {
        String key = normalizeText(header);
        for (Kind kind : Kind.values()) {
            if (kind.header.matcher(key).matches()) {
                return Optional.of(kind);
            }
        }
        return Optional.empty();
    }

    private static boolean affectsResult(Kind kind, String text, String firstTextOfCluster) {
        return switch (kind) {
            case PIN, GROUP -> Flags.isTrue(text) || !(Flags.isFalse(text) || LabelChecker.isPlaceholder(text));
            case MOBILITY -> Flags.isFalse(text);
            case CLUSTER -> !text.equals(firstTextOfCluster);
            case STATE -> normalizeText(text).matches(INACTIVE_STATE);
            case TEMPLATE -> Flags.isTrue(text);
            case COUNT -> Character.isDigit(text.charAt(0)) && !text.matches("1([.,]0{1,2})?");
            case OWNER -> normalizeText(text).startsWith("daemonset");
        };
    }

    private static String describeColumn(Kind kind, Cell cell, Cell firstCell) {
        String header = CharMatcher.javaIsoControl().replaceFrom(cell.column(), ' ');
        String value = quoteText(cell.text());
        return "row " + cell.row() + ": the column " + quoteText(header) + " is not used, but " + value + " "
                + kind.problem.replace("ROW", Integer.toString(firstCell.row())) + ". "
                + kind.remedy
                        .replace("VALUE", value.substring(1, value.length() - 1))
                        .replace("HEADER", header)
                + ", and --ignore-column '" + header + "' ignores the column.";
    }

    private static String normalizeText(String text) {
        return CharMatcher.forPredicate(Character::isLetterOrDigit)
                .retainFrom(text)
                .toLowerCase(Locale.ROOT);
    }
}
