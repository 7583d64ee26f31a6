package com.rakestone.gateway.adapters.ouch;

import com.rakestone.gateway.session.ArrivalWindow;
import com.rakestone.gateway.session.Throttle;
import org.jspecify.annotations.Nullable;

/**
 * Paces a session's messages to its throttle, and bounds their arrivals in any second. A late cancel or replace gets no
 * answer, so counting the answers only gives a lower bound of what the venue has read. A sampled new order corrects it.
 */
final class MessagePacer {
    private final Throttle throttle;
    private final @Nullable ArrivalWindow arrivals;
    private long writtenCount;
    private long confirmedCount;

    /** 0 while no sample is unanswered. */
    private long sampledUserRefNum;

    private long sampledCount;

    MessagePacer(int maxMessagesPerSecond, long nowNs) {
        throttle = new Throttle(maxMessagesPerSecond, nowNs);
        arrivals = maxMessagesPerSecond > 0 ? new ArrivalWindow(maxMessagesPerSecond, nowNs) : null;
    }

    void recordTakeover(long nowNs) {
        if (arrivals != null) {
            arrivals.recordTakeover(nowNs);
        }
    }

    /** The earlier connections' unanswered messages count until the venue answers one of this connection. */
    void startConnection() {
        sampledUserRefNum = 0;
        confirmedCount = writtenCount;
        if (arrivals != null) {
            arrivals.startNumbering(writtenCount + 1, writtenCount);
        }
    }

    boolean mayWrite(long nowNs) {
        return arrivals == null || (throttle.pollAllowance(nowNs) > 0 && arrivals.hasRoom(nowNs));
    }

    long getDelayNs(long nowNs) {
        return arrivals == null ? 0 : arrivals.hasRoom(nowNs) ? throttle.getDelayNs(nowNs) : ArrivalWindow.BUCKET_NS;
    }

    /** {@code orderUserRefNum} is that of a new or void order, and otherwise 0. */
    void recordWrite(long orderUserRefNum) {
        if (arrivals == null) {
            return;
        }
        throttle.recordRequests(1);
        writtenCount++;
        arrivals.recordWrite(writtenCount, writtenCount + 1);
        if (sampledUserRefNum == 0) {
            sampledUserRefNum = orderUserRefNum;
            sampledCount = writtenCount;
        }
    }

    /** {@code consumedUserRefNum} is 0 for an answer to a cancel or a query. */
    void recordAnswer(long consumedUserRefNum, long nowNs) {
        if (arrivals == null) {
            return;
        }
        confirmedCount = Math.min(writtenCount, confirmedCount + 1);
        if (sampledUserRefNum != 0 && consumedUserRefNum >= sampledUserRefNum) {
            sampledUserRefNum = 0;
            confirmedCount = Math.max(confirmedCount, sampledCount);
        }
        arrivals.recordConfirmation(confirmedCount, nowNs);
    }
}
