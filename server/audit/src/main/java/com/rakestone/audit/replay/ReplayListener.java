package com.rakestone.audit.replay;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.VenueReport;
import org.agrona.DirectBuffer;

/** Receives the entries of the selected trading days, and the engine's output for them. */
public interface ReplayListener {
    /** Called before the engine applies the entry. */
    void onEntry(DirectBuffer buffer, int frameOffset);

    /** Called before the engine applies each report of an entry. {@code report} is reused. */
    void onReport(VenueReport report);

    /** Called while the engine applies an entry. {@code event} is reused. */
    default void onEvent(int strategyId, Event event) {}

    default void onCommandResult(CommandResult result) {}

    void onAlarm(Alarm alarm);

    /** Returns whether this listener also receives the replayed days that are not selected. */
    default boolean receivesOtherDays() {
        return false;
    }

    /** Called when another day opens, while {@link Replay#getTradingDay} still returns the day that ends. */
    default void onDayEnded() {}

    /** Returns whether the replay must continue to the journal's end. Called once, when the selected day is over. */
    default boolean needsLaterDays() {
        return false;
    }
}
