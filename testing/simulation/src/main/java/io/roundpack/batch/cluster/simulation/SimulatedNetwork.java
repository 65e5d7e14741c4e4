package io.roundpack.batch.cluster.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.roundpack.batch.Job;
import io.roundpack.batch.cluster.master.BatchMaster;
import io.roundpack.batch.cluster.protocol.BlobSource;
import io.roundpack.batch.cluster.protocol.Protocol;
import io.roundpack.store.BlobId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Delays messages and blobs by latency, by the queues of the links, and by those of the master's threads. */
final class SimulatedNetwork {
    /** The HTTP/2, TLS and TCP/IP headers of one message. */
    private static final int FRAMING_BYTES = 100;

    /** A blob in a worker's cache, with the times at which its first and its last chunk arrive. */
    record CachedBlob(ByteString content, long firstChunkNanos, long lastChunkNanos) {}

    /** The link and the cache of one machine. */
    static final class Endpoint {
        final SerialResource inboundLink = new SerialResource();
        final SerialResource outboundLink = new SerialResource();
        final Map<BlobId, CachedBlob> cache = new HashMap<>();
    }

    final Endpoint master = new Endpoint();
    final SerialResource schedulerThread = new SerialResource();
    private final List<SerialResource> senderThreads = Stream.generate(SerialResource::new)
            .limit(BatchMaster.SENDER_THREAD_COUNT)
            .toList();
    final List<Job> runningJobs = new ArrayList<>();
    /** The workers that are neither dead nor paused, by peer address. */
    final Map<String, Endpoint> reachablePeers = new HashMap<>();

    private final HardwareModel hardware;
    private final EventQueue events;
    private final long latencyNanos;

    SimulatedNetwork(HardwareModel hardware, EventQueue events) {
        this.hardware = hardware;
        this.events = events;
        latencyNanos = hardware.latency().toNanos();
    }

    void sendToMaster(MessageLite message, Runnable delivery) {
        long arrivalNanos = master.inboundLink.reserveTime(events.read(), computeTransferNanos(message)) + latencyNanos;
        events.scheduleAt(arrivalNanos, () -> events.scheduleAt(reserveSchedulerThread(), delivery));
    }

    /** The messages of one {@code workerIndex} arrive in order. */
    void sendToWorker(int workerIndex, MessageLite message, Runnable delivery) {
        long sentNanos = senderThreads
                .get(workerIndex % senderThreads.size())
                .reserveTime(reserveSchedulerThread(), hardware.sendTime().toNanos());
        events.scheduleAt(
                master.outboundLink.reserveTime(sentNanos, computeTransferNanos(message)) + latencyNanos, delivery);
    }

    /** Adds the blob to the cache of {@code reader}, unless no source has it. */
    Optional<CachedBlob> fetchBlob(Endpoint reader, BlobSource source) {
        if (!source.getContent().isEmpty()) {
            reader.cache.put(new BlobId(source.getBlobId()), new CachedBlob(source.getContent(), 0, 0));
        }
        return fetchFromPeers(
                reader, new BlobId(source.getBlobId()), source.getPeerAddressesList(), source.getMasterId() != 0);
    }

    private Optional<CachedBlob> fetchFromPeers(Endpoint reader, BlobId id, List<String> peers, boolean isSharedInput) {
        CachedBlob cached = reader.cache.get(id);
        if (cached != null) {
            return Optional.of(cached);
        }
        for (int index = 0; index < peers.size(); index++) {
            Endpoint peer = reachablePeers.get(peers.get(index));
            if (peer != null) {
                List<String> upstreamPeers = isSharedInput ? peers.subList(index + 1, peers.size()) : List.of();
                Optional<CachedBlob> blob = fetchFromPeers(peer, id, upstreamPeers, isSharedInput);
                if (blob.isPresent()) {
                    return Optional.of(transferBlob(id, blob.get(), peer, reader));
                }
            }
        }
        return runningJobs.stream()
                .flatMap(job -> job.sharedInputs().stream())
                .filter(blob -> blob.id().equals(id))
                .findFirst()
                .map(blob -> transferBlob(id, new CachedBlob(blob.content(), 0, 0), master, reader));
    }

    private CachedBlob transferBlob(BlobId id, CachedBlob blob, Endpoint sender, Endpoint reader) {
        long totalNanos = hardware.computeTransferNanos(blob.content().size());
        long hopNanos =
                hardware.computeTransferNanos(Math.min(blob.content().size(), Protocol.CHUNK_BYTES)) + latencyNanos;
        long startNanos = Math.max(events.read() + latencyNanos, blob.firstChunkNanos());
        long linkEndNanos = Math.max(
                sender.outboundLink.reserveTime(startNanos, totalNanos),
                reader.inboundLink.reserveTime(startNanos, totalNanos));
        CachedBlob copy = new CachedBlob(
                blob.content(),
                startNanos + hopNanos,
                Math.max(linkEndNanos + latencyNanos, blob.lastChunkNanos() + hopNanos));
        reader.cache.put(id, copy);
        return copy;
    }

    private long reserveSchedulerThread() {
        return schedulerThread.reserveTime(events.read(), hardware.messageTime().toNanos());
    }

    private long computeTransferNanos(MessageLite message) {
        return hardware.computeTransferNanos((long) message.getSerializedSize() + FRAMING_BYTES);
    }
}
