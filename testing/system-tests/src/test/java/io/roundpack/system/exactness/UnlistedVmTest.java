package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.system.harness.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One unlisted VM on every host of a cluster is taken for a system VM, which a complete export of Nutanix omits. */
class UnlistedVmTest {
    @Test
    @ExpectedFailure("the file is accepted")
    void clusterThatLacksOneVmOfEveryHostIsRefused(@TempDir Path directory) throws IOException {
        Path vms = Files.writeString(directory.resolve("vms.csv"), "name,cpu,current_host\na,1,h1\nb,2,h2\nc,1,h3");
        Path hosts = Files.writeString(directory.resolve("hosts.csv"), "name,VM Count\nh1,2\nh2,2\nh3,2");
        InputOptions options = InputOptions.forHost(Map.of("cpu", "8"))
                .withReading(
                        new ReadOptions.Builder().setHostsFile(hosts.toString()).build());

        assertThat(catchThrowable(() -> WorkloadReader.readWorkload(vms, options)))
                .as("the file is accepted")
                .isInstanceOf(BadInputException.class);
    }
}
