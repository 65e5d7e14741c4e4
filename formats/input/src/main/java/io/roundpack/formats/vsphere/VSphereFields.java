package io.roundpack.formats.vsphere;

import io.roundpack.formats.binding.Field;
import java.util.List;

/** The fields to which rvtools.yaml maps the columns that restrict where vSphere can run a VM. */
final class VSphereFields {
    static final Field RULE_KINDS = createText("rule_kinds");
    static final Field RULE_NAMES = createText("rule_names");
    static final Field RESOURCE_POOL = createText("resource_pool");
    static final Field EVC_MODE = createText("evc_mode");
    static final Field HARDWARE_VERSION = createText("hardware_version");
    static final Field DEDICATED_CORES = createFlag("dedicated_cores");

    static final Field POWER_STATE = createText("vsphere_power_state");
    static final Field TEMPLATE = createText("vsphere_template");

    /** The VM's size, whichever columns are planned as its resources. */
    static final Field VCPU_COUNT = createText("configured_vcpus");

    static final Field MEMORY_SIZE = createText("configured_memory_mib");

    /** The path of a file of the VM, which starts with its datastore in brackets. */
    static final Field PATH = Field.createRepeatable("datastore_path").requireDeclaration();

    static final List<Field> VM_FIELDS = List.of(
            RULE_KINDS,
            RULE_NAMES,
            RESOURCE_POOL,
            EVC_MODE,
            HARDWARE_VERSION,
            DEDICATED_CORES,
            POWER_STATE,
            TEMPLATE,
            VCPU_COUNT,
            MEMORY_SIZE,
            PATH);

    static final Field NAME = createText("name");
    static final Field ID = createText("id");
    static final Field VCENTER = createText("vcenter");
    static final Field PINNED = createFlag("pinned");
    static final Field CPU_RESERVATION = createText("cpu_reservation_mhz");
    static final Field MEMORY_RESERVATION = createText("memory_reservation_mib");
    static final Field MEMORY_LOCKED = createFlag("memory_locked");
    static final Field ADAPTER = createText("adapter");
    static final Field DIRECT_PATH = createFlag("direct_path");
    static final Field DRIVE_CONNECTED = createFlag("drive_connected");
    static final Field DRIVE_BACKING = createText("drive_backing");
    static final Field NETWORK = createText("network");
    static final Field SWITCH = createText("switch");
    static final Field DATASTORE = createText("datastore");

    static final Field HA_ENABLED = createFlag("ha_enabled");
    static final Field ADMISSION_CONTROL = createFlag("admission_control");
    static final Field FAILOVER_LEVEL = createText("failover_level");

    /** The hosts that have the datastore, network or switch of the row. */
    static final Field HOSTS = createText("hosts");

    static final List<Field> SHEET_FIELDS = List.of(
            NAME,
            ID,
            VCENTER,
            PATH,
            PINNED,
            CPU_RESERVATION,
            MEMORY_RESERVATION,
            MEMORY_LOCKED,
            ADAPTER,
            DIRECT_PATH,
            DRIVE_CONNECTED,
            DRIVE_BACKING,
            NETWORK,
            SWITCH,
            DATASTORE,
            HA_ENABLED,
            ADMISSION_CONTROL,
            FAILOVER_LEVEL,
            HOSTS);

    private VSphereFields() {}

    private static Field createText(String name) {
        return Field.createText(name).requireDeclaration();
    }

    private static Field createFlag(String name) {
        return Field.createFlag(name).requireDeclaration();
    }
}
