package com.rakestone.replication.election;

import com.rakestone.protocol.sbe.HandoverRequestDecoder;
import com.rakestone.protocol.sbe.PositionReplyDecoder;
import com.rakestone.protocol.sbe.PreVoteGrantDecoder;
import com.rakestone.protocol.sbe.PreVoteRequestDecoder;
import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.protocol.sbe.VoteGrantDecoder;
import com.rakestone.protocol.sbe.VoteRefusalDecoder;
import com.rakestone.replication.Replica;
import com.rakestone.replication.log.JournalReceiver;
import com.rakestone.replication.peer.Peer;
import com.rakestone.replication.peer.RebootTicket;
import com.rakestone.storage.LogPosition;
import org.jspecify.annotations.Nullable;

/**
 * The behaviour and the data of one role. Every transition creates a new instance, so nothing carries over by accident.
 * A message that a role does not override is ignored in that role.
 */
public abstract class RoleState {
    public abstract ReplicaRole getRole();

    public abstract void doWork();

    /** Returns the epoch that this replica leads, campaigns for or follows, or 0. */
    public long getActiveEpoch() {
        return 0;
    }

    public int getPrimaryId() {
        return Replica.NO_REPLICA;
    }

    /** Returns what the replica waits for, for operators, or an empty string in normal operation. */
    public String describeWait() {
        return "";
    }

    public boolean isHeartbeatEnabled() {
        return true;
    }

    /** Returns whether stopping now would interrupt service or an election. */
    public boolean isNeededByGroup() {
        return false;
    }

    public @Nullable JournalReceiver getReceiver() {
        return null;
    }

    public void onDisconnected(Peer peer) {}

    public void onHeartbeat(Peer peer) {}

    public void onPositionReply(Peer peer, PositionReplyDecoder reply) {}

    public void onRebootTicket(Peer holder, RebootTicket ticket) {}

    public void onPreVoteRequest(Peer peer, PreVoteRequestDecoder request) {}

    public void onPreVoteGrant(Peer peer, PreVoteGrantDecoder grant) {}

    public void onVoteRequest(Peer peer, long epoch, LogPosition candidatePosition) {}

    public void onVoteGrant(Peer peer, VoteGrantDecoder grant) {}

    public void onVoteRefusal(VoteRefusalDecoder refusal) {}

    public void onHandoverRequest(Peer peer, HandoverRequestDecoder request) {}
}
