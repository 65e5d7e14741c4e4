package io.roundpack.drivers.openstack;

/** The resource classes of Placement that a plan accounts for. */
enum ResourceClass {
    VCPU("cpu", "cpu"),
    MEMORY_MB("memory", "memory (MiB)"),
    DISK_GB("disk", "disk (GiB)");

    final String resourceName;
    final String header;

    ResourceClass(String resourceName, String header) {
        this.resourceName = resourceName;
        this.header = header;
    }
}
