package io.roundpack.model.input;

import static io.roundpack.model.Names.normalizeName;

import java.util.List;

/** The canonical columns of the VM table, which docs/input.md describes. */
final class VmFields {
    static final Field NAME = Field.createText("name");
    static final Field ID = Field.createText("id");
    static final Field NAMESPACE = Field.createText("namespace");
    static final Field COUNT = Field.createText("count");
    static final Field CURRENT_HOST = Field.createText("current_host");
    static final Field CLUSTER = Field.createText("cluster");
    static final Field DATACENTER = Field.createText("datacenter");
    static final Field VCENTER = Field.createText("vcenter");
    static final Field STATE = Field.createEnumeration(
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
    static final Field PINNED = Field.createFlag("pinned");
    static final Field PINNED_HOST = Field.createRepeatable("pinned_host");
    static final Field AFFINITY_GROUP = Field.createRepeatable("affinity_group");
    static final Field ANTI_AFFINITY_GROUP = Field.createRepeatable("anti_affinity_group");
    static final Field REQUIRED_LABELS = Field.createRepeatable("required_labels");
    static final Field ALLOWED_HOSTS = Field.createRepeatable("allowed_hosts");
    static final Field FAULT_TOLERANT = Field.createFlag("fault_tolerant");
    static final Field LABEL = Field.createRepeatable("label").requireDeclaration();
    static final Field TAGS = Field.createRepeatable("tags").requireDeclaration();
    static final Field UNIFORM = Field.createRepeatable("uniform").requireDeclaration();

    static final List<Field> ALL = List.of(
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
            REQUIRED_LABELS,
            ALLOWED_HOSTS,
            FAULT_TOLERANT,
            LABEL,
            TAGS,
            UNIFORM);

    /** Any other field gives way to a resource of its name, as in --host count=110. */
    static final List<Field> RESERVED = List.of(NAME, CURRENT_HOST, AFFINITY_GROUP, ANTI_AFFINITY_GROUP);

    private VmFields() {}

    static boolean isCanonical(String header) {
        return ALL.stream()
                .anyMatch(field ->
                        field.isImplicit() && normalizeName(field.name()).equals(normalizeName(header)));
    }
}
