package io.roundpack.engine;

import java.io.IOException;

/** A new run or a replay needs a different build. No data has changed. */
public final class CodeVersionException extends IOException {
    CodeVersionException(String requiredVersion, String ownVersion) {
        super("The request needs code version " + requiredVersion + ", but this build has " + ownVersion + ".");
    }
}
