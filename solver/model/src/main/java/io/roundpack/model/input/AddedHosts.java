package io.roundpack.model.input;

import com.google.common.base.Ascii;
import io.roundpack.model.BadInputException;
import io.roundpack.model.HostAction;
import io.roundpack.model.files.PlanCsv;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Checks that the hosts exist which the plan behind a {@link NextHostsCsv} file has added. */
final class AddedHosts {
    private static final Pattern PROVISIONAL_NAME = Pattern.compile(".*new-\\d+");

    private AddedHosts() {}

    /** Refuses {@code table} if it has an added host with a provisional name and without a VM. */
    static void checkHosts(Table table, String nameHeader, VmColumns vmColumns, InputErrors errors) {
        if (!table.hasColumn(NextHostsCsv.ACTION_HEADER)) {
            return;
        }
        int actionIndex = table.getColumnIndex(NextHostsCsv.ACTION_HEADER);
        int nameIndex = table.getColumnIndex(nameHeader);
        List<String> names = table.getRows().stream()
                .filter(row -> Ascii.equalsIgnoreCase(row.getField(actionIndex), HostAction.Kind.ADD.name()))
                .map(row -> PlanCsv.unescapeField(row.getField(nameIndex)))
                .filter(PROVISIONAL_NAME.asMatchPredicate())
                .toList();
        if (names.isEmpty() || vmColumns.findHeaderRow().isEmpty()) {
            return;
        }
        Set<String> currentHosts = Set.copyOf(vmColumns.readCurrentHosts());
        List<String> idleNames = names.stream()
                .filter(name -> !currentHosts.contains(name))
                .map(BadInputException::quoteText)
                .toList();
        if (!idleNames.isEmpty()) {
            errors.addColumnError("a host that an earlier plan added has no VM, so it may not exist: "
                    + BadInputException.joinEntries(idleNames)
                    + ". If that plan was not executed, pass the hosts file that it read. If only this host is missing, remove its row."
                    + " If it exists, write its real name, or keep under "
                    + NextHostsCsv.ACTION_HEADER + ".");
        }
    }
}
