package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static java.util.stream.Collectors.toSet;

import io.roundpack.model.ReadOptions;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;

/** Refuses a workbook in which a sheet that is not read has further VMs on the planned hosts. */
record OtherSheets(InputFile file, ColumnHeaders headers, ReadOptions options, InputErrors errors) {
    /** {@code allRows} are the rows of {@code source}, the sheet that is read. */
    void checkSheets(RowSource source, Table allRows, List<String> plannedHosts) {
        String nameHeader = headers.getHeader(ColumnHeaders.NAME);
        String hostHeader = headers.getHeader(ColumnHeaders.CURRENT_HOST);
        // The other sheets of RVTools describe the VMs of vInfo.
        if (plannedHosts.isEmpty()
                || !(source instanceof SheetRows sheet)
                || RvTools.VM_SHEET.matcher(sheet.name()).matches()) {
            return;
        }
        Set<String> hostKeys = plannedHosts.stream().map(OtherSheets::getKey).collect(toSet());
        Set<String> knownKeys = new HashSet<>(hostKeys);
        allRows.readFilterColumn(nameHeader).forEach(name -> knownKeys.add(getKey(name.text())));
        List<String> resourceHeaders =
                headers.listResources().stream().map(headers::getHeader).toList();
        file.readOtherSheets(sheet.name(), List.of(List.of(nameHeader), List.of(hostHeader), resourceHeaders))
                .forEach((sheetName, match) -> {
                    List<Cell> hosts = readFirstColumn(match, hostHeader);
                    List<Cell> allNames = readFirstColumn(match, nameHeader);
                    checkNames(
                            sheetName,
                            IntStream.range(0, hosts.size())
                                    .filter(index -> hostKeys.contains(
                                            getKey(hosts.get(index).text())))
                                    .mapToObj(allNames::get)
                                    .toList(),
                            knownKeys);
                });
    }

    /** A header may repeat in a sheet that is not planned. */
    private static List<Cell> readFirstColumn(HeaderMatch match, String header) {
        int column = match.header().findColumns(header).get(0);
        return new Table(match, new InputErrors())
                .getRows().stream().map(row -> row.getCell(column, header)).toList();
    }

    /** A sheet that mostly repeats the known names is another snapshot of the same VMs. */
    private void checkNames(String sheetName, List<Cell> names, Set<String> knownKeys) {
        List<Cell> otherNames = names.stream()
                .filter(name -> !name.text().isEmpty() && !LabelChecker.isFailure(name.text()))
                .filter(name -> !knownKeys.contains(getKey(name.text())))
                .toList();
        String optionValue = "sheet " + sheetName;
        if (2 * otherNames.size() > names.size() && !options.emptyValues().contains(optionValue)) {
            errors.addColumnError("the sheet " + quoteText(sheetName)
                    + " is not read, but has other VMs on the planned hosts, such as "
                    + quoteText(otherNames.get(0).text()) + " in row "
                    + otherNames.get(0).row()
                    + ". Put all VMs of these hosts in one sheet or, only if that sheet's VMs are not on them, pass --empty-value "
                    + quoteText(optionValue) + ".");
        }
    }

    private static String getKey(String name) {
        return name.toLowerCase(Locale.ROOT);
    }
}
