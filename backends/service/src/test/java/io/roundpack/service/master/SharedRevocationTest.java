package io.roundpack.service.master;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterators;
import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import io.grpc.Deadline;
import io.grpc.ManagedChannel;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.rpc.CertificateAuthority;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.Role;
import io.roundpack.rpc.Rpc;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.proto.RunServiceGrpc;
import io.roundpack.store.replicated.Replica;
import io.roundpack.store.replicated.ReplicaOptions;
import io.roundpack.store.replicated.backup.BackupFile;
import io.roundpack.store.replicated.backup.ClusterRestore;
import io.roundpack.store.replicated.proto.BackupGrpc;
import io.roundpack.store.replicated.proto.BackupRecord;
import io.roundpack.store.replicated.proto.ReadBackupRequest;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedRevocationTest {
    @TempDir
    private Path directory;

    @Test
    void mastersThatTheOperatorHasMissedRefuseARevokedCertificate() throws IOException {
        CertificateAuthority authority = new CertificateAuthority(directory.resolve("authority"));
        assertThat(authority.createIfMissing()).isTrue();
        var unused = authority.issueIdentity(directory.resolve("admin"), "admin", Role.ADMIN, "default");
        Credentials admin = Credentials.readFiles(directory.resolve("admin"));
        String serial = admin.getHolder().serial();
        try (Closer closer = Closer.create()) {
            List<HostAndPort> addresses = startMasters(authority, 3, closer);
            addresses.forEach(address -> requestStatus(address, admin));

            var unusedRevocation = authority.revokeCertificate(serial);
            Files.copy(
                    authority.getRevocationFile(),
                    directory.resolve("master-0/revoked.txt"),
                    StandardCopyOption.REPLACE_EXISTING);

            for (HostAndPort address : addresses) {
                await().atMost(MasterFixture.TIMEOUT)
                        .untilAsserted(() -> assertThatThrownBy(() -> requestStatus(address, admin))
                                .hasMessageContaining(serial + " is revoked"));
            }
        }
        assertThat(Credentials.readStoredRevocations(directory.resolve("data-2")))
                .containsExactly(serial);
    }

    @ParameterizedTest
    @ValueSource(strings = {"backup", "truncated", "data-0"})
    void restoreKeepsARevocationThatTheFileNoLongerLists(String backupName) throws IOException {
        CertificateAuthority authority = new CertificateAuthority(directory.resolve("authority"));
        assertThat(authority.createIfMissing()).isTrue();
        Credentials.storeRevocations(directory.resolve("data-0"), List.of("abc"));
        try (Closer closer = Closer.create()) {
            HostAndPort address = startMasters(authority, 1, closer).get(0);
            Credentials admin = Credentials.readFiles(directory.resolve("authority"));
            await().atMost(MasterFixture.TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> BackupFile.downloadBackup(address, admin, directory.resolve("backup"))
                            .gaps()
                            .isEmpty());
        }
        byte[] content = Files.readAllBytes(directory.resolve("backup"));
        // The hash has 32 bytes, and follows the summary.
        Files.write(directory.resolve("truncated"), Arrays.copyOf(content, content.length - 40));
        Path restored = directory.resolve("restored");

        var unused = ClusterRestore.restoreBackup(
                directory.resolve(backupName),
                restored,
                OptionalInt.empty(),
                /* allowsGaps= */ backupName.equals("truncated"),
                run -> true);

        assertThat(Credentials.readFiles(directory.resolve("master-0"), restored)
                        .listRevokedSerials())
                .containsExactly("abc");
    }

    @Test
    void masterWritesNoRevocationToADirectoryThatItRefuses() throws IOException {
        CertificateAuthority authority = new CertificateAuthority(directory.resolve("authority"));
        assertThat(authority.createIfMissing()).isTrue();
        var unused = authority.issueIdentity(directory.resolve("master"), "master", Role.MASTER, "default");
        Files.writeString(directory.resolve("master/revoked.txt"), "abc\n");
        Path dataDirectory = Files.createDirectory(directory.resolve("data"));
        List<HostAndPort> addresses = List.of(HostAndPort.fromParts("127.0.0.1", 1));
        Credentials credentials = Credentials.readFiles(directory.resolve("master"), dataDirectory);

        assertThatThrownBy(() -> Replica.open(
                        new ReplicaOptions(dataDirectory, addresses, 0, ReplicaOptions.StartMode.JOIN), credentials))
                .hasMessageContaining("holds no cluster");

        assertThat(dataDirectory.resolve(Credentials.REVOCATION_DIRECTORY)).doesNotExist();
        Replica.open(new ReplicaOptions(dataDirectory, addresses, 0, ReplicaOptions.StartMode.CREATE), credentials)
                .close();
        assertThat(Credentials.readStoredRevocations(dataDirectory)).containsExactly("abc");
    }

    /** The runs exceed the window of flow control, so the master waits for this client. */
    @Test
    void runningBackupEndsAtTheRevocationOfItsCertificate() throws IOException {
        CertificateAuthority authority = new CertificateAuthority(directory.resolve("authority"));
        assertThat(authority.createIfMissing()).isTrue();
        var unused = authority.issueIdentity(directory.resolve("admin"), "admin", Role.ADMIN, "default");
        Credentials admin = Credentials.readFiles(directory.resolve("admin"));
        try (Closer closer = Closer.create()) {
            HostAndPort address = startMasters(authority, 1, closer).get(0);
            ClusterClient client = new ClusterClient(List.of(address), admin, MasterFixture.TIMEOUT);
            closer.register(client::close);
            byte[] attachment = new byte[5 << 20];
            new Random(1).nextBytes(attachment);
            for (int index = 0; index < 4; index++) {
                client.submitRun(
                        MasterFixture.createDefinition("run-" + index)
                                .setAttachment(ByteString.copyFrom(attachment))
                                .build(),
                        Deadline.after(1, TimeUnit.HOURS),
                        MasterFixture.createLimits(0));
            }
            ManagedChannel channel = Rpc.openChannel(address, admin);
            closer.register(channel::shutdownNow);
            Iterator<BackupRecord> records =
                    BackupGrpc.newBlockingStub(channel).readBackup(ReadBackupRequest.getDefaultInstance());
            assertThat(records.hasNext()).isTrue();

            Files.writeString(
                    directory.resolve("master-0/revoked.txt"), admin.getHolder().serial() + "\n");
            await().atMost(MasterFixture.TIMEOUT)
                    .untilAsserted(() -> assertThatThrownBy(() -> requestStatus(address, admin))
                            .hasMessageContaining("is revoked"));

            assertThatThrownBy(() -> Iterators.size(records)).hasMessageContainingAll("UNAUTHENTICATED", "is revoked");
        }
    }

    private List<HostAndPort> startMasters(CertificateAuthority authority, int masterCount, Closer closer)
            throws IOException {
        List<HostAndPort> addresses = new ArrayList<>();
        for (int index = 0; index < masterCount; index++) {
            Socket portReservation = closer.register(new Socket());
            portReservation.setReuseAddress(true);
            portReservation.bind(new InetSocketAddress("127.0.0.1", 0));
            addresses.add(HostAndPort.fromParts("127.0.0.1", portReservation.getLocalPort()));
        }
        for (int index = 0; index < masterCount; index++) {
            String name = "master-" + index;
            var unused = authority.issueIdentity(directory.resolve(name), name, Role.MASTER, "default");
            ReplicaOptions replica = new ReplicaOptions(
                    directory.resolve("data-" + index), addresses, index, ReplicaOptions.StartMode.CREATE);
            MasterNode master = MasterNode.start(
                    new MasterNode.Options(addresses.get(index), replica, SchedulerOptions.DEFAULT, RunPolicy.DEFAULT),
                    Credentials.readFiles(directory.resolve(name), replica.dataDirectory()),
                    MasterFixture.createFunction(),
                    new SimpleMeterRegistry());
            closer.register(master::close);
        }
        return addresses;
    }

    private static void requestStatus(HostAndPort master, Credentials credentials) {
        ManagedChannel channel = Rpc.openChannel(master, credentials);
        try {
            var unused = RunServiceGrpc.newBlockingStub(channel).getMasterStatus(Empty.getDefaultInstance());
        } finally {
            channel.shutdownNow();
        }
    }
}
