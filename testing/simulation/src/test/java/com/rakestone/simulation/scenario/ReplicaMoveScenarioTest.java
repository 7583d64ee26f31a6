package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.admin.AdminRequest;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.config.Address;
import com.rakestone.config.Layout;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.storage.memory.MemoryDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaMoveScenarioTest extends ClusterScenario {
    @Test
    void replicaWhoseDiskPredatesTheLatestMovesOfBothPeersRejoins() {
        startCluster();
        movePeers();
        MemoryDisk backup = primary.getDisk().getFiles().copy();
        movePeers();

        primary.kill();
        primary.getDisk().getFiles().rollBackTo(backup);
        primary.start();

        invariants.settleAndCheck();
    }

    @Test
    void moveIsDoneOnlyAfterThePeerHasSyncedIt() {
        startCluster();
        List<GatewayNode> peers = group.listPeers(standbyB);
        peers.forEach(peer -> peer.getDisk().setLatency(Duration.ofHours(1)));
        GatewayNode moved = replaceGateway(standbyB);

        for (GatewayNode peer : peers) {
            assertThat(sendMove(moved, peer).outcome()).isEqualTo(Outcome.UNKNOWN);

            peer.getDisk().setLatency(Duration.ZERO);
            sendMove(moved, peer).requireDone();
            peer.losePower();
        }
        peers.forEach(GatewayNode::start);

        invariants.settleAndCheck();
    }

    /** The old process reads a table without the move from each peer, unless the stalled one sends what it checks. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldProcessThatRebootsDoesNotExcludeItsReplacement(boolean isMoveSynced) {
        startCluster();
        standbyB.losePower();
        MemoryDisk backup = primary.getDisk().getFiles().copy();
        GatewayNode moved = replaceGateway(standbyB);
        cluster.runUntilSettled();
        standbyA.getDisk().setLatency(isMoveSynced ? Duration.ZERO : Duration.ofHours(1));
        group.listPeers(moved).forEach(peer -> sendMove(moved, peer));
        moved.kill();
        primary.kill();
        primary.getDisk().getFiles().rollBackTo(backup);
        primary.start();

        standbyB.start();
        cluster.runFor(Duration.ofMillis(500));
        standbyA.getDisk().setLatency(Duration.ZERO);
        moved.start();

        invariants.settleAndCheck();
        assertThat(moved.getReplica().getStatus().isCaughtUp()).isTrue();
        assertThat(standbyB.getReplica().getStatus().detail()).contains("move-replica");
    }

    @Test
    void relaysReachMovedPrimaryWithoutRestart() {
        startCluster();
        GatewayNode moved = moveAndPromote(standbyB);

        cluster.setPartitioned(strategy, List.of(moved), true);

        assertThat(awaitEvent(sendOrder(), EventType.ACCEPTED)).isLessThan(Duration.ofSeconds(1));
        assertThat(group.findPrimary()).contains(moved);
    }

    @Test
    void otherGroupReachesMovedPrimaryWithoutRestart() {
        options.builder.layout(Layout.PER_VENUE);
        startCluster();
        // The old process never learns of its replacement, and keeps its connections to the other group.
        cluster.setPartitioned(standbyB, group.listPeers(standbyB), true);
        moveAndPromote(standbyB);

        awaitEvent(sendOrder(strategy, otherVenue, RESTING_PRICE), EventType.ACCEPTED);
        invariants.settleAndCheck();
    }

    @Test
    void announcementOfUnknownReplicaOrDuplicateAddressIsRefused() {
        startCluster();
        List<Address> addresses = standbyA.getIdentity().getReplica().getAddresses();
        assertThat(announceMove(1, standbyB.getIdentity().replicaId(), addresses))
                .containsOnly(Outcome.REFUSED);
        assertThat(announceMove(1, 5, addresses)).containsOnly(Outcome.REFUSED);
        assertThat(announceMove(9, 0, addresses)).containsOnly(Outcome.REFUSED);
    }

    private GatewayNode moveAndPromote(GatewayNode old) {
        GatewayNode moved = replaceGateway(old);
        int replicaId = moved.getIdentity().replicaId();
        group.listPeers(moved).forEach(peer -> sendMove(moved, peer).requireDone());
        assertThat(announceMove(1, replicaId, moved.getIdentity().getReplica().getAddresses()))
                .containsOnly(Outcome.DONE);
        cluster.runUntilSettled();
        cluster.getOperator()
                .getClient()
                .transferPrimary(1, replicaId, Duration.ofSeconds(5))
                .requireDone();
        return moved;
    }

    private List<Outcome> announceMove(int groupId, int replicaId, List<Address> addresses) {
        return cluster
                .getOperator()
                .getClient()
                .sendToEveryReplica(new AdminRequest.AnnounceMove(groupId, replicaId, addresses), Duration.ofSeconds(1))
                .values()
                .stream()
                .flatMap(List::stream)
                .map(GroupResult::outcome)
                .toList();
    }

    private void movePeers() {
        for (GatewayNode old : group.listPeers(primary)) {
            GatewayNode moved = replaceGateway(old);
            group.listPeers(moved).forEach(peer -> sendMove(moved, peer).requireDone());
            old.kill();
            cluster.runUntilSettled();
        }
    }

    private GatewayNode replaceGateway(GatewayNode old) {
        List<Address> oldAddresses = old.getIdentity().getReplica().getAddresses();
        return cluster.replaceGateway(
                old,
                cluster.getConfiguration()
                        .mapAddresses(address ->
                                oldAddresses.contains(address) ? Address.ofLoopback(address.port() + 100) : address));
    }

    private GroupResult sendMove(GatewayNode moved, GatewayNode peer) {
        AdminRequest request = new AdminRequest.SetPeerAddress(
                cluster.getOperator().createOrigin(),
                moved.getIdentity().replicaId(),
                moved.getIdentity().getReplica().replicationAddress());
        return cluster.getOperator()
                .getClient()
                .sendToReplica(group.id(), peer.getIdentity().replicaId(), request, Duration.ofSeconds(1));
    }
}
