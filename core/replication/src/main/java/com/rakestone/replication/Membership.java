package com.rakestone.replication;

import com.rakestone.protocol.sbe.Role;
import com.rakestone.replication.peer.FrameDecoders;
import com.rakestone.transport.ClusterSecret;
import com.rakestone.transport.Credential;
import com.rakestone.transport.Principal;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * A replica's identity and the addresses of its group. Of two replicas, the one with the higher ID connects.
 *
 * @param replicaAddresses the replication addresses of all three replicas as this one reaches them, by replica ID
 */
public record Membership(
        ClusterSecret secret,
        int groupId,
        int replicaId,
        InetSocketAddress listenAddress,
        List<InetSocketAddress> replicaAddresses) {
    public static final int REPLICA_COUNT = 3;

    /** The highest epoch of a venue that leaves room for later elections within the range of the wire format. */
    public static final long MAX_VENUE_EPOCH = FrameDecoders.FIELD_LIMIT / 2;

    private static final int KEY_GENERATION = 1;

    public Membership {
        if (replicaId < 0 || replicaId >= REPLICA_COUNT || replicaAddresses.size() != REPLICA_COUNT) {
            throw new IllegalArgumentException("Expected a replicaId of 0 to 2 and 3 replicaAddresses, got %d and %s"
                    .formatted(replicaId, replicaAddresses));
        }
        replicaAddresses = List.copyOf(replicaAddresses);
    }

    /** Returns the ID of the only replica that can lead {@code epoch}. */
    public static int getEpochOwner(long epoch) {
        return (int) (epoch % REPLICA_COUNT);
    }

    /** The principal includes the group, so the transport handshake refuses a replica of another group. */
    public Credential deriveCredential(int memberId) {
        return secret.deriveCredential(new Principal(Role.REPLICA, groupId * REPLICA_COUNT + memberId, KEY_GENERATION));
    }
}
