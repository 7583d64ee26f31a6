package com.rakestone.simulation.procedure;

import com.rakestone.admin.AdminRequest;
import com.rakestone.config.Address;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.config.ReplicaConfiguration;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** The change of hosts that {@code promote} needs. */
public final class SitePromotion {
    /** Above every port of the first site, and the distance of a moved replica. */
    private static final int SITE_PORT_DISTANCE = 1000;

    private static final Duration ANNOUNCEMENT_TIMEOUT = Duration.ofMillis(300);

    private SitePromotion() {}

    /** Gives each voter's ID to a stopped host at a new address. Returns the former voters, which keep their files. */
    public static List<GatewayNode> replaceVoters(
            SimulatedCluster cluster, ReplicaGroup group, boolean fencesAddresses) {
        GroupConfiguration former = cluster.getConfiguration().getGroup(group.id());
        List<Address> lostAddresses = former.replicas().stream()
                .flatMap(replica -> replica.getAddresses().stream())
                .toList();
        ClusterConfiguration moved = cluster.getConfiguration()
                .mapAddresses(address -> lostAddresses.contains(address)
                        ? Address.ofLoopback(address.port() + SITE_PORT_DISTANCE)
                        : address);
        Stream<Address> fencedAddresses = former.replicas().stream()
                .filter(replica -> fencesAddresses)
                .map(ReplicaConfiguration::replicationAddress);
        ClusterConfiguration edited = moved.withGroup(new GroupConfiguration(
                group.id(),
                moved.getGroup(group.id()).replicas(),
                former.learners(),
                Stream.concat(former.fencedAddresses().stream(), fencedAddresses)
                        .toList()));
        List<GatewayNode> formerVoters = group.listVoters();
        formerVoters.forEach(voter -> cluster.replaceGateway(voter, edited).kill());
        return formerVoters;
    }

    /** Tells the other groups the new addresses, as {@code move-replica} does. */
    public static void announceVoters(SimulatedCluster cluster, ReplicaGroup group) {
        for (GatewayNode voter : group.listVoters()) {
            AdminRequest move = new AdminRequest.AnnounceMove(
                    group.id(),
                    voter.getIdentity().replicaId(),
                    voter.getIdentity().getReplica().getAddresses());
            cluster.getOperator().getClient().sendToEveryReplica(move, ANNOUNCEMENT_TIMEOUT);
        }
    }
}
