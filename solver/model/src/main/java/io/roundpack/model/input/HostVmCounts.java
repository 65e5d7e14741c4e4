package io.roundpack.model.input;

import static io.roundpack.model.input.OptionValues.normalizeName;

import io.roundpack.model.Host;
import io.roundpack.model.ReadOptions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;

/** Reads how many VMs each host of a hosts file reports. */
final class HostVmCounts {
    static final String HEADER = "VM Count";

    private static final List<String> PREFERRED_HEADERS = List.of("# VMs", "Running VMs", HEADER, "Guest VM Count");
    private static final Pattern OTHER_HEADER = Pattern.compile(
            "(#|num(ber)?(of)?|no\\.?of|anzahl|running|active|poweredon|total|guest){0,4}(vms|v(irtual)?machines|guests|vm(?=count))"
                    + "(count|running|poweredon|total)?|(#|num(ber)?(of)?|running)(vm|instances|pods)|instancecount");
    private static final Pattern COUNT = Pattern.compile("\\d[\\d.,' ]*");

    private HostVmCounts() {}

    /** Returns the text of each host's count if that is positive, and else an empty text. */
    static List<String> readCounts(Table table, List<Host.State> states, ReadOptions options, InputErrors errors) {
        List<String> counts = new ArrayList<>(Collections.nCopies(states.size(), ""));
        for (String header : listHeaders(table, options)) {
            List<Cell> cells = table.readColumn(header, table.getHeaderText(header));
            for (int index = 0; index < cells.size(); index++) {
                Cell cell = cells.get(index);
                if (COUNT.matcher(cell.text()).matches()) {
                    if (cell.text().matches(".*[1-9].*")) {
                        counts.set(index, cell.text());
                    }
                } else if (states.get(index) != Host.State.UNAVAILABLE
                        && states.get(index) != Host.State.OFF
                        && !LabelChecker.isEmpty(cell.text(), options)) {
                    errors.addError(cell.createError("must be the host's number of VMs. Pass --empty-value with the"
                            + " text if it means none, or " + IgnoredHostColumns.OPTION
                            + " with the header if the column is no such number."));
                }
            }
        }
        return counts;
    }

    /** Beside a count of the running VMs, a total also has the stopped ones, which an export may omit. */
    private static List<String> listHeaders(Table table, ReadOptions options) {
        List<String> headers =
                PREFERRED_HEADERS.stream().filter(table::hasColumn).limit(1).toList();
        if (headers.isEmpty() || RuleColumns.isIgnored(headers.get(0), options)) {
            headers = table.listUnusedHeaders().stream()
                    .filter(header ->
                            OTHER_HEADER.matcher(normalizeName(header)).matches())
                    .toList();
        }
        return headers.stream()
                .filter(header -> !RuleColumns.isIgnored(header, options))
                .toList();
    }
}
