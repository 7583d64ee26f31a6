package com.rakestone.gateway.adapters.fix;

import com.rakestone.fix.SocketBuffers;
import com.rakestone.gateway.adapters.fix.log.SessionRecorder;
import com.rakestone.gateway.session.SequencedSession;
import com.rakestone.gateway.session.SessionContext;
import com.rakestone.gateway.session.SessionEndpoint;
import com.rakestone.gateway.session.SessionJournal;
import com.rakestone.gateway.session.VenueAdapter;
import com.rakestone.gateway.session.link.LogonBackoff;
import com.rakestone.gateway.session.link.LogonFailures;
import com.rakestone.gateway.session.link.VenueConnector;
import com.rakestone.gateway.session.link.VenueSchedule;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.transport.Socket;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import org.agrona.CloseHelper;
import org.agrona.concurrent.EpochNanoClock;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A FIX session's socket and codec. The state machine numbers every message and decides every resend, so this class
 * writes only what its {@link SequencedSession} supplies, and journals all that it reads.
 */
final class FixAdapter implements VenueAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(FixAdapter.class);

    private final SessionJournal journal;
    private final SequencedSession session;
    private final NanoClock clock;
    private final EpochNanoClock wallClock;
    private final VenueConnector connector;
    private final LogonFailures logonFailures;
    private final MessageEncoder encoder;
    private final MessageDecoder decoder;
    private final SocketBuffers buffers;
    private final SilenceTimeout silence;
    private final LogonBackoff backoff;
    private final VenueSchedule schedule;
    private final SessionProfile profile;
    private final BooleanSupplier isOutdated;
    private @Nullable Socket socket;
    private boolean isServing;
    private boolean isVenueClosed;
    private boolean isCountedAsReachable;
    private boolean hasUnwrittenOutput;

    /** Whether this connection has had a Logon reply, and whether its session has been open. */
    private boolean hasLogonReply;

    private boolean hasOpened;
    private String loggedFailure;

    /** The text of the venue's Logout on this connection, which explains the close that follows it. */
    private @Nullable String logoutText;

    FixAdapter(
            SessionContext context,
            SessionEndpoint endpoint,
            SessionJournal journal,
            SessionProfile profile,
            @Nullable SessionRecorder recorder,
            BooleanSupplier isOutdated) {
        this.isOutdated = isOutdated;
        this.journal = journal;
        this.profile = profile;
        session = new SequencedSession(context, journal, profile.toSessionSettings());
        clock = context.transport().clock();
        wallClock = context.wallClock();
        int heartbeatIntervalSeconds = profile.venue().heartbeatIntervalSeconds();
        backoff =
                new LogonBackoff(heartbeatIntervalSeconds, profile.venue().maxLogonRetryIntervalMs(), clock.nanoTime());
        connector = new VenueConnector(
                context.transport(),
                context.probes(),
                profile.venue(),
                profile.tls(),
                profile.selectAddress(endpoint.address()),
                backoff);
        logonFailures = new LogonFailures(profile.venue().heartbeatIntervalSeconds(), clock.nanoTime());
        schedule = new VenueSchedule(profile.venue().parseTradingHours(), wallClock);
        loggedFailure = connector.getLastFailure();
        buffers = new SocketBuffers(context.transport().network(), MessageEncoder.MAX_MESSAGE_LENGTH, recorder);
        AnswerTexts answerTexts = new AnswerTexts();
        encoder = new MessageEncoder(journal.getSessionId(), profile, answerTexts);
        decoder = new MessageDecoder(profile, answerTexts);
        silence = new SilenceTimeout(heartbeatIntervalSeconds, clock.nanoTime());
    }

    @Override
    public void setServingEpoch(long epoch) {
        isServing = epoch != 0;
        session.setServingEpoch(epoch);
        disconnect("this replica's role changed");
        if (isServing) {
            connector.requireConfirmation(clock.nanoTime());
        } else {
            connector.restartAttempts(clock.nanoTime());
        }
        backoff.recordTakeover(clock.nanoTime());
    }

    @Override
    public void confirmReachability(long nowNs) {
        if (!isServing && isCountedAsReachable) {
            connector.requireConfirmation(nowNs);
        }
    }

    @Override
    public void setEndpoint(SessionEndpoint endpoint) {
        disconnect("the venue's address changed");
        connector.setAddress(profile.selectAddress(endpoint.address()));
    }

    @Override
    public void pollConnection(long nowNs) {
        // A connection outlasts the trading hours until the venue ends it, because the day's last reports may follow
        // them.
        isVenueClosed = socket == null && schedule.isClosed();
        session.poll(isVenueClosed, nowNs);
        if (!journal.isDownDuringDay()) {
            backoff.recordSessionUp(nowNs);
        }
        if (socket != null) {
            superviseConnection(socket, nowNs);
        } else if (isVenueClosed) {
            connector.recordClosedVenue(nowNs);
        } else if (session.mayConnect()) {
            connect(nowNs);
        } else {
            connector.probeVenue(nowNs);
        }
        // A venue that refuses TCP connections is left to the probes, and one that has answered the Logon recovers.
        boolean isLoggingOn =
                session.mayConnect() && connector.hasLastAttemptSucceeded() && session.getPhase() == Phase.CONNECTING;
        boolean hasLogonFailed = logonFailures.pollFailure(journal.isDownDuringDay(), isLoggingOn, nowNs);
        isCountedAsReachable = isVenueClosed || connector.countsAsReachable(isServing, hasLogonFailed, nowNs);
    }

    /** A request is checked against kills and its deadline when it is encoded, so none is encoded behind a full socket. */
    @Override
    public int sendRequests(long nowNs) {
        Socket current = socket;
        hasUnwrittenOutput = current != null && !buffers.flushTo(current);
        if (current == null || hasUnwrittenOutput) {
            return 0;
        }
        long wallClockNs = wallClock.nanoTime();
        int messageCount = 0;
        OutboundMessage message;
        while (buffers.hasOutputSpace() && (message = session.peekMessage(nowNs, wallClockNs)) != null) {
            encoder.encodeMessage(message, journal.getReferenceData(), wallClockNs, buffers.getOutput());
            session.consumeMessage();
            messageCount++;
        }
        hasUnwrittenOutput = !buffers.flushTo(current);
        return messageCount;
    }

    @Override
    public int receiveReports(int maxMessageCount) {
        int messageCount = 0;
        boolean hasRead = false;
        while (socket != null && messageCount < maxMessageCount) {
            if (!session.hasCapacity()) {
                silence.recordInput();
                break;
            }
            if (session.tryRepeatMessage()) {
                messageCount++;
                continue;
            }
            InboundMessage message = decoder.decodeMessage(buffers.getInput(), journal.getReferenceData());
            if (message != null) {
                journalMessage(message);
                messageCount++;
            } else if (decoder.pollSkipProgress()) {
                silence.recordInput();
            } else if (!hasRead && socket.isReadable()) {
                hasRead = true;
                readSocket(socket);
            } else {
                break;
            }
        }
        return messageCount;
    }

    @Override
    public long getPollDelayNs(long nowNs) {
        if (socket == null) {
            return session.mayConnect() && !isVenueClosed ? CONNECT_POLL_INTERVAL_NS : Long.MAX_VALUE;
        }
        return hasUnwrittenOutput || socket.isReadable() || !session.hasCapacity() || session.mustDisconnect()
                ? 0
                : Math.min(session.getPollDelayNs(nowNs), silence.getTickDelayNs(nowNs));
    }

    @Override
    public boolean isReachable() {
        return connector.hasLastAttemptSucceeded();
    }

    @Override
    public boolean isLogonRefused() {
        return !isCountedAsReachable && logonFailures.isRefused();
    }

    @Override
    public boolean isDirectlyReachable() {
        return isCountedAsReachable;
    }

    @Override
    public Phase getPhase() {
        return session.getPhase();
    }

    @Override
    public String getLastFailure() {
        return connector.getLastFailure();
    }

    @Override
    public void logOut(long pauseNs) {
        session.logOut(pauseNs);
    }

    @Override
    public boolean isLoggingOut(long nowNs) {
        return session.isLoggingOut(nowNs);
    }

    @Override
    public boolean isOutdated() {
        return isOutdated.getAsBoolean();
    }

    @Override
    public void endLogon() {
        disconnect("the logon did not complete");
    }

    @Override
    public void close() {
        CloseHelper.closeAll(socket, connector);
        socket = null;
    }

    private void connect(long nowNs) {
        socket = connector.pollSocket(nowNs);
        if (connector.pollRefusal()) {
            session.onConnectionRefused();
        }
        logFailure();
        if (socket != null) {
            buffers.clear();
            decoder.reset();
            silence.recordInput();
            silence.setVenueInterval(0);
            hasLogonReply = false;
            hasOpened = false;
            logoutText = null;
            session.onConnected();
        }
    }

    private void superviseConnection(Socket current, long nowNs) {
        if (silence.hasRecentInput()) {
            connector.recordContact(nowNs);
        }
        if (session.mustDisconnect()) {
            buffers.flushTo(current);
            disconnect("the gateway ended the logon");
        } else if (buffers.hasWriteFailed() && session.hasCancelDuringPause()) {
            disconnect("a write failed while the input was paused");
        } else if (session.isConnectionUnread()) {
            abandonConnection("the venue answered neither a request nor a TestRequest");
        } else {
            if (session.getPhase() == Phase.SENDING) {
                hasOpened = true;
                connector.recordOpenSession(nowNs);
                logonFailures.recordOpenSession();
                silence.recordOpenSession();
            }
            checkSilence(nowNs);
        }
    }

    private void checkSilence(long nowNs) {
        switch (silence.pollAction(session.getPhase() == Phase.RECORDING, nowNs)) {
            case SEND_TEST_REQUEST -> session.requestTestRequest();
            case DISCONNECT -> abandonConnection("the venue sent no message for " + silence.getSilenceSeconds() + " s");
            case NONE -> {}
        }
    }

    private void readSocket(Socket current) {
        try {
            if (buffers.readFrom(current) < 0) {
                applyClose(
                        session.getPhase() == Phase.CONNECTING
                                ? "the venue closed the connection without a Logon; it may hold another logon, or not know the CompIDs"
                                : "the venue closed the connection");
            }
        } catch (IOException cause) {
            String failure = "read failed: " + cause.getMessage();
            if (hasLogonReply) {
                abandonConnection(failure);
            } else {
                applyClose(failure);
            }
        }
    }

    /** The venue has closed the connection. {@link #journalMessage} has already counted a refusal with a Logout. */
    private void applyClose(String cause) {
        if (!hasLogonReply && logoutText == null) {
            backoff.recordRefusal(false, clock.nanoTime());
            logonFailures.recordOutcome(LogonFailures.Outcome.CLOSED);
        }
        disconnectAtEndOfInput(cause);
    }

    /** The venue may not learn of the close. */
    private void abandonConnection(String cause) {
        logonFailures.recordOutcome(LogonFailures.Outcome.UNANSWERED);
        disconnectAtEndOfInput(cause);
        if (hasLogonReply) {
            backoff.recordAbandonedLogon(clock.nanoTime());
        }
    }

    private void journalMessage(InboundMessage message) {
        silence.recordInput();
        encoder.getSkipSelector().observeMessage(message);
        session.appendMessage(message);
        if (message.type == InboundType.LOGON) {
            hasLogonReply = true;
            silence.setVenueInterval(decoder.getLogonHeartbeatSeconds());
            session.setVenueHeartbeatInterval(decoder.getLogonHeartbeatSeconds());
        } else if (message.type == InboundType.LOGOUT && !session.hasWrittenLogout()) {
            if (!hasOpened) {
                backoff.recordRefusal(true, clock.nanoTime());
                logonFailures.recordOutcome(LogonFailures.Outcome.REFUSED);
            }
            logoutText = formatText(message);
        } else if (message.type == InboundType.GARBLED) {
            disconnect("the venue sent garbled input: " + formatText(message));
        } else if (message.type == InboundType.UNEXPECTED) {
            LOG.warn(
                    "Session {} cannot decode message {}: {}",
                    journal.getSessionId(),
                    message.sequenceNumber,
                    formatText(message));
        }
    }

    /** A BodyLength that is too high hides every later message, so it shows only as silence or as the venue's close. */
    private void disconnectAtEndOfInput(String cause) {
        InboundMessage message = decoder.decodeIncompleteMessage(buffers.getInput());
        if (message != null) {
            journalMessage(message);
        }
        disconnect(cause);
    }

    private void disconnect(String cause) {
        if (socket == null) {
            return;
        }
        String failure = logoutText == null ? cause : "the venue logged out: '" + logoutText + "'";
        if (session.getPhase() == Phase.SENDING) {
            loggedFailure = "";
        }
        if (!hasLogonReply) {
            connector.recordFailedLogon(clock.nanoTime());
        }
        connector.recordFailure(failure);
        logFailure();
        socket.close();
        socket = null;
        encoder.getSkipSelector().observeDisconnection();
        session.onDisconnected();
    }

    /** Retries that fail alike are logged once. */
    private void logFailure() {
        if (!connector.getLastFailure().equals(loggedFailure)) {
            loggedFailure = connector.getLastFailure();
            LOG.info("Session {} is disconnected: {}", journal.getSessionId(), loggedFailure);
        }
    }

    private static String formatText(InboundMessage message) {
        return message.text.toString().replaceAll("[^ -~]", "?");
    }
}
