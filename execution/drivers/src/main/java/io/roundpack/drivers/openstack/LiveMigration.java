package io.roundpack.drivers.openstack;

import static io.roundpack.model.BadInputException.quoteText;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.UrlEscapers;
import io.roundpack.drivers.Action;
import io.roundpack.drivers.ActionFailedException;
import io.roundpack.drivers.openstack.ApiClient.Service;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/** One live migration. Nova accepts a request that it later rejects, and its record can lag, so the server decides the outcome. */
record LiveMigration(ApiClient client, Poller poller, Action.Migration move) {
    // Multiples of the interval of the polls.
    private static final int ABORT_INTERVAL_COUNT = 30;
    private static final int RELEASE_INTERVAL_COUNT = 150;

    void perform(Duration timeout) throws IOException, InterruptedException {
        start();
        if (!poller.waitUntil(timeout, this::hasEnded)) {
            requestAbort();
            if (!poller.waitUntil(poller.maxInterval().multipliedBy(ABORT_INTERVAL_COUNT), this::hasEnded)) {
                throw new IOException("The migration still runs after its timeout, and Nova has not aborted it.");
            }
        }
        Server server = findServer().orElseThrow(() -> new ActionFailedException("The server was deleted."));
        if (!server.host().equals(move.toHost()) || server.hasFailed()) {
            String status = CloudReader.findLastMigration(client, server.id())
                    .map(migration -> migration.path("status").asText())
                    .orElse("missing");
            throw new ActionFailedException("The migration's status is " + status + ", and the server is "
                    + server.status() + " on " + quoteText(server.host()) + ". Its events in Nova have the cause.");
        }
        awaitSourceRelease();
    }

    /** Nova shows the server on its target before it deletes the allocation on the source, whose room the next move may need. */
    private void awaitSourceRelease() throws IOException, InterruptedException {
        Optional<JsonNode> migration = CloudReader.findLastMigration(client, move.vmId());
        if (migration.isPresent()) {
            String path = "/allocations/" + migration.get().required("uuid").asText();
            // The move is complete even if Nova has leaked that allocation.
            poller.waitUntil(
                    poller.maxInterval().multipliedBy(RELEASE_INTERVAL_COUNT),
                    () -> client.find(Service.PLACEMENT, path)
                            .filter(response -> !response.path("allocations").isEmpty())
                            .isEmpty());
        }
    }

    private void start() throws IOException, InterruptedException {
        Optional<Server> server;
        try {
            server = findServer();
        } catch (IOException e) {
            throw new ActionFailedException(String.valueOf(e.getMessage()));
        }
        if (server.filter(found -> found.host().equals(move.fromHost())).isEmpty()) {
            throw new ActionFailedException("The server is not on " + quoteText(move.fromHost()) + ".");
        }
        try {
            client.send(
                    Service.COMPUTE,
                    "POST",
                    getPath() + "/action",
                    Map.of("os-migrateLive", Map.of("host", move.toHost(), "block_migration", "auto")));
        } catch (IOException e) {
            throw ApiClient.isRejection(e) ? new ActionFailedException(String.valueOf(e.getMessage())) : e;
        }
    }

    private boolean hasEnded() throws IOException, InterruptedException {
        return findServer().filter(Server::isMigrating).isEmpty();
    }

    private void requestAbort() throws IOException, InterruptedException {
        Optional<JsonNode> migration =
                CloudReader.findLastMigration(client, move.vmId()).filter(last -> !CloudReader.hasEnded(last));
        try {
            if (migration.isPresent()) {
                client.send(
                        Service.COMPUTE,
                        "DELETE",
                        getPath() + "/migrations/"
                                + migration.get().required("id").asLong(),
                        null);
            }
        } catch (ApiClient.StatusException e) {
            // Nova refuses to abort a migration that is about to end, which the next polls show.
        }
    }

    private Optional<Server> findServer() throws IOException, InterruptedException {
        return client.find(Service.COMPUTE, getPath()).map(response -> Server.parseServer(response.required("server")));
    }

    private String getPath() {
        return "/servers/" + UrlEscapers.urlPathSegmentEscaper().escape(move.vmId());
    }
}
