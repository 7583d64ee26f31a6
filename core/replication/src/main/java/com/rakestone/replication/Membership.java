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
 * @param replicaAddresses the replication addresses of the voters and then the learners, as this member reaches them, by replica ID
 * @param quorum that of all listed replicas. Of five, the member table may give only the first three or four a vote.
 * @param fencedAddresses the replication addresses of a site that the group has left
 */
public record Membership(
        ClusterSecret secret,
        int groupId,
        int replicaId,
        InetSocketAddress listenAddress,
        List<InetSocketAddress> replicaAddresses,
        Quorum quorum,
        List<InetSocketAddress> fencedAddresses) {

    /** The highest epoch of a venue that leaves room for later elections within the range of the wire format. */
    public static final long MAX_VENUE_EPOCH = FrameDecoders.FIELD_LIMIT / 2;

    private static final int KEY_GENERATION = 1;

    /** Replicas 0 to 2 keep the key IDs that they had when every group had three members. */
    private static final int FIRST_RANGE_MEMBER_COUNT = 3;

    /** Above the first range of every group, whose ID has 16 bits. */
    private static final int SECOND_RANGE_KEY_ID = 1 << 20;

    public Membership {
        int memberCount = replicaAddresses.size();
        if (replicaId < 0
                || replicaId >= memberCount
                || memberCount < quorum.voterCount()
                || memberCount > Quorum.MAX_MEMBER_COUNT) {
            throw new IllegalArgumentException(
                    "Expected %d to %d replicaAddresses and a replicaId among them, got %s and %d"
                            .formatted(quorum.voterCount(), Quorum.MAX_MEMBER_COUNT, replicaAddresses, replicaId));
        }
        replicaAddresses = List.copyOf(replicaAddresses);
        fencedAddresses = List.copyOf(fencedAddresses);
    }

    public boolean hasLearners() {
        return replicaAddresses.size() > quorum.voterCount();
    }

    public boolean isLearner() {
        return !quorum.isVoter(replicaId);
    }

    /** The principal includes the group, so the transport handshake refuses a replica of another group. */
    public Credential deriveCredential(int memberId) {
        int keyId = memberId < FIRST_RANGE_MEMBER_COUNT
                ? groupId * FIRST_RANGE_MEMBER_COUNT + memberId
                : SECOND_RANGE_KEY_ID + groupId * Quorum.MAX_MEMBER_COUNT + memberId;
        return secret.deriveCredential(new Principal(Role.REPLICA, keyId, KEY_GENERATION));
    }

    /** Its key ID is the unused one of replica 0 in the second range. */
    public Credential deriveFenceCredential() {
        return secret.deriveCredential(
                new Principal(Role.REPLICA, SECOND_RANGE_KEY_ID + groupId * Quorum.MAX_MEMBER_COUNT, KEY_GENERATION));
    }
}
