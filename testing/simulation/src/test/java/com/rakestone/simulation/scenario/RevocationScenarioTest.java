package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.admin.AdminChannel;
import com.rakestone.admin.AdminClient;
import com.rakestone.admin.AdminReply;
import com.rakestone.admin.AdminRequest;
import com.rakestone.admin.GroupCommands;
import com.rakestone.admin.Outcome;
import com.rakestone.config.Address;
import com.rakestone.config.ReplicaConfiguration;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.KeyIdentity;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.transport.Connection;
import com.rakestone.transport.Dialer;
import com.rakestone.transport.Principal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RevocationScenarioTest extends ClusterScenario {
    /** One standby misses the revocations, and the primary restarts from a snapshot with its unchanged file. */
    @Test
    void revokedAndRemovedKeysHoldNoConnectionOnAnyReplicaAfterRestarts() {
        startCluster();
        strategy.kill();
        standbyB.kill();

        executeCommand(new Command.ReplaceKey(new KeyIdentity(Role.STRATEGY, 1, 1, "")));
        executeCommand(new Command.ApplyKeys(GroupCommands.listKeys(cluster.getConfiguration()).stream()
                .filter(key -> key.role() != Role.ADMIN_RISK)
                .toList()));
        executeCommand(new Command.TakeSnapshot());
        cluster.runFor(Duration.ofSeconds(1));
        primary.kill();
        standbyB.start();
        awaitTakeover();
        primary.start();
        cluster.runFor(Duration.ofSeconds(2));

        for (ReplicaConfiguration replica :
                cluster.getConfiguration().getGroup(1).replicas()) {
            assertThat(canHoldConnection(replica.strategyAddress(), new Principal(Role.STRATEGY, 1, 1)))
                    .isFalse();
            assertThat(canHoldConnection(replica.strategyAddress(), new Principal(Role.STRATEGY, 1, 2)))
                    .isTrue();
            assertThat(canHoldConnection(replica.adminAddress(), new Principal(Role.ADMIN_RISK, 2, 1)))
                    .isFalse();
            assertThat(canHoldConnection(replica.adminAddress(), new Principal(Role.ADMIN_VIEW, 1, 1)))
                    .isTrue();
        }
    }

    @Test
    void partitionedReplicaRefusesAnnouncedKey() {
        startCluster();
        cluster.setPartitioned(standbyB, group.listPeers(standbyB), true);
        executeCommand(new Command.ReplaceKey(new KeyIdentity(Role.ADMIN_RISK, 2, 1, "risk")));
        Address address = standbyB.getIdentity().getReplica().adminAddress();
        assertThat(canHoldConnection(address, new Principal(Role.ADMIN_RISK, 2, 1)))
                .isTrue();

        cluster.getOperator()
                .getClient()
                .sendToEveryReplica(
                        new AdminRequest.AnnounceRevocations(List.of(new Command.RevokeKeys(Role.ADMIN_RISK, 2, 2))),
                        Duration.ofSeconds(1));

        assertThat(canHoldConnection(address, new Principal(Role.ADMIN_RISK, 2, 1)))
                .isFalse();
        assertThat(canHoldConnection(address, new Principal(Role.ADMIN_RISK, 2, 2)))
                .isTrue();
    }

    /** The standby applies the key's addition only after the announcement, and never its revocation. */
    @Test
    void announcementAppliesToAKeyThatTheReplicaListsOnlyLater() {
        startCluster();
        cluster.getOperator()
                .getClient()
                .sendToEveryReplica(
                        new AdminRequest.AnnounceRevocations(List.of(new Command.RevokeKeys(Role.ADMIN_RISK, 9, 2))),
                        Duration.ofSeconds(1));

        List<KeyIdentity> keys = new ArrayList<>(GroupCommands.listKeys(cluster.getConfiguration()));
        keys.add(new KeyIdentity(Role.ADMIN_RISK, 9, 1, "added"));
        executeCommand(new Command.ApplyKeys(keys));
        cluster.runUntilSettled();

        Address address = standbyB.getIdentity().getReplica().adminAddress();
        assertThat(canHoldConnection(address, new Principal(Role.ADMIN_RISK, 9, 1)))
                .isFalse();
        assertThat(canHoldConnection(address, new Principal(Role.ADMIN_RISK, 9, 2)))
                .isTrue();
    }

    @Test
    void revokedKeyGetsNoCommandAndNoLaterStateFromAPartitionedPrimary() {
        startCluster();
        cluster.setPartitioned(primary, group.listPeers(primary), true);
        cluster.runFor(Duration.ofSeconds(2));
        executeCommand(new Command.ReplaceKey(new KeyIdentity(Role.ADMIN_RISK, 2, 1, "risk")));
        executeCommand(new Command.Halt(HaltTarget.FIRM));
        int replicaId = primary.getIdentity().replicaId();
        Duration timeout = Duration.ofSeconds(1);

        try (AdminClient client =
                cluster.getOperator().openClient(cluster.getConfiguration().getAdminKey("risk"))) {
            for (Command command : List.of(new Command.Resume(HaltTarget.FIRM), new Command.QueryGroupState())) {
                AdminRequest request =
                        new AdminRequest.Execute(cluster.getOperator().createOrigin(), command);
                assertThat(client.sendToReplica(1, replicaId, request, timeout).outcome())
                        .isNotEqualTo(Outcome.DONE);
            }
            assertThat(client.getReplicaStatus(1, replicaId, timeout).engine()).isEmpty();

            cluster.getNetwork().unblockAllLinks();
            cluster.runUntilSettled();

            assertThat(client.getReplicaStatus(1, replicaId, timeout).engine()).isEmpty();
        }
        assertThat(primary.getEngine().getSummary().halts()).hasSize(1);
    }

    @Test
    void partitionedReplicaAcceptsAMembershipChangeOnlyWithTheClusterSecret() {
        startCluster();
        ReplicaConfiguration peer = standbyA.getIdentity().getReplica();
        int peerId = standbyA.getIdentity().replicaId();
        int targetId = standbyB.getIdentity().replicaId();
        AdminRequest move = new AdminRequest.SetPeerAddress(
                cluster.getOperator().createOrigin(), peerId, peer.replicationAddress());
        AdminRequest announcement = new AdminRequest.AnnounceMove(1, peerId, peer.getAddresses());
        AdminRequest forceJoin =
                new AdminRequest.ForceJoin(cluster.getOperator().createOrigin(), true);
        Duration timeout = Duration.ofSeconds(1);

        try (AdminClient client =
                cluster.getOperator().openClient(cluster.getConfiguration().getAdminKey("operate"))) {
            assertThat(client.sendToReplica(1, targetId, move, timeout).outcome())
                    .isEqualTo(Outcome.DONE);
            cluster.setPartitioned(standbyB, group.listPeers(standbyB), true);
            cluster.runFor(Duration.ofSeconds(1));

            for (AdminRequest request : List.of(move, announcement, forceJoin)) {
                assertThat(client.sendToReplica(1, targetId, request, timeout).message())
                        .isEqualTo(AdminReply.SECRET_REQUIRED.message());
            }
        }
        AdminClient secretHolder = cluster.getOperator().getClient();
        assertThat(secretHolder.sendToReplica(1, targetId, move, timeout).outcome())
                .isEqualTo(Outcome.DONE);
        assertThat(secretHolder.sendToEveryReplica(announcement, timeout).get(1))
                .allMatch(result -> result.outcome() == Outcome.DONE);
    }

    private boolean canHoldConnection(Address address, Principal principal) {
        try (Dialer dialer = new Dialer(
                cluster.getNetwork().createContext("operator", cluster.getRandom()),
                address.toSocketAddress(),
                cluster.deriveCredential(principal),
                AdminChannel.BUFFER_SIZES,
                0)) {
            cluster.runUntil(() -> dialer.poll(cluster.getTimeNs()) != null);
            Connection connection = dialer.poll(cluster.getTimeNs());
            for (int step = 0; step < 4; step++) {
                cluster.runFor(Duration.ofMillis(25));
                connection.poll((type, buffer, offset, length) -> true);
            }
            return connection.isOpen();
        }
    }
}
