package io.roundpack.batch.cluster.scheduler;

import io.roundpack.batch.cluster.protocol.MasterMessage;

/** The ordered connection to one worker. Its methods neither block nor call the scheduler. */
public interface WorkerLink {
    void sendMessage(MasterMessage message);

    /** Ends the session. No message follows. */
    void closeSession();
}
