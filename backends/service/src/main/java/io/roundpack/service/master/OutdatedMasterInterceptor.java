package io.roundpack.service.master;

import com.google.common.base.Strings;
import com.google.common.primitives.Longs;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.roundpack.service.client.KnownMasterLists;
import io.roundpack.store.replicated.MasterList;
import java.util.function.Supplier;

/**
 * Makes a single master refuse the calls of a client that knows a later list of masters. It refuses no other call, so one
 * client cannot stop the cluster with a false version.
 */
record OutdatedMasterInterceptor(Supplier<MasterList> masterList) implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        Long knownVersion = Longs.tryParse(Strings.nullToEmpty(headers.get(KnownMasterLists.VERSION_HEADER)));
        if (knownVersion != null) {
            MasterList list = masterList.get();
            if (list.isOnlyVoter()
                    && list.version() < knownVersion
                    && list.clusterId().equals(headers.get(KnownMasterLists.CLUSTER_ID_HEADER))) {
                call.close(
                        Status.UNAVAILABLE.withDescription(
                                "This master has version %d of the list of masters, and the caller has seen version %d"
                                        .formatted(list.version(), knownVersion)),
                        new Metadata());
                return new ServerCall.Listener<>() {};
            }
        }
        return next.startCall(call, headers);
    }
}
