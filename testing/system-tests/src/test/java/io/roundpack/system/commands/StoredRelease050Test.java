package io.roundpack.system.commands;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class StoredRelease050Test extends StoredReleaseTestBase {
    StoredRelease050Test() {
        super("0.5.0", "20270109-134210-ebf84da6", "20270109-134212-f2bd6a9a");
    }

    @Test
    void aRunWithoutTheLocationOfItsHostsVerifiesAndResumes() throws IOException {
        aFinishedRunVerifiesInFullAndResumeKeepsItsPlan("location", 1);
    }
}
