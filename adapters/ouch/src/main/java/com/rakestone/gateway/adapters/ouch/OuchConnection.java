package com.rakestone.gateway.adapters.ouch;

import com.rakestone.engine.api.LoginState;
import com.rakestone.gateway.session.SessionJournal;
import com.rakestone.gateway.session.VenueAdapter;
import com.rakestone.protocol.OuchReport;
import com.rakestone.protocol.sbe.OuchControlType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.transport.IntervalTimer;
import com.rakestone.transport.Socket;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.EpochNanoClock;
import org.jspecify.annotations.Nullable;

/** One SoupBinTCP connection, from its socket's establishment to its close. It sends what the state machine permits, and journals what it reads. */
final class OuchConnection {
    /** Why a connection has ended. */
    enum Outcome {
        /** A probe has its answer. */
        PROBED,
        NOT_AUTHORIZED,
        /** The venue holds another login, or has no session. */
        UNAVAILABLE,
        /** The venue has closed it, or has sent what cannot be decoded. */
        CLOSED,
        /** The venue may not learn of the close. */
        ABANDONED,
        /** The state machine has ended it. */
        ENDED
    }

    /** What the connections of a session share. */
    record Resources(
            SessionProfile profile,
            SessionJournal journal,
            OuchJournal entries,
            PacketBuffers buffers,
            RequestEncoder encoder,
            ReportDecoder decoder,
            MessagePacer pacer,
            EpochNanoClock wallClock) {}

    /** The specification asks for a packet in each second. */
    private static final int TICKS_PER_HEARTBEAT = 8;

    private static final int TICK_INTERVAL_MS = 100;
    private static final int MAX_LOGGED_DEBUG_LENGTH = 200;

    private final Socket socket;
    private final Resources resources;
    private final OuchJournal entries;
    private final PacketBuffers buffers;
    private final ReportDecoder decoder;
    private final MessagePacer pacer;

    /** The timeouts count ticks, so that a pause of this process does not look like the venue's silence. */
    private final IntervalTimer tickTimer;

    private @Nullable RequestSender sender;
    private @Nullable Outcome outcome;
    private String failure = "";
    private String debugText = "";
    private boolean hasSentLogin;
    private boolean isProbe;
    private boolean isQueryDue;
    private boolean hasQueryResponse;
    private boolean hasUnwrittenOutput;

    /** 0 until the login is accepted. */
    private long nextSequence;

    private long consumedUserRefNum;
    private int ticksSinceOutput;
    private int ticksSinceInput;
    private int ticksSinceReport;

    OuchConnection(Socket socket, Resources resources, long nowNs) {
        this.socket = socket;
        this.resources = resources;
        entries = resources.entries();
        buffers = resources.buffers();
        decoder = resources.decoder();
        pacer = resources.pacer();
        tickTimer = new IntervalTimer(TimeUnit.MILLISECONDS.toNanos(TICK_INTERVAL_MS), nowNs);
        buffers.clear();
        pacer.startConnection();
        entries.startConnection();
    }

    /** Returns null while the connection lasts. */
    @Nullable
    Outcome getOutcome() {
        return outcome;
    }

    String getFailure() {
        return debugText.isEmpty() ? failure : failure + ", after the debug text '" + debugText + "'";
    }

    boolean isLoggedIn() {
        return nextSequence != 0;
    }

    boolean hasRecentInput() {
        return ticksSinceInput == 0 && isLoggedIn();
    }

    VenueAdapter.Phase getPhase() {
        if (sender != null) {
            return VenueAdapter.Phase.SENDING;
        }
        return hasQueryResponse ? VenueAdapter.Phase.RECORDING : VenueAdapter.Phase.CONNECTING;
    }

    /** Follows the state machine, and sends the login, the query and the heartbeats. */
    void pollSession(long nowNs) {
        LoginState state = entries.findLoginState();
        LoginState.Phase phase = state == null ? null : state.phase();
        if (phase == LoginState.Phase.DOWN) {
            endConnection(Outcome.ENDED, "the gateway ended the login");
            return;
        } else if (state != null && !hasSentLogin) {
            sendLogin(state);
        } else if (phase == LoginState.Phase.OPEN && sender == null) {
            sender = new RequestSender(
                    resources.journal(),
                    resources.encoder(),
                    pacer,
                    buffers,
                    resources.profile().venue());
        }
        if (tickTimer.pollTick(nowNs) && hasSentLogin) {
            checkTimeouts();
        }
        if (isLoggedIn() && (isQueryDue || ticksSinceOutput >= TICKS_PER_HEARTBEAT) && buffers.flushTo(socket)) {
            buffers.outputLength = isQueryDue
                    ? RequestEncoder.putAccountQuery(buffers.output, 0)
                    : SoupBinTcp.putEmptyPacket(buffers.output, 0, SoupBinTcp.CLIENT_HEARTBEAT);
            isQueryDue = false;
            flushOutput();
        }
    }

    /** A request is checked against kills and its deadline when it is encoded, so none is encoded behind a full socket. */
    int sendRequests(long nowNs) {
        flushOutput();
        if (sender == null || hasUnwrittenOutput || !sender.hasRequests()) {
            return 0;
        }
        int requestCount = sender.encodeRequests(nowNs, resources.wallClock().nanoTime());
        flushOutput();
        return requestCount;
    }

    int receiveReports(int maxMessageCount, long nowNs) {
        int messageCount = 0;
        boolean hasRead = false;
        while (outcome == null && messageCount < maxMessageCount) {
            if (!resources.journal().hasCapacity()) {
                // Paused input is no silence.
                ticksSinceInput = 0;
                ticksSinceReport = 0;
                break;
            } else if (buffers.hasPacket()) {
                messageCount += handlePacket(buffers.takePacket(), nowNs) ? 1 : 0;
            } else if (!hasRead && socket.isReadable()) {
                hasRead = true;
                readSocket();
            } else {
                break;
            }
        }
        entries.flushReports();
        return messageCount;
    }

    long getPollDelayNs(long nowNs) {
        if (hasUnwrittenOutput || isQueryDue || socket.isReadable() || buffers.hasPacket()) {
            return 0;
        }
        long tickDelayNs = tickTimer.getDelayNs(nowNs);
        return sender != null && sender.hasRequests() ? Math.min(tickDelayNs, pacer.getDelayNs(nowNs)) : tickDelayNs;
    }

    /** The Logout Request only lets the venue release the login sooner. */
    void endConnection(Outcome newOutcome, String cause) {
        if (outcome != null) {
            return;
        }
        outcome = newOutcome;
        failure = cause;
        if (isLoggedIn() && newOutcome != Outcome.CLOSED && buffers.flushTo(socket)) {
            buffers.outputLength = SoupBinTcp.putEmptyPacket(buffers.output, 0, SoupBinTcp.LOGOUT_REQUEST);
            buffers.flushTo(socket);
        }
        socket.close();
    }

    private void sendLogin(LoginState state) {
        SessionProfile profile = resources.profile();
        hasSentLogin = true;
        isProbe = state.requestedSequence() == 0;
        buffers.outputLength = SoupBinTcp.putLoginRequest(
                buffers.output,
                0,
                profile.username(),
                profile.password(),
                state.venueSession(),
                state.requestedSequence());
        flushOutput();
    }

    private void flushOutput() {
        ticksSinceOutput = buffers.outputLength > 0 ? 0 : ticksSinceOutput;
        hasUnwrittenOutput = !buffers.flushTo(socket);
    }

    /** A venue that no longer reads the connection still sends heartbeats, so an unanswered query or order counts too. */
    private void checkTimeouts() {
        boolean awaitsReport =
                sender == null ? !hasQueryResponse : sender.getLastOrderUserRefNum() > consumedUserRefNum;
        ticksSinceOutput++;
        ticksSinceInput++;
        ticksSinceReport = awaitsReport ? ticksSinceReport + 1 : 0;
        int timeoutMs = resources.profile().venue().silenceTimeoutMs();
        if (ticksSinceInput > timeoutMs / TICK_INTERVAL_MS) {
            endConnection(Outcome.ABANDONED, "the venue sent no packet for " + timeoutMs + " ms");
        } else if (ticksSinceReport > timeoutMs / TICK_INTERVAL_MS) {
            endConnection(Outcome.ABANDONED, "the venue answered no request for " + timeoutMs + " ms");
        }
    }

    private void readSocket() {
        try {
            if (buffers.readFrom(socket) < 0) {
                endConnection(Outcome.CLOSED, "the venue closed the connection");
            }
            decoder.setWallClock(resources.wallClock().nanoTime());
        } catch (IOException cause) {
            endConnection(isLoggedIn() ? Outcome.ABANDONED : Outcome.CLOSED, "read failed: " + cause.getMessage());
        }
    }

    /** Returns false for a heartbeat or a debug packet. */
    private boolean handlePacket(int offset, long nowNs) {
        byte[] bytes = buffers.input;
        int length = Wire.getUnsignedShort(bytes, offset) - 1;
        int type = length < 0 ? 0 : bytes[offset + Short.BYTES] & 0xFF;
        int payloadOffset = offset + SoupBinTcp.HEADER_LENGTH;
        ticksSinceInput = 0;
        if (type == SoupBinTcp.SEQUENCED_DATA && isLoggedIn()) {
            handleReport(bytes, payloadOffset, length, nowNs);
        } else if (type == SoupBinTcp.SERVER_HEARTBEAT && length == 0) {
            return false;
        } else if (type == SoupBinTcp.DEBUG) {
            debugText = new String(
                            bytes, payloadOffset, Math.min(length, MAX_LOGGED_DEBUG_LENGTH), StandardCharsets.US_ASCII)
                    .replaceAll("[^ -~]", "?");
            return false;
        } else if (type == SoupBinTcp.END_OF_SESSION && length == 0 && isLoggedIn()) {
            entries.appendControl(OuchControlType.END_OF_SESSION, nextSequence);
            endConnection(Outcome.CLOSED, "the venue ended its session");
        } else if (!hasSentLogin || isLoggedIn() || !tryHandleLoginReply(type, bytes, payloadOffset, length)) {
            rejectInput(OuchControlType.GARBLED_PACKET, type, length + 1);
        }
        return true;
    }

    private void handleReport(byte[] bytes, int offset, int length, long nowNs) {
        if (!decoder.tryDecodeMessage(bytes, offset, length)) {
            rejectInput(OuchControlType.GARBLED_REPORT, length == 0 ? 0 : bytes[offset] & 0xFF, length);
            return;
        }
        OuchReport report = decoder.report;
        entries.appendReport(nextSequence++, report, decoder.details);
        ticksSinceReport = 0;
        switch (report.type) {
            case OuchReport.ACCEPTED, OuchReport.REPLACED, OuchReport.REJECTED -> {
                consumedUserRefNum = Math.max(consumedUserRefNum, report.userRefNum);
                pacer.recordAnswer(report.userRefNum, nowNs);
            }
            case OuchReport.CANCELED -> {
                if (report.code == Reason.CANCEL_REQUESTED.value()) {
                    pacer.recordAnswer(0, nowNs);
                }
            }
            case OuchReport.QUERY_RESPONSE -> {
                consumedUserRefNum = Math.max(consumedUserRefNum, report.userRefNum - 1);
                hasQueryResponse = true;
            }
            default -> {}
        }
    }

    private boolean tryHandleLoginReply(int type, byte[] bytes, int offset, int length) {
        if (type == SoupBinTcp.LOGIN_REJECTED && length == 1 && bytes[offset] == SoupBinTcp.SESSION_NOT_AVAILABLE) {
            entries.appendControl(OuchControlType.SESSION_UNAVAILABLE, 0);
            endConnection(
                    Outcome.UNAVAILABLE, "the venue rejected the login: it holds another one, or has no open session");
            return true;
        } else if (type == SoupBinTcp.LOGIN_REJECTED && length == 1 && bytes[offset] == SoupBinTcp.NOT_AUTHORIZED) {
            endConnection(Outcome.NOT_AUTHORIZED, "the venue rejected the username or the password");
            return true;
        }
        SoupBinTcp.Acceptance acceptance =
                type == SoupBinTcp.LOGIN_ACCEPTED ? SoupBinTcp.decodeAcceptance(bytes, offset, length) : null;
        if (acceptance == null) {
            return false;
        }
        nextSequence = acceptance.sequence();
        isQueryDue = true;
        entries.appendControl(OuchControlType.LOGIN_ACCEPTED, nextSequence).venueSession(acceptance.session());
        if (isProbe) {
            endConnection(
                    Outcome.PROBED,
                    "the venue's current session is '" + acceptance.session().strip() + "'");
        }
        return true;
    }

    /** A wrong length would misplace every later packet, so nothing more is read. */
    private void rejectInput(OuchControlType controlType, int type, int length) {
        entries.appendControl(controlType, nextSequence)
                .garbledType((short) type)
                .garbledLength(length);
        endConnection(
                Outcome.CLOSED,
                "the venue sent input of type 0x%02X and length %d that cannot be decoded".formatted(type, length));
    }
}
