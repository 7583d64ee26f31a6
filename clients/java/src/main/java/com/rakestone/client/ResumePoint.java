package com.rakestone.client;

import com.rakestone.protocol.TradingDays;

/**
 * A position in one group's event sequence. A client that starts from it receives the events after it.
 *
 * @param tradingDay YYYYMMDD, 0 for the current day, or {@link TradingDays#PREVIOUS}
 * @param lastSequence the sequence of the last event already processed; 0 for none
 * @param journalGeneration changes when the group is restored from a backup; 0 before that, or if it is unknown
 */
public record ResumePoint(int tradingDay, long lastSequence, long journalGeneration) {
    public static final ResumePoint START_OF_DAY = new ResumePoint(0, 0);

    public ResumePoint {
        if (tradingDay < TradingDays.PREVIOUS || lastSequence < 0) {
            throw new IllegalArgumentException("tradingDay " + tradingDay + " must be at least -1, and lastSequence "
                    + lastSequence + " must not be negative");
        }
    }

    /** A group refuses such a point on the trading day of its restore, unless {@code lastSequence} is 0. */
    public ResumePoint(int tradingDay, long lastSequence) {
        this(tradingDay, lastSequence, 0);
    }
}
