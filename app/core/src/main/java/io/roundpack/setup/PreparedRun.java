package io.roundpack.setup;

import io.roundpack.service.client.ClusterClient;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A new run that has its definition, and has written nothing. Closing it has no effect once {@link #createDirectory} has returned. */
public final class PreparedRun implements AutoCloseable {
    private final DirectoryWriter writer;
    private volatile @Nullable ClusterClient ownedClient;

    interface DirectoryWriter {
        RunSetup createDirectory() throws IOException;
    }

    PreparedRun(@Nullable ClusterClient client, DirectoryWriter writer) {
        this.ownedClient = client;
        this.writer = writer;
    }

    public RunSetup createDirectory() throws IOException {
        RunSetup setup = writer.createDirectory();
        ownedClient = null;
        return setup;
    }

    @Override
    public void close() {
        ClusterClient client = ownedClient;
        if (client != null) {
            client.close();
        }
    }
}
