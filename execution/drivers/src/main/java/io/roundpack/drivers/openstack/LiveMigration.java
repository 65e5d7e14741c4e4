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
    /** A multiple of the interval of the polls. */
    private static final int ABORT_INTERVAL_COUNT = 30;

    void perform(Duration timeout) throws IOException, InterruptedException {
        start();
        if (!poller.waitUntil(timeout, this::hasEnded)) {
            requestAbort();
            if (!poller.waitUntil(poller.maxInterval().multipliedBy(ABORT_INTERVAL_COUNT), this::hasEnded)) {
                throw new IOException("The migration still runs after its timeout, and Nova has not aborted it.");
            }
        }
        Server server = findServer().orElseThrow(() -> new ActionFailedException("The server was deleted."));
        if (!server.host().equals(move.toHost()) || server.status().equals("ERROR")) {
            String status = CloudReader.findLastMigration(client, server.id())
                    .map(migration -> migration.path("status").asText())
                    .orElse("missing");
            throw new ActionFailedException("The migration's status is " + status + ", and the server is "
                    + server.status() + " on " + quoteText(server.host()) + ". Its events in Nova have the cause.");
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
        try {
            return Optional.of(
                    Server.parseServer(client.get(Service.COMPUTE, getPath()).required("server")));
        } catch (ApiClient.StatusException e) {
            if (e.status != ApiClient.NOT_FOUND) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private String getPath() {
        return "/servers/" + UrlEscapers.urlPathSegmentEscaper().escape(move.vmId());
    }
}
