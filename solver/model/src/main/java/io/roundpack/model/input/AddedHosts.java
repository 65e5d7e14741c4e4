package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.base.Ascii;
import io.roundpack.model.HostAction;
import io.roundpack.model.InputOptions;
import io.roundpack.model.files.PlanCsv;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Checks that the hosts exist which the plan behind a {@link NextHostsCsv} file has added. */
final class AddedHosts {
    private static final Pattern PROVISIONAL_NAME = Pattern.compile(".*new-\\d+");

    private AddedHosts() {}

    /** Refuses {@code table} if it has added hosts with provisional names, and no VM is on any of them. */
    static void checkHosts(
            Table table, String nameHeader, InputOptions options, VmColumns vmColumns, InputErrors errors) {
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
        if (!names.isEmpty()
                && vmColumns.findHeaderRow().isPresent()
                && Collections.disjoint(
                        Set.copyOf(names),
                        vmColumns.readTexts(new ColumnHeaders(options).getHeader(ColumnHeaders.CURRENT_HOST)))) {
            errors.addColumnError("an earlier plan added the host " + quoteText(names.get(0))
                    + ", but no VM is on an added host, so it may not exist. If that plan was not executed, pass the hosts"
                    + " file that it read. If the host exists, write its real name, or keep under "
                    + NextHostsCsv.ACTION_HEADER + ".");
        }
    }
}
