package io.roundpack.batch.slurm;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The reasons are as squeue 22.05 prints them. Most need an accounting database, which the test cluster lacks. */
class ElementStatusTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "Job's account not permitted to use this partition (batch allows physics not biology)",
                "Job's account not permitted to use this partition (batch denies biology including biology)",
                "Job's QOS not permitted to use this partition (batch allows high not low)",
                "Job's QOS not known, so it can't use this partition (batch allows high)",
                "QOSMinCpuNotSatisfied",
                "QOSMaxMemoryPerJob"
            })
    void permanentReasonMeansThatTheElementNeverStarts(String reason) {
        assertThat(new ElementStatus("PENDING", reason, "batch", 0, "").canNeverStart())
                .isTrue();
        assertThat(new ElementStatus("PENDING", reason, "batch,short", 0, "").canNeverStart())
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Nodes required for job are DOWN, DRAINED or reserved for jobs in higher priority partitions",
                "QOSMaxJobsPerUserLimit",
                "AssocGrpCpuLimit",
                "JobHeldUser",
                "PartitionDown",
                "Resources"
            })
    void temporaryReasonLetsTheElementWait(String reason) {
        assertThat(new ElementStatus("PENDING", reason, "batch", 0, "").canNeverStart())
                .isFalse();
    }
}
