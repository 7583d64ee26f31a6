package com.rakestone.gateway;

import com.rakestone.admin.GroupCommands;
import com.rakestone.config.Address;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.config.NodeTuning;
import com.rakestone.config.ReplicaConfiguration;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.gateway.allocation.PeerGroup;
import com.rakestone.gateway.session.SessionEndpoints;
import com.rakestone.gateway.state.HeapBudget;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.replication.Membership;
import com.rakestone.replication.Quorum;
import com.rakestone.storage.ReplicaIdentity;
import com.rakestone.transport.ClusterSecret;
import com.rakestone.transport.Credential;
import com.rakestone.transport.Principal;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which replica a gateway is, and its keys.
 *
 * @param configuration supplies addresses and local settings; everything that the state machine uses is in the journal
 */
public record GatewayIdentity(ClusterConfiguration configuration, ClusterSecret secret, int groupId, int replicaId) {
    public ReplicaConfiguration getReplica() {
        return configuration.getGroup(groupId).getReplica(replicaId);
    }

    public ReplicaIdentity toReplicaIdentity() {
        return new ReplicaIdentity(configuration.clusterId(), groupId, replicaId);
    }

    public InetSocketAddress getBindAddress(Function<ReplicaConfiguration, Address> port) {
        return port.apply(getReplica()).toBindAddress(getReplica().bindHost());
    }

    NodeTuning getTuning() {
        return NodeTuning.of(configuration, getReplica().strategyAddress());
    }

    /**
     * Returns this gateway's part of {@code order_path_cpus}. The list starts with a CPU for the sequencer of each gateway
     * on the host, and the host's groups divide the rest evenly.
     */
    List<Integer> selectOrderPathCpus() {
        String host = getReplica().strategyAddress().host();
        Predicate<ReplicaConfiguration> isLocal =
                replica -> replica.strategyAddress().host().equals(host);
        List<GroupConfiguration> groups = configuration.groups().stream()
                .filter(group -> group.listMembers().stream().anyMatch(isLocal))
                .toList();
        List<ReplicaConfiguration> replicas = groups.stream()
                .flatMap(group -> group.listMembers().stream())
                .filter(isLocal)
                .toList();
        List<Integer> cpus = configuration.gateway().orderPathCpus();
        long cpusPerGroup = Math.max(0, cpus.size() - replicas.size()) / groups.size();
        long groupOffset = replicas.size() + cpusPerGroup * groups.indexOf(configuration.getGroup(groupId));
        return Stream.concat(
                        cpus.stream().skip(replicas.indexOf(getReplica())).limit(1),
                        cpus.stream().skip(groupOffset).limit(cpusPerGroup))
                .toList();
    }

    Membership toMembership() {
        GroupConfiguration group = configuration.getGroup(groupId);
        List<InetSocketAddress> addresses = listReplicationAddresses(group.listMembers());
        return new Membership(
                secret,
                groupId,
                replicaId,
                getBindAddress(ReplicaConfiguration::replicationAddress),
                addresses,
                new Quorum(group.replicas().size()),
                group.fencedAddresses().stream().map(Address::toSocketAddress).toList());
    }

    int getSessionCount() {
        return configuration.getSessionsOfGroup(groupId).size();
    }

    int countSharingGroups() {
        return HeapBudget.countSharingGroups(new GroupCommands(configuration, groupId).buildTopology());
    }

    List<Integer> listFixSessionIds() {
        return configuration.getSessionsOfGroup(groupId).stream()
                .filter(SessionConfiguration::hasProtocolTable)
                .map(SessionConfiguration::id)
                .toList();
    }

    SessionEndpoints createSessionEndpoints() {
        return new SessionEndpoints(configuration.venues(), secret);
    }

    /** Returns the strategy ports of the group's other voters. */
    List<InetSocketAddress> listRelayAddresses() {
        return configuration.getGroup(groupId).replicas().stream()
                .filter(replica -> !replica.equals(getReplica()))
                .map(replica -> replica.strategyAddress().toSocketAddress())
                .toList();
    }

    /** Returns the addresses that this gateway may connect to with the cluster's TLS. A FIX or OUCH venue has its own. */
    List<Address> listPeerAddresses() {
        return Stream.of(
                        configuration.listReplicaAddresses(ReplicaConfiguration::replicationAddress),
                        configuration.listReplicaAddresses(ReplicaConfiguration::strategyAddress),
                        configuration.getGroup(groupId).fencedAddresses(),
                        configuration.venues().stream()
                                .filter(venue -> venue.findLinkSettings().isEmpty())
                                .map(VenueConfiguration::address)
                                .toList())
                .flatMap(List::stream)
                .toList();
    }

    List<PeerGroup> listPeerGroups() {
        return configuration.groups().stream()
                .filter(group -> group.id() != groupId)
                .map(group -> new PeerGroup(group.id(), listReplicationAddresses(group.replicas())))
                .toList();
    }

    Credential deriveGroupCredential() {
        return secret.deriveCredential(new Principal(Role.GROUP, groupId, 1));
    }

    /** Returns null unless {@code principal} is another group. */
    @Nullable
    Credential findPeerCredential(Principal principal) {
        return principal.role() == Role.GROUP && principal.id() != groupId ? secret.deriveCredential(principal) : null;
    }

    private static List<InetSocketAddress> listReplicationAddresses(List<ReplicaConfiguration> members) {
        return members.stream()
                .map(replica -> replica.replicationAddress().toSocketAddress())
                .toList();
    }
}
