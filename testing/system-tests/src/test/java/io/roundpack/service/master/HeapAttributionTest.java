package io.roundpack.service.master;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.system.harness.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeapAttributionTest {
    private final List<byte[]> liveData = new ArrayList<>();

    @Test
    @ExpectedFailure("the failed runs")
    void theRunThatRetainsTheHeapFailsAndNotOneThatAllocatesMoreGarbage() {
        List<String> failedRunIds = new ArrayList<>();
        try (HeapAccounts accounts = new HeapAccounts()) {
            try (HeapAccounts.Usage unused = accounts.openAccount("garbage", () -> failedRunIds.add("garbage"))
                    .startStep()) {
                liveData.add(new byte[8 << 20]);
                liveData.clear();
            }
            try (HeapAccounts.Usage unused =
                    accounts.openAccount("live", () -> failedRunIds.add("live")).startStep()) {
                liveData.add(new byte[1 << 20]);
            }

            accounts.handleOutOfMemory();
        }

        assertThat(liveData).hasSize(1);
        assertThat(failedRunIds).as("the failed runs").containsExactly("live");
    }
}
