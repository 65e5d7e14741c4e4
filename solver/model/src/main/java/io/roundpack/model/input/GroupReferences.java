package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.roundpack.model.ReadOptions;
import java.util.List;
import java.util.Set;

/** Refuses a group of one row that is named after another VM. It restricts nothing, so the cell probably refers to that VM. */
final class GroupReferences {
    private record Member(Cell cell, String vmName) {}

    private GroupReferences() {}

    /** {@code table} has all rows, also those that are not placed. */
    static void checkColumns(Table table, ColumnHeaders headers, ReadOptions options, InputErrors errors) {
        List<Cell> names = table.readColumn(headers.getHeader(ColumnHeaders.NAME), ColumnHeaders.NAME);
        Set<String> vmNames = Set.copyOf(Lists.transform(names, Cell::text));
        for (String column : List.of(ColumnHeaders.AFFINITY_GROUP, ColumnHeaders.ANTI_AFFINITY_GROUP)) {
            ListMultimap<String, Member> membersByGroup = ArrayListMultimap.create();
            Streams.forEachPair(
                    headers.readOptionalColumn(table, column).orElse(List.of()).stream(),
                    names.stream(),
                    (cell, name) -> {
                        Member member = new Member(cell, name.text());
                        LabelReader.LIST_SPLITTER
                                .splitToStream(cell.text())
                                .filter(vmNames::contains)
                                .forEach(group -> membersByGroup.put(group, member));
                    });
            membersByGroup.forEach((group, member) -> {
                if (membersByGroup.get(group).size() == 1
                        && !group.equals(member.vmName)
                        && !NumberParser.isInteger(group)
                        && !LabelChecker.isEmpty(group, options)
                        && !options.literalValues().contains(group)) {
                    errors.addError(member.cell.createError(
                            "is the name of another VM, which is not in that group",
                            ". Give both VMs the group, or pass --literal-value=" + quoteText(group)
                                    + " if they are unrelated."));
                }
            });
        }
    }
}
