package io.roundpack.formats.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.formats.output.SchemaTree;
import io.roundpack.model.BadInputException;
import io.roundpack.model.schema.ClusterPolicy;
import io.roundpack.model.schema.ColumnSchema;
import io.roundpack.model.schema.InputSchema;
import io.roundpack.model.schema.ResourceKind;
import java.util.List;
import java.util.Map;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchemaYamlTest {
    @Test
    void everyScalarStaysText() {
        InputSchema schema = SchemaYaml.parseSchema("""
                vms:
                  010: ignore
                  no: {field: state, values: {on: running, null: stopped}}
                hosts:
                  cores: [cpu_day, {field: cpu_night, unit: cores}]
                resources: {cpu_day: cpu}
                clusters:
                  1.10: {overcommit: {cpu_day: 4}, spare_hosts: 0}
                """);

        assertThat(schema)
                .isEqualTo(new InputSchema.Builder()
                        .addVmColumn(new ColumnSchema("010", "ignore"))
                        .addVmColumn(new ColumnSchema("no", "state", "", Map.of("on", "running", "null", "stopped")))
                        .addHostColumn(new ColumnSchema("cores", "cpu_day"))
                        .addHostColumn(new ColumnSchema("cores", "cpu_night", "cores", Map.of()))
                        .setResourceKind("cpu_day", ResourceKind.CPU)
                        .setClusterPolicy(
                                "1.10", new ClusterPolicy(Map.of("cpu_day", "4"), Map.of(), null, 0, null, null))
                        .build());
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            vm: {a: ignore} => "vm" is an unknown key
            vms: {a: {feld: cpu}} => "vms.a.feld" is an unknown key
            vms: {a: } => "vms.a" must name a field
            vms: {a: cpu, a: ignore} => line 1: the key "a" is repeated
            vms: [a] => "vms" must be a mapping
            vms: {a: !unresolved ignore} => unresolved entries, in line 1
            vms: {a: !other ignore} => the tag "!other" is unknown
            vms: &loop {a: *loop} => nested too deeply
            vms: {a => not valid YAML
            resources: {a: disk} => must be cpu, memory, storage or runtime
            clusters: {a: {min_hosts: -1}} => "clusters.a.min_hosts" ("-1") must be a non-negative integer
            """)
    void invalidSchemaIsRefused(String text, String expectedMessage) {
        assertThatThrownBy(() -> SchemaYaml.parseSchema(text))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Provide
    Arbitrary<String> texts() {
        return Arbitraries.oneOf(
                Arbitraries.of("on", "~", "<<", "1e3", "null", "- a", "!x", "*"),
                Arbitraries.strings()
                        .withChars("ab1 :#-'\"\\\n\t{[,&%\u00E9\u72B6\u0007\u2028")
                        .ofMinLength(1)
                        .ofMaxLength(12));
    }

    @Property(seed = "32", tries = 300)
    void draftLoadsOnlyWithoutItsTagsAndThenHoldsTheSuggestions(
            @ForAll("texts") String header, @ForAll("texts") String value) {
        InputSchema suggested = new InputSchema.Builder()
                .addVmColumn(new ColumnSchema(header, "state", "", Map.of(value, "stopped")))
                .addHostColumn(new ColumnSchema(header, "ignore"))
                .ignoreSheet(value)
                .build();

        String draft = SchemaDraft.formatDraft(
                InputSchema.EMPTY, List.of(new Suggestion("", BadInputException.quoteText(value), suggested, "")));

        assertThatThrownBy(() -> SchemaYaml.parseSchema(draft)).hasMessageContaining("unresolved entries");
        assertThat(SchemaYaml.parseSchema(draft.replace("!unresolved", ""))).isEqualTo(suggested);
        assertThat(SchemaTree.parseSchema(SchemaTree.formatSchema(suggested))).isEqualTo(suggested);
    }
}
