package io.roundpack.formats.rows;

import static io.roundpack.model.BadInputException.quoteText;

import io.roundpack.formats.binding.Declarations;
import io.roundpack.formats.binding.VmFields;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.InputErrors;
import io.roundpack.formats.table.Row;
import io.roundpack.formats.table.Table;
import io.roundpack.model.ReadOptions;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Refuses a VM table whose clusters are named only in caption rows, such as "Cluster prod". */
public final class HostClusterCaptions {
    private static final Pattern CAPTION =
            Pattern.compile("(?i)(cluster|site|zone|data ?cent(er|re))[: ].+|.+ cluster");

    private HostClusterCaptions() {}

    /** {@code clusters} has the cluster of each row to place. */
    public static void checkRows(
            Table allRows, List<Optional<String>> clusters, ReadOptions options, InputErrors errors) {
        if (clusters.stream().anyMatch(Optional::isPresent) || Declarations.isIgnored(VmFields.CLUSTER, options)) {
            return;
        }
        Set<String> captions = new HashSet<>();
        for (Row row : allRows.getRows()) {
            String text = findOnlyText(row, allRows.getOriginalHeader().fields().size());
            if (!text.isEmpty() && CAPTION.matcher(text).matches() && captions.add(text) && captions.size() == 2) {
                errors.addColumnError("row " + row.number() + ": " + quoteText(text)
                        + " may be the caption of a cluster. Name each VM's cluster in a column"
                        + " cluster, or pass --ignore-column cluster if VMs may move between them.");
            }
        }
    }

    /** Returns the text that all filled fields of {@code row} have, or else the empty one. */
    private static String findOnlyText(Row row, int fieldCount) {
        String onlyText = "";
        for (int index = 0; index < fieldCount; index++) {
            String text = row.getField(index);
            if (!text.isEmpty() && !text.equals(Cell.MERGED) && !text.equals(onlyText)) {
                if (!onlyText.isEmpty()) {
                    return "";
                }
                onlyText = text;
            }
        }
        return onlyText;
    }
}
