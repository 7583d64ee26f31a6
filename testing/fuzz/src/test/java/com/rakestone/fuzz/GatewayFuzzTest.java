package com.rakestone.fuzz;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.rakestone.admin.AdminJson;
import com.rakestone.admin.AdminRequest;
import com.rakestone.admin.CommandOrigin;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.SymbolLimits;
import com.rakestone.protocol.sbe.PeerHelloEncoder;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.StrategyNode;
import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.simulation.cluster.WireFrame;
import com.rakestone.transport.Principal;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.provider.MethodSource;

/** No bytes on any of a gateway's connections stop a replica. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class GatewayFuzzTest {
    private static final int FINAL_ADMIN_FRAME_TYPE = 2;

    /** Starting a cluster takes most of the time, so a fuzzing run reuses each one. A regression run does not. */
    private static final int INPUTS_PER_CLUSTER = System.getenv("JAZZER_FUZZ") == null ? 1 : 100;

    private TradingCluster trading;
    private long inputCount;

    @BeforeEach
    void prepareCluster() {
        // The seeds contain the first epoch.
        if (inputCount++ % INPUTS_PER_CLUSTER == 0 || trading.primary.getPrimaryEpoch() == 0) {
            trading = new TradingCluster();
        }
    }

    static Stream<byte[]> recordStrategyRequests() {
        return TradingCluster.recordStreams(frame -> frame.source() instanceof StrategyNode);
    }

    static Stream<byte[]> recordVenueReports() {
        return TradingCluster.recordStreams(frame -> frame.source() instanceof VenueNode);
    }

    static Stream<byte[]> recordReplicationFrames() {
        int replicaIdOffset = Frame.HEADER_LENGTH + PeerHelloEncoder.replicaIdEncodingOffset();
        return TradingCluster.recordStreams(frame -> frame.schema() == WireFrame.Schema.REPLICATION)
                .map(stream ->
                        ByteBuffer.wrap(stream).put(replicaIdOffset, (byte) 2).array());
    }

    static Stream<byte[]> createAdminRequests() {
        CommandOrigin origin = CommandOrigin.generate(new SplittableRandom(1), "author", "reason");
        AccountLimits limits = ClusterOptions.createAmpleLimits("ACCOUNT1");
        Stream<AdminRequest> commands = Stream.of(
                        new Command.Kill(HaltTarget.ofSymbol("AAA")),
                        new Command.SetLimits(LimitValues.ofAccount(limits)),
                        new Command.ApplyLimits(
                                new LimitTable(List.of(limits), List.of(new SymbolLimits("ACCOUNT1", "AAA", 1, 2))),
                                false),
                        new Command.ApplySymbols(ClusterOptions.SYMBOLS),
                        new Command.LoadPositions(List.of(new OpeningPosition("ACCOUNT1", "AAA", -5))),
                        new Command.ApplyTopology(new Topology(
                                Topology.RULES_VERSION,
                                Capacities.MINIMAL,
                                List.of(new Topology.Session(1, 1, "ALPHA")),
                                List.of(new Topology.Route("NEW", 1)),
                                List.of(new Topology.Strategy(9, List.of("NEW"))),
                                Topology.Sharing.SINGLE_GROUP)),
                        new Command.OpenDay(20300108),
                        new Command.QueryExposure("ACCOUNT1", true))
                .map(command -> new AdminRequest.Execute(origin, command));
        return Stream.concat(
                        commands,
                        Stream.of(
                                new AdminRequest.GetStatus(),
                                new AdminRequest.TransferPrimary(origin, 2),
                                new AdminRequest.ForceJoin(origin, true)))
                .map(AdminJson.MAPPER::writeValueAsBytes);
    }

    @MethodSource("recordStrategyRequests")
    @FuzzTest
    void strategyFramesLeaveOtherStrategiesTrading(byte[] data) {
        trading.createPeer("peer")
                .connectTo(
                        trading.getConfiguration(trading.primary)
                                .strategyAddress()
                                .toSocketAddress(),
                        new Principal(Role.STRATEGY, 2, 1))
                .sendBytes(data);
        trading.tradeOrders();
    }

    @MethodSource("recordVenueReports")
    @FuzzTest
    void venueFramesLeaveTheGroupCommitting(byte[] data) {
        trading.venue.kill();
        trading.sendRequests();
        trading.createPeer(trading.venue.getHost())
                .acceptConnections(
                        trading.cluster.getConfiguration().getVenue(1).address().toSocketAddress(),
                        GroupConfiguration.DEFAULT_VOTER_COUNT)
                .sendBytes(data);
        trading.assertGroupCommits();
    }

    @MethodSource("recordReplicationFrames")
    @FuzzTest
    void replicationFramesLeaveTheGroupCommitting(byte[] data) {
        GatewayNode replaced = trading.group.replicas().get(2);
        replaced.kill();
        FakePeer peer = trading.createPeer(replaced.getHost());
        for (GatewayNode replica : trading.group.listPeers(replaced)) {
            peer.connectTo(
                    trading.getConfiguration(replica).replicationAddress().toSocketAddress(),
                    new Principal(Role.REPLICA, GroupConfiguration.DEFAULT_VOTER_COUNT + 2, 1));
        }
        peer.sendBytes(data);
        trading.assertGroupCommits();
    }

    @MethodSource("createAdminRequests")
    @FuzzTest
    void adminRequestLeavesTheGroupCommitting(byte[] json) {
        UnsafeBuffer frame = new UnsafeBuffer(new byte[Frame.HEADER_LENGTH + json.length]);
        frame.putBytes(Frame.putHeader(frame, 0, FINAL_ADMIN_FRAME_TYPE, json.length), json);
        int keyId = trading.cluster.getConfiguration().getAdminKey("operate").id();
        trading.createPeer("peer")
                .connectTo(
                        trading.getConfiguration(trading.primary).adminAddress().toSocketAddress(),
                        new Principal(Role.ADMIN_OPERATE, keyId, 1))
                .sendBytes(frame.byteArray());
        trading.assertGroupCommits();
    }
}
