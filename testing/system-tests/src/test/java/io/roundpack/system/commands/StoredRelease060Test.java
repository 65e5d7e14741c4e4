package io.roundpack.system.commands;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoredRelease060Test extends StoredReleaseTestBase {
    StoredRelease060Test() {
        super("0.6.0", "20270109-175024-b4b6b7d1", "20270109-175027-a0b82e06");
    }

    @ParameterizedTest
    @CsvSource({"location, 1, 11", "storage, 2, 0"})
    void aRunWithLocationsOrRelocationsVerifiesAndResumes(String name, int expectedHostCount, int expectedExitStatus)
            throws IOException {
        aFinishedRunVerifiesInFullAndResumeKeepsItsPlan(name, expectedHostCount, expectedExitStatus);
    }
}
