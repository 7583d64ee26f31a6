package com.rakestone.legacy.v4.engine.api;

import com.rakestone.legacy.v4.protocol.VenueDetails;
import com.rakestone.legacy.v4.protocol.sbe.LogoutReason;

/**
 * Everything that the state machine emits. It is called on the engine thread, on every replica, in the middle of an
 * entry: a method must not block, apply an entry or start a snapshot.
 */
public interface EngineOutput {
    /** A strategy event as an {@link EventRecord} at offset 0, with null for no details. Both instances are reused. */
    void onEventRecord(long[] words, VenueDetails details);

    default void onLogonAccepted(AcceptedLogon logon) {}

    /** Refuses or ends a logon. An accepted observer gets this call only if its state image is aborted. */
    default void onLogout(long connectionToken, int strategyId, LogoutReason reason, String detail) {}

    /** Names, sessions, strategies, key generations or the trading day changed, or a snapshot was loaded. */
    void onReferenceDataChanged(ReferenceSnapshot referenceData);

    void onCommandResult(CommandResult result);

    /** An alarm became active. {@link EngineSummary#alarms} lists the active ones. */
    void onAlarm(Alarm alarm);
}
