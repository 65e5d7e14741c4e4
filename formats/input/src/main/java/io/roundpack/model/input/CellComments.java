package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.ShellArguments.quoteArgument;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.UnplannedVm;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** The comments of a sheet that is read. Refuses those that restrict a VM or a host further than its row does. */
final class CellComments {
    static final CellComments NONE = new CellComments(List.of());

    /** {@code row} counts from 1, and {@code columnIndex} from 0. */
    record Comment(int row, int columnIndex, String text) {}

    private final ImmutableListMultimap<Integer, Comment> commentsByRow;

    CellComments(List<Comment> comments) {
        commentsByRow = Multimaps.index(comments, Comment::row);
    }

    boolean isEmpty() {
        return commentsByRow.isEmpty();
    }

    /** {@code names} and {@code rules} are those of the VMs to place. */
    void checkVms(
            List<Cell> names,
            List<RuleReader.RowRules> rules,
            List<UnplannedVm> unplannedVms,
            RowRoles roles,
            ReadOptions options,
            InputErrors errors) {
        String problem = "may be a placement rule. State it in a column pinned, anti_affinity_group or affinity_group";
        HostStems hosts = new HostStems(rules.stream()
                .map(rule -> Optional.ofNullable(rule.currentHost()))
                .toList());
        for (int index = 0; index < names.size(); index++) {
            Cell name = names.get(index);
            RuleReader.RowRules rule = rules.get(index);
            Predicate<Comment> statesRule = comment -> RuleNotes.statesMissingRule(
                    comment.text(), rule.pinned() || roles.isPinned(name.row()), RuleNotes.hasGroup(rule), hosts);
            checkRow(name.row(), name.text(), statesRule, problem, options, errors);
        }
        for (UnplannedVm vm : unplannedVms) {
            if (vm.kind() == UnplannedVm.Kind.STOPPED && !vm.pinned()) {
                boolean hasGroup =
                        vm.affinityGroup() != null || !vm.antiAffinityGroups().isEmpty();
                Predicate<Comment> statesRule =
                        comment -> RuleNotes.statesMissingRule(comment.text(), /* isPinned= */ false, hasGroup, hosts);
                checkRow(vm.row(), vm.name(), statesRule, problem, options, errors);
            }
        }
    }

    /** Checks the comments in the column {@code hostHeader} of the VM table, which are about the host in their cell. */
    void checkCurrentHosts(
            Table table, String hostHeader, Set<String> usableHosts, ReadOptions options, InputErrors errors) {
        for (int columnIndex : table.getOriginalHeader().findColumns(hostHeader)) {
            for (Row row : table.getRows()) {
                if (usableHosts.contains(row.getField(columnIndex))) {
                    checkRow(
                            row.number(),
                            row.getField(columnIndex),
                            comment -> comment.columnIndex() == columnIndex && HostHints.isClosingNote(comment.text()),
                            "may keep VMs off that host. Give it the state maintenance in --hosts",
                            options,
                            errors);
                }
            }
        }
    }

    /** Checks the row of a usable host in --hosts. Only a column that passes {@code describesHost} can close it: elsewhere, "unreachable" may be about an address. */
    void checkHost(
            Cell name,
            IntPredicate describesHost,
            Predicate<String> lowersCapacity,
            ReadOptions options,
            InputErrors errors) {
        checkRow(
                name.row(),
                name.text(),
                comment -> (describesHost.test(comment.columnIndex()) && HostHints.isClosingNote(comment.text()))
                        || lowersCapacity.test(comment.text()),
                "may restrict that host. Correct its state or capacity",
                options,
                errors);
    }

    private void checkRow(
            int row,
            String name,
            Predicate<Comment> condition,
            String problem,
            ReadOptions options,
            InputErrors errors) {
        String optionValue = "comment " + name;
        commentsByRow.get(row).stream()
                .filter(comment -> !options.emptyValues().contains(optionValue) && condition.test(comment))
                .findFirst()
                .ifPresent(comment -> errors.addError(new RowException(
                        row,
                        optionValue,
                        "the cell comment " + quoteText(comment.text().replaceAll("\\s+", " ")) + " on "
                                + quoteText(name) + " " + problem
                                + " or, only if the comment does not apply, pass --empty-value "
                                + quoteArgument(optionValue) + ".")));
    }
}
