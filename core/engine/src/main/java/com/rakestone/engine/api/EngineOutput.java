package com.rakestone.engine.api;

import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.RecordBuffer;
import com.rakestone.protocol.VenueDetails;
import com.rakestone.protocol.sbe.LogoutReason;
import org.agrona.DirectBuffer;

/**
 * Everything that the state machine emits. It is called on the engine thread, on every replica, in the middle of an
 * entry: a method must not block, apply an entry or start a snapshot.
 */
public interface EngineOutput {
    /** Returns the buffer to which each strategy event is appended as an {@link EventRecord}. Called once. */
    default RecordBuffer getEventRecords() {
        return new RecordBuffer(EventRecord.WORD_COUNT);
    }

    /** The next record of {@link #getEventRecords} has these details. The instance is reused. */
    default void onVenueDetails(VenueDetails details) {}

    /** If the logon requested a state image, {@link ImageSource} produces it. */
    void onLogonAccepted(AcceptedLogon logon);

    /** One complete ImageOrder, ImagePosition or ImageEnd frame, header included. The buffer is reused. */
    void onImageFrame(long connectionToken, DirectBuffer buffer, int frameOffset, int frameLength);

    /** One complete HaltNotice, LimitsNotice, ScopeLimitNotice, WallClockOffset or RiskStatusEnd frame at offset 0. The buffer is reused. */
    default void onRiskNotice(long connectionToken, DirectBuffer frame, int frameLength) {}

    /** Refuses or ends a logon. An accepted observer gets this call only if its state image is aborted. */
    void onLogout(long connectionToken, int strategyId, LogoutReason reason, String detail);

    /** The connection with this epoch and logon number may send the requests above {@code lastRequestNumber}. */
    void onSessionReconciled(int sessionId, long epoch, long logonNumber, long lastRequestNumber);

    /** Names, sessions, strategies, key generations or the trading day changed, or a snapshot was loaded. */
    void onReferenceDataChanged(ReferenceSnapshot referenceData);

    void onCommandResult(CommandResult result);

    /** An operator requested a snapshot. Start it at the end of the current batch. */
    void onSnapshotRequested();

    /** An alarm became active. {@link EngineSummary#alarms} lists the active ones. */
    void onAlarm(Alarm alarm);
}
