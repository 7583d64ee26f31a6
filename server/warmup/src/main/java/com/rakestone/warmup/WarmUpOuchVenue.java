package com.rakestone.warmup;

import com.rakestone.config.VenueConfiguration;
import com.rakestone.transport.Listener;
import com.rakestone.transport.Socket;
import com.rakestone.transport.TransportContext;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import org.agrona.CloseHelper;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/** The least OUCH server that lets the warm-up trade through takeovers. It has one account and no book, and trusts its input. */
final class WarmUpOuchVenue implements AutoCloseable {
    private static final int STORED_REPORT_COUNT = 16_384;
    private static final int ORDERS_PER_FILL = 10;
    private static final int HEADER_LENGTH = 3;
    private static final int ID_LENGTH = 14;
    private static final int MAX_REPORT_LENGTH = 68;

    private final TransportContext transport;
    private final Listener listener;
    private final ByteBuffer input = ByteBuffer.allocate(64 * 1024);
    private final ByteBuffer output = ByteBuffer.allocate(64 * 1024);
    private final byte[][] reports = new byte[STORED_REPORT_COUNT][];
    private final Int2IntHashMap openShares = new Int2IntHashMap(0);
    private @Nullable Socket socket;
    private int consumedUserRefNum;
    private int reportCount;

    /** -1 before the connection's login. */
    private int sentCount = -1;

    WarmUpOuchVenue(VenueConfiguration venue, TransportContext transport) {
        this.transport = transport;
        listener = transport.network().listen(venue.address().toSocketAddress(), transport.poller());
    }

    void runDutyCycle() {
        Socket accepted = listener.accept();
        if (accepted != null) {
            disconnect();
            accepted.attach(transport.poller());
            socket = accepted;
        }
        try {
            if (socket != null) {
                exchangePackets(socket);
            }
        } catch (IOException closed) {
            disconnect();
        }
    }

    @Override
    public void close() {
        CloseHelper.closeAll(socket, listener);
    }

    private void exchangePackets(Socket current) throws IOException {
        if (current.isReadable() && current.read(input) < 0) {
            throw new EOFException();
        }
        input.flip();
        while (input.remaining() >= HEADER_LENGTH
                && input.remaining() >= Short.BYTES + input.getShort(input.position())) {
            int length = input.getShort() - 1;
            byte type = input.get();
            ByteBuffer payload = input.slice(input.position(), length);
            input.position(input.position() + length);
            if (type == 'L') {
                acceptLogin(StandardCharsets.US_ASCII
                        .decode(payload.position(26))
                        .toString()
                        .strip());
            } else if (type == 'U') {
                answerRequest(payload);
            }
        }
        input.compact();
        for (;
                sentCount >= 0 && sentCount < reportCount && output.remaining() >= HEADER_LENGTH + MAX_REPORT_LENGTH;
                sentCount++) {
            appendPacket('S', reports[sentCount % STORED_REPORT_COUNT]);
        }
        if (output.position() > 0) {
            current.write(output.flip());
            output.compact();
        }
    }

    private void acceptLogin(String requestedSequence) {
        int sequence = Integer.parseInt(requestedSequence);
        sentCount = sequence == 0 ? reportCount : sequence - 1;
        appendPacket(
                'A',
                String.format(Locale.ROOT, "%10s%20d", "WARM_UP", sentCount + 1).getBytes(StandardCharsets.US_ASCII));
    }

    private void answerRequest(ByteBuffer request) {
        switch (request.get(0)) {
            case 'O' -> enterOrder(request, request.getInt(1), request.getInt(6));
            case 'U' -> replaceOrder(request, request.getInt(1), request.getInt(5), request.getInt(9));
            case 'X' -> {
                int shares = openShares.remove(request.getInt(1));
                if (shares > 0) {
                    addReport('C', 18, request.getInt(1)).putInt(13, shares).put(17, (byte) 'U');
                }
            }
            default -> addReport('Q', 13, consumedUserRefNum + 1);
        }
    }

    private void enterOrder(ByteBuffer request, int userRefNum, int shares) {
        if (userRefNum <= consumedUserRefNum) {
            return;
        }
        consumedUserRefNum = userRefNum;
        if (shares == 0) {
            addReport('J', 29, userRefNum).put(15, request, 31, ID_LENGTH);
            return;
        }
        long price = request.getLong(18);
        addReport('A', 64, userRefNum)
                .putInt(14, shares)
                .putLong(26, price)
                .putLong(36, userRefNum)
                .put(47, (byte) 'L')
                .put(48, request, 31, ID_LENGTH);
        if (userRefNum % ORDERS_PER_FILL == 0) {
            addReport('E', 36, userRefNum)
                    .putInt(13, shares)
                    .putLong(17, price)
                    .put(25, (byte) 'A')
                    .putLong(26, userRefNum);
        } else if (request.get(26) == '3') {
            addReport('C', 18, userRefNum).putInt(13, shares).put(17, (byte) 'I');
        } else {
            openShares.put(userRefNum, shares);
        }
    }

    private void replaceOrder(ByteBuffer request, int original, int userRefNum, int shares) {
        if (userRefNum > consumedUserRefNum && openShares.remove(original) > 0) {
            consumedUserRefNum = userRefNum;
            openShares.put(userRefNum, shares);
            addReport('U', MAX_REPORT_LENGTH, original)
                    .putInt(13, userRefNum)
                    .putInt(18, shares)
                    .putLong(30, request.getLong(13))
                    .putLong(40, userRefNum)
                    .put(51, (byte) 'L')
                    .put(52, request, 24, ID_LENGTH);
        }
    }

    /** The caller sets the other fields that the gateway reads. */
    private ByteBuffer addReport(char type, int length, int userRefNum) {
        byte[] report = new byte[length];
        reports[reportCount++ % STORED_REPORT_COUNT] = report;
        return ByteBuffer.wrap(report).put(0, (byte) type).putInt(9, userRefNum);
    }

    private void appendPacket(char type, byte[] payload) {
        output.putShort((short) (1 + payload.length)).put((byte) type).put(payload);
    }

    private void disconnect() {
        CloseHelper.close(socket);
        socket = null;
        sentCount = -1;
        input.clear();
        output.clear();
    }
}
