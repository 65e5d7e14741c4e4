package io.roundpack.cli;

/** Signal handlers. A shutdown hook can neither tell SIGINT from SIGTERM nor set the exit status. */
public final class Signals {
    private Signals() {}

    /** Runs {@code action} instead of exiting when the signal {@code name}, such as INT, arrives. */
    public static void handleSignal(String name, Runnable action) {
        // The JDK keeps this class in jdk.unsupported because it has no replacement (JEP 260).
        sun.misc.Signal.handle(new sun.misc.Signal(name), signal -> action.run());
    }
}
