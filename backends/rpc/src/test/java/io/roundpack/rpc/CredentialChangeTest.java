package io.roundpack.rpc;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import com.google.protobuf.Empty;
import io.grpc.BindableService;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The files of a credentials directory change under a running process. */
class CredentialChangeTest {
    private static final long TIMEOUT_SECONDS = 60;
    private static final MethodDescriptor<Empty, Empty> SESSION = MethodDescriptor.newBuilder(
                    ProtoUtils.marshaller(Empty.getDefaultInstance()),
                    ProtoUtils.marshaller(Empty.getDefaultInstance()))
            .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
            .setFullMethodName("Test/Session")
            .build();

    @TempDir
    private Path directory;

    private CertificateAuthority authority;
    private CredentialFiles masterFiles;
    private CredentialFiles workerFiles;
    private Caller master;

    @BeforeEach
    void issueCredentials() throws IOException {
        authority = createAuthority("authority");
        masterFiles = new CredentialFiles(directory.resolve("master"));
        workerFiles = new CredentialFiles(directory.resolve("worker"));
        master = authority.issueIdentity(masterFiles.directory(), "master", Role.MASTER, "default");
        var unused = authority.issueIdentity(workerFiles.directory(), "worker", Role.WORKER, "default");
    }

    @ParameterizedTest
    @ValueSource(strings = {"revocation", "authority"})
    void sessionEndsOnceItsServerIsNoLongerTrusted(String change) throws Exception {
        BlockingQueue<StreamObserver<Empty>> sessions = new LinkedBlockingQueue<>();
        BlockingQueue<Status.Code> events = new LinkedBlockingQueue<>();
        BindableService service = () -> ServerServiceDefinition.builder("Test")
                .addMethod(SESSION, ServerCalls.asyncBidiStreamingCall(responses -> {
                    sessions.add(responses);
                    return createRecorder(new LinkedBlockingQueue<>());
                }))
                .build();
        Server server = Rpc.startServer(
                HostAndPort.fromParts("127.0.0.1", 0),
                Credentials.readFiles(masterFiles.directory()),
                List.of(service),
                AccessRules.AUTHORITY_ONLY.allowCalls("Test", Role.WORKER),
                builder -> {});
        Credentials worker = Credentials.readFiles(workerFiles.directory());
        ManagedChannel channel = Rpc.openChannel(HostAndPort.fromParts("127.0.0.1", server.getPort()), worker);
        try {
            var unused = ClientCalls.asyncBidiStreamingCall(
                    channel.newCall(SESSION, CallOptions.DEFAULT), createRecorder(events));
            StreamObserver<Empty> session = sessions.poll(TIMEOUT_SECONDS, SECONDS);
            Files.writeString(workerFiles.getRevocationFile(), "abc\n");
            reloadFiles(worker);
            session.onNext(Empty.getDefaultInstance());
            assertThat(events.poll(TIMEOUT_SECONDS, SECONDS)).isEqualTo(Status.Code.OK);

            if (change.equals("revocation")) {
                Files.writeString(workerFiles.getRevocationFile(), master.serial());
            } else {
                var unusedAuthority = createAuthority("other");
                Files.copy(directory.resolve("other/authority.pem"), workerFiles.getTrustFile(), REPLACE_EXISTING);
            }
            reloadFiles(worker);
            session.onNext(Empty.getDefaultInstance());

            assertThat(events.poll(TIMEOUT_SECONDS, SECONDS)).isEqualTo(Status.Code.CANCELLED);
        } finally {
            channel.shutdownNow();
            server.shutdownNow();
        }
    }

    @Test
    void nodeKeepsItsCertificateIfTheNewOneHasAnotherRole() throws IOException {
        Credentials credentials = Credentials.readFiles(masterFiles.directory());
        credentials.requireRole(Role.MASTER);

        Files.copy(workerFiles.getIdentityFile(), masterFiles.getIdentityFile(), REPLACE_EXISTING);
        reloadFiles(credentials);
        assertThat(credentials.getHolder()).isEqualTo(master);

        Caller successor = authority.issueIdentity(masterFiles.directory(), "master", Role.MASTER, "default");
        reloadFiles(credentials);
        assertThat(credentials.getHolder()).isEqualTo(successor);
    }

    @Test
    void nodeKeepsItsKeyIfTheNewOneDoesNotMatchTheCertificate() throws IOException, GeneralSecurityException {
        Credentials credentials = Credentials.readFiles(masterFiles.directory());
        var unused = authority.issueIdentity(masterFiles.directory(), "master", Role.MASTER, "default");
        KeyedCertificate mismatch = new KeyedCertificate(
                KeyedCertificate.readFile(masterFiles.getIdentityFile()).certificate(),
                KeyedCertificate.readFile(workerFiles.getIdentityFile()).privateKey());

        Files.write(masterFiles.getIdentityFile(), mismatch.formatFile());
        reloadFiles(credentials);

        assertThat(credentials.getHolder()).isEqualTo(master);
    }

    /** The second step of the replacement of an authority, while the peers still have certificates of the old one. */
    @Test
    void issuingIntoADirectoryKeepsItsAuthoritiesAndRevocations() throws IOException {
        CertificateAuthority successor = createAuthority("successor");
        Caller revoked = successor.issueIdentity(directory.resolve("revoked"), "revoked", Role.CLIENT, "default");
        var unused = successor.revokeCertificate(revoked.serial());
        Files.writeString(masterFiles.getRevocationFile(), "abc\n");
        Files.write(
                masterFiles.getTrustFile(),
                Files.readAllBytes(directory.resolve("successor/authority.pem")),
                StandardOpenOption.APPEND);

        unused = successor.issueIdentity(masterFiles.directory(), "master", Role.MASTER, "default");

        TlsSnapshot snapshot = TlsSnapshot.readFiles(masterFiles);
        assertThat(snapshot.trustManager().getAcceptedIssuers()).hasSize(2);
        assertThat(snapshot.revokedSerials()).containsExactlyInAnyOrder("abc", revoked.serial());
    }

    @Test
    void twoSerialNumbersOnOneLineAreRefused() throws IOException {
        String serial = TlsSnapshot.readFiles(masterFiles).holder().serial();
        Files.writeString(masterFiles.getRevocationFile(), serial + serial + "\n");

        assertThatThrownBy(() -> TlsSnapshot.readFiles(masterFiles)).hasMessageContaining("Two may be on one line");
    }

    @Test
    void filesAreParsedOnceForEachVersionButTheirPermissionsAreAlwaysChecked() throws IOException {
        TlsSnapshot first = TlsSnapshot.readFiles(masterFiles);
        assertThat(TlsSnapshot.readFiles(masterFiles)).isSameAs(first);

        Files.writeString(masterFiles.getRevocationFile(), "abc\n");
        TlsSnapshot second = TlsSnapshot.readFiles(masterFiles);
        assertThat(second.revokedSerials()).containsExactly("abc");

        Files.setPosixFilePermissions(masterFiles.directory(), PosixFilePermissions.fromString("rwxrwxrwx"));
        assertThatThrownBy(() -> TlsSnapshot.readFiles(masterFiles)).hasMessageContaining("Every user can replace");
    }

    @ParameterizedTest
    @ValueSource(strings = {"replaced", "truncated", "deleted"})
    void revocationOutlastsItsFileAndTheProcess(String change) throws IOException {
        Credentials credentials = Credentials.readFiles(masterFiles.directory());
        Files.writeString(masterFiles.getRevocationFile(), "abc\n");
        reloadFiles(credentials);

        switch (change) {
            case "replaced" -> Files.writeString(masterFiles.getRevocationFile(), "def\n");
            case "truncated" -> Files.writeString(masterFiles.getRevocationFile(), "");
            default -> Files.delete(masterFiles.getRevocationFile());
        }
        reloadFiles(credentials);

        assertThat(getRevokedSerials(credentials)).contains("abc");
        assertThat(getRevokedSerials(Credentials.readFiles(masterFiles.directory())))
                .contains("abc");
    }

    @Test
    void revocationThatARestartWouldUndoIsAProblemUntilItIsStored() throws IOException {
        Path stateDirectory = Files.createFile(directory.resolve("state"));
        Files.writeString(masterFiles.getRevocationFile(), "abc\n");
        Credentials credentials = Credentials.readFiles(masterFiles.directory(), stateDirectory);
        credentials.startStoringRevocations();
        reloadFiles(credentials);
        assertThat(credentials.findProblem()).isEmpty();

        Files.delete(masterFiles.getRevocationFile());
        reloadFiles(credentials);
        assertThat(credentials.findProblem()).get().asString().contains("serial number abc");

        Files.delete(stateDirectory);
        reloadFiles(credentials);
        assertThat(credentials.findProblem()).isEmpty();
        assertThat(getRevokedSerials(Credentials.readFiles(masterFiles.directory(), stateDirectory)))
                .contains("abc");
    }

    @Test
    void invalidIdentityDelaysNoRevocation() throws IOException {
        Credentials credentials = Credentials.readFiles(masterFiles.directory());

        Files.writeString(masterFiles.getIdentityFile(), "");
        Files.writeString(masterFiles.getRevocationFile(), "abc\n");
        reloadFiles(credentials);

        assertThat(getRevokedSerials(credentials)).contains("abc");
    }

    @Test
    void failedReloadIsRepeatedWithoutAChangeOfTheFiles() throws IOException {
        Credentials credentials = Credentials.readFiles(masterFiles.directory());
        Caller successor = authority.issueIdentity(masterFiles.directory(), "master", Role.MASTER, "default");
        Files.setPosixFilePermissions(masterFiles.directory(), PosixFilePermissions.fromString("rwxrwxrwx"));
        reloadFiles(credentials);
        assertThat(credentials.getHolder()).isEqualTo(master);

        Files.setPosixFilePermissions(masterFiles.directory(), PosixFilePermissions.fromString("rwx------"));
        reloadFiles(credentials);

        assertThat(credentials.getHolder()).isEqualTo(successor);
    }

    @Test
    void everyUserCanReadACopyOfAPublicFile() throws IOException {
        var unused = authority.revokeCertificate(master.serial());

        for (Path file : List.of(
                authority.getRevocationFile(),
                directory.resolve("authority/authority.pem"),
                masterFiles.getTrustFile())) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                    .isEqualTo("rw-r--r--");
        }
    }

    @Test
    void missingIdentityReplacesNoOtherFile() throws IOException {
        CredentialFiles files = new CredentialFiles(directory.resolve("authority"));
        String key = Files.readString(files.getSigningFile());
        String trust = Files.readString(files.getTrustFile());
        Files.delete(files.getIdentityFile());
        Files.delete(masterFiles.getIdentityFile());

        assertThat(authority.createIfMissing()).isTrue();
        assertThat(new CertificateAuthority(masterFiles.directory()).createIfMissing())
                .isFalse();

        assertThat(files.getSigningFile()).hasContent(key);
        assertThat(files.getTrustFile()).hasContent(trust);
        assertThat(masterFiles.getTrustFile()).hasContent(trust);
        assertThat(authority.listIssuedIdentities())
                .contains(master, Credentials.readFiles(files.directory()).getHolder());
    }

    private static Set<String> getRevokedSerials(Credentials credentials) {
        return credentials.getTlsSource().orElseThrow().getSnapshot().revokedSerials();
    }

    private CertificateAuthority createAuthority(String name) throws IOException {
        CertificateAuthority created = new CertificateAuthority(directory.resolve(name));
        assertThat(created.createIfMissing()).isTrue();
        return created;
    }

    private static void reloadFiles(Credentials credentials) {
        credentials.getTlsSource().orElseThrow().reloadChangedFiles();
    }

    /** Records OK for each message, and the status of a failure. */
    private static StreamObserver<Empty> createRecorder(BlockingQueue<Status.Code> events) {
        return new StreamObserver<>() {
            @Override
            public void onNext(Empty message) {
                events.add(Status.Code.OK);
            }

            @Override
            public void onError(Throwable failure) {
                events.add(Status.fromThrowable(failure).getCode());
            }

            @Override
            public void onCompleted() {}
        };
    }
}
