package io.roundpack.service.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.FutureCallback;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.SettableFuture;
import com.google.protobuf.Empty;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.MetadataUtils;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.DaemonThreads;
import io.roundpack.rpc.Rpc;
import io.roundpack.service.proto.MasterStatus;
import io.roundpack.service.proto.RunServiceGrpc;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows the leader of one cluster, for all clients of this process. It probes the leader, and all masters while that one
 * is silent, so no call needs a short timeout that an overloaded leader would exceed. Thread-safe.
 */
final class LeaderMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeaderMonitor.class);
    private static final long TICK_MILLIS = 100;
    private static final long LEADER_PROBE_INTERVAL_MILLIS = 400;
    /** Includes the connection set-up of a cold JVM, so that its first failure names the real cause. */
    private static final long PROBE_TIMEOUT_MILLIS = 3000;
    /** A leader that has been silent for this long may have been replaced. */
    private static final long SILENCE_MILLIS = 1000;

    /** Guards {@link #userCount} too. */
    private static final Map<Key, LeaderMonitor> MONITORS = new HashMap<>();

    /** The changed lists of closed monitors, so that a later client of this process finds a cluster whose masters have moved. */
    private static final Cache<Key, List<HostAndPort>> LAST_MASTERS =
            CacheBuilder.newBuilder().maximumSize(64).build();

    private record Key(List<HostAndPort> masters, String credentialsKey) {}

    /** @param calls is cancelled when another master takes over */
    record Leader(HostAndPort address, long term, Channel channel, Context.CancellableContext calls) {}

    final UploadLimiter uploadLimiter = new UploadLimiter(this::isLeaderReachable);

    private final Key key;
    private final Function<HostAndPort, ManagedChannel> channelFactory;
    private final KnownMasterLists knownLists;
    private final ScheduledExecutorService timer = DaemonThreads.createPool("leader-monitor", 1);
    /** Not guarded by this, because the first channel of a process takes a second to open, which no query may wait for. */
    private final Map<HostAndPort, ManagedChannel> channels = new ConcurrentHashMap<>();
    /** Opens them, so that the timeouts on {@link #timer} do not wait either. */
    private final ExecutorService prober = DaemonThreads.createPool("leader-probe", 1);

    private final Set<HostAndPort> probedMasters = new HashSet<>();
    /** Why each master was not the leader at its last probe. */
    private final Map<HostAndPort, Throwable> failures = new HashMap<>();

    /** The addresses that each master last reported for the cluster. They may be aliases of {@link #masters}. */
    private final Map<HostAndPort, List<HostAndPort>> reportedLists = new HashMap<>();

    private int userCount;
    private List<HostAndPort> masters;
    /** Negative while {@link #masters} is from an earlier monitor. */
    private long masterListVersion;

    private boolean hasChangedMasters;
    private @Nullable Leader leader;
    private boolean hasFoundLeader;
    private SettableFuture<Leader> nextLeader = SettableFuture.create();
    private Deadline nextProbeTime = Deadline.after(0, MILLISECONDS);
    private Deadline silenceStart = nextProbeTime;
    private Throwable lastFailure = Status.DEADLINE_EXCEEDED.asException();

    private LeaderMonitor(Key key, Credentials credentials, Function<HostAndPort, ManagedChannel> channelFactory) {
        this.key = key;
        this.channelFactory = channelFactory;
        knownLists = new KnownMasterLists(credentials.findDirectory());
        List<HostAndPort> lastMasters = LAST_MASTERS.getIfPresent(key);
        hasChangedMasters = lastMasters != null;
        masters = lastMasters == null ? key.masters() : lastMasters;
        masterListVersion = hasChangedMasters ? -1 : 0;
    }

    /** Returns the monitor of the cluster, which the caller must release once with {@link #releaseMonitor}. */
    static LeaderMonitor acquireMonitor(List<HostAndPort> masters, Credentials credentials) {
        return acquireMonitor(masters, credentials, address -> Rpc.openChannel(address, credentials));
    }

    /** @param channelFactory is used only if the cluster has no monitor yet */
    static LeaderMonitor acquireMonitor(
            List<HostAndPort> masters, Credentials credentials, Function<HostAndPort, ManagedChannel> channelFactory) {
        synchronized (MONITORS) {
            LeaderMonitor monitor = MONITORS.computeIfAbsent(
                    new Key(List.copyOf(masters), credentials.getSharingKey()),
                    key -> new LeaderMonitor(key, credentials, channelFactory));
            if (monitor.userCount++ == 0) {
                var unused = monitor.timer.scheduleWithFixedDelay(monitor::probeMasters, 0, TICK_MILLIS, MILLISECONDS);
            }
            return monitor;
        }
    }

    void releaseMonitor() {
        synchronized (MONITORS) {
            if (--userCount > 0) {
                return;
            }
            MONITORS.remove(key);
        }
        timer.shutdownNow();
        // An interrupt could fail the loading of the TLS library, which a process attempts only once.
        prober.shutdown();
        channels.values().forEach(ManagedChannel::shutdownNow);
    }

    ScheduledExecutorService getTimer() {
        return timer;
    }

    /** Returns the given masters or, once one of them has responded, all masters of the cluster. */
    synchronized List<HostAndPort> getMasters() {
        return masters;
    }

    /** Returns the lists of masters that differ from {@link #getMasters}, as after a master has moved. */
    synchronized List<List<HostAndPort>> listOtherMasterLists() {
        return reportedLists.values().stream()
                .filter(list -> !masters.containsAll(list))
                .distinct()
                .toList();
    }

    synchronized void setMasters(List<HostAndPort> newMasters) {
        masters = newMasters;
    }

    /** Completes once a leader is known. Fails if no master leads and {@link #isRefused} holds. */
    synchronized ListenableFuture<Leader> findLeader() {
        return leader == null ? Futures.nonCancellationPropagating(nextLeader) : Futures.immediateFuture(leader);
    }

    /** Probes the leader at the next tick, since a call has failed that it may have refused as a follower. */
    synchronized void expireLeaderProbe() {
        nextProbeTime = Deadline.after(0, MILLISECONDS);
    }

    synchronized boolean isLeaderResponsive() {
        return leader != null && !silenceStart.isExpired();
    }

    /** Like {@link #isLeaderResponsive}, but tolerates a probe that takes up to its timeout. */
    synchronized boolean isLeaderReachable() {
        return leader != null
                && !silenceStart.offset(PROBE_TIMEOUT_MILLIS, MILLISECONDS).isExpired();
    }

    /** Returns whether no leader has been found yet, and some master has neither responded nor refused the connection. */
    synchronized boolean isConnecting() {
        return !hasFoundLeader
                && masters.stream()
                        .anyMatch(master -> !failures.containsKey(master) || isTimeout(failures.get(master)));
    }

    static boolean isTimeout(Throwable failure) {
        return Status.fromThrowable(failure).getCode() == Status.Code.DEADLINE_EXCEEDED;
    }

    /** Returns why no leader is known. */
    synchronized Throwable getLastFailure() {
        List<Throwable> refusals = listRefusals();
        if (refusals.isEmpty() || isRefused()) {
            return refusals.isEmpty() ? lastFailure : refusals.get(0);
        }
        // Without a cause, since the other masters may still elect a leader.
        return new IOException(masters.stream()
                .filter(failures::containsKey)
                .map(master -> master + ": " + LeaderConnection.describeCause(requireNonNull(failures.get(master))))
                .collect(Collectors.joining("; ")));
    }

    /** Returns whether so many masters refuse this client, or are not trusted by it, that the others are no majority. */
    synchronized boolean isRefused() {
        return 2 * listRefusals().size() >= masters.size();
    }

    private List<Throwable> listRefusals() {
        return masters.stream()
                .filter(failures::containsKey)
                .map(master -> requireNonNull(failures.get(master)))
                .filter(cause -> isCertificateFailure(cause) || LeaderConnection.isFinal(cause))
                .toList();
    }

    /** Also completes the list of masters if the caller gave only some of them. */
    ListenableFuture<MasterStatus> requestStatus(HostAndPort master, long timeoutMillis) {
        ManagedChannel channel = channels.computeIfAbsent(master, channelFactory);
        if (timer.isShutdown()) {
            channel.shutdownNow();
            return Futures.immediateCancelledFuture();
        }
        channel.resetConnectBackoff();
        return Futures.transform(
                RunServiceGrpc.newFutureStub(channel)
                        .withDeadlineAfter(timeoutMillis, MILLISECONDS)
                        .getMasterStatus(Empty.getDefaultInstance()),
                status -> recordMasters(master, knownLists.checkStatus(status)),
                timer);
    }

    static boolean isCertificateFailure(Throwable failure) {
        return Throwables.getCausalChain(failure).stream().anyMatch(CertificateException.class::isInstance);
    }

    private synchronized MasterStatus recordMasters(HostAndPort master, MasterStatus status) {
        List<HostAndPort> reported = status.getMasterAddressesList().stream()
                .map(HostAndPort::fromString)
                .toList();
        long version = status.getMasterListVersion();
        // A cluster that is restored from a backup starts at version 0 again.
        if (version > masterListVersion
                || (version < masterListVersion && status.getRole().equals(ClusterSnapshot.LEADER_ROLE))) {
            masterListVersion = version;
            hasChangedMasters = true;
            masters = reported.size() == 1 && ClusterSnapshot.hasJoined(status) ? List.of(master) : reported;
            reportedLists.clear();
            LAST_MASTERS.put(key, masters);
        } else if (version < masterListVersion) {
            return status;
        } else if (reported.size() > masters.size()) {
            masters = reported;
        }
        // A single master has just responded, and its own address may be a loopback address of another machine.
        if (reported.size() > 1) {
            reportedLists.put(master, reported);
        }
        return status;
    }

    private Set<HostAndPort> listCandidates() {
        Set<HostAndPort> candidates = new LinkedHashSet<>(masters);
        reportedLists.values().forEach(candidates::addAll);
        if (hasChangedMasters) {
            // They may be aliases, without which this process cannot reach the masters.
            candidates.addAll(key.masters());
        }
        return candidates;
    }

    private synchronized void probeMasters() {
        if (leader == null || silenceStart.isExpired()) {
            listCandidates().forEach(this::probeMaster);
        } else if (nextProbeTime.isExpired()) {
            probeMaster(leader.address());
        }
    }

    private void probeMaster(HostAndPort master) {
        if (!probedMasters.add(master)) {
            return;
        }
        Futures.addCallback(
                Futures.submitAsync(() -> requestStatus(master, PROBE_TIMEOUT_MILLIS), prober),
                new FutureCallback<MasterStatus>() {
                    @Override
                    public void onSuccess(@Nullable MasterStatus status) {
                        if (requireNonNull(status).getRole().equals(ClusterSnapshot.LEADER_ROLE)) {
                            recordLeader(master, status.getTerm(), knownLists.createHeaders(status.getClusterId()));
                        } else {
                            onFailure(new IOException(
                                    (master + " has the role " + status.getRole() + ". " + status.getProblem())
                                            .strip()));
                        }
                    }

                    @Override
                    public void onFailure(Throwable failure) {
                        recordFailure(master, failure);
                    }
                },
                timer);
    }

    private synchronized void recordLeader(HostAndPort master, long term, Metadata headers) {
        probedMasters.remove(master);
        failures.remove(master);
        if (leader != null && !leader.address().equals(master)) {
            if (term <= leader.term() && !silenceStart.isExpired()) {
                return;
            }
            forgetLeader(master + " has become the leader.");
        }
        leader = new Leader(
                master,
                term,
                ClientInterceptors.intercept(
                        requireNonNull(channels.get(master)), MetadataUtils.newAttachHeadersInterceptor(headers)),
                leader == null ? Context.ROOT.withCancellation() : leader.calls());
        hasFoundLeader = true;
        nextProbeTime = Deadline.after(LEADER_PROBE_INTERVAL_MILLIS, MILLISECONDS);
        silenceStart = Deadline.after(SILENCE_MILLIS, MILLISECONDS);
        takeNextLeader().set(leader);
    }

    /** A leader that is merely slow keeps its calls. */
    private synchronized void recordFailure(HostAndPort master, Throwable failure) {
        probedMasters.remove(master);
        failures.put(master, failure);
        if (masters.contains(master)) {
            lastFailure = failure;
        }
        if (leader != null && leader.address().equals(master) && !isTimeout(failure)) {
            forgetLeader(String.valueOf(failure.getMessage()));
            probeMasters();
        }
        if (failures.keySet().containsAll(listCandidates()) && isRefused()) {
            takeNextLeader().setException(listRefusals().get(0));
        }
    }

    private void forgetLeader(String cause) {
        LOGGER.info("Lost the leader: {}", cause);
        Leader lost = requireNonNull(leader);
        leader = null;
        lost.calls().cancel(new IOException(cause));
    }

    private SettableFuture<Leader> takeNextLeader() {
        SettableFuture<Leader> awaited = nextLeader;
        nextLeader = SettableFuture.create();
        return awaited;
    }
}
