package io.roundpack.service.master;

import static io.roundpack.service.master.MasterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Sets;
import com.google.common.net.HostAndPort;
import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Deadline;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.grpc.protobuf.ProtoUtils;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.roundpack.batch.cluster.protocol.BlobTransferGrpc;
import io.roundpack.batch.cluster.protocol.WorkerSessionsGrpc;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.batch.cluster.worker.Worker;
import io.roundpack.batch.cluster.worker.WorkerOptions;
import io.roundpack.rpc.CertificateAuthority;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.Role;
import io.roundpack.rpc.Rpc;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.client.ClusterSnapshot;
import io.roundpack.service.proto.RunRequest;
import io.roundpack.service.proto.RunServiceGrpc;
import io.roundpack.service.proto.RunStatus;
import io.roundpack.store.replicated.ReplicaOptions;
import io.roundpack.store.replicated.backup.BackupFile;
import io.roundpack.store.replicated.proto.BackupGrpc;
import io.roundpack.store.replicated.proto.MemberAdminGrpc;
import io.roundpack.store.replicated.proto.ReplicationGrpc;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the table of docs/security.md against a master that has a certificate of its own role. */
class AccessTest {
    private static final List<MethodDescriptor<?, ?>> METHODS = Stream.of(
                    RunServiceGrpc.getServiceDescriptor(),
                    WorkerSessionsGrpc.getServiceDescriptor(),
                    BlobTransferGrpc.getServiceDescriptor(),
                    ReplicationGrpc.getServiceDescriptor(),
                    BackupGrpc.getServiceDescriptor(),
                    MemberAdminGrpc.getServiceDescriptor())
            .<MethodDescriptor<?, ?>>flatMap(service -> service.getMethods().stream())
            .toList();
    private static final Duration SESSION_DURATION = Duration.ofSeconds(1);
    private static final Set<String> TEAM_CALLS = Set.of(
            "ResumeRun",
            "LimitSearch",
            "CancelRun",
            "DeleteRun",
            "GetRunStatus",
            "GetRunDefinition",
            "WatchRun",
            "ReadBlobs");
    private static final Set<String> CLIENT_CALLS = Set.of(
            "GetMasterStatus", "GetLeaderStatus", "SubmitRun", "SubmitRunInParts", "ListRuns", "ListWorkers", "RunJob");

    @AutoClose
    private final Socket portReservation = new Socket();

    @TempDir
    private Path directory;

    private CertificateAuthority authority;
    private HostAndPort address;
    private MasterNode master;

    @BeforeEach
    void startMaster() throws IOException {
        portReservation.setReuseAddress(true);
        portReservation.bind(new InetSocketAddress("127.0.0.1", 0));
        address = HostAndPort.fromParts("127.0.0.1", portReservation.getLocalPort());
        authority = new CertificateAuthority(directory.resolve("authority"));
        assertThat(authority.createIfMissing()).isTrue();
        ReplicaOptions replica = new ReplicaOptions(
                directory.resolve("data"),
                List.of(address),
                0,
                ReplicaOptions.StartMode.CREATE,
                ReplicaOptions.DEFAULT_RESERVED_BYTES);
        master = MasterNode.start(
                new MasterNode.Options(address, replica, SchedulerOptions.DEFAULT, RunPolicy.DEFAULT),
                issueCredentials("master", Role.MASTER, "default"),
                MasterFixture.createFunction(),
                new SimpleMeterRegistry());
    }

    @AfterEach
    void stopMaster() throws IOException {
        master.close();
    }

    @Test
    void eachRoleMakesOnlyItsDocumentedCalls() throws IOException {
        Credentials red = issueCredentials("red", Role.CLIENT, "red");
        Credentials revoked = issueCredentials("revoked", Role.ADMIN, "red");
        revokeCertificate(revoked.getHolder().serial());
        Set<String> ownTeamCalls = Sets.union(CLIENT_CALLS, TEAM_CALLS);

        await().atMost(TIMEOUT).until(() -> listAdmittedCalls(revoked).isEmpty());
        submitRun(red, "red-run");
        assertThat(listAdmittedCalls(issueCredentials("blue", Role.CLIENT, "blue")))
                .isEqualTo(CLIENT_CALLS);
        assertThat(listAdmittedCalls(issueCredentials("worker", Role.WORKER, "red")))
                .containsExactlyInAnyOrder("GetMasterStatus", "OpenSession", "ReadBlob");
        assertThat(listAdmittedCalls(issueCredentials("peer", Role.MASTER, "red")))
                .isEqualTo(Sets.union(
                        Set.of("GetMasterStatus"),
                        ReplicationGrpc.getServiceDescriptor().getMethods().stream()
                                .map(MethodDescriptor::getBareMethodName)
                                .collect(Collectors.toSet())));
        assertThat(listAdmittedCalls(red)).isEqualTo(ownTeamCalls);
        submitRun(red, "second-run");
        assertThat(listAdmittedCalls(issueCredentials("admin", Role.ADMIN, "blue"), "second-run"))
                .isEqualTo(Sets.union(ownTeamCalls, Set.of("ReadBackup", "AddMasters", "RemoveMasters")));
    }

    @Test
    void peerWithoutACertificateOfThisAuthorityCannotConnect() throws IOException {
        Path foreignDirectory = directory.resolve("foreign");
        var unused = Credentials.generateFiles(foreignDirectory);
        Path trustFile = directory.resolve("authority/authority.pem");
        Files.copy(trustFile, foreignDirectory.resolve("authority.pem"), StandardCopyOption.REPLACE_EXISTING);
        ManagedChannel anonymous = Grpc.newChannelBuilder(
                        address.toString(),
                        TlsChannelCredentials.newBuilder()
                                .trustManager(trustFile.toFile())
                                .build())
                .overrideAuthority("roundpack-master")
                .proxyDetector(target -> null)
                .build();

        for (ManagedChannel channel :
                List.of(anonymous, Rpc.openChannel(address, Credentials.readFiles(foreignDirectory)))) {
            assertThat(callMethod(
                            channel, RunServiceGrpc.getGetMasterStatusMethod(), Empty.getDefaultInstance(), TIMEOUT))
                    .isEqualTo(Status.Code.UNAVAILABLE);
            channel.shutdownNow();
        }
        try (ClusterClient client = openClient(Credentials.readFiles(foreignDirectory))) {
            // The connection may also close before the alert is read.
            await().atMost(TIMEOUT)
                    .untilAsserted(
                            () -> assertThat(client.getSnapshot().masters().values())
                                    .allSatisfy(status ->
                                            assertThat(status.getProblem()).contains("may not trust the authority")));
        }
    }

    @Test
    void clientListsOnlyItsTeamsRuns() throws IOException {
        Credentials red = issueCredentials("red", Role.CLIENT, "red");
        Credentials blue = issueCredentials("blue", Role.CLIENT, "blue");
        submitRun(red, "red-run");
        submitRun(blue, "blue-run");

        try (ClusterClient redClient = openClient(red);
                ClusterClient admin = openClient(issueCredentials("admin", Role.ADMIN, "default"))) {
            assertThat(redClient.listRuns()).extracting(RunStatus::getRunId).containsExactly("red-run");
            assertThat(admin.listRuns()).extracting(RunStatus::getRunId).containsExactly("red-run", "blue-run");
            assertThatThrownBy(() -> redClient.cancelRun("blue-run"))
                    .hasMessage("Run blue-run does not belong to the team red.");
            assertThat(admin.getRunStatus("blue-run").hasStop()).isFalse();
        }
    }

    @Test
    void submissionOfAnotherTeamsRunIsRefused() throws IOException {
        submitRun(issueCredentials("red", Role.CLIENT, "red"), "red-run");
        Credentials blue = issueCredentials("blue", Role.CLIENT, "blue");

        assertThatThrownBy(() -> submitRun(blue, "red-run"))
                .hasMessage("Run red-run does not belong to the team blue.");
    }

    /** Each call of the other team must find no run, or be refused. DeleteRun succeeds for an absent run. */
    @Test
    void runIsNeverAccessibleToAnotherTeamDuringItsSubmission() throws Exception {
        Credentials red = issueCredentials("red", Role.CLIENT, "red");
        submitRun(red, "first-run");
        ManagedChannel channel = Rpc.openChannel(address, issueCredentials("blue", Role.CLIENT, "blue"));
        ExecutorService threads = Executors.newCachedThreadPool();
        try {
            for (int index = 0; index < 30; index++) {
                RunRequest request =
                        RunRequest.newBuilder().setRunId("run-" + index).build();
                Map<String, Future<Status.Code>> codeByMethod = new TreeMap<>();
                for (MethodDescriptor<?, ?> method : METHODS) {
                    String name = method.getBareMethodName();
                    if (TEAM_CALLS.contains(name)) {
                        Status.Code absenceCode = name.equals("DeleteRun") ? Status.Code.OK : Status.Code.NOT_FOUND;
                        codeByMethod.put(
                                name,
                                threads.submit(
                                        () -> Stream.generate(() -> callMethod(channel, method, request, TIMEOUT))
                                                .dropWhile(absenceCode::equals)
                                                .findFirst()
                                                .orElseThrow()));
                    }
                }

                submitRun(red, request.getRunId());

                for (var code : codeByMethod.entrySet()) {
                    assertThat(code.getValue().get(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                            .as(code.getKey())
                            .isEqualTo(Status.Code.PERMISSION_DENIED);
                }
            }
        } finally {
            channel.shutdownNow();
            threads.shutdownNow();
        }
    }

    @Test
    void refusedBackupIsNotRepeated() throws IOException {
        Credentials red = issueCredentials("red", Role.CLIENT, "red");

        assertThatThrownBy(() -> BackupFile.downloadBackup(address, red, directory.resolve("backup")))
                .isExactlyInstanceOf(IOException.class)
                .hasMessage("Credentials with the role client may not call ReadBackup. It requires the role admin.");
    }

    @Test
    void rotatedCertificatesOutliveTheRevocationOfTheirPredecessors() throws IOException {
        Credentials red = issueCredentials("red", Role.CLIENT, "red");
        String oldSerial = red.getHolder().serial();
        Path copy = Files.createDirectory(directory.resolve("copy"));
        for (String name : List.of("identity.pem", "authority.pem")) {
            Files.copy(directory.resolve("red").resolve(name), copy.resolve(name), StandardCopyOption.COPY_ATTRIBUTES);
        }
        String oldMasterSerial =
                Credentials.readFiles(directory.resolve("master")).getHolder().serial();
        submitRun(red, "red-run");

        try (ClusterClient client = openClient(red);
                ClusterClient staleClient = openClient(Credentials.readFiles(copy))) {
            assertThat(staleClient.listRuns()).hasSize(1);
            var unusedClient = issueCredentials("red", Role.CLIENT, "red");
            var unusedMaster = issueCredentials("master", Role.MASTER, "default");
            await().atMost(TIMEOUT)
                    .until(() -> client.listRuns().size() == 1
                            && !red.getHolder().serial().equals(oldSerial));
            revokeCertificate(oldSerial);
            await().atMost(TIMEOUT)
                    .untilAsserted(() ->
                            assertThatThrownBy(staleClient::listRuns).hasMessageContaining(oldSerial + " is revoked"));
            assertThat(client.listRuns()).hasSize(1);
        }
        var unused = authority.revokeCertificate(oldMasterSerial);
        try (ClusterClient newClient = openClient(issueCredentials("new", Role.CLIENT, "red"))) {
            assertThat(newClient.listRuns()).hasSize(1);
        }
    }

    @Test
    void failedReloadIsAProblemOfTheMaster() throws IOException {
        try (ClusterClient client = openClient(issueCredentials("red", Role.CLIENT, "red"))) {
            Path file = Files.writeString(directory.resolve("master/revoked.txt"), "no serial number\n");
            await().atMost(TIMEOUT)
                    .untilAsserted(
                            () -> assertThat(client.getSnapshot().masters().values())
                                    .allSatisfy(status ->
                                            assertThat(status.getProblem()).contains(file + " is damaged")));

            Files.delete(file);
            await().atMost(TIMEOUT).until(() -> client.getSnapshot().getHealth() == ClusterSnapshot.Health.HEALTHY);
        }
    }

    @Test
    void revokedWorkerLosesItsOpenSession() throws IOException {
        Credentials credentials = issueCredentials("worker", Role.WORKER, "default");
        try (ClusterClient client = openClient(issueCredentials("red", Role.CLIENT, "red"));
                Worker unused = Worker.start(
                        new WorkerOptions("worker", List.of(address), 1, Optional.empty(), "worker"),
                        credentials,
                        MasterFixture.createFunction(),
                        () -> {})) {
            await().atMost(TIMEOUT).until(() -> countWorkers(client) == 1);

            revokeCertificate(credentials.getHolder().serial());

            await().atMost(TIMEOUT).until(() -> countWorkers(client) == 0);
        }
    }

    private static int countWorkers(ClusterClient client) throws IOException {
        return client.getLeaderStatus(client.createDeadline()).getWorkerCount();
    }

    private Credentials issueCredentials(String name, Role role, String team) throws IOException {
        var unused = authority.issueIdentity(directory.resolve(name), name, role, team);
        return Credentials.readFiles(directory.resolve(name));
    }

    private void revokeCertificate(String serial) throws IOException {
        var unused = authority.revokeCertificate(serial);
        Files.copy(
                authority.getRevocationFile(),
                directory.resolve("master/revoked.txt"),
                StandardCopyOption.REPLACE_EXISTING);
    }

    private ClusterClient openClient(Credentials credentials) {
        return new ClusterClient(List.of(address), credentials, TIMEOUT);
    }

    private void submitRun(Credentials credentials, String runId) throws IOException {
        try (ClusterClient client = openClient(credentials)) {
            client.submitRun(
                    MasterFixture.createDefinition(runId).build(),
                    Deadline.after(1, TimeUnit.HOURS),
                    MasterFixture.createLimits(1));
        }
    }

    private Set<String> listAdmittedCalls(Credentials credentials) {
        return listAdmittedCalls(credentials, "red-run");
    }

    /** Returns the methods that do not refuse the caller. Each request of {@link #TEAM_CALLS} has the run id as field 1. */
    private Set<String> listAdmittedCalls(Credentials credentials, String runId) {
        ManagedChannel channel = Rpc.openChannel(address, credentials);
        try {
            return METHODS.stream()
                    .filter(method -> {
                        Message request = TEAM_CALLS.contains(method.getBareMethodName())
                                ? RunRequest.newBuilder().setRunId(runId).build()
                                : Empty.getDefaultInstance();
                        // A master does not end the stream of a worker that it has admitted.
                        boolean isWorkerSession = credentials.getHolder().role() == Role.WORKER
                                && !method.getType().clientSendsOneMessage();
                        Status.Code code =
                                callMethod(channel, method, request, isWorkerSession ? SESSION_DURATION : TIMEOUT);
                        return code != Status.Code.PERMISSION_DENIED && code != Status.Code.UNAUTHENTICATED;
                    })
                    .map(MethodDescriptor::getBareMethodName)
                    .collect(Collectors.toSet());
        } finally {
            channel.shutdownNow();
        }
    }

    private static Status.Code callMethod(
            ManagedChannel channel, MethodDescriptor<?, ?> method, Message request, Duration timeout) {
        MethodDescriptor.Marshaller<Message> marshaller = ProtoUtils.marshaller(Empty.getDefaultInstance());
        ClientCall<Message, Message> call = channel.newCall(
                method.toBuilder(marshaller, marshaller).build(), CallOptions.DEFAULT.withDeadlineAfter(timeout));
        CompletableFuture<Status.Code> code = new CompletableFuture<>();
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onClose(Status status, Metadata trailers) {
                        code.complete(status.getCode());
                    }
                },
                new Metadata());
        call.request(Integer.MAX_VALUE);
        call.sendMessage(request);
        call.halfClose();
        return code.join();
    }
}
