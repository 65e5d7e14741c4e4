package io.roundpack.formats.vsphere;

import static io.roundpack.model.Names.normalizeName;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import io.roundpack.formats.binding.Binding;
import io.roundpack.formats.binding.BoundColumn;
import io.roundpack.formats.binding.Field;
import io.roundpack.formats.binding.VmFields;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.NumberParser;
import io.roundpack.formats.table.Row;
import io.roundpack.formats.table.RowException;
import io.roundpack.formats.table.Table;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.RunFacts;
import io.roundpack.model.Unit;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What each VM of an RVTools export needs from its host, joined from all sheets. It is empty for any other input. */
public final class VSphereVms {
    private static final Pattern DATASTORE = Pattern.compile("\\[([^]]+)]");
    private static final Splitter HOST_SPLITTER =
            Splitter.onPattern("[,;]").trimResults().omitEmptyStrings();
    private static final NumberParser WHOLE_NUMBERS = new NumberParser(null);

    /** A datastore, a network or a switch. {@code kind} is its field. */
    record SharedObject(Field kind, String name) {}

    private record Use(SharedObject object, String host) {}

    public static final class Needs {
        final Row row;
        public final String host;
        public final boolean isRunning;

        /** It counts as stopped, but resumes only on a compatible CPU. */
        final boolean isSuspended;

        final BigDecimal vcpuCount;
        public final BigDecimal mebibytes;
        final String evcMode;

        /** 0 if it is unknown. */
        final int hardwareVersion;

        final boolean hasDedicatedCores;
        final Set<SharedObject> sharedObjects = new HashSet<>();
        BigDecimal reservedMegahertz = BigDecimal.ZERO;
        BigDecimal reservedMebibytes;
        boolean isPinned;
        /** Whether the run for which this is an observation has the VM. */
        boolean isInRun;

        private Needs(Row row, Binding binding) {
            this.row = row;
            host = DetailSheet.getText(binding, row, VmFields.CURRENT_HOST);
            isRunning = !DetailSheet.hasValue(binding, row, VmFields.STATE, "stopped");
            isSuspended =
                    DetailSheet.getText(binding, row, VSphereFields.POWER_STATE).equalsIgnoreCase("suspended");
            vcpuCount = parseSize(
                    row, binding.findColumn(VSphereFields.VCPU_COUNT).or(() -> binding.findResourceColumn("cpu")));
            mebibytes = parseSize(
                    row, binding.findColumn(VSphereFields.MEMORY_SIZE).or(() -> binding.findResourceColumn("memory")));
            evcMode = DetailSheet.getText(binding, row, VSphereFields.EVC_MODE);
            String version = DetailSheet.getText(binding, row, VSphereFields.HARDWARE_VERSION)
                    .replaceFirst("(?i)^vmx-", "");
            hardwareVersion = version.matches("\\d{1,3}(\\.0)?") ? (int) Double.parseDouble(version) : 0;
            hasDedicatedCores = DetailSheet.isTrue(binding, row, VSphereFields.DEDICATED_CORES);
            // vSphere starts such a VM only with all its memory reserved.
            reservedMebibytes = hasDedicatedCores ? mebibytes : BigDecimal.ZERO;
            binding.listColumns(VSphereFields.PATH).forEach(column -> addDatastore(row.getField(column.index())));
        }

        private boolean addDatastore(String path) {
            Matcher datastore = DATASTORE.matcher(path);
            if (datastore.find()) {
                sharedObjects.add(new SharedObject(VSphereFields.DATASTORE, datastore.group(1)));
                return true;
            }
            return false;
        }
    }

    final AdmissionControl admissionControl = new AdmissionControl();

    private final Binding binding;
    private final Map<Integer, Needs> needsByRow = new LinkedHashMap<>();

    /** Each entry has the hosts of one row. Objects of different datacenters may have one name. */
    private final ListMultimap<SharedObject, Set<String>> listedHosts = ArrayListMultimap.create();

    private final SetMultimap<SharedObject, String> usingHosts = HashMultimap.create();
    private final Map<Use, Optional<Set<String>>> connectedHosts = new HashMap<>();

    public VSphereVms(Table table, Binding binding, List<DetailSheet> sheets, ReadOptions options) {
        this.binding = binding;
        ListMultimap<String, Needs> needsByName = ArrayListMultimap.create();
        for (Row row : options.rvtools() ? table.getRows() : List.<Row>of()) {
            Needs needs = new Needs(row, binding);
            options.runFacts()
                    .findVmKey(
                            DetailSheet.getText(binding, row, VmFields.ID),
                            DetailSheet.getText(binding, row, VmFields.NAME))
                    .ifPresent(key -> addRunFacts(needs, key, options));
            needsByRow.put(row.number(), needs);
            needsByName.put(DetailSheet.getText(binding, row, VmFields.NAME), needs);
        }
        for (DetailSheet sheet : sheets) {
            for (Row row : sheet.table().getRows()) {
                if (sheet.hasField(VSphereFields.HOSTS)) {
                    addHosts(sheet, row);
                    continue;
                }
                if (sheet.hasField(VSphereFields.ADMISSION_CONTROL)) {
                    admissionControl.addCluster(sheet, row);
                    continue;
                }
                // Namesakes that no identifier tells apart each get the needs of all.
                for (Needs needs : needsByName.get(sheet.getText(row, VSphereFields.NAME))) {
                    if (mayEqual(needs, VmFields.ID, sheet.getText(row, VSphereFields.ID))
                            && mayEqual(needs, VmFields.VCENTER, sheet.getText(row, VSphereFields.VCENTER))) {
                        addPart(needs, sheet, row);
                    }
                }
            }
        }
        needsByRow.values().forEach(needs -> needs.sharedObjects.forEach(object -> usingHosts.put(object, needs.host)));
    }

    /** An observation has no sheets, so the run's reservations hold, and its allowed hosts stand for the datastores. */
    private static void addRunFacts(Needs needs, String vmKey, ReadOptions options) {
        RunFacts facts = options.runFacts();
        needs.isInRun = true;
        needs.reservedMegahertz = facts.getDemand(vmKey, VSphereResources.RESERVED_CPU);
        BigDecimal mebibytesPerUnit = facts.findUnit(VSphereResources.RESERVED_MEMORY)
                .map(Unit::findUnit)
                .flatMap(unit -> unit.computeFactorTo(Unit.MEBIBYTES, requireNonNullElse(options.kilobyte(), 1024)))
                .orElse(BigDecimal.ONE);
        needs.reservedMebibytes = needs.reservedMebibytes.max(facts.getDemand(vmKey, VSphereResources.RESERVED_MEMORY)
                .multiply(mebibytesPerUnit)
                .setScale(0, RoundingMode.HALF_UP));
    }

    private boolean mayEqual(Needs needs, Field field, String text) {
        String ownText = DetailSheet.getText(binding, needs.row, field);
        return ownText.isEmpty() || text.isEmpty() || ownText.equals(text);
    }

    private void addHosts(DetailSheet sheet, Row row) {
        for (Field kind : List.of(VSphereFields.DATASTORE, VSphereFields.NETWORK, VSphereFields.SWITCH)) {
            Set<String> hosts = Set.copyOf(HOST_SPLITTER.splitToList(sheet.getText(row, VSphereFields.HOSTS)));
            if (sheet.hasField(kind) && !hosts.isEmpty()) {
                listedHosts.put(new SharedObject(kind, sheet.getText(row, kind)), hosts);
            }
        }
    }

    private static void addPart(Needs needs, DetailSheet sheet, Row row) {
        Binding parts = sheet.binding();
        needs.reservedMegahertz = needs.reservedMegahertz.max(parseAmount(sheet, row, VSphereFields.CPU_RESERVATION));
        needs.reservedMebibytes = needs.reservedMebibytes.max(
                DetailSheet.isTrue(parts, row, VSphereFields.MEMORY_LOCKED)
                        ? needs.mebibytes
                        : parseAmount(sheet, row, VSphereFields.MEMORY_RESERVATION));
        needs.addDatastore(sheet.getText(row, VSphereFields.PATH));
        for (Field kind : List.of(VSphereFields.NETWORK, VSphereFields.SWITCH)) {
            if (!sheet.getText(row, kind).isEmpty()) {
                needs.sharedObjects.add(new SharedObject(kind, sheet.getText(row, kind)));
            }
        }
        String adapter = normalizeName(sheet.getText(row, VSphereFields.ADAPTER));
        needs.isPinned |= DetailSheet.isTrue(parts, row, VSphereFields.PINNED)
                || adapter.contains("sriov")
                // For VMXNET3, the flag is on by default and only permits a passthrough that vMotion suspends.
                || (DetailSheet.isTrue(parts, row, VSphereFields.DIRECT_PATH) && !adapter.contains("vmxnet3"))
                // A drive that is no image on a datastore is a device of the host or of a client.
                || (DetailSheet.isTrue(parts, row, VSphereFields.DRIVE_CONNECTED)
                        && !needs.addDatastore(sheet.getText(row, VSphereFields.DRIVE_BACKING)));
    }

    /** Returns 0 for an empty cell. */
    static BigDecimal parseAmount(DetailSheet sheet, Row row, Field field) {
        Optional<Cell> cell =
                sheet.binding().findColumn(field).map(column -> row.getCell(column.index(), column.header()));
        try {
            return cell.filter(value -> !value.text().isEmpty())
                    .map(VSphereVms::parseWholeNumber)
                    .orElse(BigDecimal.ZERO);
        } catch (RowException e) {
            throw DetailSheet.createError(sheet.name(), String.valueOf(e.getMessage()));
        }
    }

    /** Returns 0 for an invalid cell, which the reader of that resource refuses if it matters. */
    private static BigDecimal parseSize(Row row, Optional<BoundColumn> sizeColumn) {
        try {
            return sizeColumn
                    .map(column -> parseWholeNumber(row.getCell(column.index(), column.header())))
                    .orElse(BigDecimal.ZERO);
        } catch (RowException e) {
            return BigDecimal.ZERO;
        }
    }

    /** RVTools writes whole numbers, so either mark before three digits separates thousands. */
    public static BigDecimal parseWholeNumber(Cell cell) {
        return WHOLE_NUMBERS.parseNumber(cell, cell.text(), 1);
    }

    public Collection<Needs> listNeeds() {
        return needsByRow.values();
    }

    public Optional<Needs> findNeeds(int row) {
        return Optional.ofNullable(needsByRow.get(row));
    }

    /** Returns whether {@code targetHost} has an object that a VM on {@code sourceHost} uses. */
    boolean hasObject(String targetHost, SharedObject object, String sourceHost) {
        return connectedHosts
                .computeIfAbsent(new Use(object, sourceHost), this::findConnectedHosts)
                .map(hosts -> hosts.contains(targetHost))
                .orElse(true);
    }

    /**
     * Returns nothing if the object restricts no host. A datastore that no sheet lists may be local, so only the hosts whose VMs use it are
     * known to have it. A network or a switch that no sheet lists is of the other kind, standard or distributed, and the VM's other object
     * then decides.
     */
    private Optional<Set<String>> findConnectedHosts(Use use) {
        List<Set<String>> lists = listedHosts.get(use.object);
        boolean isDatastore = use.object.kind.equals(VSphereFields.DATASTORE);
        if (lists.stream().noneMatch(hosts -> hosts.contains(use.host))) {
            return isDatastore ? Optional.of(usingHosts.get(use.object)) : Optional.empty();
        }
        // vPort has a row for each host, whereas namesakes in vDatastore are different datastores.
        return Optional.of(lists.stream()
                .filter(hosts -> !isDatastore || hosts.contains(use.host))
                .flatMap(Set::stream)
                .collect(toSet()));
    }
}
