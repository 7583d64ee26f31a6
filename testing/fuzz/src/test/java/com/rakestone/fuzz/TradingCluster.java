package com.rakestone.fuzz;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.config.ReplicaConfiguration;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.StrategyNode;
import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.simulation.cluster.WireFrame;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A simulated cluster with one venue, which is trading. An exception in any of its nodes fails the step that runs it. */
final class TradingCluster {
    final SimulatedCluster cluster;
    final ReplicaGroup group;
    final VenueNode venue;
    final GatewayNode primary;

    private long lastClientOrderId = 1000;

    TradingCluster() {
        this(new ClusterListener() {});
    }

    TradingCluster(ClusterListener listener) {
        ClusterOptions options = new ClusterOptions();
        options.builder.venueNames(List.of("ALPHA"));
        cluster = new SimulatedCluster(1, options);
        cluster.addListener(listener);
        // Strategy 2 is left to a fake peer.
        cluster.getStrategies().get(1).kill();
        cluster.runUntil(cluster::isSettled);
        group = cluster.getGroup(1);
        venue = cluster.getVenues().get(0);
        primary = group.findPrimary().orElseThrow();
    }

    /** Returns the frames that match {@code filter} during a short run, as one byte stream for each pair of nodes. */
    static Stream<byte[]> recordStreams(Predicate<WireFrame> filter) {
        FrameRecorder recorder = new FrameRecorder(filter);
        new TradingCluster(recorder).tradeOrders();
        return recorder.getStreams();
    }

    void tradeOrders() {
        sendRequests();
        cluster.runUntil(cluster::isSettled);
    }

    /** Has strategy 1 send every type of request. The IDs decrease, so that they reach the secondary index. */
    void sendRequests() {
        StrategyNode strategy = cluster.getStrategies().get(0);
        TraceRow request = new TraceRow();
        request.venue = "ALPHA";
        request.account = "ACCOUNT1";
        request.symbol = "AAA";
        request.side = Side.BUY;
        request.timeInForce = TimeInForce.DAY;
        request.price = ClusterOptions.REFERENCE_PRICE;
        for (Action action : List.of(Action.NEW, Action.NEW, Action.REPLACE, Action.CANCEL, Action.CANCEL_ALL)) {
            request.action = action;
            request.origClientOrderId = lastClientOrderId;
            request.clientOrderId = --lastClientOrderId;
            request.quantity++;
            strategy.sendRequest(request);
            request.price -= 10 * ClusterOptions.TICK_SIZE;
        }
    }

    FakePeer createPeer(String host) {
        return new FakePeer(
                cluster.getNetwork().createContext(host, cluster.getRandom()),
                primary.getIdentity().secret(),
                cluster::runStep);
    }

    ReplicaConfiguration getConfiguration(GatewayNode gateway) {
        return cluster.getConfiguration()
                .getGroup(1)
                .getReplica(gateway.getIdentity().replicaId());
    }

    void assertGroupCommits() {
        cluster.getOperator().executeCommand(1, new Command.QueryTopology());
        cluster.runUntil(() -> group.replicas().stream()
                        .filter(GatewayNode::isRunning)
                        .map(replica -> replica.getEngine().getAppliedIndex())
                        .distinct()
                        .count()
                == 1);
    }
}
