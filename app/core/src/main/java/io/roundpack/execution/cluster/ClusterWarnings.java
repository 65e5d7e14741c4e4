package io.roundpack.execution.cluster;

import io.roundpack.api.ProgressListener;
import io.roundpack.service.proto.RunStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports each outage and each period of full disks once, when it starts. Thread-safe. */
public final class ClusterWarnings {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterWarnings.class);

    private final ProgressListener listener;
    private volatile String outage = "";
    private volatile String diskProblem = "";

    public ClusterWarnings(ProgressListener listener) {
        this.listener = listener;
    }

    void reportOutage(String cause) {
        reportChange(outage, cause);
        outage = cause;
    }

    void reportStatus(RunStatus status) {
        outage = "";
        String problem = status.getDiskFull() ? status.getCause() : "";
        reportChange(diskProblem, problem);
        diskProblem = problem;
    }

    boolean hasOutage() {
        return !outage.isEmpty();
    }

    /** Returns the last error since the cluster last responded. A call that is still waiting has none. */
    String describeOutage() {
        return outage.isEmpty() ? "The cluster did not respond in time." : outage;
    }

    /** Returns why the cluster last said that it can store nothing, or an empty string. */
    String getDiskProblem() {
        return diskProblem;
    }

    private void reportChange(String previous, String current) {
        if (previous.isEmpty() && !current.isEmpty()) {
            String message = current + (current.endsWith(".") ? "" : ".") + " Retrying until the deadline.";
            LOGGER.warn("{}", message);
            listener.onWarning(message);
        }
    }
}
