package com.rakestone.gateway.strategy;

import com.rakestone.eventstore.EventStore;
import com.rakestone.gateway.pipeline.Notification;
import com.rakestone.gateway.pipeline.Pipeline;
import com.rakestone.gateway.pipeline.StrategyChannel;
import com.rakestone.protocol.sbe.RoleAnnouncementEncoder;
import java.time.Duration;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/** What the sessions of one strategy stage share. It changes only between their duty cycles. */
final class StageState {
    final Pipeline pipeline;
    final StrategyChannel channel;
    final RequestJournal journal;
    final NanoClock clock;
    final InFlightLimit inFlightLimit;
    final long maxOrderAgeNs;
    final RoleAnnouncementEncoder announcementEncoder = new RoleAnnouncementEncoder();

    /** The request that a session is handling. */
    final Request request = new Request();

    final ObserverPermits observerPermits = new ObserverPermits();

    /** The start of the current duty cycle. */
    long cycleTimeNs;

    /** The epoch in which logons are accepted, or 0. */
    long servingEpoch;

    /** Set while {@link #servingEpoch} is not 0. */
    @Nullable
    HistoryAccess history;

    /** How many more requests the logons together may allocate beyond {@link RetryFilter#RESERVED_QUEUE_CAPACITY}. */
    int spareQueueCapacity = 8192;

    private int logonSerial;

    StageState(
            Pipeline pipeline,
            StrategyChannel channel,
            NanoClock clock,
            InFlightLimit inFlightLimit,
            Duration maxOrderAge) {
        this.clock = clock;
        this.pipeline = pipeline;
        this.channel = channel;
        this.inFlightLimit = inFlightLimit;
        maxOrderAgeNs = maxOrderAge.isZero() ? Long.MAX_VALUE : maxOrderAge.toNanos();
        journal = new RequestJournal(pipeline, channel.entries);
    }

    /** Follows the engine stage's serving epoch. Returns whether it changed. */
    boolean updateServingEpoch() {
        // A new group accepts no logon until its first trading day is journaled.
        long engineEpoch = pipeline.servingEpoch;
        long epoch = pipeline.referenceData.tradingDay() == 0 || pipeline.isHistoryInDoubt ? 0 : engineEpoch;
        if (epoch == servingEpoch) {
            return false;
        }
        EventStore eventStore = pipeline.eventStore;
        history = epoch == 0 || eventStore == null
                ? null
                : new HistoryAccess(eventStore, pipeline.historyTasks, channel.wakeup);
        servingEpoch = history == null ? 0 : epoch;
        channel.entries.setEpoch(servingEpoch);

        return true;
    }

    long createLogonToken(int strategyId) {
        logonSerial = logonSerial == Integer.MAX_VALUE ? 1 : logonSerial + 1;
        return Notification.createToken(strategyId, logonSerial);
    }
}
