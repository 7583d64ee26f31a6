package com.rakestone.bench.load;

import com.rakestone.bench.support.Io;
import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.config.Address;
import com.rakestone.config.FixClientSettings;
import com.rakestone.fix.Framing;
import com.rakestone.fix.MessageWriter;
import com.rakestone.fix.Timestamp;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongArrayList;
import quickfix.FieldNotFound;
import quickfix.InvalidMessage;
import quickfix.Message;

/**
 * An initiator that writes and reads on the sending thread, as the native client does, so its latency is the gateway's. It has
 * no recovery, and parses its input only after the run.
 */
final class LeanInitiator implements FixInitiator {
    private static final int CHUNK_LENGTH = 1 << 20;
    private static final int MAX_MESSAGE_LENGTH = 512;
    private static final int HEARTBEAT_SECONDS = 3600;
    private static final int CLIENT_ID_PREFIX = Framing.SEPARATOR << 24 | '1' << 16 | '1' << 8 | '=';
    private static final long NO_ID = -1;
    private static final String TRAILER_PREFIX = (char) Framing.SEPARATOR + "10=";

    private final FixStrategyReplay replay;
    private final FixClientSettings settings;
    private final SocketChannel channel;
    private final MessageWriter writer;
    private final Timestamp time = new Timestamp(Timestamp.MILLISECOND_DIGIT_COUNT);
    private final ByteBuffer output = ByteBuffer.allocate(CHUNK_LENGTH);
    private final List<ByteBuffer> inputChunks = new ArrayList<>();

    /** For each read: its time, and the length of all input after it. */
    private final LongArrayList readTimesNs;

    private final LongArrayList readEndOffsets;
    private ByteBuffer input = ByteBuffer.allocateDirect(0);
    private long inputLength;
    private long nextNumber = 1;
    private int lastBytes;
    private long clientId = NO_ID;

    LeanInitiator(
            FixStrategyReplay replay, FixClientSettings settings, Address address, String password, int requestCount) {
        this.replay = replay;
        this.settings = settings;
        readTimesNs = new LongArrayList(2 * requestCount, NO_ID);
        readEndOffsets = new LongArrayList(2 * requestCount, NO_ID);
        writer = new MessageWriter(settings.beginString());
        channel = Io.call(() -> SocketChannel.open(new InetSocketAddress(address.host(), address.port())));
        Io.call(() -> channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false));
        startMessage('A');
        writer.putCount(98, 0);
        writer.putCount(108, HEARTBEAT_SECONDS);
        writer.putText(554, password);
        writer.finishMessage(output);
    }

    @Override
    public void sendRequest(TraceRow request, boolean isRetry) {
        while (output.remaining() < MAX_MESSAGE_LENGTH) {
            pollSocket();
        }
        startMessage(FixCodes.getType(request));
        if (isRetry) {
            writer.putCode(97, 'Y');
        }
        writer.putCount(11, request.clientOrderId);
        writer.putTimestamp(60, time);
        if (request.action == Action.CANCEL_ALL) {
            writer.putCode(530, '7');
        } else if (request.action != Action.NEW) {
            writer.putCount(41, request.origClientOrderId);
        }
        if (request.action == Action.NEW || request.action == Action.REPLACE) {
            writer.putText(1, request.account);
            writer.putText(100, request.venue);
            writer.putText(55, request.symbol);
            writer.putCode(54, FixCodes.getSide(request));
            writer.putDecimal(38, request.quantity, request.scale.quantityDecimals());
            writer.putCode(40, '2');
            writer.putDecimal(44, request.price, request.scale.priceDecimals());
            writer.putCode(59, FixCodes.getTimeInForce(request));
        }
        writer.finishMessage(output);
    }

    @Override
    public void pollSocket() {
        try {
            if (output.position() > 0) {
                channel.write(output.flip());
                output.compact();
            }
            readInput();
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
    }

    @Override
    public void finishReports() {
        StringBuilder text = new StringBuilder();
        inputChunks.forEach(chunk -> text.append(StandardCharsets.ISO_8859_1.decode(chunk.flip())));
        int readIndex = 0;
        for (int startOffset = 0; text.indexOf(TRAILER_PREFIX, startOffset) >= 0; ) {
            int endOffset = text.indexOf(TRAILER_PREFIX, startOffset) + TRAILER_PREFIX.length() + "000|".length();
            while (readEndOffsets.getLong(readIndex) < endOffset) {
                readIndex++;
            }
            try {
                Message message = new Message(text.substring(startOffset, endOffset));
                if (message.isApp()) {
                    replay.storeReport(message, readTimesNs.getLong(readIndex));
                }
            } catch (InvalidMessage | FieldNotFound cause) {
                throw new IllegalStateException(cause);
            }
            startOffset = endOffset;
        }
    }

    private void readInput() throws IOException {
        if (!input.hasRemaining()) {
            input = ByteBuffer.allocateDirect(CHUNK_LENGTH);
            inputChunks.add(input);
        }
        int byteCount = channel.read(input);
        if (byteCount < 0) {
            throw new IOException("the gateway closed the connection of " + settings.clientCompId());
        } else if (byteCount > 0) {
            inputLength += byteCount;
            readTimesNs.addLong(System.nanoTime());
            readEndOffsets.addLong(inputLength);
            replay.reportReady();
            for (int index = input.position() - byteCount; index < input.position(); index++) {
                scanByte(input.get(index));
            }
        }
    }

    /** Counts each ClOrdID as a report. */
    private void scanByte(byte next) {
        if (clientId != NO_ID && next == Framing.SEPARATOR) {
            replay.countReport(clientId, Counter.ORDER_EVENTS, false);
            clientId = NO_ID;
        } else if (clientId != NO_ID) {
            clientId = 10 * clientId + next - '0';
        }
        lastBytes = lastBytes << Byte.SIZE | next;
        if (lastBytes == CLIENT_ID_PREFIX) {
            clientId = 0;
        }
    }

    private void startMessage(char type) {
        time.setTime(TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis()));
        writer.startMessage(output);
        writer.putCode(35, type);
        writer.putCount(34, nextNumber++);
        writer.putText(49, settings.clientCompId());
        writer.putText(56, settings.gatewayCompId());
        writer.putTimestamp(52, time);
    }
}
