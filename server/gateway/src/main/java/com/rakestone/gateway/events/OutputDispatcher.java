package com.rakestone.gateway.events;

import com.rakestone.eventstore.EventStore;
import com.rakestone.gateway.pipeline.AdminStageChannel;
import com.rakestone.gateway.pipeline.EventChannel;
import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.VenueDetails;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Applies the state machine's output. An event is stored before a strategy stage receives it or anything after it: the
 * retry filter, a resuming strategy and the end of a trading day all rely on that.
 */
final class OutputDispatcher implements OutputQueue.Handler {
    private final EventChannel eventChannel;
    private final AdminStageChannel adminChannel;
    private final StrategyNotifier notifier;
    private @Nullable EventStore eventStore;
    private @Nullable VenueDetails nextEventDetails;
    private long primaryEpoch;
    private boolean isHistoryInDoubt;

    OutputDispatcher(EventChannel eventChannel, AdminStageChannel adminChannel, StrategyNotifier notifier) {
        this.eventChannel = eventChannel;
        this.adminChannel = adminChannel;
        this.notifier = notifier;
    }

    boolean hasStoreCapacity() {
        return eventStore == null || eventStore.hasCapacity();
    }

    @Override
    public void onEvents(long[] words, int startOffset, int endOffset) {
        int offset = startOffset;
        VenueDetails details = nextEventDetails;
        if (details != null) {
            nextEventDetails = null;
            getEventStore().appendReport(words, offset, details);
            notifier.sendReport(words, offset, details);
            offset += EventRecord.WORD_COUNT;
        }
        getEventStore().appendRecords(words, offset, endOffset);
        notifier.sendEvents(words, offset, endOffset);
    }

    @Override
    public void onVenueDetails(VenueDetails details) {
        nextEventDetails = details;
    }

    @Override
    public void onIndexEntry(int strategyId, long sequence, int orderDay, long orderId) {
        getEventStore().indexEvent(strategyId, sequence, orderDay, orderId);
    }

    @Override
    public void onFrame(long connectionToken, DirectBuffer frame) {
        notifier.sendFrame(connectionToken, frame);
    }

    @Override
    public void onMessage(OutputMessage message) {
        if (message instanceof OutputMessage.DigestDue due) {
            due.listener().accept(getEventStore().getEventHash());
        } else if (message instanceof OutputMessage.BecamePrimary primary) {
            setPrimaryEpoch(primary.epoch());
        } else if (message instanceof OutputMessage.SteppedDown) {
            setPrimaryEpoch(0);
        } else if (message instanceof OutputMessage.HistoryChecked check) {
            isHistoryInDoubt = check.isInDoubt();
        } else if (message instanceof OutputMessage.SnapshotInstalled installed) {
            eventStore = installed.eventStore();
        } else if (message instanceof OutputMessage.SnapshotStarted started) {
            started.capture().complete(getEventStore().capture());
        } else if (message instanceof OutputMessage.DayRetained) {
            getEventStore().retainDay();
        } else if (message instanceof OutputMessage.DayStarted day) {
            getEventStore().startDay(day.tradingDay());
        } else if (message instanceof OutputMessage.ReferenceDataChanged change) {
            eventChannel.referenceData = change.referenceData();
        } else if (message instanceof OutputMessage.LogonAccepted accepted) {
            notifier.sendLogonAccepted(accepted.logon());
        } else if (message instanceof OutputMessage.LoggedOut logout) {
            notifier.sendLogout(logout.connectionToken(), logout.reason(), logout.detail());
        } else if (message instanceof OutputMessage.CommandApplied command && primaryEpoch != 0) {
            adminChannel.commandResults.add(command.result());
            adminChannel.wakeup.run();
        }
        // A new group accepts no logon until its first trading day is journaled.
        boolean acceptsLogons = eventChannel.referenceData.tradingDay() != 0 && !isHistoryInDoubt;
        notifier.setServingEpoch(acceptsLogons ? primaryEpoch : 0, this::getEventStore);
    }

    private void setPrimaryEpoch(long epoch) {
        primaryEpoch = epoch;
        eventChannel.adminEpoch = epoch;
        adminChannel.wakeup.run();
    }

    private EventStore getEventStore() {
        return Objects.requireNonNull(eventStore, "output precedes SnapshotInstalled");
    }
}
