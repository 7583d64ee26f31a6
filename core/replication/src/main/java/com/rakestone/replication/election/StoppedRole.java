package com.rakestone.replication.election;

import com.rakestone.protocol.sbe.PositionReplyDecoder;
import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.replication.log.ReplicatedLog;
import com.rakestone.replication.peer.Deadline;
import com.rakestone.replication.peer.Peer;
import com.rakestone.replication.peer.Peers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The last role of a clean shutdown. The replica no longer votes or acknowledges, and syncs what it holds. */
public final class StoppedRole extends RoleState {
    private static final Logger LOG = LoggerFactory.getLogger(StoppedRole.class);

    private final Peers peers;
    private final ReplicatedLog log;
    private final Deadline ticketDeadline;

    /** The peer that has yet to confirm this replica's reboot ticket, if one is due. */
    private @Nullable Peer ticketHolder;

    private long ticketRequestId;
    private boolean isSynced;

    StoppedRole(ElectionContext context, @Nullable Peer ticketHolder) {
        this.ticketHolder = ticketHolder;
        peers = context.peers();
        log = context.log();
        ticketDeadline = new Deadline(context.clock(), context.options().connectionTimeoutNs());
    }

    @Override
    public ReplicaRole getRole() {
        return ReplicaRole.STOPPED;
    }

    @Override
    public void doWork() {
        if (log.journal.isSynced()) {
            log.durableState.markCleanStop();
            isSynced = log.durableState.isEverythingSynced();
        }
        if (ticketHolder != null && ticketRequestId == 0 && isSynced) {
            sendTicket(ticketHolder);
        } else if (ticketRequestId != 0 && ticketDeadline.isExpired()) {
            abandonTicket();
        }
    }

    @Override
    public void onPositionReply(Peer peer, PositionReplyDecoder reply) {
        if (reply.requestId() == ticketRequestId) {
            LOG.info("Replica {} holds the reboot ticket of replica {}", peer.id, peers.getLocalId());
            ticketHolder = null;
        }
    }

    @Override
    public void onDisconnected(Peer peer) {
        if (ticketHolder != null && ticketHolder.id == peer.id) {
            abandonTicket();
        }
    }

    public boolean isComplete() {
        return isSynced && ticketHolder == null;
    }

    /** With its sync marker, the replica could restart and commit without the holder, and the ticket would then vouch for an old disk. */
    private void sendTicket(Peer holder) {
        log.durableState.beginRecovery();
        holder.writer.sendRebootTicket(log.durableState.describeDisk(peers.getLocalId()));
        // The reply shows that the holder has read the ticket.
        ticketRequestId = peers.createRequestId();
        holder.writer.sendPositionRequest(ticketRequestId);
        ticketDeadline.restart();
    }

    private void abandonTicket() {
        if (ticketHolder != null) {
            LOG.warn(
                    "Replica {} has not confirmed the reboot ticket, so the next start may need both peers",
                    ticketHolder.id);
            ticketHolder = null;
        }
    }
}
