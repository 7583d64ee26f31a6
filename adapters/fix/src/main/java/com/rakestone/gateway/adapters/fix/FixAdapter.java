package com.rakestone.gateway.adapters.fix;

import com.rakestone.gateway.session.SequencedSession;
import com.rakestone.gateway.session.SessionContext;
import com.rakestone.gateway.session.SessionEndpoint;
import com.rakestone.gateway.session.SessionJournal;
import com.rakestone.gateway.session.VenueAdapter;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.transport.IntervalTimer;
import com.rakestone.transport.Socket;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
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
    private static final long SILENCE_TICK_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int TICKS_PER_SECOND = 10;

    private static final int MAX_TIMEOUT_DOUBLING_COUNT = 4;

    private final SessionJournal journal;
    private final SequencedSession session;
    private final NanoClock clock;
    private final EpochNanoClock wallClock;
    private final VenueConnector connector;
    private final LogonFailures logonFailures;
    private final MessageEncoder encoder;
    private final MessageDecoder decoder;
    private final SocketBuffers buffers;
    private final IntervalTimer silenceTimer;
    private final int maxSilentTickCount;
    private @Nullable Socket socket;
    private boolean isServing;
    private boolean isCountedAsReachable;
    private int silentTickCount;

    /** The recoveries in a row that the venue's silence has ended. Each doubles the timeout of the next. */
    private int silentRecoveryCount;

    private String loggedFailure;

    /** The text of the venue's Logout on this connection, which explains the close that follows it. */
    private @Nullable String logoutText;

    FixAdapter(SessionContext context, SessionEndpoint endpoint, SessionJournal journal, SessionProfile profile) {
        this.journal = journal;
        session = new SequencedSession(context, journal, profile.toSessionSettings());
        clock = context.transport().clock();
        wallClock = context.wallClock();
        connector = new VenueConnector(
                context.transport(),
                profile.tls(),
                endpoint.address(),
                TimeUnit.MILLISECONDS.toNanos(profile.venue().probeIntervalMs()));
        logonFailures = new LogonFailures(profile.venue().heartbeatIntervalSeconds(), clock.nanoTime());
        loggedFailure = connector.getLastFailure();
        buffers = new SocketBuffers(context.transport().network());
        TestRequestIds testRequestIds = new TestRequestIds();
        encoder = new MessageEncoder(journal.getSessionId(), profile, testRequestIds);
        decoder = new MessageDecoder(profile, testRequestIds);
        silenceTimer = new IntervalTimer(SILENCE_TICK_NS, clock.nanoTime());
        // QuickFIX engines check their heartbeat timers once a second, so a Heartbeat can be that late.
        maxSilentTickCount = (2 * profile.venue().heartbeatIntervalSeconds() + 1) * TICKS_PER_SECOND;
    }

    @Override
    public void setServingEpoch(long epoch) {
        isServing = epoch != 0;
        session.setServingEpoch(epoch);
        disconnect("this replica's role changed");
        connector.restartAttempts(clock.nanoTime());
    }

    @Override
    public void setEndpoint(SessionEndpoint endpoint) {
        disconnect("the venue's address changed");
        connector.setAddress(endpoint.address());
    }

    @Override
    public void pollConnection(long nowNs) {
        session.poll(nowNs);
        if (socket != null) {
            superviseConnection(socket, nowNs);
        } else if (session.mayConnect()) {
            connect(nowNs);
        } else {
            connector.probeVenue(nowNs);
        }
        // A venue that refuses TCP connections is left to the probes, and one that has answered the Logon recovers.
        boolean isLoggingOn =
                session.mayConnect() && connector.hasLastAttemptSucceeded() && session.getPhase() == Phase.CONNECTING;
        boolean hasLogonFailed = logonFailures.pollFailure(journal.isDownDuringDay(), isLoggingOn, nowNs);
        isCountedAsReachable = connector.countsAsReachable(isServing, hasLogonFailed, nowNs);
    }

    /** A request is checked against kills and its deadline when it is encoded, so none is encoded behind a full socket. */
    @Override
    public int sendRequests(long nowNs) {
        Socket current = socket;
        if (current == null || !buffers.flushTo(current)) {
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
        buffers.flushTo(current);
        return messageCount;
    }

    @Override
    public int receiveReports(int maxMessageCount) {
        int messageCount = 0;
        boolean hasRead = false;
        while (socket != null && messageCount < maxMessageCount) {
            if (!session.hasCapacity()) {
                silentTickCount = 0;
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
                silentTickCount = 0;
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
    public boolean isReachable() {
        return connector.hasLastAttemptSucceeded();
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
            silentTickCount = 0;
            logoutText = null;
            session.onConnected();
        }
    }

    private void superviseConnection(Socket current, long nowNs) {
        if (silentTickCount == 0) {
            connector.recordContact(nowNs);
        }
        boolean isRecovering = session.getPhase() == Phase.RECORDING;
        int timeoutTickCount = maxSilentTickCount << (isRecovering ? silentRecoveryCount : 0);
        if (session.mustDisconnect()) {
            buffers.flushTo(current);
            disconnect("the gateway ended the logon");
        } else if (buffers.hasWriteFailed() && session.hasCancelDuringPause()) {
            disconnect("a write failed while the input was paused");
        } else if (silenceTimer.pollTick(nowNs) && ++silentTickCount > timeoutTickCount) {
            silentRecoveryCount = Math.min(MAX_TIMEOUT_DOUBLING_COUNT, silentRecoveryCount + (isRecovering ? 1 : 0));
            disconnectAtEndOfInput("the venue sent no message for " + timeoutTickCount / TICKS_PER_SECOND + " s");
        } else if (session.getPhase() == Phase.SENDING) {
            connector.recordOpenSession(nowNs);
            logonFailures.recordOpenSession();
            silentRecoveryCount = 0;
        }
    }

    private void readSocket(Socket current) {
        try {
            if (buffers.readFrom(current) < 0) {
                disconnectAtEndOfInput(
                        session.getPhase() == Phase.CONNECTING
                                ? "the venue closed the connection without a Logon; it may hold another logon, or not know the CompIDs"
                                : "the venue closed the connection");
            }
        } catch (IOException cause) {
            disconnectAtEndOfInput("read failed: " + cause.getMessage());
        }
    }

    private void journalMessage(InboundMessage message) {
        silentTickCount = 0;
        encoder.getSkipSelector().observeMessage(message);
        session.appendMessage(message);
        if (message.type == InboundType.LOGOUT) {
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
