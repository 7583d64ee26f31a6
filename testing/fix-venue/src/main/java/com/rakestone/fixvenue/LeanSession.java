package com.rakestone.fixvenue;

import static com.rakestone.fixvenue.MessageTypes.BUSINESS_REJECT;
import static com.rakestone.fixvenue.MessageTypes.HEARTBEAT;
import static com.rakestone.fixvenue.MessageTypes.LOGON;
import static com.rakestone.fixvenue.MessageTypes.LOGOUT;
import static com.rakestone.fixvenue.MessageTypes.REJECT;
import static com.rakestone.fixvenue.MessageTypes.RESEND_REQUEST;
import static com.rakestone.fixvenue.MessageTypes.SEQUENCE_RESET;
import static com.rakestone.fixvenue.MessageTypes.TEST_REQUEST;

import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.EpochClock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.FieldException;
import quickfix.FieldNotFound;
import quickfix.IncorrectDataFormat;
import quickfix.IncorrectTagValue;
import quickfix.SessionID;
import quickfix.UnsupportedMessageType;
import quickfix.field.BeginSeqNo;
import quickfix.field.EncryptMethod;
import quickfix.field.EndSeqNo;
import quickfix.field.GapFillFlag;
import quickfix.field.HeartBtInt;
import quickfix.field.MsgSeqNum;
import quickfix.field.NewSeqNo;
import quickfix.field.OrigSendingTime;
import quickfix.field.PossDupFlag;
import quickfix.field.ResetSeqNumFlag;
import quickfix.field.SendingTime;
import quickfix.field.SessionRejectReason;
import quickfix.field.TestReqID;
import quickfix.field.Text;

/** The session rules of the lean acceptor: those of QuickFIX/J 2.3.1 with its default settings, in the same order. */
final class LeanSession {
    private static final Logger LOG = LoggerFactory.getLogger(LeanSession.class);
    private static final long MAX_LATENCY_SECONDS = 120;
    private static final long LOGOUT_TIMEOUT_MS = 2000;
    private static final double TEST_REQUEST_INTERVAL_COUNT = 1.5;
    private static final double TIMEOUT_INTERVAL_COUNT = 2.4;
    private static final long HEARTBEAT_LEEWAY_MS = 10;

    final int id;
    final SessionID fixId;
    final SessionOutput output;
    final InboundSequence inbound = new InboundSequence();

    private final RejectEncoder rejectEncoder;
    private final LeanMarket market;
    private final EpochClock clock;
    private @Nullable LeanConnection connection;
    private boolean isLoggedOn;
    private boolean isLogoutSent;
    private long heartbeatIntervalMs;
    private long lastReceivedTimeMs;
    private int testRequestCount;

    LeanSession(int id, SessionID fixId, SessionOutput output, LeanMarket market, EpochClock clock) {
        this.id = id;
        this.fixId = fixId;
        this.output = output;
        this.market = market;
        this.clock = clock;
        rejectEncoder = new RejectEncoder(fixId.getBeginString());
    }

    boolean isConnected() {
        return connection != null;
    }

    /** Disconnects again unless {@code logon} is accepted. */
    void connect(LeanConnection newConnection, InboundMessage logon) {
        market.processBatch();
        connection = newConnection;
        output.setConnection(newConnection);
        receiveMessage(logon);
        if (!isLoggedOn) {
            disconnect("the Logon was ignored");
        }
    }

    void disconnect(String reason) {
        if (connection == null) {
            return;
        }
        market.processBatch();
        LOG.info("{} is disconnected: {}", fixId, reason);
        connection.closeAfterFlush();
        connection = null;
        output.setConnection(null);
        inbound.discardGap();
        isLogoutSent = false;
        if (isLoggedOn) {
            isLoggedOn = false;
            market.onLogout(this);
        }
    }

    /** Begins an orderly end of the logon. */
    void requestLogout() {
        if (isLoggedOn) {
            sendLogout("");
        }
    }

    /** Reuses {@code message} for the queued messages that can follow it. */
    void receiveMessage(InboundMessage message) {
        if (isInSequence(message) && market.tryAddToBatch(this, message)) {
            recordActivity();
            inbound.advance();
            return;
        }
        market.processBatch();
        if (processMessage(message)) {
            processQueuedMessages(message);
            checkTimeouts();
        }
    }

    /** Returns whether {@code message} passes every check of {@link #processMessage}, and no gap is open. */
    private boolean isInSequence(InboundMessage message) {
        return message.isPlain()
                && message.hasExpectedVersion()
                && inbound.isNextWithoutGap(message.getInteger(MsgSeqNum.FIELD))
                && !message.hasField(PossDupFlag.FIELD)
                && hasAccurateTime(message)
                && output.isAddressedByPeer(message);
    }

    private void processQueuedMessages(InboundMessage message) {
        for (byte[] queued = inbound.pollMessage(); queued != null; queued = inbound.pollMessage()) {
            message.tryWrap(queued, 0, queued.length - FieldIndex.PADDING);
            if (message.getType() == LOGON || message.getType() == RESEND_REQUEST) {
                // These took effect on arrival.
                inbound.advance();
            } else {
                processMessage(message);
            }
        }
    }

    void checkTimeouts() {
        if (!isLoggedOn) {
            return;
        }
        if (isLogoutSent && clock.time() - output.getLastSentTimeMs() >= LOGOUT_TIMEOUT_MS) {
            disconnect("no answer to the Logout within " + LOGOUT_TIMEOUT_MS + " ms");
        }
        // After that disconnect, QuickFIX/J still uses a number for a due Heartbeat.
        if (heartbeatIntervalMs > 0 && isSilentFor(TIMEOUT_INTERVAL_COUNT)) {
            disconnect("no message for " + (clock.time() - lastReceivedTimeMs) + " ms");
        } else if (heartbeatIntervalMs > 0) {
            sendDueHeartbeat();
        }
    }

    private void sendDueHeartbeat() {
        if (isSilentFor(TEST_REQUEST_INTERVAL_COUNT * (testRequestCount + 1))) {
            testRequestCount++;
            output.beginBody().putString(TestReqID.FIELD, "TEST");
            output.sendSessionMessage(TEST_REQUEST);
        } else if (testRequestCount == 0
                && clock.time() - output.getLastSentTimeMs() + HEARTBEAT_LEEWAY_MS > heartbeatIntervalMs) {
            output.beginBody();
            output.sendSessionMessage(HEARTBEAT);
        }
    }

    private boolean isSilentFor(double intervalCount) {
        return clock.time() - lastReceivedTimeMs >= intervalCount * heartbeatIntervalMs;
    }

    /** Returns whether the queued messages and the timeouts are checked next. */
    private boolean processMessage(InboundMessage message) {
        if (!message.hasField(MsgSeqNum.FIELD)) {
            logOutAndDisconnect("Received message without MsgSeqNum");
        } else if (!message.hasExpectedVersion()) {
            inbound.advance();
            logOutAndDisconnect("Incorrect BeginString: Message version '" + message.getVersion()
                    + "' does not match the session version '" + fixId.getBeginString() + "'");
        } else {
            try {
                return validateAndDispatch(message);
            } catch (FieldException unanswerable) {
                LOG.warn("{} ignores a message with MsgSeqNum '{}'", fixId, message.getString(MsgSeqNum.FIELD));
            }
        }
        return false;
    }

    private boolean validateAndDispatch(InboundMessage message) {
        try {
            if (message.getType() == LOGON
                    && message.hasField(HeartBtInt.FIELD)
                    && message.getInteger(HeartBtInt.FIELD) < 0) {
                refuseLogon(message, "HeartBtInt must not be negative");
                return true;
            }
            message.validate();
            int sequence = message.getInteger(MsgSeqNum.FIELD);
            if (!verifyMessage(message, sequence)) {
                return MessageTypes.isSessionType(message.getType());
            }
            dispatchMessage(message, sequence);
        } catch (FieldException error) {
            rejectMessage(message, error.getSessionRejectReason(), error.getField(), error);
        } catch (IncorrectTagValue error) {
            rejectMessage(message, error.getSessionRejectReason(), error.getField(), error);
        } catch (IncorrectDataFormat error) {
            rejectMessage(message, error.getSessionRejectReason(), error.getField(), error);
        } catch (FieldNotFound error) {
            sendBusinessReject(message, error.field);
        } catch (UnsupportedMessageType error) {
            sendBusinessReject(message, 0);
        }
        return true;
    }

    private boolean verifyMessage(InboundMessage message, int sequence) {
        char type = message.getType();
        boolean ignoresSequence = type == LOGOUT || (type == SEQUENCE_RESET && !message.hasFlag(GapFillFlag.FIELD));
        boolean mayBeHigher = ignoresSequence || type == LOGON || type == RESEND_REQUEST || type == REJECT;
        return (type != LOGON || prepareLogon(message))
                && verifyHeader(message)
                && verifySequence(message, sequence, mayBeHigher, ignoresSequence);
    }

    private void dispatchMessage(InboundMessage message, int sequence)
            throws FieldNotFound, IncorrectTagValue, UnsupportedMessageType {
        switch (message.getType()) {
            case LOGON -> acceptLogon(message, sequence);
            case HEARTBEAT, REJECT -> inbound.advanceIfExpected(sequence);
            case TEST_REQUEST -> {
                output.beginBody().putString(TestReqID.FIELD, message.getString(TestReqID.FIELD));
                output.sendSessionMessage(HEARTBEAT);
                inbound.advance();
            }
            case RESEND_REQUEST -> answerResendRequest(message, sequence);
            case SEQUENCE_RESET -> applySequenceReset(message);
            case LOGOUT -> {
                if (!isLogoutSent) {
                    sendLogout("");
                }
                inbound.advanceIfExpected(sequence);
                disconnect("received a Logout");
            }
            default -> {
                market.onApplicationMessage(this, message);
                inbound.advance();
            }
        }
    }

    /** Applies ResetSeqNumFlag. Returns false if the Logon is refused. */
    private boolean prepareLogon(InboundMessage logon) {
        if (market.isStopped()) {
            refuseLogon(logon, "Logon attempt when session is disabled");
        } else if (logon.hasFlag(ResetSeqNumFlag.FIELD)) {
            inbound.setExpectedSequence(1);
            output.resetSequence();
        } else if (isLoggedOn && !isLogoutSent) {
            disconnect("received a second Logon");
        }
        return isConnected();
    }

    private void refuseLogon(InboundMessage logon, String text) {
        logOutAndDisconnect(text);
        inbound.advanceIfExpected(logon.getInteger(MsgSeqNum.FIELD));
    }

    private boolean verifyHeader(InboundMessage message) {
        recordActivity();
        if (!hasAccurateTime(message)) {
            rejectAndLogOut(message, SessionRejectReason.SENDINGTIME_ACCURACY_PROBLEM, SendingTime.FIELD);
        } else if (!output.isAddressedByPeer(message)) {
            rejectAndLogOut(message, SessionRejectReason.COMPID_PROBLEM, 0);
        } else {
            return true;
        }
        return false;
    }

    private void recordActivity() {
        lastReceivedTimeMs = clock.time();
        testRequestCount = 0;
    }

    private boolean hasAccurateTime(InboundMessage message) {
        long latencyMs = clock.time() - message.getTimeNs(SendingTime.FIELD) / 1_000_000;
        return Math.abs(latencyMs) / 1000 <= MAX_LATENCY_SECONDS;
    }

    private boolean verifySequence(InboundMessage message, int sequence, boolean mayBeHigher, boolean mayBeLower) {
        boolean isTooLow = !mayBeLower && sequence < inbound.getExpectedSequence();
        if (!mayBeHigher && sequence > inbound.getExpectedSequence()) {
            queueAndRequestResend(message, sequence);
        } else if (message.hasFlag(PossDupFlag.FIELD) && !verifyOrigSendingTime(message)) {
            return false;
        } else if (!isTooLow) {
            if (!mayBeHigher) {
                inbound.closeGapIfFilled(sequence);
            }
            return true;
        } else if (!message.hasFlag(PossDupFlag.FIELD)) {
            logOutAndDisconnect(
                    "MsgSeqNum too low, expecting " + inbound.getExpectedSequence() + " but received " + sequence);
        }
        return false;
    }

    private boolean verifyOrigSendingTime(InboundMessage message) {
        int tag = OrigSendingTime.FIELD;
        if (message.getType() == SEQUENCE_RESET) {
            return true;
        } else if (!message.hasField(tag)) {
            sendReject(message, SessionRejectReason.REQUIRED_TAG_MISSING, tag);
            return false;
        } else if (message.getTimeNs(tag) > message.getTimeNs(SendingTime.FIELD)) {
            rejectAndLogOut(message, SessionRejectReason.SENDINGTIME_ACCURACY_PROBLEM, tag);
            return false;
        }
        return true;
    }

    private void acceptLogon(InboundMessage logon, int sequence) {
        int intervalSeconds = logon.getInteger(HeartBtInt.FIELD);
        heartbeatIntervalMs = isLoggedOn ? heartbeatIntervalMs : TimeUnit.SECONDS.toMillis(intervalSeconds);
        isLoggedOn = true;
        isLogoutSent = false;
        FieldWriter body = output.beginBody()
                .putLong(EncryptMethod.FIELD, EncryptMethod.NONE_OTHER)
                .putLong(HeartBtInt.FIELD, intervalSeconds);
        if (logon.hasFlag(ResetSeqNumFlag.FIELD)) {
            body.putChar(ResetSeqNumFlag.FIELD, 'Y');
        }
        output.sendSessionMessage(LOGON);
        if (sequence > inbound.getExpectedSequence()) {
            queueAndRequestResend(logon, sequence);
        } else {
            inbound.advance();
            processQueuedMessages(logon);
        }
        if (isLoggedOn) {
            LOG.info("{} has logged on", fixId);
            market.onLogon(this);
        }
    }

    private void queueAndRequestResend(InboundMessage message, int sequence) {
        inbound.queueMessage(sequence, message);
        if (inbound.tryOpenGap(sequence)) {
            output.beginBody()
                    .putLong(BeginSeqNo.FIELD, inbound.getExpectedSequence())
                    .putLong(EndSeqNo.FIELD, 0);
            output.sendSessionMessage(RESEND_REQUEST);
        }
    }

    private void answerResendRequest(InboundMessage request, int sequence) {
        if (sequence > inbound.getExpectedSequence()) {
            inbound.queueMessage(sequence, request);
        }
        int beginSequence = request.getInteger(BeginSeqNo.FIELD);
        if (output.tryResend(beginSequence, request.getInteger(EndSeqNo.FIELD))) {
            inbound.advanceIfExpected(sequence);
        } else {
            LOG.error("{} cannot resend message {}, which is no longer stored", fixId, beginSequence);
        }
    }

    private void applySequenceReset(InboundMessage reset) {
        int newSequence = reset.getInteger(NewSeqNo.FIELD);
        if (newSequence > inbound.getExpectedSequence()) {
            inbound.skipTo(newSequence);
        } else if (newSequence < inbound.getExpectedSequence()) {
            sendReject(reset, SessionRejectReason.VALUE_IS_INCORRECT, NewSeqNo.FIELD);
        }
    }

    private void rejectMessage(InboundMessage message, int reason, int tag, Exception error) {
        if (message.getType() == LOGON) {
            inbound.advance();
            logOutAndDisconnect("Invalid Logon message: " + error.getMessage());
        } else {
            sendReject(message, reason, tag, String.valueOf(error.getMessage()));
        }
    }

    private void rejectAndLogOut(InboundMessage message, int reason, int tag) {
        FieldException error = tag == 0 ? new FieldException(reason) : new FieldException(reason, tag);
        if (message.getType() == LOGON && tag != OrigSendingTime.FIELD) {
            rejectMessage(message, reason, tag, error);
        } else {
            sendReject(message, reason, tag);
            if (isLoggedOn) {
                sendLogout(String.valueOf(error.getMessage()));
            }
        }
    }

    private void sendReject(InboundMessage message, int reason, int tag) {
        sendReject(message, reason, tag, String.valueOf(new FieldException(reason).getMessage()));
    }

    private void sendReject(InboundMessage message, int reason, int tag, String text) {
        if (!isLoggedOn) {
            disconnect(text);
            return;
        }
        int sequence = message.getInteger(MsgSeqNum.FIELD);
        LOG.warn("{} rejects message {}: {}", fixId, sequence, text);
        if (message.getType() != LOGON && message.getType() != SEQUENCE_RESET) {
            inbound.advanceIfExpected(sequence);
        }
        rejectEncoder.encodeSessionReject(message, reason, tag, text, output.beginBody());
        output.sendSessionMessage(REJECT);
    }

    private void sendBusinessReject(InboundMessage message, int missingTag) {
        inbound.advance();
        rejectEncoder.encodeBusinessReject(message, missingTag, output.beginBody());
        output.sendApplicationMessage(BUSINESS_REJECT);
    }

    private void sendLogout(String text) {
        FieldWriter body = output.beginBody();
        if (!text.isEmpty()) {
            body.putString(Text.FIELD, text);
        }
        output.sendSessionMessage(LOGOUT);
        isLogoutSent = true;
    }

    private void logOutAndDisconnect(String text) {
        sendLogout(text);
        disconnect(text);
    }
}
