package io.roundpack.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.grpc.BindableService;
import io.grpc.CallOptions;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.ServerCalls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RpcTest {
    private static final MethodDescriptor<BytesValue, BytesValue> ECHO = MethodDescriptor.newBuilder(
                    ProtoUtils.marshaller(BytesValue.getDefaultInstance()),
                    ProtoUtils.marshaller(BytesValue.getDefaultInstance()))
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName("Test/Echo")
            .build();

    private final List<Server> servers = new ArrayList<>();

    @TempDir
    private Path directory;

    @AfterEach
    void stopServers() {
        servers.forEach(Server::shutdownNow);
    }

    @Test
    void storedCredentialsRequireTlsAndTheSameCluster() throws IOException {
        Credentials credentials = Credentials.generateFiles(directory.resolve("own"));
        Credentials otherCredentials = Credentials.generateFiles(directory.resolve("other"));
        HostAndPort address = startEchoServer(credentials);

        assertThat(callEcho(Rpc.openChannel(address, credentials), 1)).isEqualTo(Status.Code.OK);
        assertThat(callEcho(Rpc.openChannel(address, otherCredentials), 1)).isEqualTo(Status.Code.UNAVAILABLE);
        assertThat(callEcho(openPlaintextChannel(address, CallAuthenticator.createHeaders(credentials)), 1))
                .isEqualTo(Status.Code.UNAVAILABLE);
    }

    @Test
    void serverNeedsAnUnrevokedCertificateOfTheExpectedRole() throws IOException {
        Credentials credentials = Credentials.generateFiles(directory.resolve("authority"));
        CertificateAuthority authority = new CertificateAuthority(directory.resolve("authority"));
        for (Role role : List.of(Role.MASTER, Role.WORKER, Role.CLIENT, Role.ADMIN)) {
            Path serverDirectory = directory.resolve(role.formatName());
            Caller holder = authority.issueIdentity(serverDirectory, "server", role, "team");
            HostAndPort address = startEchoServer(Credentials.readFiles(serverDirectory));

            for (Role expectedRole : List.of(Role.MASTER, Role.WORKER)) {
                assertThat(callEcho(Rpc.openChannel(address, credentials, expectedRole), 1))
                        .as("%s as %s", role, expectedRole)
                        .isEqualTo(role == expectedRole ? Status.Code.OK : Status.Code.UNAVAILABLE);
            }
            assertThat(authority.revokeCertificate(holder.serial())).isEqualTo(holder);
            assertThat(callEcho(
                            Rpc.openChannel(address, Credentials.readFiles(directory.resolve("authority")), role), 1))
                    .isEqualTo(Status.Code.UNAVAILABLE);
        }
    }

    @Test
    void tokenOfAnEarlierReleaseIsRefusedUntilAnAuthorityIsCreatedBesideIt() throws IOException {
        Files.writeString(directory.resolve("token"), "0".repeat(64));

        assertThatThrownBy(() -> Credentials.readFiles(directory)).hasMessageContaining("roundpack credentials");
        assertThat(Credentials.generateFiles(directory).getHolder().role()).isEqualTo(Role.AUTHORITY);
    }

    @Test
    void loopbackCallsRequireTheToken() throws IOException {
        Credentials credentials = Credentials.createEphemeral();
        HostAndPort address = startEchoServer(credentials);

        assertThat(callEcho(Rpc.openChannel(address, credentials), 1)).isEqualTo(Status.Code.OK);
        assertThat(callEcho(Rpc.openChannel(address, Credentials.createEphemeral()), 1))
                .isEqualTo(Status.Code.UNAUTHENTICATED);
        assertThat(callEcho(openPlaintextChannel(address, new Metadata()), 1)).isEqualTo(Status.Code.UNAUTHENTICATED);
    }

    @Test
    void anotherProtocolVersionIsRefused() throws IOException {
        Credentials credentials = Credentials.createEphemeral();
        Metadata headers = new Metadata();
        headers.put(CallAuthenticator.TOKEN_HEADER, credentials.getToken());
        headers.put(CallAuthenticator.VERSION_HEADER, "0");

        assertThat(callEcho(openPlaintextChannel(startEchoServer(credentials), headers), 1))
                .isEqualTo(Status.Code.FAILED_PRECONDITION);
    }

    @Test
    void aMessageAboveTheLimitIsRefused() throws IOException {
        Credentials credentials = Credentials.createEphemeral();
        HostAndPort address = startEchoServer(credentials);

        assertThat(callEcho(Rpc.openChannel(address, credentials), Rpc.MAX_MESSAGE_BYTES - 16))
                .isEqualTo(Status.Code.OK);
        assertThat(callEcho(Rpc.openChannel(address, credentials), Rpc.MAX_MESSAGE_BYTES))
                .isIn(Status.Code.RESOURCE_EXHAUSTED, Status.Code.CANCELLED);
    }

    @Test
    void plaintextIsRefusedOffLoopback() {
        assertThatThrownBy(() -> servers.add(
                        Rpc.startServer(HostAndPort.fromParts("0.0.0.0", 0), Credentials.createEphemeral(), List.of())))
                .hasMessageContaining("not a loopback address");
    }

    @Test
    void credentialsAreOwnerOnlyAndNeverOverwritten() throws IOException {
        Path credentialsDirectory = directory.resolve("credentials");
        Caller holder = Credentials.generateFiles(credentialsDirectory).getHolder();

        try (Stream<Path> paths = Files.walk(credentialsDirectory)) {
            assertThat(paths)
                    .hasSize(6)
                    .filteredOn(path -> !path.endsWith("authority.pem"))
                    .allSatisfy(path -> assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                            .endsWith("------"));
        }
        assertThatThrownBy(() -> Credentials.generateFiles(credentialsDirectory))
                .hasMessageContaining("already holds");
        assertThat(Credentials.readFiles(credentialsDirectory).getHolder()).isEqualTo(holder);
    }

    @Test
    void aTruncatedOrWorldReadableKeyIsRefused() throws IOException {
        Credentials.generateFiles(directory);
        Path identityFile = Files.writeString(directory.resolve("identity.pem"), "");
        assertThatThrownBy(() -> Credentials.readFiles(directory)).hasMessageContaining("no complete private key");

        Files.setPosixFilePermissions(identityFile, PosixFilePermissions.fromString("rw-r--r--"));
        assertThatThrownBy(() -> Credentials.readFiles(directory)).hasMessageContaining("chmod 600");
    }

    @Test
    void onlyOneOfSeveralConcurrentGenerationsSucceeds() throws Exception {
        ExecutorService executor = Executors.newCachedThreadPool();
        Callable<Optional<String>> generation = () -> {
            try {
                return Optional.of(
                        Credentials.generateFiles(directory).getHolder().serial());
            } catch (IOException e) {
                assertThat(e).hasMessageContaining("already holds");
                return Optional.empty();
            }
        };
        List<String> serials = new ArrayList<>();

        for (Future<Optional<String>> future : executor.invokeAll(Collections.nCopies(8, generation))) {
            future.get().ifPresent(serials::add);
        }
        executor.shutdown();

        assertThat(serials)
                .containsExactly(Credentials.readFiles(directory).getHolder().serial());
    }

    @Test
    void aCertificateThatOthersCanReplaceIsRefused() throws IOException {
        Credentials.generateFiles(directory);
        Path certificateFile = directory.resolve("authority.pem");
        for (String permissions : List.of("rw-rw-r--", "rw-r--rw-")) {
            Files.setPosixFilePermissions(certificateFile, PosixFilePermissions.fromString(permissions));
            assertThatThrownBy(() -> Credentials.readFiles(directory))
                    .hasMessageContainingAll("authority.pem", "chmod go-w");
        }

        Files.setPosixFilePermissions(certificateFile, PosixFilePermissions.fromString("rw-r--r--"));
        Files.setAttribute(directory, "unix:mode", 0777);
        assertThatThrownBy(() -> Credentials.readFiles(directory)).hasMessageContainingAll("directory", "chmod go-w");

        // A container's volume of secrets has the sticky bit.
        for (int mode : List.of(01777, 0755)) {
            Files.setAttribute(directory, "unix:mode", mode);
            assertThat(Credentials.readFiles(directory).getTlsSource()).isPresent();
        }
    }

    @Test
    void aCertificateOfAnotherUserIsRefused() throws IOException {
        assumeTrue(Files.getAttribute(directory, "unix:uid").equals(0), "Only root can change a file's owner.");
        Credentials.generateFiles(directory);
        Files.setAttribute(directory.resolve("authority.pem"), "unix:uid", 12_345);
        assertThatThrownBy(() -> Credentials.readFiles(directory)).hasMessageContaining("the owner of identity.pem");

        Files.setAttribute(directory.resolve("identity.pem"), "unix:uid", 12_345);
        assertThat(Credentials.readFiles(directory).getTlsSource()).isPresent();
    }

    @Test
    void noCredentialsAreCreatedInADirectoryThatOthersCanWrite() throws IOException {
        Files.setAttribute(directory, "unix:mode", 0777);

        assertThatThrownBy(() -> Credentials.generateFiles(directory)).hasMessageContaining("chmod go-w");
        assertThat(directory).isEmptyDirectory();
    }

    private HostAndPort startEchoServer(Credentials credentials) throws IOException {
        BindableService service = () -> ServerServiceDefinition.builder("Test")
                .addMethod(ECHO, ServerCalls.asyncUnaryCall((request, responses) -> {
                    responses.onNext(request);
                    responses.onCompleted();
                }))
                .build();
        Server server = Rpc.startServer(HostAndPort.fromParts("127.0.0.1", 0), credentials, List.of(service));
        servers.add(server);
        return HostAndPort.fromParts("127.0.0.1", server.getPort());
    }

    private static ManagedChannel openPlaintextChannel(HostAndPort address, Metadata headers) {
        return Grpc.newChannelBuilder(address.toString(), InsecureChannelCredentials.create())
                .proxyDetector(targetAddress -> null)
                .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
                .build();
    }

    private static Status.Code callEcho(ManagedChannel channel, int byteCount) {
        BytesValue request = BytesValue.of(ByteString.copyFrom(new byte[byteCount]));
        try {
            assertThat(ClientCalls.blockingUnaryCall(channel, ECHO, CallOptions.DEFAULT, request))
                    .isEqualTo(request);
            return Status.Code.OK;
        } catch (StatusRuntimeException e) {
            return e.getStatus().getCode();
        } finally {
            channel.shutdownNow();
        }
    }
}
