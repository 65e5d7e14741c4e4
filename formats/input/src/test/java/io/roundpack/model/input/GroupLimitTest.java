package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Vm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GroupLimitTest {
    @Test
    void tooManyMembershipsAreRefused(@TempDir Path directory) throws IOException {
        String groups = IntStream.range(0, 201).mapToObj(group -> "g" + group).collect(Collectors.joining(";"));
        Path file = Files.writeString(
                directory.resolve("vms.csv"), "name,cpu,count,anti_affinity_group\nweb,1,20000," + groups + "\n");

        assertThatThrownBy(() -> WorkloadReader.readWorkload(file, InputOptions.forHost(Map.of("cpu", "64"))))
                .isInstanceOf(BadInputException.class)
                .hasMessageContainingAll("4020000", "limit of 4000000");
    }

    /** A set for each copy would be built before the limit is checked. */
    @Test
    void copiesOfARowShareTheirSets(@TempDir Path directory) throws IOException {
        List<Vm> vms = new HostsFixture(directory)
                .readWorkload(
                        "name,cpu,count,spread_group,required_labels / web,1,2,b;a,y;x",
                        "name,failure_domain,labels / h1,r1,x;y / h2,r2,x;y",
                        "cpu=8")
                .getVms();

        assertThat(vms.get(1).spreadGroups()).isSameAs(vms.get(0).spreadGroups());
        assertThat(vms.get(1).requiredLabels()).isSameAs(vms.get(0).requiredLabels());
    }
}
