package io.roundpack.engine;

import java.io.IOException;

/** A run was started by a different build, whose tasks this one could not reproduce. No data has changed. */
public final class CodeVersionException extends IOException {
    CodeVersionException(String runVersion, String ownVersion) {
        super("The run was started by code version " + runVersion + ", but this is version " + ownVersion
                + ". Use the build that started it.");
    }
}
