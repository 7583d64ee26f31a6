package com.rakestone.simulation.scenario;

import com.rakestone.admin.AdminRequest;
import com.rakestone.config.Address;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.storage.memory.MemoryDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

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

    private void movePeers() {
        for (GatewayNode old : group.listPeers(primary)) {
            List<Address> oldAddresses = old.getIdentity().getReplica().getAddresses();
            GatewayNode moved = cluster.replaceGateway(
                    old,
                    cluster.getConfiguration()
                            .mapAddresses(address -> oldAddresses.contains(address)
                                    ? Address.ofLoopback(address.port() + 100)
                                    : address));
            AdminRequest request = new AdminRequest.SetPeerAddress(
                    cluster.getOperator().createOrigin(),
                    moved.getIdentity().replicaId(),
                    moved.getIdentity().getReplica().replicationAddress());
            for (GatewayNode peer : group.listPeers(moved)) {
                cluster.getOperator()
                        .getClient()
                        .sendToReplica(group.id(), peer.getIdentity().replicaId(), request, Duration.ofSeconds(1))
                        .requireDone();
            }
            old.kill();
            cluster.runUntilSettled();
        }
    }
}
