package com.rakestone.peer.orders;

import com.rakestone.peer.aeron.Egress;
import com.rakestone.peer.orders.MessageFile.Direction;
import io.aeron.cluster.client.AeronCluster;
import io.aeron.cluster.client.EgressListener;
import io.aeron.logbuffer.Header;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The cluster session of a strategy or a venue. It sends the outbox and records the inbox. Aeron loses ingress and
 * egress when a leader fails, so both directions are sequenced and resent, and a receiver drops all but the next message.
 */
final class ParticipantSession implements EgressListener {
    private static final int MAX_BATCH_SIZE = 32;

    /** A session resumes after this time without a message, which also keeps it from expiring. */
    private static final long RECEIVE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    private final MessageFile inbox;
    private final MessageFile outbox;
    private final RunControl control;
    private final @Nullable Venue venue;
    private final AeronCluster cluster;
    private final UnsafeBuffer sendBuffer = new UnsafeBuffer(ByteBuffer.allocateDirect(Message.LENGTH));
    private final Message message = new Message();
    private final Message resumeMessage = new Message();
    private int sentCount;
    private int confirmedCount;
    private int leaderChangeCount;
    private long resumeTimeNs = Long.MIN_VALUE;

    /** No unsent message has an earlier intended time. */
    private long dueTimeUs = Integer.MIN_VALUE;

    /** {@code venue} is null for a strategy. */
    ParticipantSession(AeronCluster.Context context, Path directory, int participantIndex, @Nullable Venue venue) {
        this.venue = venue;
        inbox = Direction.INBOX.openFile(directory, participantIndex);
        outbox = Direction.OUTBOX.openFile(directory, participantIndex);
        control = RunControl.open(directory);
        resumeMessage.status = Status.RESUME;
        resumeMessage.strategyIndex = participantIndex;
        cluster = AeronCluster.connect(context.egressListener(this));
        control.setLeader(cluster.leaderMemberId(), 0);
    }

    /** Returns the amount of work done. */
    int runCycle(long nowNs) {
        int workCount = Egress.pollBatch(cluster);
        if (nowNs >= resumeTimeNs) {
            if (!offerMessage(resumeMessage)) {
                return workCount;
            }
            resumeTimeNs = nowNs + RECEIVE_TIMEOUT_NS;
            sentCount = confirmedCount;
            dueTimeUs = Integer.MIN_VALUE;
        }
        return workCount + sendDueMessages(nowNs);
    }

    long getDueTimeNs() {
        return sentCount < outbox.getCount()
                ? control.getStartTimeNs() + TimeUnit.MICROSECONDS.toNanos(dueTimeUs)
                : Long.MAX_VALUE;
    }

    boolean hasUnconfirmedMessages() {
        return confirmedCount < sentCount;
    }

    @Override
    public void onMessage(long sessionId, long timestamp, DirectBuffer buffer, int offset, int length, Header header) {
        if (message.decodeFrom(buffer, offset).sequence != inbox.getCount()) {
            return;
        }
        message.receiveTimeNs = System.nanoTime();
        inbox.appendMessage(message);
        confirmedCount = message.receivedCount;
        if (resumeTimeNs != Long.MIN_VALUE) {
            resumeTimeNs = message.receiveTimeNs + RECEIVE_TIMEOUT_NS;
        }
        if (venue != null) {
            message.status = venue.executeRequest(message);
            outbox.appendMessage(message);
        }
    }

    @Override
    public void onNewLeader(long sessionId, long leadershipTermId, int leaderMemberId, String ingressEndpoints) {
        resumeTimeNs = Long.MIN_VALUE;
        if (control.isStarted()) {
            leaderChangeCount++;
        }
        control.setLeader(leaderMemberId, leaderChangeCount);
    }

    private int sendDueMessages(long nowNs) {
        int batchSize = 0;
        while (batchSize < MAX_BATCH_SIZE && getDueTimeNs() <= nowNs) {
            dueTimeUs = outbox.readMessage(sentCount, message).intendedTimeUs;
            message.sequence = sentCount;
            if (getDueTimeNs() > nowNs || !offerMessage(message)) {
                break;
            }
            sentCount++;
            batchSize++;
        }
        return batchSize;
    }

    private boolean offerMessage(Message output) {
        output.receivedCount = inbox.getCount();
        output.encodeTo(sendBuffer, 0);
        return cluster.offer(sendBuffer, 0, Message.LENGTH) > 0;
    }
}
