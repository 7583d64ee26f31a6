package com.rakestone.gateway.events;

import com.rakestone.engine.api.AcceptedLogon;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.eventstore.EventStore;
import com.rakestone.eventstore.EventStoreCapture;
import com.rakestone.protocol.sbe.LogoutReason;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** A message from the engine stage that takes effect after every earlier event is stored, and before any later one. */
public sealed interface OutputMessage {
    /** This replica leads {@code epoch} and has applied its EpochStarted entry. */
    record BecamePrimary(long epoch) implements OutputMessage {}

    record SteppedDown() implements OutputMessage {}

    /** While {@code isInDoubt}, no strategy may log on, because the journal may be an old copy. */
    record HistoryChecked(boolean isInDoubt) implements OutputMessage {}

    /** The state was loaded, and the events that follow belong in {@code eventStore}. */
    record SnapshotInstalled(EventStore eventStore) implements OutputMessage {}

    /** The engine stage has started a snapshot, and takes ownership of {@code capture}. */
    record SnapshotStarted(CompletableFuture<EventStoreCapture> capture) implements OutputMessage {}

    /** {@code listener} receives the hash of the events so far. */
    record DigestDue(LongConsumer listener) implements OutputMessage {}

    record DayRetained() implements OutputMessage {}

    record DayStarted(int tradingDay) implements OutputMessage {}

    record ReferenceDataChanged(ReferenceSnapshot referenceData) implements OutputMessage {}

    record LogonAccepted(AcceptedLogon logon) implements OutputMessage {}

    record LoggedOut(long connectionToken, LogoutReason reason, String detail) implements OutputMessage {}

    record CommandApplied(CommandResult result) implements OutputMessage {}
}
