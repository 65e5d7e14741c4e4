package io.roundpack.store.replicated.membership;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.Rpc;
import io.roundpack.store.replicated.NotLeaderException;
import io.roundpack.store.replicated.proto.MasterAddresses;
import io.roundpack.store.replicated.proto.MemberAdminGrpc;
import io.roundpack.store.replicated.proto.MemberAdminGrpc.MemberAdminBlockingStub;
import java.io.IOException;
import java.util.List;
import java.util.function.BiFunction;

/**
 * Asks the leader to change the masters. Each method returns all masters once the change is complete. After a {@link
 * NotLeaderException} the caller repeats it at the next leader; a {@link ChangeRefusedException} is final.
 */
public record MemberAdminClient(HostAndPort leader, Credentials credentials) {
    public List<HostAndPort> addMasters(List<HostAndPort> addresses) throws IOException {
        return callLeader(MemberAdminBlockingStub::addMasters, addresses);
    }

    /** For a caller that has durably put {@code addresses} into the {@code --cluster} of each master's next start. */
    public List<HostAndPort> addConfiguredMasters(List<HostAndPort> addresses) throws IOException {
        return callLeader(
                (stub, request) -> stub.addMasters(
                        request.toBuilder().setConfiguredForNextStart(true).build()),
                addresses);
    }

    public List<HostAndPort> removeMasters(List<HostAndPort> addresses) throws IOException {
        return callLeader(MemberAdminBlockingStub::removeMasters, addresses);
    }

    private List<HostAndPort> callLeader(
            BiFunction<MemberAdminBlockingStub, MasterAddresses, MasterAddresses> method, List<HostAndPort> addresses)
            throws IOException {
        ManagedChannel channel = Rpc.openChannel(leader, credentials);
        try {
            MasterAddresses reply = method.apply(
                    MemberAdminGrpc.newBlockingStub(channel),
                    MasterAddresses.newBuilder()
                            .addAllAddresses(Lists.transform(addresses, HostAndPort::toString))
                            .build());
            return List.copyOf(Lists.transform(reply.getAddressesList(), HostAndPort::fromString));
        } catch (StatusRuntimeException e) {
            String description = String.valueOf(e.getStatus().getDescription());
            throw switch (e.getStatus().getCode()) {
                case FAILED_PRECONDITION -> new ChangeRefusedException(description);
                case UNAVAILABLE, CANCELLED -> new NotLeaderException(description);
                default -> new IOException(description, e);
            };
        } finally {
            channel.shutdownNow();
        }
    }
}
