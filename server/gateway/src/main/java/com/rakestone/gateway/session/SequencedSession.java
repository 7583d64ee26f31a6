package com.rakestone.gateway.session;

import com.rakestone.engine.api.OutboundQueue;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.SessionControlEntryEncoder;
import com.rakestone.protocol.sbe.SessionControlType;
import com.rakestone.transport.IntervalTimer;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * An adapter's end of a session whose message numbers the state machine assigns ({@link FencingModel#SEQUENCE_NUMBER}).
 * The adapter journals each connection event and inbound message here, and writes only the messages that it gets here.
 */
public final class SequencedSession {
    static final int TIMER_INTERVAL_MS = 200;

    private final SessionJournal journal;
    private final SequencedSessionSettings settings;
    private final IntervalTimer timer;
    private final Throttle throttle;
    private final @Nullable ArrivalWindow arrivals;
    private final @Nullable GapFillMerger merger;
    private final ReadMonitor readMonitor;
    private final ResendRequests resendRequests;
    private final SessionControlEntryEncoder controlEntry = new SessionControlEntryEncoder();

    private final ReorderBuffer reorderBuffer = new ReorderBuffer();
    private final LogoutExchange logouts = new LogoutExchange();
    private final NanoClock clock;
    private long servingEpoch;
    private long pauseEndTimeNs;
    private int heartbeatIntervalMs;
    private boolean hasLogonReply;
    private boolean hasRefusal;
    private boolean hasReadExecution;
    private @Nullable OutboundStream stream;

    public SequencedSession(SessionContext context, SessionJournal journal, SequencedSessionSettings settings) {
        this.journal = journal;
        this.settings = settings;
        heartbeatIntervalMs = settings.heartbeatIntervalMs();
        clock = context.transport().clock();
        long nowNs = clock.nanoTime();
        pauseEndTimeNs = nowNs;
        timer = new IntervalTimer(TimeUnit.MILLISECONDS.toNanos(TIMER_INTERVAL_MS), nowNs);
        readMonitor = new ReadMonitor(settings.heartbeatIntervalMs(), TIMER_INTERVAL_MS);
        resendRequests = new ResendRequests(settings.maxResendCount());
        throttle = new Throttle(settings.maxRequestsPerSecond(), nowNs);
        arrivals =
                settings.maxRequestsPerSecond() > 0 ? new ArrivalWindow(settings.maxRequestsPerSecond(), nowNs) : null;
        merger = arrivals != null && settings.maxRequestsPerSecond() <= GapFillMerger.MAX_THROTTLE
                ? new GapFillMerger()
                : null;
    }

    /** The adapter must close its socket too. {@code epoch} is 0 on a standby. */
    public void setServingEpoch(long epoch) {
        servingEpoch = epoch;
        if (arrivals != null) {
            arrivals.recordTakeover(clock.nanoTime());
        }
        pauseEndTimeNs = clock.nanoTime();
        hasRefusal = false;
        stream = null;
        journal.closeOutboundStream();
    }

    /** Drives the state machine's heartbeats and timeouts. Called at each visit, connected or not. */
    public void poll(boolean isVenueClosed, long nowNs) {
        if (isServing() && journal.hasCapacity() && timer.pollTick(nowNs)) {
            updateReadMonitor();
            // A paused input already has the messages of the latest request.
            if (stream != null && hasCapacity() && resendRequests.pollTimeout()) {
                reportRefusal();
                appendControl(SessionControlType.RESEND_DUE, 0);
            }
            if (readMonitor.isProbeDue()) {
                requestTestRequest();
            }
            if (isVenueClosed) {
                appendControl(SessionControlType.CLOSED_TIMER, 0);
            } else {
                appendControl(
                        readMonitor.isSessionDown() ? SessionControlType.SILENT_TIMER : SessionControlType.TIMER, 0);
            }
        }
    }

    /** A TestRequest then arrives through {@link #peekMessage}, if the session is open. */
    public void requestTestRequest() {
        appendControl(SessionControlType.PROBE, 0);
    }

    /** The venue may expect Heartbeats at the interval of its Logon reply, so the shorter one applies. */
    public void setVenueHeartbeatInterval(int seconds) {
        long venueIntervalMs = seconds > 0 ? TimeUnit.SECONDS.toMillis(seconds) : Long.MAX_VALUE;
        heartbeatIntervalMs = (int) Math.min(settings.heartbeatIntervalMs(), venueIntervalMs);
    }

    /** Returns whether the venue has answered nothing for so long that only a new connection can reach it. */
    public boolean isConnectionUnread() {
        return readMonitor.isDisconnectDue();
    }

    /** Returns the time until a timer entry or a throttled request is due on the open connection. */
    public long getPollDelayNs(long nowNs) {
        boolean hasMessage = stream != null && stream.peekMessage() != null;
        return Math.min(timer.getDelayNs(nowNs), hasMessage ? getThrottleDelayNs(nowNs) : Long.MAX_VALUE);
    }

    private long getThrottleDelayNs(long nowNs) {
        return arrivals == null || arrivals.hasRoom(nowNs) ? throttle.getDelayNs(nowNs) : ArrivalWindow.BUCKET_NS;
    }

    public boolean mayConnect() {
        return isServing() && journal.mayConnect() && clock.nanoTime() - pauseEndTimeNs >= 0;
    }

    /** See {@link VenueAdapter#logOut}. The Logout arrives through {@link #peekMessage}. */
    public void logOut(long pauseNs) {
        pauseEndTimeNs = clock.nanoTime() + pauseNs;
        if (stream != null && hasLogonReply) {
            appendControl(SessionControlType.LOGOUT, 0);
            logouts.recordRequest(clock.nanoTime());
        }
    }

    public boolean isLoggingOut(long nowNs) {
        return stream != null && logouts.delaysHandover(nowNs);
    }

    public boolean hasWrittenLogout() {
        return logouts.isWritten();
    }

    /** Starts a connection, whose Logon arrives through {@link #peekMessage}. {@link #mayConnect} must have been true. */
    public void onConnected() {
        long logonNumber = journal.allocateLogonNumber();
        stream = journal.openOutboundStream(servingEpoch, logonNumber, arrivals != null);
        hasLogonReply = false;
        hasReadExecution = false;
        hasRefusal = false;
        reorderBuffer.restartAt(0);
        resendRequests.startNumbering();
        readMonitor.reset();
        logouts.startConnection();
        if (arrivals != null) {
            arrivals.abandonProbe();
        }
        if (merger != null) {
            merger.startConnection();
        }
        journal.appendFeatures(settings.features());
        appendControl(SessionControlType.CONNECT, logonNumber);
        if (!settings.resendsOrders()) {
            appendControl(SessionControlType.NO_RESENDS, 0);
        }
        if (settings.sendsOrderIds()) {
            appendControl(SessionControlType.ORDER_IDS, 0);
        }
        if (settings.isDropCopy()) {
            appendControl(SessionControlType.DROP_COPY, 0);
        }
        if (settings.hasFirmMassCancel()) {
            appendControl(SessionControlType.FIRM_MASS_CANCELS, 0);
        }
        if (settings.hasSessionMassCancel()) {
            appendControl(SessionControlType.SESSION_MASS_CANCELS, 0);
        }
        if (settings.hasSymbolMassCancel()) {
            appendControl(SessionControlType.SYMBOL_MASS_CANCELS, 0);
        }
    }

    /** The venue's port is closed. Only the first refusal of an outage is journaled. */
    public void onConnectionRefused() {
        if (!hasRefusal) {
            hasRefusal = true;
            appendControl(SessionControlType.REFUSED, 0);
        }
    }

    /** Does nothing without a connection. */
    public void onDisconnected() {
        if (stream != null) {
            stream = null;
            journal.closeOutboundStream();
            appendControl(SessionControlType.DISCONNECT, 0);
        }
    }

    /** Returns whether the state machine has ended the connection, and has nothing more to write to it. */
    public boolean mustDisconnect() {
        if (stream == null) {
            return false;
        }
        OutboundQueue.Phase phase = stream.getPhase();
        return phase == OutboundQueue.Phase.DOWN
                || (phase == OutboundQueue.Phase.LOGOUT_SENT
                        && stream.peekMessage() == null
                        && !logouts.awaitsReply(clock.nanoTime()));
    }

    public VenueAdapter.Phase getPhase() {
        return switch (stream == null ? OutboundQueue.Phase.DOWN : stream.getPhase()) {
            case OPEN -> VenueAdapter.Phase.SENDING;
            case RECOVERING -> VenueAdapter.Phase.RECORDING;
            default -> VenueAdapter.Phase.CONNECTING;
        };
    }

    /**
     * Returns the next message to write with the sending time {@code wallClockNs}, or null if there is none or the
     * throttle delays it. A request that must not be sent any more has become a gap fill. {@link #consumeMessage} must follow
     * a result.
     */
    public @Nullable OutboundMessage peekMessage(long nowNs, long wallClockNs) {
        if (stream == null || stream.getPhase() == OutboundQueue.Phase.DOWN) {
            return null;
        }
        if (arrivals != null) {
            arrivals.recordConfirmation(stream.getConfirmedSlot(), nowNs);
        }
        OutboundMessage message = stream.peekMessage();
        if (arrivals != null && message != null && message.getType() == OutboundMessage.Type.LOGON) {
            arrivals.inheritBurst(stream.getBurstCount());
        }
        if (message == null || (arrivals != null && (throttle.pollAllowance(nowNs) <= 0 || !arrivals.hasRoom(nowNs)))) {
            return null;
        }
        convertWithheldRequest(message, wallClockNs);
        if (merger != null) {
            message = Objects.requireNonNullElse(mergeGapFills(merger, stream, wallClockNs), message);
        }
        if (message.getType() == OutboundMessage.Type.RESEND_REQUEST) {
            message.setResendEndNumber(resendRequests.selectEndNumber(message.getArgument(), reorderBuffer));
        }
        message.clampOriginalSendingTime(wallClockNs);
        return message;
    }

    /** Records that the result of {@link #peekMessage} is in the connection's send buffer. */
    public void consumeMessage() {
        OutboundMessage gapFill = merger == null ? null : merger.findGapFill();
        OutboundMessage message = gapFill != null || stream == null ? gapFill : stream.peekMessage();
        if (stream == null || message == null) {
            throw new IllegalStateException("session " + journal.getSessionId() + " has no message to consume");
        }
        if (arrivals != null) {
            if (message.getType() == OutboundMessage.Type.LOGON) {
                arrivals.startNumbering(message.getSequenceNumber(), stream.getConfirmedSlot());
            }
            arrivals.recordWrite(message.getSequenceNumber(), message.getNextSequenceNumber());
            if (message.getType() == OutboundMessage.Type.HEARTBEAT) {
                arrivals.recordHeartbeat();
            } else if (message.getType() == OutboundMessage.Type.TEST_REQUEST
                    && getPhase() == VenueAdapter.Phase.SENDING) {
                arrivals.recordProbe();
            }
            throttle.recordRequests(1);
        }
        if (merger != null && gapFill != null) {
            merger.clear();
        } else {
            removeMessage(stream, message);
        }
    }

    /** Takes the messages that one gap fill can replace out of {@code source}. Returns null if the first is none of them. */
    private @Nullable OutboundMessage mergeGapFills(GapFillMerger target, OutboundStream source, long wallClockNs) {
        for (OutboundMessage message = source.peekMessage(); message != null; message = source.peekMessage()) {
            convertWithheldRequest(message, wallClockNs);
            if (!target.canAddMessage(message, source)) {
                break;
            }
            message.convertToGapFill();
            target.addMessage(message);
            removeMessage(source, message);
        }
        return target.findGapFill();
    }

    private void convertWithheldRequest(OutboundMessage message, long wallClockNs) {
        if (isSentRequest(message) && isWithheld(message, wallClockNs)) {
            message.convertToGapFill();
        }
    }

    private void removeMessage(OutboundStream source, OutboundMessage message) {
        if (isSentRequest(message) || message.getType() == OutboundMessage.Type.TEST_REQUEST) {
            readMonitor.recordRequest();
        } else if (message.getType() == OutboundMessage.Type.LOGOUT) {
            logouts.recordWrite(clock.nanoTime());
        } else if (message.hasRequest()) {
            journal.appendWithheldRequest(RequestRecord.getNumber(message.getWords(), message.getOffset()));
        }
        if (journal.traffic.isSampleDue()
                && message.getType() == OutboundMessage.Type.NEW_ORDER
                && !message.isPossibleDuplicate()) {
            journal.traffic.startSample(
                    RequestRecord.getStrategyId(message.getWords(), message.getOffset()),
                    RequestRecord.getClientOrderId(message.getWords(), message.getOffset()));
        }
        resendRequests.observeOutput(message);
        source.consumeMessage();
    }

    /** The adapter reads no message while this is false. A pause starts after the connection's first execution, so that a logon can complete. */
    public boolean hasCapacity() {
        return journal.hasCapacity() && !(hasReadExecution && journal.isInputPaused());
    }

    /** Returns whether a cancel must not wait until the paused input has been read up to the connection's end. */
    public boolean hasCancelDuringPause() {
        return journal.isInputPaused() && journal.hasUnansweredCancel();
    }

    /** Takes every message of the connection in arrival order, whatever its number. */
    public void appendMessage(InboundMessage message) {
        readMonitor.observeMessage(message);
        journal.traffic.recordMessage(message);
        if (stream != null) {
            if (message.type == InboundType.LOGON && !message.isPossibleDuplicate) {
                // A later Logon restarts the numbers. Unless it has number 1, only the state machine knows the next.
                long restartNumber = message.sequenceNumber == 1 ? 1 : 0;
                reorderBuffer.restartAt(hasLogonReply ? restartNumber : stream.getFirstInboundNumber());
                if (arrivals != null && !hasLogonReply) {
                    arrivals.recordLogonReply(clock.nanoTime());
                }
                hasLogonReply = true;
            } else if (message.type == InboundType.LOGOUT) {
                logouts.recordVenueLogout();
            } else if (message.type == InboundType.RESEND_REQUEST && arrivals != null) {
                arrivals.recordResendRequest(message.argument);
                if (merger != null) {
                    merger.recordResendRequest(message.resendEndNumber);
                }
            }
            hasReadExecution |= message.isExecution();
            resendRequests.observeInput(message);
            reportRefusal();
            // The buffer reveals a skipped number itself, and only once.
            boolean isAboveGap = reorderBuffer.recordMessage(message);
            if (arrivals != null) {
                reportArrivals(arrivals, isAboveGap || message.type == InboundType.RESEND_REQUEST);
            }
            boolean isDeferred =
                    isAboveGap && message.isPossibleDuplicate && !ReorderBuffer.isAppliedAboveGap(message.type);
            if (!isDeferred) {
                journal.appendMessage(message);
            }
        }
    }

    /** Journals again a message that arrived above a gap, if that gap has closed. It precedes any further input. */
    public boolean tryRepeatMessage() {
        InboundMessage message = stream == null ? null : reorderBuffer.pollMessage();
        if (message != null) {
            journal.appendMessage(message);
        } else if (stream != null && resendRequests.pollCompletion(reorderBuffer.getResentEndNumber())) {
            appendControl(SessionControlType.RESEND_DUE, 0);
        }
        return message != null;
    }

    private void reportArrivals(ArrivalWindow window, boolean hasGap) {
        long burstCount = window.pollBurstCount(clock.nanoTime());
        if (burstCount > 0) {
            appendControl(SessionControlType.BURST, burstCount);
        }
        if (hasGap) {
            window.abandonProbe();
        }
    }

    private void reportRefusal() {
        if (resendRequests.pollRefusal()) {
            appendControl(SessionControlType.RESEND_REFUSED, 0);
        }
    }

    /** Paused input is no silence. The other phases have their own timeouts. */
    private void updateReadMonitor() {
        if (getPhase() == VenueAdapter.Phase.SENDING && hasCapacity()) {
            readMonitor.recordTick();
        } else {
            readMonitor.reset();
        }
    }

    private boolean isServing() {
        return servingEpoch != 0;
    }

    private static boolean isSentRequest(OutboundMessage message) {
        return message.hasRequest() && message.getType() != OutboundMessage.Type.GAP_FILL;
    }

    private boolean isWithheld(OutboundMessage message, long wallClockNs) {
        return RequestRecord.isWithheld(message.getWords(), message.getOffset(), wallClockNs)
                || (message.isPossibleDuplicate()
                        && !settings.resendsOrders()
                        && (message.getType() == OutboundMessage.Type.NEW_ORDER
                                || message.getType() == OutboundMessage.Type.REPLACE));
    }

    private void appendControl(SessionControlType type, long logonNumber) {
        journal.claimEntry(controlEntry)
                .logonNumber(logonNumber)
                .heartbeatIntervalMs(heartbeatIntervalMs)
                .reportTimeoutMs(settings.reportTimeoutMs())
                .maxRequestsPerSecond(settings.maxRequestsPerSecond())
                .sessionId(journal.getSessionId())
                .type(type)
                .resetPolicy(settings.resetPolicy());
    }
}
