package com.rakestone.client;

import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.EventOptionsEncoder;
import com.rakestone.protocol.sbe.JournalGenerationEncoder;
import com.rakestone.protocol.sbe.LogonAcceptedDecoder;
import com.rakestone.protocol.sbe.LogonEncoder;
import com.rakestone.protocol.sbe.OrderSelectionEncoder;
import com.rakestone.transport.Connection;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What a client instance carries from one logon in a group to the next, and the Logon message that states it. */
final class SessionIdentity {
    private static final int EVENT_OPTIONS_VERSION = 5;

    private final LogonEncoder encoder = new LogonEncoder();
    private final ClientOptions options;
    private final long instanceId;
    private long instanceNumber;
    private int tradingDay;
    private long lastSequence;
    private long journalGeneration;
    /** From the frame that precedes a LogonAccepted. */
    private long announcedGeneration;

    private boolean needsStateImage;

    /** The cache starts in an earlier trading day, whose remaining executions precede the state image. */
    private boolean isReadingEarlierDay;

    /** The day that follows the earlier one; 0 from a gateway that does not announce it. */
    private int nextTradingDay;

    /** The end of the earlier day, until the next logon is accepted. */
    private @Nullable ResumePoint earlierDayEnd;

    SessionIdentity(ClientOptions options, int groupId, long instanceId) {
        this.options = options;
        this.instanceId = instanceId;
        needsStateImage = !options.resumePoints().containsKey(groupId);
        ResumePoint resumePoint = options.cache()
                .map(cache -> cache.getStartPoint(groupId))
                .orElse(options.resumePoints().getOrDefault(groupId, ResumePoint.START_OF_DAY));
        tradingDay = resumePoint.tradingDay() != 0 || options.isObserver()
                ? resumePoint.tradingDay()
                : findResumedDay(options);
        lastSequence = resumePoint.lastSequence();
        journalGeneration = resumePoint.journalGeneration();
    }

    /** Returns the earliest day of the resume points, or 0. A retry would trade again in a group that is on a later day. */
    private static int findResumedDay(ClientOptions options) {
        return options.resumePoints().values().stream()
                .mapToInt(ResumePoint::tradingDay)
                .filter(day -> day != 0)
                .min()
                .orElse(0);
    }

    /** Appends a Logon to the connection's send buffer. Returns false if it does not fit. */
    boolean offerLogon(Connection connection, long epoch) {
        announcedGeneration = 0;
        nextTradingDay = 0;
        if (journalGeneration != 0) {
            if (connection.getSendSpace() < Frame.HEADER_LENGTH + JournalGenerationEncoder.BLOCK_LENGTH) {
                return false;
            }
            connection.claimMessage(new JournalGenerationEncoder()).journalGeneration(journalGeneration);
        }
        if (hasSelectedOrder()) {
            if (connection.getSendSpace() < Frame.HEADER_LENGTH + OrderSelectionEncoder.BLOCK_LENGTH) {
                return false;
            }
            connection.claimMessage(new OrderSelectionEncoder()).clientOrderId(options.selectedOrderId());
        }
        if (hasEventOptions() && connection.getProtocolVersion() >= EVENT_OPTIONS_VERSION) {
            if (connection.getSendSpace() < Frame.HEADER_LENGTH + EventOptionsEncoder.BLOCK_LENGTH) {
                return false;
            }
            connection
                    .claimMessage(new EventOptionsEncoder())
                    .writeIntervalUs((int) TimeUnit.MICROSECONDS.convert(options.eventWriteInterval()))
                    .namesExecutions((short) (options.namesExecutions() ? 1 : 0));
        }
        int offset = connection.claim(LogonEncoder.TEMPLATE_ID, LogonEncoder.BLOCK_LENGTH);
        if (offset == Connection.BACK_PRESSURED) {
            return false;
        }
        Optional<Duration> gracePeriod = options.cancelOnDisconnectGracePeriod();
        encoder.wrap(connection.getSendBuffer(), offset)
                .epoch(epoch)
                .instanceId(instanceId)
                .instanceNumber(instanceNumber)
                .lastSequence(lastSequence)
                .tradingDay(tradingDay)
                .gracePeriodMs((int) gracePeriod.orElse(Duration.ZERO).toMillis())
                .flags()
                .clear()
                .observer(options.isObserver() || isReadingEarlierDay)
                .manual(options.isManual())
                .yielding(options.isYielding())
                .stateImage(needsStateImage && !isReadingEarlierDay)
                .cache(options.cache().isPresent()
                        || options.hasObservedOrders()
                        || (options.isObserver()
                                && options.namesExecutions()
                                && connection.getProtocolVersion() < EVENT_OPTIONS_VERSION))
                .executionHistory(needsExecutionHistory())
                .cancelOnDisconnect(gracePeriod.isPresent());
        return true;
    }

    void onJournalGeneration(long generation) {
        announcedGeneration = generation;
    }

    void onCurrentTradingDay(int currentDay) {
        nextTradingDay = currentDay == tradingDay ? 0 : currentDay;
    }

    void onLogonAccepted(LogonAcceptedDecoder reply) {
        earlierDayEnd = null;
        journalGeneration = announcedGeneration;
        instanceNumber = reply.instanceNumber();
        tradingDay = reply.tradingDay();
    }

    /** Records that the listener has received an event, or a state image, at {@code sequence}. */
    void advanceSequence(long sequence) {
        lastSequence = sequence;
        needsStateImage = false;
    }

    /** Records that the cache has the executions up to {@code sequence}. */
    void advanceHistory(long sequence) {
        lastSequence = sequence;
    }

    private boolean hasEventOptions() {
        return options.namesExecutions() || !options.eventWriteInterval().isZero();
    }

    boolean hasSelectedOrder() {
        return options.selectedOrderId() != 0;
    }

    boolean needsExecutionHistory() {
        return needsStateImage && options.cache().isPresent();
    }

    /** Returns whether the events that the cache has counted are part of the history of {@code reply}. */
    boolean isInHistory(LogonAcceptedDecoder reply) {
        return lastSequence == 0
                || (lastSequence <= reply.lastSequence()
                        && (isReadingEarlierDay || journalGeneration == announcedGeneration));
    }

    boolean isReadingEarlierDay() {
        return isReadingEarlierDay;
    }

    /**
     * Handles a logout with WRONG_TRADING_DAY, and returns whether the cache needs another logon. A replay ends before
     * {@code logonSequence} if a day roll has deleted its events.
     */
    boolean onDayEnd(boolean wasLogonAccepted, long logonSequence) {
        if (!needsExecutionHistory() || (isReadingEarlierDay && (!wasLogonAccepted || lastSequence < logonSequence))) {
            return false;
        }
        if (isReadingEarlierDay) {
            earlierDayEnd = getResumePoint();
            tradingDay = nextTradingDay;
            lastSequence = 0;
            journalGeneration = 0;
        }
        instanceNumber = 0;
        isReadingEarlierDay = !isReadingEarlierDay;
        return true;
    }

    boolean needsStateImage() {
        return needsStateImage;
    }

    long getInstanceNumber() {
        return instanceNumber;
    }

    long getLastSequence() {
        return lastSequence;
    }

    /** Returns the point after which the cache's next client adds executions. */
    ResumePoint getCachePoint() {
        return earlierDayEnd != null ? earlierDayEnd : getResumePoint();
    }

    ResumePoint getResumePoint() {
        return new ResumePoint(tradingDay, lastSequence, journalGeneration);
    }
}
