package com.rakestone.simulation.cluster;

import com.rakestone.client.ClientListener;
import com.rakestone.client.ClientOptions;
import com.rakestone.client.ClientTerminatedException;
import com.rakestone.client.GatewayClient;
import com.rakestone.client.GroupRoute;
import com.rakestone.client.StateImage;
import com.rakestone.config.StrategyClients;
import com.rakestone.protocol.Event;
import com.rakestone.transport.Principal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A host that observes one strategy. Each of its instances starts from a state image. */
public final class ObserverNode extends Node {
    private final Principal principal;
    private List<GroupRoute> routes = List.of();
    private @Nullable GatewayClient client;

    ObserverNode(SimulatedCluster cluster, String host, Principal principal) {
        super(cluster, host);
        this.principal = principal;
    }

    public Principal getPrincipal() {
        return principal;
    }

    /** Returns false for a venue that was added after the current instance had started. */
    public boolean hasRouteTo(String venueName) {
        return routes.stream().anyMatch(route -> route.venueIds().containsKey(venueName));
    }

    @Override
    public boolean isRunning() {
        return client != null && !client.isClosed();
    }

    @Override
    void startProcess() {
        routes = StrategyClients.buildRoutes(cluster.getConfiguration(), principal.id());
        ClientOptions options = ClientOptions.builder(cluster.deriveCredential(principal), routes)
                .observer(true)
                .maxPendingRequests(1)
                .bufferCapacity(1024)
                .build();
        client = new GatewayClient(options, new Publisher(), createTransport());
    }

    @Override
    void discardProcess() {
        client = null;
    }

    @Override
    int runStep() {
        return client == null || client.isClosed() ? 0 : client.pollAt(cluster.getTimeNs());
    }

    private final class Publisher implements ClientListener {
        @Override
        public void onEvent(int groupId, Event event) {
            cluster.notifyListeners(listener -> listener.onObservedEvent(ObserverNode.this, groupId, event));
        }

        @Override
        public void onStateImage(int groupId, StateImage image) {
            cluster.notifyListeners(listener -> listener.onStateImage(ObserverNode.this, groupId, image));
        }

        @Override
        public void onTerminated(ClientTerminatedException termination) {
            StrategyNode.requireOperatorCause(termination);
        }
    }
}
