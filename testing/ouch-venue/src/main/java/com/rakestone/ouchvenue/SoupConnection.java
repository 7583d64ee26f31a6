package com.rakestone.ouchvenue;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.rakestone.config.OuchSwitches;
import com.rakestone.transport.ListeningPoller;
import com.rakestone.transport.Poller;
import com.rakestone.transport.Socket;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import org.agrona.CloseHelper;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/** The server's side of one SoupBinTCP connection. It never waits for its socket: unsent reports stay in the account's log. */
final class SoupConnection {
    static final int TICK_INTERVAL_MS = 100;

    /** SoupBinTCP sets no limit, but only a debug packet can be longer than a few hundred bytes. */
    static final int MAX_PACKET_LENGTH = 8192;

    private static final int HEADER_LENGTH = OuchFrames.HEADER_LENGTH;
    private static final int PREFETCH_COUNT = 64;
    private static final int LOGIN_PAYLOAD_LENGTH = 46;
    private static final BigInteger MAX_SEQUENCE = BigInteger.valueOf(Long.MAX_VALUE);

    /** With the delay until the next tick, the output is silent for less than one second. */
    private static final int HEARTBEAT_TICK_COUNT = 9;

    /** Holds any one packet that is written at a time: a report, a login's answer or an error text. */
    private static final int RESERVED_OUTPUT_LENGTH = 2 * ReportLog.MAX_REPORT_LENGTH;

    /** Closing a socket with unread input resets it, so the peer gets this long to read the last packet. */
    private static final int LINGER_TICK_COUNT = 2;

    record Buffers(ByteBuffer input, ByteBuffer output) {}

    final Buffers buffers;

    private final int[] targetNumbers = new int[PREFETCH_COUNT];
    private final Socket socket;
    private final ByteBuffer input;
    private final ByteBuffer output;
    private final OuchExchange exchange;
    private final OuchSwitches switches;
    private final NanoClock clock;
    private final List<SoupConnection> activeConnections;
    private @Nullable OuchLogin login;
    private boolean isActive;

    /** Whether the last packet is in the output. Further input is discarded. */
    private boolean isClosing;

    private boolean isClosed;

    // Timeouts count ticks, so that a pause of the venue is not taken for the peer's silence.
    private int ticksSinceInput;
    private int ticksSinceOutput;

    /** The connection adds itself to {@code activeConnections} whenever it has work. */
    SoupConnection(
            Socket socket,
            Poller poller,
            Buffers buffers,
            OuchExchange exchange,
            OuchSwitches switches,
            NanoClock clock,
            List<SoupConnection> activeConnections) {
        this.socket = socket;
        this.buffers = buffers;
        this.exchange = exchange;
        this.switches = switches;
        this.clock = clock;
        this.activeConnections = activeConnections;
        input = buffers.input().clear();
        output = buffers.output().clear();
        socket.attach(new ListeningPoller(poller, this::activate));
        activate();
    }

    /** Reads once, and processes every complete packet. */
    void receivePackets() {
        if (isClosed || !socket.isReadable()) {
            return;
        }
        try {
            int byteCount = socket.read(input);
            if (byteCount < 0) {
                close();
            } else if (isClosing) {
                input.clear();
            } else if (byteCount > 0) {
                // Only a login restarts the login timeout.
                ticksSinceInput = login == null ? ticksSinceInput : 0;
                processInput(clock.nanoTime());
            }
        } catch (MalformedInputException error) {
            putLastPacket('+', String.valueOf(error.getMessage()));
        } catch (IOException failure) {
            close();
        }
    }

    /** Writes once, and returns whether the connection made progress. */
    boolean sendPackets() {
        if (login != null && login.isClosed() && !isClosing) {
            close();
        }
        if (isClosed) {
            return false;
        }
        boolean hasReadReports = login != null && !isClosing && putReports(login);
        if (output.position() == 0 && socket.getUnsentByteCount() == 0) {
            return hasReadReports;
        }
        try {
            int byteCount = socket.write(output.flip());
            output.compact();
            ticksSinceOutput = byteCount > 0 ? 0 : ticksSinceOutput;
            return hasReadReports || byteCount > 0;
        } catch (IOException failure) {
            close();
            return true;
        }
    }

    void onTick() {
        ticksSinceInput++;
        ticksSinceOutput++;
        int timeoutMs = login == null ? switches.loginTimeoutMs() : switches.idleTimeoutMs();
        boolean isOutputEmpty = output.position() == 0 && socket.getUnsentByteCount() == 0;
        if (ticksSinceInput * TICK_INTERVAL_MS > timeoutMs
                || (isClosing && isOutputEmpty && ticksSinceOutput >= LINGER_TICK_COUNT)) {
            close();
        } else if (login != null && !isClosing && isOutputEmpty && ticksSinceOutput >= HEARTBEAT_TICK_COUNT) {
            putPacket('H', "");
            activate();
        }
    }

    /** Returns whether the connection stays in the active list. One without a login may be in a TLS handshake. */
    boolean updateActivity() {
        isActive = !isClosed
                && (login == null
                        || login.hasReport()
                        || output.position() > 0
                        || socket.getUnsentByteCount() > 0
                        || socket.isReadable());
        return isActive;
    }

    boolean hasLogin(int sessionId, String host) {
        return login != null
                && !login.isClosed()
                && login.account.sessionId == sessionId
                && socket.getRemoteHost().equals(host);
    }

    boolean isClosed() {
        return isClosed;
    }

    void close() {
        if (!isClosed) {
            // The agent removes a closed connection when it finds it in the active list.
            activate();
            isClosed = true;
            socket.close();
            CloseHelper.close(login);
        }
    }

    private void activate() {
        if (!isActive && !isClosed) {
            isActive = true;
            activeConnections.add(this);
        }
    }

    private void processInput(long nowNs) throws MalformedInputException {
        int endIndex = input.position();
        int index = 0;
        int prefetchedIndex = 0;
        while (!isClosed && !isClosing && endIndex - index >= Short.BYTES) {
            if (login != null && index >= prefetchedIndex) {
                prefetchedIndex = prefetchTargets(login.account, index, endIndex);
            }
            int packetLength = input.clear().getChar(index);
            if (packetLength == 0 || packetLength > MAX_PACKET_LENGTH) {
                throw new MalformedInputException(
                        "Packet Length is " + packetLength + "; expected 1 to " + MAX_PACKET_LENGTH);
            }
            int nextIndex = index + Short.BYTES + packetLength;
            if (nextIndex > endIndex) {
                break;
            }
            processPacket(
                    input.get(index + Short.BYTES), input.limit(nextIndex).position(index + HEADER_LENGTH), nowNs);
            index = nextIndex;
        }
        input.limit(endIndex).position(index).compact();
    }

    /** Loads the orders that the next cancels and replaces name, and returns the index after the packets that it has read. */
    private int prefetchTargets(OuchAccount account, int startIndex, int endIndex) {
        input.clear();
        int index = startIndex;
        int count = 0;
        while (count < targetNumbers.length && endIndex - index >= HEADER_LENGTH + 1 + Integer.BYTES) {
            byte type = input.get(index + HEADER_LENGTH);
            targetNumbers[count] = input.getInt(index + HEADER_LENGTH + 1);
            count += type == Request.CANCEL || type == Request.REPLACE ? 1 : 0;
            index += Short.BYTES + input.getChar(index);
        }
        exchange.prefetchOrders(account, targetNumbers, count);
        return index;
    }

    private void processPacket(byte type, ByteBuffer payload, long nowNs) throws MalformedInputException {
        if (login != null && type == 'U') {
            login.processMessage(payload, nowNs);
        } else if (login == null && type == 'L' && payload.remaining() == LOGIN_PAYLOAD_LENGTH) {
            processLogin(ISO_8859_1.decode(payload).toString());
        } else if (login != null && type == '+') {
            login.processDebugText(ISO_8859_1.decode(payload));
        } else if (type == 'O' && !payload.hasRemaining()) {
            close();
        } else if (type != '+' && (type != 'R' || payload.hasRemaining())) {
            throw new MalformedInputException(
                    "unexpected packet of type " + Byte.toUnsignedInt(type) + " with " + payload.remaining()
                            + " bytes of payload, " + (login == null ? "before" : "after") + " the login");
        }
    }

    private void processLogin(String payload) throws MalformedInputException {
        String sequence = payload.substring(26);
        if (!sequence.matches(" *[0-9]+ *")) {
            throw new MalformedInputException("Requested Sequence Number is not a decimal number");
        }
        try {
            login = exchange.logIn(
                    payload.substring(0, 6),
                    payload.substring(6, 16),
                    payload.substring(16, 26),
                    new BigInteger(sequence.strip()).min(MAX_SEQUENCE).longValue(),
                    this::activate);
            ticksSinceInput = 0;
            putPacket('A', String.format(Locale.ROOT, "%10s%20d", exchange.getSessionName(), login.getNextSequence()));
        } catch (LoginRejectedException rejection) {
            putLastPacket('J', Character.toString(rejection.getRejectCode()));
        }
    }

    /** Returns whether it read from the login. */
    private boolean putReports(OuchLogin source) {
        boolean hasRead = false;
        while (source.hasReport() && output.remaining() >= 2 * RESERVED_OUTPUT_LENGTH) {
            hasRead = true;
            ByteBuffer report = source.readReport();
            if (report == null) {
                break;
            }
            output.putShort((short) (1 + report.remaining())).put((byte) 'S').put(report);
        }
        if (source.isAtEndOfSession()) {
            putLastPacket('Z', "");
        }
        return hasRead;
    }

    private void putLastPacket(char type, String payload) {
        putPacket(type, payload);
        isClosing = true;
        input.clear();
        CloseHelper.close(login);
    }

    private void putPacket(char type, String payload) {
        output.putShort((short) (1 + payload.length())).put((byte) type).put(payload.getBytes(ISO_8859_1));
    }
}
