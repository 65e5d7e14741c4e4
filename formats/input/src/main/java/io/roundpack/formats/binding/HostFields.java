package io.roundpack.formats.binding;

import io.roundpack.formats.hosts.NextHostsCsv;
import io.roundpack.formats.table.OptionValues;
import java.util.List;
import java.util.stream.Stream;

/** The columns of a hosts table other than its resources. docs/hosts.md describes them. */
public final class HostFields {
    /** The state of a row that is no hypervisor, such as a scheduler in a list of services. */
    public static final String EXCLUDED = "excluded";

    public static final Field NAME = Field.createText("name");
    public static final Field STATE =
            Field.createEnumeration("state", List.of("on", "off", "maintenance", "disconnected", EXCLUDED));
    public static final Field MAINTENANCE = Field.createFlag("maintenance");
    public static final Field SCHEDULABLE = Field.createFlag("schedulable");
    public static final Field CLUSTER = Field.createText("cluster");
    public static final Field DATACENTER = Field.createText("datacenter");
    public static final Field VCENTER = Field.createText("vcenter");
    public static final Field STANDALONE = Field.createFlag("standalone");
    public static final Field KEEP_ON = Field.createFlag("keep_on");
    public static final Field FAILURE_DOMAIN = Field.createText("failure_domain");
    public static final Field LABELS = Field.createRepeatable("labels");
    public static final Field COST = Field.createText("cost");
    public static final Field LINK_SPEED = Field.createText("link_speed");
    public static final Field LABEL = Field.createRepeatable("label").requireDeclaration();
    public static final Field UNIFORM = Field.createRepeatable("uniform").requireDeclaration();
    public static final Field VM_COUNT = Field.createRepeatable("vm_count");
    public static final Field RUNNING_VM_COUNT = Field.createRepeatable("running_vm_count");
    public static final Field TOTAL_VM_COUNT = Field.createRepeatable("total_vm_count");
    public static final Field USED_VCPUS = Field.createRepeatable("used_vcpus");

    public static final Field USED_MEMORY = createFormatField("used_memory_mib");
    public static final Field SYSTEM_VM_MEMORY = createFormatField("system_vm_memory_mib");
    public static final Field UNCHECKED_CELLS = createFormatField("unchecked_cells");
    public static final Field PLAN_ACTION = createFormatField("plan_action");

    public static final Field CPU_MODEL = createFormatField("cpu_model");
    public static final Field CPU_SPEED = createFormatField("cpu_speed_mhz");
    public static final Field EVC_MODE = createFormatField("evc_mode");
    public static final Field ESX_VERSION = createFormatField("esx_version");
    public static final Field VSAN_FAULT_DOMAIN = createFormatField("vsan_fault_domain");
    public static final Field VMOTION = Field.createFlag("vmotion").requireDeclaration();

    /** The hosts of a cluster must be equal in these, so a host that a plan adds has their values too. */
    public static final List<Field> SITE_FIELDS = List.of(UNIFORM, DATACENTER, VCENTER);

    /** These describe one host, and no plan changes them. */
    public static final List<Field> ATTRIBUTE_FIELDS = List.of(
            STANDALONE,
            KEEP_ON,
            FAILURE_DOMAIN,
            LABELS,
            LABEL,
            COST,
            LINK_SPEED,
            UNCHECKED_CELLS,
            CPU_MODEL,
            CPU_SPEED,
            EVC_MODE,
            ESX_VERSION,
            VSAN_FAULT_DOMAIN,
            VMOTION);

    /** A plan outdates these, so {@link NextHostsCsv} does not repeat their cells. */
    public static final List<Field> PLAN_FIELDS = List.of(
            NAME,
            STATE,
            MAINTENANCE,
            SCHEDULABLE,
            CLUSTER,
            VM_COUNT,
            RUNNING_VM_COUNT,
            TOTAL_VM_COUNT,
            USED_VCPUS,
            USED_MEMORY,
            SYSTEM_VM_MEMORY,
            PLAN_ACTION);

    public static final List<Field> ALL = Stream.of(PLAN_FIELDS, SITE_FIELDS, ATTRIBUTE_FIELDS)
            .flatMap(List::stream)
            .toList();

    private HostFields() {}

    /** Returns the fields beside the resources {@code resourceNames}, which may be named cost or link_speed. */
    public static List<Field> listFields(List<String> resourceNames) {
        return ALL.stream()
                .filter(field -> !List.of(COST, LINK_SPEED).contains(field)
                        || !OptionValues.containsName(resourceNames, field.name()))
                .toList();
    }

    private static Field createFormatField(String name) {
        return Field.createRepeatable(name).requireDeclaration();
    }
}
