package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoredRelease070Test extends StoredReleaseTestBase {
    StoredRelease070Test() {
        super("0.7.0", "20270109-231214-b3f9b324", "20270109-231217-ff7caf54");
    }

    @ParameterizedTest
    @CsvSource({"storage, 2", "ignored-licence, 1", "standard-columns, 1"})
    void aRunWithRelocationsOrIgnoredColumnsStaysExecutable(String name, int expectedHostCount) throws IOException {
        aFinishedRunVerifiesInFullAndResumeKeepsItsPlan(name, expectedHostCount, 0);
    }

    @Test
    void aRunOnMixedHostsKeepsTheCaveatOfItsBound() throws IOException {
        aFinishedRunVerifiesInFullAndResumeKeepsItsPlan("unequal-hosts", 4, 0);

        JsonNode result = output.readResult();
        assertThat(result.get("bound_caveat").textValue()).contains("that size only");
        assertThat(result.get("lower_bound_any_size").intValue()).isOne();
        assertThat(result.has("result_id")).isTrue();
        harness.startStandaloneChecker(output).expectExit(0);
    }

    @Test
    void theDefectOfAnRvToolsRunNamesOnlyTheColumnsThatHoldARule() throws IOException {
        aFinishedRunVerifiesInFullAndResumeKeepsItsPlan("hardware-version", 1, 11);

        assertThat(output.readResult().get("input_defect").textValue()).contains("(\"HW version\")");
    }

    @Test
    void aPlanThatIgnoresAnUndeclaredColumnIsKeptButNoLongerExecutable() throws IOException {
        aFinishedRunVerifiesInFullAndResumeKeepsItsPlan("licence", 1, 11);

        assertThat(output.readResult().get("outcome").textValue()).isEqualTo("input_outdated");
        assertThat(output.readResult().get("input_defect").textValue()).contains("release 0.7.0", "licence");
        harness.startStandaloneChecker(output).expectExit(0);
    }
}
