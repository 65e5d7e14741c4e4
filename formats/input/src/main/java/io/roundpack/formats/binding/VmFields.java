package io.roundpack.formats.binding;

import static io.roundpack.model.Names.normalizeName;

import java.util.List;

/** The canonical columns of the VM table, which docs/input.md describes. */
public final class VmFields {
    public static final Field NAME = Field.createText("name");
    public static final Field ID = Field.createText("id");
    public static final Field NAMESPACE = Field.createText("namespace");
    public static final Field COUNT = Field.createText("count");
    public static final Field CURRENT_HOST = Field.createText("current_host");
    public static final Field CLUSTER = Field.createText("cluster");
    public static final Field DATACENTER = Field.createText("datacenter");
    public static final Field VCENTER = Field.createText("vcenter");
    public static final Field STATE = Field.createEnumeration(
            "state",
            List.of(
                    "running",
                    "stopped",
                    "finished",
                    "agent",
                    "pinned",
                    "disconnected",
                    "maintenance",
                    "unknown",
                    "ignore"));
    public static final Field PINNED = Field.createFlag("pinned");
    public static final Field PINNED_HOST = Field.createRepeatable("pinned_host");
    public static final Field AFFINITY_GROUP = Field.createRepeatable("affinity_group");
    public static final Field ANTI_AFFINITY_GROUP = Field.createRepeatable("anti_affinity_group");
    public static final Field SPREAD_GROUP = Field.createRepeatable("spread_group");
    public static final Field REQUIRED_LABELS = Field.createRepeatable("required_labels");
    public static final Field ALLOWED_HOSTS = Field.createRepeatable("allowed_hosts");
    public static final Field FAULT_TOLERANT = Field.createFlag("fault_tolerant");
    public static final Field LABEL = Field.createRepeatable("label").requireDeclaration();
    public static final Field TAGS = Field.createRepeatable("tags").requireDeclaration();
    public static final Field UNIFORM = Field.createRepeatable("uniform").requireDeclaration();

    public static final List<Field> ALL = List.of(
            NAME,
            ID,
            NAMESPACE,
            COUNT,
            CURRENT_HOST,
            CLUSTER,
            DATACENTER,
            VCENTER,
            STATE,
            PINNED,
            PINNED_HOST,
            AFFINITY_GROUP,
            ANTI_AFFINITY_GROUP,
            SPREAD_GROUP,
            REQUIRED_LABELS,
            ALLOWED_HOSTS,
            FAULT_TOLERANT,
            LABEL,
            TAGS,
            UNIFORM);

    /** Any other field gives way to a resource of its name, as in --host count=110. */
    public static final List<Field> RESERVED = List.of(NAME, CURRENT_HOST, AFFINITY_GROUP, ANTI_AFFINITY_GROUP);

    private VmFields() {}

    public static boolean isCanonical(String header) {
        return ALL.stream()
                .anyMatch(field ->
                        field.isImplicit() && normalizeName(field.name()).equals(normalizeName(header)));
    }
}
