package io.roundpack.model.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.formats.binding.SamplePattern;
import io.roundpack.formats.hosts.NextHostsCsv;
import io.roundpack.formats.output.InstanceJson;
import io.roundpack.formats.schema.SchemaYaml;
import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.MemoryResource;
import io.roundpack.model.Plan;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Resource;
import io.roundpack.model.Workload;
import io.roundpack.model.schema.InputSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimeSeriesTest {
    @TempDir
    Path directory;

    private Path writeFile(String name, String text) throws IOException {
        return Files.writeString(directory.resolve(name), text.replace('|', '\n') + "\n");
    }

    private static ReadOptions.Builder declareSeries(String pattern) {
        return new ReadOptions.Builder()
                .setSchema(
                        new InputSchema.Builder().setTimeSeries("cpu", pattern).build());
    }

    private Workload readVms(String text, ReadOptions.Builder reading) throws IOException {
        return WorkloadReader.readWorkload(
                writeFile("vms.csv", text),
                InputOptions.forHost(Map.of("cpu", "10")).withReading(reading.build()));
    }

    @Test
    void appliesThePolicyToEachSample() throws IOException {
        InputOptions options = InputOptions.forHost(Map.of("cpu", "10"))
                .withOvercommit(Map.of("cpu", "2"))
                .withHeadroom(Map.of("cpu", "10%"))
                .withReading(declareSeries("CPU_h*").build());
        Workload workload =
                WorkloadReader.readWorkload(writeFile("vms.csv", "name,cpu_h0,cpu_h1|a,1,2.5|b,3,1"), options);

        assertThat(workload.getResources()).extracting(Resource::sample).containsExactly("cpu_h0", "cpu_h1");
        assertThat(workload.getInstance().copyCapacities()).containsExactly(18, 36);
        assertThat(workload.getInstance().copyDemands(0)).containsExactly(1, 5);
        assertThat(InstanceJson.parseWorkload(InstanceJson.formatWorkload(workload)))
                .isEqualTo(workload);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "name,cpu_h0,cpu_h1|a,1,x; cpu_h*; cpu_h1",
                "name,cpu_h0,cpu_h1|a,1,; cpu_h*; is missing",
                "name,cpu_h0,cpu_h1|a,1,11; cpu_h*; fits no host",
                "name,cpu_h0,cpu_x|a,1,1; cpu_h*; without a declared meaning",
                "name,cpu_h0,cpu|a,1,1; cpu_h*; --ignore-column cpu",
                "name,cpu_h0,cpu|a,1,1; cpu*; has another meaning",
                "name,cpu_h0,count|a,1,1; c*; has another meaning",
                "name,cpu_h0,cpu_h0|a,1,1; cpu_h*; is repeated",
                "name,cpu_h0|a,1; cpu_t*; matches no column"
            })
    void refusesBadInput(String text, String pattern, String expectedMessage) {
        assertThatThrownBy(() -> readVms(text, declareSeries(pattern)))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void sumsThePeaksOfTheMovedMemory() throws IOException {
        InputSchema schema =
                new InputSchema.Builder().setTimeSeries("memory", "m*").build();
        Workload workload = WorkloadReader.readWorkload(
                writeFile("vms.csv", "name,m0,m1|a,1,60|b,90,1"),
                InputOptions.forHost(Map.of("memory", "100"))
                        .withReading(new ReadOptions.Builder().setSchema(schema).build()));

        assertThat(MemoryResource.findResource(workload).orElseThrow().sumQuantity(workload.getVms()))
                .isEqualByComparingTo("150");
    }

    @Test
    void prefersADeclarationByName() throws IOException {
        Workload workload = readVms(
                "name,cpu_h0,cpu_hot_add|a,1,yes", declareSeries("cpu_h*").setIgnoredColumns(List.of("cpu_hot_add")));

        assertThat(workload.getResources()).extracting(Resource::sample).containsExactly("cpu_h0");
    }

    @Test
    void sharesOneCapacityColumnAndRestrictsByThePeak() throws IOException {
        Path vms = writeFile(
                "vms.csv", "name,current_host,state,cpu_h0,cpu_h1|a,h2,running,1,12|b,h1,running,2,2|c,h1,agent,1,3");
        Path hosts = writeFile("hosts.csv", "name,cpu|h1,8|h2,16");
        InputOptions options = InputOptions.NONE
                .withOvercommit(Map.of("cpu", "4"))
                .withReading(
                        declareSeries("cpu_h?").setHostsFile(hosts.toString()).build());
        Workload workload = WorkloadReader.readWorkload(vms, options);

        assertThat(workload.getHostResources("h1"))
                .extracting(Resource::computeUsableCapacity)
                .containsExactly(31L, 29L);
        assertThat(workload.acceptsVm(workload.findHostIndex("h1"), 0)).isFalse();
        assertThat(workload.acceptsVm(workload.findHostIndex("h1"), 1)).isTrue();
        byte[] nextHosts = NextHostsCsv.formatHosts(List.of(new Plan(workload, List.of("h2", "h1"))));
        assertThat(new String(nextHosts, UTF_8).lines())
                .containsExactlyInAnyOrder("name,state,cpu,plan_action", "h1,on,8,keep", "h2,on,16,keep");
    }

    @Test
    void suggestsAndDraftsATimeSeries() throws IOException {
        String text = "name,CPU 00:00,CPU 08:00,CPU 16:00|a,1,2,3|b,3,2,1";
        assertThatThrownBy(() -> readVms(text, new ReadOptions.Builder()))
                .hasMessageContaining("--time-series 'cpu=CPU *'");

        String draft = WorkloadReader.draftSchema(writeFile("vms.csv", text), InputOptions.NONE);
        InputSchema schema = SchemaYaml.readSchema(
                Files.writeString(directory.resolve("schema.yaml"), draft.replace("!unresolved ", "")));
        assertThat(readVms(text, new ReadOptions.Builder().setSchema(schema)).getResources())
                .hasSize(3);
    }

    @Test
    void matchesAHeaderWithoutItsUnit() throws IOException {
        Workload workload = WorkloadReader.readWorkload(
                writeFile("vms.csv", "name,cpu_h0 (MHz),cpu_h1 [GHz]|a,500,2"),
                InputOptions.forHost(Map.of("cpu", "8GHz"))
                        .withReading(declareSeries("cpu_h?").build()));

        assertThat(workload.getResources())
                .extracting(Resource::sample)
                .containsExactly("cpu_h0 (MHz)", "cpu_h1 [GHz]");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "cpu_h1,cpu_h2,cpu_h3,cpu_h10; cpu_h?",
                "cpu_mon,cpu_wed,cpu_fri,cpu_tues; cpu_???",
                "08:00,09:00,07:00,10:00; 0*",
                "cpu_h1_avg,cpu_h2_avg,cpu_h3_avg,cpu_h1_max;"
            })
    void advisesToIgnoreNoPossibleSample(String headers, @Nullable String pattern) {
        ReadOptions.Builder reading = pattern == null ? new ReadOptions.Builder() : declareSeries(pattern);

        assertThatThrownBy(() -> readVms("name,Asset,vlan2," + headers + "|a,5,7,1,1,1,6|b,6,8,1,2,1,6", reading))
                .hasMessageContaining("Needs a decision: it may be a sample of cpu")
                .hasMessageContaining("\"7\", \"8\"\n    Needs a decision: its header is not known")
                .extracting(error -> error.getMessage()
                        .lines()
                        .filter(line -> line.startsWith("  --"))
                        .toList())
                .asInstanceOf(InstanceOfAssertFactories.list(String.class))
                .singleElement(InstanceOfAssertFactories.STRING)
                .contains("--ignore-column Asset")
                .containsOnlyOnce("--ignore-column");
    }

    @Test
    void namesThePeakOnceIfNoHostIsLargeEnough() throws IOException {
        Path vms = writeFile("vms.csv", "name,cpu_h0,cpu_h1,cpu_h2|a,11,13,12");
        InputOptions options = InputOptions.forHost(Map.of("cpu", "10"))
                .withOvercommit(Map.of("cpu", "4"))
                .withReading(declareSeries("cpu_h*").build());

        assertThatThrownBy(() -> WorkloadReader.readWorkload(vms, options))
                .hasMessageContaining(
                        "needs a host with a physical cpu of at least 13 (--overcommit applies only to a sum of VMs), but");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "n/a", "11"})
    void reportsOneErrorForAllSamples(String text) {
        String table = "name,cpu_h0,cpu_h1,cpu_h2|a,X,X,X|b,1,2,3|c,1,1,X".replace("X", text);

        assertThatThrownBy(() -> readVms(table, declareSeries("cpu_h*")))
                .hasMessageContaining("row 2: cpu_h0")
                .hasMessageContaining("Affected: row 2 (\"a\"), row 4 (\"c\")")
                .hasMessageNotContainingAny("cpu_h1", "cpu_h2");
    }

    @Test
    void suggestsNoTimeSeriesForNumberedDisks() throws IOException {
        Path vms = writeFile("vms.csv", "name,cpu,disk1,disk2,disk3|a,1,2,3,4");

        assertThat(WorkloadReader.draftSchema(vms, InputOptions.NONE)).doesNotContain("time_series");
    }

    @Test
    void matchesAsARegularExpressionDoes() {
        Random random = new Random(1);
        for (int trial = 0; trial < 5000; trial++) {
            String pattern = drawText(random, "01.*?");
            String header = drawText(random, "01.");
            boolean expected =
                    header.matches(pattern.replace(".", "\\.").replace("?", ".").replace("*", ".*"));

            assertThat(new SamplePattern("cpu", pattern).matchesHeader(header))
                    .as("%s and %s", pattern, header)
                    .isEqualTo(expected);
        }
    }

    private static String drawText(Random random, String alphabet) {
        return random.ints(random.nextInt(7), 0, alphabet.length())
                .mapToObj(index -> alphabet.substring(index, index + 1))
                .collect(Collectors.joining());
    }
}
