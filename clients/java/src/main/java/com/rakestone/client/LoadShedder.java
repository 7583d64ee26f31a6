package com.rakestone.client;

import static com.rakestone.protocol.LittleEndian.putLong;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.ShedRunEncoder;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongArrayQueue;
import org.agrona.collections.LongHashSet;

/**
 * Keeps an overloaded strategy's excess orders from being sent. One ShedRun journals the denial of many IDs, and their
 * events are delivered with its outcome, so each denial is final. See journal/overload.md.
 */
final class LoadShedder {
    /** An amendment of an older shed request is sent, and denied by the gateway. */
    private static final int TRACKED_ID_COUNT = 1 << 20;

    /** A run that ends below the highest ID needs a lookup in the gateway, so it is sent only after this delay. */
    private static final long MAX_RUN_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(20);

    /** At least 200 ms of answers, which a client exceeds only if the gateway's denials do not keep up with it. */
    private static final int MAX_UNSHED_WINDOW_COUNT = 16;

    private static final long NO_ID = 0;

    private final PendingRequests requests;

    /** The shed IDs that await a denial, except those that end a run. A cancel's or a replace's ID is negated. */
    private final LongArrayQueue unconfirmedIds = new LongArrayQueue();

    private final LongHashSet unansweredRunIds = new LongHashSet();

    /** Whether each of the IDs up to {@link #lastShedId} was shed, by its low bits. */
    private final BitSet shedIds = new BitSet();

    /** The answer to a run, until it and the answers to the run's other requests are delivered. */
    private final Event runAnswer = new Event();

    private boolean hasRunAnswer;
    private int sendWindow;
    private long firstShedId;
    private long lastShedId;
    private long lastAnsweredRunId;

    /** The end of the run that is not queued yet, with the sign of {@link #unconfirmedIds}. */
    private long openRunId = NO_ID;

    private long lastRunTimeNs;

    LoadShedder(PendingRequests requests) {
        this.requests = requests;
    }

    /** {@code requestCount} is 0 while the strategy is not overloaded. */
    void setSendWindow(int requestCount) {
        sendWindow = requestCount;
    }

    /** Returns the shed requests that have no answer and no slot in the pending requests. */
    int getUnconfirmedCount() {
        return unconfirmedIds.size() + (openRunId == NO_ID ? 0 : 1);
    }

    boolean hasRoomForOrder() {
        return sendWindow == 0 || requests.size() < sendWindow;
    }

    /** Returns whether a further request that cannot be shed would only delay the cancels behind it. */
    boolean needsBackPressure() {
        return sendWindow != 0 && requests.size() / MAX_UNSHED_WINDOW_COUNT >= sendWindow;
    }

    /** A sent cancel could overtake an unanswered run in the gateway's backlog, even after the overload. */
    boolean shedsAmendmentsOf(long targetId) {
        return isShedId(targetId) && (sendWindow != 0 || targetId > lastAnsweredRunId);
    }

    /** Also returns true for an unanswered run's ID that is too old to be tracked. */
    boolean isUnansweredShedId(long clientOrderId) {
        return clientOrderId > lastAnsweredRunId
                && clientOrderId >= firstShedId
                && (isShedId(clientOrderId) || clientOrderId <= lastShedId - TRACKED_ID_COUNT);
    }

    private boolean isShedId(long clientOrderId) {
        return clientOrderId <= lastShedId
                && clientOrderId > Math.max(0, lastShedId - TRACKED_ID_COUNT)
                && shedIds.get(toBitIndex(clientOrderId));
    }

    /** {@code clientOrderId} must be above every earlier ID. The pending requests must have a free slot. */
    void shedRequest(long clientOrderId, boolean isOrder) {
        firstShedId = firstShedId == NO_ID ? clientOrderId : firstShedId;
        for (long id = Math.max(lastShedId, clientOrderId - TRACKED_ID_COUNT) + 1; id < clientOrderId; id++) {
            shedIds.clear(toBitIndex(id));
        }
        shedIds.set(toBitIndex(clientOrderId));
        lastShedId = clientOrderId;
        if (openRunId != NO_ID) {
            unconfirmedIds.addLong(openRunId);
        }
        openRunId = isOrder ? clientOrderId : -clientOrderId;
        if (unansweredRunIds.isEmpty()) {
            queueOpenRun();
        }
    }

    void queueDueRun(long nowNs) {
        if (openRunId == NO_ID || !unansweredRunIds.isEmpty()) {
            lastRunTimeNs = nowNs;
        } else if (nowNs - lastRunTimeNs >= MAX_RUN_DELAY_NS && !requests.isFull(0)) {
            queueOpenRun();
        }
    }

    /** Must precede a retry, which may repeat a shed ID. The pending requests must have a free slot. */
    void queueOpenRun() {
        if (openRunId == NO_ID) {
            return;
        }
        int offset = requests.addRequest(lastShedId, ShedRunEncoder.TEMPLATE_ID, ShedRunEncoder.BLOCK_LENGTH);
        byte[] bytes = requests.getFrameBytes();
        putLong(bytes, offset + ShedRunEncoder.firstClientOrderIdEncodingOffset(), firstShedId);
        bytes[offset + ShedRunEncoder.endsWithOrderEncodingOffset()] = (byte) (openRunId > 0 ? 1 : 0);
        unansweredRunIds.add(lastShedId);
        openRunId = NO_ID;
    }

    /** Returns whether {@code answer} is that of a run. If so, {@link #pollAnswer} returns it. */
    boolean tryHoldAnswer(Event answer) {
        hasRunAnswer = !unansweredRunIds.isEmpty() && unansweredRunIds.remove(answer.clientOrderId);
        if (hasRunAnswer) {
            runAnswer.copyFrom(answer);
            lastAnsweredRunId = Math.max(lastAnsweredRunId, answer.clientOrderId);
        }
        return hasRunAnswer;
    }

    boolean hasRunAnswer() {
        return hasRunAnswer;
    }

    /** Writes the held run's next answer, in the order of IDs, to {@code answer}. Returns false if there is none. */
    boolean pollAnswer(Event answer) {
        if (!hasRunAnswer) {
            return false;
        }
        answer.copyFrom(runAnswer);
        hasRunAnswer = !unconfirmedIds.isEmpty() && Math.abs(unconfirmedIds.peekLong()) < runAnswer.clientOrderId;
        if (hasRunAnswer) {
            long id = unconfirmedIds.pollLong();
            answer.sequence = 0;
            answer.clientOrderId = Math.abs(id);
            // After a restore the run may get ID_CONFLICT, and then so does every lower ID.
            if (answer.type == EventType.DENIED) {
                answer.reason = id > 0 ? Reason.ORDER_TOO_OLD : Reason.UNKNOWN_ORDER;
            }
        }
        return true;
    }

    private static int toBitIndex(long clientOrderId) {
        return (int) clientOrderId & (TRACKED_ID_COUNT - 1);
    }
}
