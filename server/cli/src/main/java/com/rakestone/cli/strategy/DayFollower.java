package com.rakestone.cli.strategy;

import com.rakestone.client.ClientListener;
import com.rakestone.client.ClientOptions;
import com.rakestone.client.ClientTerminatedException;
import com.rakestone.client.GatewayClient;
import com.rakestone.client.ResumePoint;
import com.rakestone.client.TerminationReason;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.TradingDays;
import com.rakestone.transport.TransportContext;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Observes one strategy in one group, from the start of a trading day and through the later ones. It has one
 * client at a time, so it takes one of the strategy's observer permits.
 */
final class DayFollower implements AutoCloseable {
    /** Receives the events, and learns of those that the group no longer retains. */
    interface Listener extends ClientListener {
        /** Events from the end of {@code lastDay} up to the start of {@code retainedDay} may be missing. */
        void onMissedDays(int lastDay, int retainedDay);

        /** Precedes the permissions and the events of each day that is current when its reading starts. */
        void onDayStart();
    }

    /** The day that a follower has reached, or 0 for the current one, and the day that was retained at its start. */
    record Position(int tradingDay, int retainedDay) {
        static final Position CURRENT_DAY = new Position(0, 0);
    }

    private static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private enum Step {
        FIND_CURRENT_DAY,
        /** It follows the current day, so that no day with trading can lie between the two unnoticed. */
        FIND_RETAINED_DAY,
        READ_DAY
    }

    private final ClientOptions.Builder options;
    private final int groupId;
    private final Listener listener;
    private final TransportContext context;
    private GatewayClient client;
    private Step step;
    private @Nullable ClientTerminatedException termination;

    // Each is 0 until it is known.
    private int currentDay;
    private int retainedDay;
    private int lastReadDay;

    private boolean isReadingMissedDay;
    private int requestedDay;
    private long terminationTimeNs;
    private String lastRefusal = "";

    DayFollower(
            ClientOptions.Builder options, int groupId, Position start, Listener listener, TransportContext context) {
        this.options = options;
        this.groupId = groupId;
        this.listener = listener;
        this.context = context;
        retainedDay = start.retainedDay();
        step = start.tradingDay() == 0 ? Step.FIND_RETAINED_DAY : Step.READ_DAY;
        client = createClient(start.tradingDay() == 0 ? TradingDays.PREVIOUS : start.tradingDay());
    }

    /** Throws {@link ClientTerminatedException} for any reason but the end of a day. */
    int poll() {
        int workCount = client.poll();
        if (termination != null && isRetryable(termination)) {
            lastRefusal = termination.getMessage() + "; ";
            if (context.clock().nanoTime() - terminationTimeNs >= RETRY_INTERVAL_NS) {
                startStep(step, requestedDay);
            }
            return workCount;
        }
        if (termination != null
                && termination.getReason() != TerminationReason.WRONG_TRADING_DAY
                && !(step == Step.FIND_CURRENT_DAY && isRemoved())) {
            throw termination;
        }
        if (termination != null || (step != Step.READ_DAY && getTradingDay() > 0)) {
            advanceStep(Math.max(0, getTradingDay()));
        }
        return workCount;
    }

    /** Returns whether the events of the current day up to the logon have arrived. */
    boolean isReady() {
        return step == Step.READ_DAY && !isReadingMissedDay && client.isReady();
    }

    /** Returns whether the group does not know the strategy any longer, after the end of a day that was read. */
    boolean isRemoved() {
        return termination != null
                && termination.getReason() == TerminationReason.UNKNOWN_STRATEGY
                && lastReadDay != 0
                && client.getResumePoint(groupId).lastSequence() == 0;
    }

    long getFormerOpeningCount() {
        return client.getFormerOpeningCount(groupId);
    }

    int getTradingDay() {
        return client.getResumePoint(groupId).tradingDay();
    }

    /** Another strategy's follower that starts here misses no day that this one reads. */
    Position getPosition() {
        return new Position(step == Step.READ_DAY ? Math.max(0, getTradingDay()) : lastReadDay, retainedDay);
    }

    String describeStatus() {
        return lastRefusal + client.describeStatus();
    }

    @Override
    public void close() {
        client.close();
    }

    /** Other drop copies hold permits while they search. A new client would repeat the events that were delivered. */
    private boolean isRetryable(ClientTerminatedException cause) {
        return String.valueOf(cause.getMessage()).contains("too many observers")
                && client.getResumePoint(groupId).lastSequence() == 0;
    }

    private void advanceStep(int tradingDay) {
        lastRefusal = "";
        switch (step) {
            case FIND_CURRENT_DAY -> {
                currentDay = tradingDay;
                startStep(Step.FIND_RETAINED_DAY, TradingDays.PREVIOUS);
            }
            case FIND_RETAINED_DAY -> {
                isReadingMissedDay = lastReadDay != 0 && tradingDay != retainedDay && tradingDay != lastReadDay;
                retainedDay = tradingDay;
                if (isReadingMissedDay) {
                    listener.onMissedDays(lastReadDay, retainedDay);
                } else {
                    listener.onDayStart();
                }
                startStep(Step.READ_DAY, isReadingMissedDay ? retainedDay : currentDay);
            }
            case READ_DAY -> {
                lastReadDay = tradingDay;
                startStep(Step.FIND_CURRENT_DAY, 0);
            }
        }
    }

    private void startStep(Step nextStep, int tradingDay) {
        client.close();
        step = nextStep;
        termination = null;
        client = createClient(tradingDay);
    }

    private GatewayClient createClient(int tradingDay) {
        requestedDay = tradingDay;
        ClientListener stepListener = new ClientListener() {
            @Override
            public void onEvent(int eventGroupId, Event event) {
                if (step == Step.READ_DAY) {
                    listener.onEvent(eventGroupId, event);
                }
            }

            @Override
            public void onPermission(int noticeGroupId, int strategyId, String account) {
                listener.onPermission(noticeGroupId, strategyId, account);
            }

            @Override
            public void onTerminated(ClientTerminatedException cause) {
                termination = cause;
                terminationTimeNs = context.clock().nanoTime();
            }
        };
        return new GatewayClient(
                options.resumeFrom(groupId, new ResumePoint(tradingDay, 0)).build(), stepListener, context);
    }
}
