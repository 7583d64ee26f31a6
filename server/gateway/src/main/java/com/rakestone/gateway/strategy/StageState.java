package com.rakestone.gateway.strategy;

import com.rakestone.gateway.pipeline.Notification;
import com.rakestone.gateway.pipeline.RoleChange;
import com.rakestone.gateway.pipeline.StrategyChannel;
import com.rakestone.protocol.sbe.RoleAnnouncementEncoder;
import com.rakestone.transport.DeadlineQueue;
import com.rakestone.transport.ReadyQueue;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/** What the sessions of one strategy stage share. It changes only between their duty cycles. */
final class StageState {
    final StrategyContext context;
    final StrategyChannel channel;
    final RequestJournal journal;
    final LogonOrder logonOrder = new LogonOrder();
    final NanoClock clock;
    final InFlightLimit inFlightLimit;
    final BlockPool backlogPool;
    final long maxOrderAgeNs;
    final RoleAnnouncementEncoder announcementEncoder = new RoleAnnouncementEncoder();

    /** The request that a session is handling. */
    final Request request = new Request();

    final ObserverPermits observerPermits = new ObserverPermits();
    final PermissionIndex permissionIndex = new PermissionIndex();

    /** The sessions whose socket has become readable. */
    final ReadyQueue<StrategySession> inputQueue = new ReadyQueue<>();

    /** The sessions with input or requests left after a visit. One visit for each round of all others would starve a busy one. */
    final ReadyQueue<StrategySession> backlogQueue = new ReadyQueue<>();

    /** The sessions that may have something to write. */
    final ReadyQueue<StrategySession> sendQueue = new ReadyQueue<>();

    /** For the sessions whose next write waits. */
    final DeadlineQueue sendDeadlines = new DeadlineQueue();

    /** The start of the current duty cycle. */
    long cycleTimeNs;

    /** The start of the last duty cycle that has read every session in {@link #inputQueue}. */
    long completeReceiveTimeNs;

    /** The epoch in which logons are accepted, or 0. */
    long servingEpoch;

    /** Set while {@link #servingEpoch} is not 0. */
    @Nullable
    HistoryAccess history;

    /** How many more requests the logons together may allocate beyond {@link RetryFilter#RESERVED_QUEUE_CAPACITY}. */
    int spareQueueCapacity;

    long roleChangeTimeNs;

    /** Of all logons. See {@link AdmissionWindow}. */
    int inFlightDenialCount;

    int inFlightTradeCount;

    final int maxInFlightDenials;

    /** The highest age at which a request was admitted since the last tick. */
    long maxAdmittedAgeNs;

    /** See {@link Heartbeats}. */
    int heartbeatExtensionTickCount;

    private int logonSerial;

    StageState(StrategyContext context, StrategyChannel channel, NanoClock clock, AdmissionOptions options) {
        this.clock = clock;
        this.context = context;
        this.channel = channel;
        completeReceiveTimeNs = clock.nanoTime();
        inFlightLimit = new InFlightLimit(options.maxInFlightRequests(), clock.nanoTime());
        backlogPool = new BlockPool(options.getBacklogBytes());
        spareQueueCapacity = options.getMaxQueuedLookups();
        maxInFlightDenials = options.getMaxInFlightDenials();
        maxOrderAgeNs = options.maxOrderAge().isZero()
                ? Long.MAX_VALUE
                : options.maxOrderAge().toNanos();
        channel.maxOrderAgeNs = maxOrderAgeNs;
        journal = new RequestJournal(context.referenceData(), channel.entries);
    }

    boolean isEpochYoungerThanMaxOrderAge() {
        return cycleTimeNs - roleChangeTimeNs < maxOrderAgeNs;
    }

    void applyRoleChange(RoleChange change) {
        if (change instanceof RoleChange.BecamePrimary primary) {
            servingEpoch = primary.epoch();
            history = new HistoryAccess(primary.eventStore(), context.historyTasks(), channel.wakeup);
        } else {
            servingEpoch = 0;
            history = null;
        }
        channel.entries.setEpoch(servingEpoch);
    }

    long createLogonToken(int strategyId) {
        logonSerial = logonSerial == Integer.MAX_VALUE ? 1 : logonSerial + 1;
        return Notification.createToken(strategyId, logonSerial);
    }
}
