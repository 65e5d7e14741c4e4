package io.roundpack.store.replicated.backup;

import io.grpc.Context;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.roundpack.rpc.Caller;
import io.roundpack.rpc.Credentials;
import io.roundpack.store.PackId;
import io.roundpack.store.replicated.catalog.CatalogLog;
import io.roundpack.store.replicated.catalog.CatalogState;
import io.roundpack.store.replicated.concurrent.Waiting;
import io.roundpack.store.replicated.membership.Members;
import io.roundpack.store.replicated.pack.PackFetcher;
import io.roundpack.store.replicated.pack.PackKey;
import io.roundpack.store.replicated.pack.RunPack;
import io.roundpack.store.replicated.proto.BackupGrpc;
import io.roundpack.store.replicated.proto.BackupRecord;
import io.roundpack.store.replicated.proto.CatalogSnapshot;
import io.roundpack.store.replicated.proto.ReadBackupRequest;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;

/** Sends the backup of a running cluster. Packs are immutable, so no commit has to wait for it. */
public final class BackupService extends BackupGrpc.BackupImplBase {
    private final CatalogLog log;
    private final PackFetcher fetcher;
    private final Members members;
    private final Credentials credentials;

    public BackupService(CatalogLog log, PackFetcher fetcher, Members members, Credentials credentials) {
        this.credentials = credentials;
        this.log = log;
        this.fetcher = fetcher;
        this.members = members;
    }

    @Override
    public void readBackup(ReadBackupRequest request, StreamObserver<BackupRecord> observer) {
        try {
            sendBackup((ServerCallStreamObserver<BackupRecord>) observer);
            observer.onCompleted();
        } catch (StatusRuntimeException e) {
            observer.onError(e);
        } catch (IOException e) {
            observer.onError(Status.UNAVAILABLE.withDescription(e.getMessage()).asException());
        }
    }

    private void sendBackup(ServerCallStreamObserver<BackupRecord> stream) throws IOException {
        CatalogSnapshot catalog = log.readCurrentState().captureSnapshot().get();
        CatalogSnapshot.Builder remainder = catalog.toBuilder().clearRuns();
        Set<String> revokedSerials = credentials.listRevokedSerials();
        if (!revokedSerials.isEmpty()) {
            sendRecord(
                    stream,
                    BackupRecord.newBuilder()
                            .setRevocations(
                                    BackupRecord.Revocations.newBuilder().addAllSerials(revokedSerials)));
        }
        for (CatalogSnapshot.Run run : catalog.getRunsList()) {
            // A deletion since the capture has removed the run's packs.
            if (sendPacks(stream, CatalogState.Run.fromMessage(run))
                    || log.readCurrentState()
                            .findRun(run.getHeader().getRunNumber())
                            .isPresent()) {
                sendRecord(stream, BackupRecord.newBuilder().setRun(run));
            } else {
                remainder.addDeletedRunIds(run.getHeader().getRunId());
            }
        }
        sendRecord(
                stream,
                BackupRecord.newBuilder()
                        .setSummary(BackupRecord.Summary.newBuilder()
                                .setCatalog(remainder)
                                .addAllRevokedSerials(credentials.listRevokedSerials())
                                .setMasterCount(
                                        members.get().list().getOldVoters().size())));
    }

    /** Returns whether it has sent every pack of {@code run}. */
    private boolean sendPacks(ServerCallStreamObserver<BackupRecord> stream, CatalogState.Run run) throws IOException {
        boolean isComplete = true;
        for (PackId id : run.listRetainedPacks()) {
            Optional<RunPack> pack = fetcher.readPack(new PackKey(run.getNumber(), id));
            if (pack.isPresent()) {
                sendRecord(stream, BackupRecord.newBuilder().setPack(pack.get().toMessage()));
            } else {
                isComplete = false;
            }
        }
        return isComplete;
    }

    /** Waits for the client, since gRPC would buffer the whole backup. No callback runs before this call has returned. */
    private void sendRecord(ServerCallStreamObserver<BackupRecord> stream, BackupRecord.Builder record)
            throws IOException {
        for (int waitCount = 0; !stream.isReady(); waitCount++) {
            if (Context.current().isCancelled()) {
                throw new IOException("The client has cancelled the backup");
            }
            Waiting.sleepBeforeRetry(waitCount);
        }
        // The server checks a certificate only at the start of a call.
        String serial = Caller.getCurrent().serial();
        if (credentials.listRevokedSerials().contains(serial)) {
            throw Status.UNAUTHENTICATED
                    .withDescription("The certificate with the serial number " + serial + " is revoked.")
                    .asRuntimeException();
        }
        stream.onNext(record.build());
    }
}
