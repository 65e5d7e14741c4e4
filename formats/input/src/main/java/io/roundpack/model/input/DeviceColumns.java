package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.ShellArguments.quoteArgument;

import io.roundpack.model.ReadOptions;
import java.util.List;
import java.util.regex.Pattern;

/** Refuses an unused column that gives a movable VM a device, such as a GPU, which its next host may lack. */
record DeviceColumns(ColumnHeaders headers, List<String> unusedHostHeaders, ReadOptions options, InputErrors errors) {
    private static final Pattern DEVICE_HEADER = Pattern.compile(
            "(has|needs|requires|uses)?(v?gpu|accelerator|fpga)s?(model|type|name|profile|required|enabled|count|devices?)?|(pci|usb)(devices?|\\d+)");
    private static final Pattern ABSENT_DEVICE =
            Pattern.compile("(?is)(no|not|none|without)\\b.*|disabled|off|spice.*");

    /** Checks the unused columns of {@code movableRows}. */
    void checkColumns(Table movableRows) {
        // A number is a demand that the user chose not to plan, unless the hosts show that the device matters.
        boolean checksNumbers = unusedHostHeaders.stream()
                .anyMatch(header -> isDeviceHeader(header)
                        && !RuleColumns.isIgnored(header, options)
                        && !OptionValues.containsName(options.hostsIgnoredColumns(), header));
        boolean isPlanned = headers.listResources().stream()
                .anyMatch(resource -> RuleColumns.normalizeText(resource).contains("gpu"));
        for (List<Cell> cells : movableRows.listUnusedColumns(
                header -> isDeviceHeader(header) && !RuleColumns.isIgnored(header, options))) {
            List<Cell> devices = cells.stream()
                    .filter(cell ->
                            namesDevice(cell.text()) && (checksNumbers || !QuantityText.isQuantity(cell.text())))
                    .toList();
            // The planned capacities keep VMs of a single model on the hosts that have it.
            int acceptedCount = isPlanned
                            && RuleColumns.normalizeText(cells.get(0).column()).contains("gpu")
                    ? 1
                    : 0;
            if (devices.stream().map(Cell::text).distinct().count() > acceptedCount) {
                Cell cell = devices.get(0);
                errors.addColumnError("row " + cell.row() + ": the column " + quoteText(cell.column())
                        + " is not used, but " + quoteText(cell.text())
                        + " may be a device that other hosts lack. Pin such VMs in a column pinned, plan a column of numbers for each kind of device, or pass --ignore-column "
                        + quoteArgument(cell.column()) + " if every host can run these VMs.");
            }
        }
    }

    private boolean namesDevice(String text) {
        return !LabelChecker.isEmpty(text, options)
                && (Flags.isTrue(text)
                        || text.matches("\\p{So}.?")
                        || !(Flags.isFalse(text)
                                || LabelChecker.isPlaceholder(text)
                                || LabelChecker.isTypeName(text)
                                || ABSENT_DEVICE.matcher(text).matches()));
    }

    private static boolean isDeviceHeader(String header) {
        return DEVICE_HEADER.matcher(RuleColumns.normalizeText(header)).matches();
    }
}
