package io.roundpack.drivers.openstack;

import static io.roundpack.model.BadInputException.quoteText;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import dev.failsafe.Failsafe;
import dev.failsafe.FailsafeException;
import dev.failsafe.RetryPolicy;
import io.roundpack.model.BadInputException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Authenticated requests to the services of one region, with retries. It follows no redirect, so no other host gets the token. */
final class ApiClient {
    private static final int NOT_FOUND = 404;
    private static final int UNAUTHORIZED = 401;
    private static final int FORBIDDEN = 403;
    private static final int TOO_MANY_REQUESTS = 429;
    private static final Set<Integer> TRANSIENT_STATUSES = Set.of(TOO_MANY_REQUESTS, 500, 502, 503, 504);
    private static final int PAGE_SIZE = 1000;
    private static final int MAX_MESSAGE_LENGTH = 300;
    private static final int MAX_ATTEMPT_COUNT = 6;
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
    private static final ObjectMapper MAPPER =
            new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

    /** The microversions are those of the release Train. In them, no live migration can be forced. */
    enum Service {
        COMPUTE("2.79"),
        PLACEMENT("1.28"),
        /** Neutron has no microversions, and ignores the header. */
        NETWORK("2.0"),
        /** So does Glance. */
        IMAGE("2.0");

        private final String microversion;

        Service(String microversion) {
            this.microversion = microversion;
        }

        String getType() {
            return Ascii.toLowerCase(name());
        }
    }

    /** A response whose status is no success. */
    static final class StatusException extends IOException {
        private static final long serialVersionUID = 1;

        final int status;

        StatusException(int status, String message) {
            super(message);
            this.status = status;
        }
    }

    private static final class Session {
        final String token;
        final JsonNode catalog;

        Session(String token, JsonNode catalog) {
            this.token = token;
            this.catalog = catalog;
        }
    }

    private interface Call<T> {
        T call() throws IOException, InterruptedException;
    }

    private final CloudConfig config;
    private final URI tokenUri;
    private final byte[] tokenRequest;
    private final HttpClient client;
    private final Duration firstRetryDelay;
    private final Duration requestTimeout;
    private @Nullable Session session;

    ApiClient(CloudConfig config, Duration firstRetryDelay, Duration requestTimeout) throws IOException {
        this.requestTimeout = requestTimeout;
        this.config = config;
        this.firstRetryDelay = firstRetryDelay;
        tokenUri = URI.create(config.getIdentityUrl() + "/auth/tokens");
        tokenRequest = MAPPER.writeValueAsBytes(config.createTokenRequest());
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(CONNECT_TIMEOUT);
        Optional<String> authorityFile = config.findValue("cacert");
        if (authorityFile.isPresent()) {
            builder.sslContext(createSslContext(Path.of(authorityFile.get())));
        }
        client = builder.build();
    }

    private static SSLContext createSslContext(Path authorityFile) throws IOException {
        try (InputStream input = Files.newInputStream(authorityFile)) {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                store.setCertificateEntry("authority-" + store.size(), certificate);
            }
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(store);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, factory.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new BadInputException("cacert (" + authorityFile + ") must be a file of PEM certificates.", e);
        }
    }

    /** Returns whether a request that has ended with {@code error} is known to have changed nothing. */
    static boolean isRejection(IOException error) {
        return error instanceof StatusException response
                ? response.status < 500
                : Throwables.getCausalChain(error).stream()
                        .anyMatch(cause -> cause instanceof ConnectException
                                || cause instanceof HttpConnectTimeoutException
                                || cause instanceof SSLHandshakeException);
    }

    JsonNode get(Service service, String path) throws IOException, InterruptedException {
        return send(service, "GET", path, null);
    }

    /** Returns the response, or nothing for the status 404. */
    Optional<JsonNode> find(Service service, String path) throws IOException, InterruptedException {
        try {
            return Optional.of(get(service, path));
        } catch (StatusException e) {
            if (e.status != NOT_FOUND) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** Returns the array {@code name} of all linked pages. {@code path} has a query or ends in {@code ?}. */
    List<JsonNode> listPages(Service service, String path, String name, String markerField)
            throws IOException, InterruptedException {
        // The link itself may name an internal address.
        return listPages(
                service,
                path,
                name,
                markerField,
                page -> page.path(name + "_links").findValuesAsText("rel").contains("next"));
    }

    /** Reads pages until one has no new item, or does not satisfy {@code mayHaveSuccessor}. */
    List<JsonNode> listPages(
            Service service, String path, String name, String markerField, Predicate<JsonNode> mayHaveSuccessor)
            throws IOException, InterruptedException {
        Map<String, JsonNode> itemsByMarker = new LinkedHashMap<>();
        int lostMarkerCount = 0;
        while (true) {
            String markerQuery = itemsByMarker.isEmpty() ? "" : "&marker=" + Iterables.getLast(itemsByMarker.keySet());
            JsonNode page;
            try {
                page = get(service, path + "&limit=" + PAGE_SIZE + markerQuery);
            } catch (StatusException e) {
                if (e.status != NOT_FOUND || itemsByMarker.isEmpty() || ++lostMarkerCount == MAX_ATTEMPT_COUNT) {
                    throw e;
                }
                // The item of the marker has been deleted, so the one before it takes its place.
                itemsByMarker.remove(Iterables.getLast(itemsByMarker.keySet()));
                continue;
            }
            int earlierCount = itemsByMarker.size();
            page.required(name)
                    .forEach(
                            item -> itemsByMarker.put(item.required(markerField).asText(), item));
            if (itemsByMarker.size() == earlierCount || !mayHaveSuccessor.test(page)) {
                return List.copyOf(itemsByMarker.values());
            }
        }
    }

    /** Sends a request. A POST is repeated only while it is known to have changed nothing. */
    JsonNode send(Service service, String method, String path, @Nullable Object body)
            throws IOException, InterruptedException {
        HttpRequest.BodyPublisher content = body == null
                ? HttpRequest.BodyPublishers.noBody()
                : HttpRequest.BodyPublishers.ofByteArray(MAPPER.writeValueAsBytes(body));
        for (boolean isRenewed = false; ; isRenewed = true) {
            Session current = getSession();
            HttpRequest request = createRequest(URI.create(findEndpoint(current.catalog, service) + path))
                    .method(method, content)
                    .header("X-Auth-Token", current.token)
                    .header("OpenStack-API-Version", service.getType() + " " + service.microversion)
                    .build();
            try {
                return parseBody(callWithRetries(!method.equals("POST"), () -> sendOnce(request)));
            } catch (StatusException e) {
                if (e.status != UNAUTHORIZED || isRenewed) {
                    throw e;
                }
                discardSession(current);
            }
        }
    }

    private synchronized Session getSession() throws IOException, InterruptedException {
        if (session == null) {
            HttpRequest request = createRequest(tokenUri)
                    .POST(HttpRequest.BodyPublishers.ofByteArray(tokenRequest))
                    .build();
            HttpResponse<byte[]> response = callWithRetries(true, () -> sendOnce(request));
            session = new Session(
                    response.headers()
                            .firstValue("X-Subject-Token")
                            .orElseThrow(() -> new IOException(tokenUri + " has returned no token.")),
                    parseBody(response).at("/token/catalog"));
        }
        return session;
    }

    @SuppressWarnings("ReferenceEquality") // Another thread may have renewed it already.
    private synchronized void discardSession(Session expired) {
        session = session == expired ? null : session;
    }

    /** Returns the address of {@code service}, without a final slash. */
    String getEndpoint(Service service) throws IOException, InterruptedException {
        return findEndpoint(getSession().catalog, service);
    }

    boolean hasService(Service service) throws IOException, InterruptedException {
        return Streams.stream(getSession().catalog)
                .anyMatch(entry -> entry.path("type").asText().equals(service.getType()));
    }

    private String findEndpoint(JsonNode catalog, Service service) {
        Optional<String> region = config.findValue("region_name");
        List<String> urls = Streams.stream(catalog)
                .filter(entry -> entry.path("type").asText().equals(service.getType()))
                .flatMap(entry -> Streams.stream(entry.path("endpoints")))
                .filter(endpoint -> endpoint.path("interface").asText().equals(config.getInterface())
                        && (region.isEmpty()
                                || region.get()
                                        .equals(endpoint.path("region_id").asText())))
                .map(endpoint -> endpoint.path("url")
                        .asText()
                        .replaceFirst(
                                service == Service.NETWORK || service == Service.IMAGE ? "(/v2(\\.0)?)?/*$" : "/+$",
                                ""))
                .distinct()
                .toList();
        if (urls.size() != 1) {
            throw new BadInputException("the catalog has " + urls.size() + " endpoints of type " + service.getType()
                    + " for interface " + quoteText(config.getInterface()) + " and region_name "
                    + region.map(BadInputException::quoteText).orElse("(not set)") + ", expected 1.");
        }
        return urls.get(0);
    }

    private static HttpRequest.Builder createRequest(URI uri) {
        return HttpRequest.newBuilder(uri)
                .header("Accept", "application/json")
                .header("Content-Type", "application/json");
    }

    private <T> T callWithRetries(boolean isIdempotent, Call<T> call) throws IOException, InterruptedException {
        RetryPolicy<T> policy = RetryPolicy.<T>builder()
                .handleIf(error -> error instanceof IOException failure
                        && isTransient(failure)
                        && (isIdempotent || isRejection(failure)))
                .withBackoff(firstRetryDelay, firstRetryDelay.multipliedBy(16))
                .withMaxAttempts(MAX_ATTEMPT_COUNT)
                .build();
        try {
            return Failsafe.with(policy).get(call::call);
        } catch (FailsafeException e) {
            if (e.getCause() instanceof InterruptedException interrupt) {
                // Failsafe sets the flag again, which the exception replaces.
                Thread.interrupted();
                throw interrupt;
            }
            throw e.getCause() instanceof IOException failure ? failure : new IOException(e);
        }
    }

    private static boolean isTransient(IOException error) {
        return error instanceof StatusException response
                ? TRANSIENT_STATUSES.contains(response.status)
                : !(error.getCause() instanceof SSLHandshakeException);
    }

    private HttpResponse<byte[]> sendOnce(HttpRequest request) throws IOException, InterruptedException {
        HttpResponse<byte[]> response;
        try {
            response = awaitResponse(request);
        } catch (SSLHandshakeException e) {
            throw new IOException(
                    describeRequest(request) + " has failed: " + e.getMessage()
                            + ". If the cloud has its own certificate authority, set cacert.",
                    e);
        } catch (IOException e) {
            throw new IOException(describeRequest(request) + " has failed: " + e, e);
        }
        int status = response.statusCode();
        if (status / 100 != 2) {
            // Keystone's validation errors quote the request, with its secret.
            String detail = request.uri().equals(tokenUri)
                    ? (status == UNAUTHORIZED ? " Check the credentials, their domains and the project." : "")
                    : (status == FORBIDDEN ? " The credentials need the role admin." : "") + readMessage(response);
            throw new StatusException(
                    status, describeRequest(request) + " has returned status " + status + "." + detail);
        }
        return response;
    }

    /** The timeout of an HttpRequest would end with the response's headers, and leave its body without one. */
    private HttpResponse<byte[]> awaitResponse(HttpRequest request) throws IOException, InterruptedException {
        Future<HttpResponse<byte[]>> response = client.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
        try {
            return response.get(requestTimeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException e) {
            throw new HttpTimeoutException("The response was not complete after " + requestTimeout.toSeconds() + " s.");
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException failure ? failure : new IOException(e);
        } finally {
            response.cancel(true);
        }
    }

    private static String readMessage(HttpResponse<byte[]> response) {
        try {
            JsonNode body = parseBody(response);
            String message =
                    body.findPath("message").asText(body.findPath("detail").asText());
            return message.isEmpty()
                    ? ""
                    : " " + Ascii.truncate(message.replaceAll("[\\s\\p{Cntrl}]+", " "), MAX_MESSAGE_LENGTH, "...");
        } catch (IOException e) {
            // A proxy's page says no more than its status.
            return "";
        }
    }

    private static JsonNode parseBody(HttpResponse<byte[]> response) throws IOException {
        try {
            return response.body().length == 0 ? MissingNode.getInstance() : MAPPER.readTree(response.body());
        } catch (JsonProcessingException e) {
            throw new IOException(describeRequest(response.request()) + " has returned no valid JSON.", e);
        }
    }

    private static String describeRequest(HttpRequest request) {
        return request.method() + " " + request.uri();
    }
}
