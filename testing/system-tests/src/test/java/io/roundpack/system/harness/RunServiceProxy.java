package io.roundpack.system.harness;

import com.google.common.net.HostAndPort;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import io.roundpack.api.Backend;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.Rpc;
import io.roundpack.service.proto.MasterStatus;
import io.roundpack.service.proto.RunServiceGrpc;
import io.roundpack.service.proto.RunUpdate;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;

/** Forwards the calls of clients to a single master, whose address it hides, and lets a test delay or lose them. */
public final class RunServiceProxy implements AutoCloseable {
    private final Map<String, Hook> requestHooks = new ConcurrentHashMap<>();
    private final Map<String, Hook> responseHooks = new ConcurrentHashMap<>();
    private final Backend.Cluster backend;
    private final ManagedChannel channel;
    private final Server server;
    private volatile UnaryOperator<RunUpdate> updateFilter = UnaryOperator.identity();

    /** An IOException fails the call as UNAVAILABLE. */
    public interface Hook {
        void run() throws IOException, InterruptedException;
    }

    public RunServiceProxy(Backend.Cluster target) throws IOException {
        Credentials credentials = Credentials.readFiles(target.credentialsDirectory());
        HostAndPort address = TestCluster.reserveAddress();
        backend = new Backend.Cluster(List.of(address), target.credentialsDirectory());
        channel = Rpc.openChannel(target.masters().get(0), credentials);
        ServerServiceDefinition.Builder service = ServerServiceDefinition.builder(RunServiceGrpc.SERVICE_NAME);
        RunServiceGrpc.getServiceDescriptor().getMethods().forEach(method -> addMethod(service, method));
        server = Rpc.startServer(address, credentials, List.of(service::build));
    }

    public Backend.Cluster getBackend() {
        return backend;
    }

    /** Runs {@code hook} before each call of {@code methodName} reaches the master. */
    public void setRequestHook(String methodName, Hook hook) {
        requestHooks.put(methodName, hook);
    }

    /** Runs {@code hook} after the master has served the next call of {@code methodName}, and loses that response. */
    public void loseNextResponse(String methodName, Hook hook) {
        responseHooks.put(methodName, () -> {
            responseHooks.remove(methodName);
            hook.run();
            throw new IOException("The response was lost.");
        });
    }

    /** Replaces each response of WatchRun by the result of {@code filter}. */
    public void setUpdateFilter(UnaryOperator<RunUpdate> filter) {
        updateFilter = filter;
    }

    @Override
    public void close() {
        server.shutdownNow();
        channel.shutdownNow();
    }

    private <Q, R> void addMethod(ServerServiceDefinition.Builder service, MethodDescriptor<Q, R> method) {
        service.addMethod(method, ServerCalls.asyncUnaryCall((request, observer) -> {
            try {
                requestHooks.getOrDefault(method.getBareMethodName(), () -> {}).run();
                channel.resetConnectBackoff();
                R response = ClientCalls.blockingUnaryCall(channel, method, CallOptions.DEFAULT, request);
                responseHooks.getOrDefault(method.getBareMethodName(), () -> {}).run();
                observer.onNext(filterUpdate(hideAddresses(response)));
                observer.onCompleted();
            } catch (IOException | InterruptedException e) {
                observer.onError(Status.UNAVAILABLE.withCause(e).asException());
            } catch (RuntimeException e) {
                observer.onError(e);
            }
        }));
    }

    @SuppressWarnings("unchecked") // R is MasterStatus in that branch.
    private static <R> R hideAddresses(R response) {
        return response instanceof MasterStatus status
                ? (R) status.toBuilder().clearMasterAddresses().build()
                : response;
    }

    @SuppressWarnings("unchecked") // R is RunUpdate in that branch.
    private <R> R filterUpdate(R response) {
        return response instanceof RunUpdate update ? (R) updateFilter.apply(update) : response;
    }
}
