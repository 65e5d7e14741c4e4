package io.roundpack.model.input;

import java.util.List;
import java.util.stream.Stream;

/** The columns of a hosts table other than its resources. docs/fleets.md describes them. */
final class HostFields {
    /** The state of a row that is no hypervisor, such as a scheduler in a list of services. */
    static final String EXCLUDED = "excluded";

    static final Field NAME = Field.createText("name");
    static final Field STATE =
            Field.createEnumeration("state", List.of("on", "off", "maintenance", "disconnected", EXCLUDED));
    static final Field MAINTENANCE = Field.createFlag("maintenance");
    static final Field SCHEDULABLE = Field.createFlag("schedulable");
    static final Field CLUSTER = Field.createText("cluster");
    static final Field DATACENTER = Field.createText("datacenter");
    static final Field VCENTER = Field.createText("vcenter");
    static final Field STANDALONE = Field.createFlag("standalone");
    static final Field KEEP_ON = Field.createFlag("keep_on");
    static final Field LABELS = Field.createRepeatable("labels");
    static final Field LABEL = Field.createRepeatable("label").requireDeclaration();
    static final Field UNIFORM = Field.createRepeatable("uniform").requireDeclaration();
    static final Field VM_COUNT = Field.createRepeatable("vm_count");
    static final Field RUNNING_VM_COUNT = Field.createRepeatable("running_vm_count");
    static final Field TOTAL_VM_COUNT = Field.createRepeatable("total_vm_count");
    static final Field USED_VCPUS = Field.createRepeatable("used_vcpus");

    static final Field USED_MEMORY = createFormatField("used_memory_mib");
    static final Field SYSTEM_VM_MEMORY = createFormatField("system_vm_memory_mib");
    static final Field UNCHECKED_CELLS = createFormatField("unchecked_cells");
    static final Field PLAN_ACTION = createFormatField("plan_action");

    static final Field CPU_MODEL = createFormatField("cpu_model");
    static final Field CPU_SPEED = createFormatField("cpu_speed_mhz");
    static final Field EVC_MODE = createFormatField("evc_mode");
    static final Field ESX_VERSION = createFormatField("esx_version");
    static final Field VSAN_FAULT_DOMAIN = createFormatField("vsan_fault_domain");
    static final Field VMOTION = Field.createFlag("vmotion").requireDeclaration();

    /** The hosts of a cluster must be equal in these, so a host that a plan adds has their values too. */
    static final List<Field> SITE_FIELDS = List.of(UNIFORM, DATACENTER, VCENTER);

    /** These describe one host, and no plan changes them. */
    static final List<Field> ATTRIBUTE_FIELDS = List.of(
            STANDALONE,
            KEEP_ON,
            LABELS,
            LABEL,
            UNCHECKED_CELLS,
            CPU_MODEL,
            CPU_SPEED,
            EVC_MODE,
            ESX_VERSION,
            VSAN_FAULT_DOMAIN,
            VMOTION);

    /** A plan outdates these, so {@link NextHostsCsv} does not repeat their cells. */
    static final List<Field> PLAN_FIELDS = List.of(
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

    static final List<Field> ALL = Stream.of(PLAN_FIELDS, SITE_FIELDS, ATTRIBUTE_FIELDS)
            .flatMap(List::stream)
            .toList();

    private HostFields() {}

    private static Field createFormatField(String name) {
        return Field.createRepeatable(name).requireDeclaration();
    }
}
