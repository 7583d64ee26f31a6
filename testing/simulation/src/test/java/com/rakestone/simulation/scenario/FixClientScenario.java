package com.rakestone.simulation.scenario;

import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.FixClientSettings;
import com.rakestone.config.StrategyConfiguration;
import com.rakestone.simulation.cluster.GatewayNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Strategies 1 and 2 are native, and strategy 3 trades through FIX. */
abstract class FixClientScenario extends ClusterScenario {
    static final int FIX_STRATEGY_ID = 3;
    static final String RESTING = "55=AAA|54=1|38=10|40=2|44=99.5";
    static final String CROSSING = "55=AAA|54=1|38=10|40=2|44=100.5";

    final List<String> fixSettings = new ArrayList<>(List.of("default_venue=ALPHA"));
    String fixAccount = "ACCOUNT3";
    FixPeer peer;

    void configureFixClient() {
        List<StrategyConfiguration> strategies = new ArrayList<>(ClusterBuilder.createStrategies(FIX_STRATEGY_ID));
        strategies.set(
                2,
                new StrategyConfiguration(FIX_STRATEGY_ID, List.of(fixAccount))
                        .withFix(FixClientSettings.create("OMS").withOverrides(fixSettings)));
        options.builder.strategies(strategies);
        options.bufferScale = 16;
    }

    /** The invariants know only the orders of native strategies. */
    void startFixCluster(String... venueSwitches) {
        configureFixClient();
        startUncheckedCluster(venueSwitches);
        cluster.runFor(Duration.ofMillis(200));
        peer = new FixPeer(cluster, FIX_STRATEGY_ID);
    }

    void startSession(String... venueSwitches) {
        startFixCluster(venueSwitches);
        logOn(primary, "108=30");
    }

    void sendLogon(GatewayNode replica, String fields) {
        peer.connect(replica.getIdentity().replicaId());
        peer.send("A", "98=0|554=" + peer.getPassword() + "|" + fields);
    }

    Map<Integer, String> logOn(GatewayNode replica, String fields) {
        sendLogon(replica, fields);
        return peer.expect("A", fields);
    }

    void placeOrder(String clientId, String terms) {
        peer.send("D", "11=" + clientId + "|" + terms);
        peer.expect("8", "150=A|39=A|11=" + clientId);
        peer.expect("8", "150=0|39=0|11=" + clientId);
    }

    /** Returns the fill, whose native event has the replace's ID. */
    Map<Integer, String> fillByReplace(String clientId, String originalId) {
        peer.send("G", "11=" + clientId + "|41=" + originalId + "|" + CROSSING);
        peer.expect("8", "150=E");
        peer.expect("8", "150=5");
        return peer.expect("8", "150=F|11=" + clientId);
    }

    /** Shows that the gateway has sent nothing else, and that it expects the peer's next number. */
    void expectIdleSession() {
        peer.send("1", "112=IDLE");
        peer.expect("0", "112=IDLE");
    }

    /** Runs while the peer writes. */
    void flushPeer(Duration duration) {
        long endTimeNs = cluster.getTimeNs() + duration.toNanos();
        cluster.runUntil(() -> {
            peer.poll(true);
            return cluster.getTimeNs() >= endTimeNs;
        });
    }
}
