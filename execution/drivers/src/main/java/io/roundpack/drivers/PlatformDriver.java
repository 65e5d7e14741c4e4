package io.roundpack.drivers;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Access to one virtualization platform. A driver keeps no state about a plan and checks no rule. Many threads call it at
 * once. Messages of its exceptions are stored in the output directory, so they must hold no credential.
 */
public interface PlatformDriver extends Closeable {
    String VMS_FILE_NAME = "vms.csv";
    String HOSTS_FILE_NAME = "hosts.csv";

    /** Returns a text that is equal for all drivers of this platform, such as its endpoint. Only one of them acts at a time. */
    String getPlatformId();

    /**
     * Writes the present {@link #VMS_FILE_NAME} and {@link #HOSTS_FILE_NAME} to the empty {@code directory}. Each VM has one
     * row, also while it migrates. A disabled host has the state {@code maintenance}, unless it is {@code off}.
     *
     * @return the actions that are running, whoever started them. They are listed before the tables are read, so that an
     *     action which ends meanwhile shows in at least one of both.
     */
    Set<Action> writeInventory(Path directory, Duration timeout) throws IOException, InterruptedException;

    /**
     * Performs {@code action}, and returns once it is complete. A platform that only accepts requests must be polled. The
     * driver never forces a migration, and never sends a request again that may have taken effect. After {@code timeout} it
     * asks the platform to abort the action, and throws. An interrupt only ends the wait.
     *
     * @throws ActionFailedException if the action was rejected, has failed or was aborted, and is known not to be running
     * @throws IOException if its outcome is unknown, so that it may still take effect
     */
    void performAction(Action action, Duration timeout) throws IOException, InterruptedException;

    /**
     * As {@link #performAction}. A driver whose work outlives this process, and can fail without a trace on the platform, overrides it.
     *
     * @param failureFile says that the action has not been sent, so it must be deleted before anything is. It gets the message of a failure,
     *     in UTF-8, before the action ceases to be listed as running. Its directory exists.
     */
    default void performRecordedAction(Action action, Duration timeout, Path failureFile)
            throws IOException, InterruptedException {
        Files.deleteIfExists(failureFile);
        performAction(action, timeout);
    }

    /** Returns the failure that the last inventory shows of {@code move}, whose VM is on its target, whoever has started it. */
    default Optional<String> findFailure(Action.Migration move) {
        return Optional.empty();
    }

    /**
     * Returns whether the last inventory has listed every migration that may still take effect, whatever became of the call that
     * started it. Otherwise a migration whose outcome is unknown is not tried again, and its VM keeps its room on both hosts.
     */
    default boolean listsAllMigrations() {
        return false;
    }

    /**
     * Returns whether it can power hosts on and off. Otherwise an emptied host is only disabled, and may then show as off. A host
     * that shows as off and is needed is only enabled.
     */
    default boolean controlsPower() {
        return true;
    }

    /** Returns whether the required labels of a VM include properties of its present host, so that each move may add some. */
    default boolean derivesLabelsFromHost() {
        return false;
    }

    /** Returns, by cluster and resource, the greatest overcommit that the capacities of the last inventory allow. */
    default Map<String, Map<String, Double>> getMaxOvercommit() {
        return Map.of();
    }

    @Override
    default void close() throws IOException {}
}
