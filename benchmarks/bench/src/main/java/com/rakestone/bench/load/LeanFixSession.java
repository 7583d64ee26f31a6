package com.rakestone.bench.load;

import com.rakestone.bench.support.Io;
import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.config.Address;
import com.rakestone.fix.MessageWriter;
import com.rakestone.fix.Timestamp;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongArrayList;
import quickfix.Message;

/** An initiator without recovery, on the sending thread. It separates the gateway's latency from QuickFIX/J's. */
final class LeanFixSession {
    private final FixStrategyReplay replay;
    private final String compId;
    private final SocketChannel channel;
    private final MessageWriter writer = new MessageWriter("FIX.4.4");
    private final Timestamp time = new Timestamp(3);
    private final ByteBuffer output = ByteBuffer.allocate(16 << 20);
    private final List<ByteBuffer> inputs = new ArrayList<>();
    private final LongArrayList readTimesNs = new LongArrayList(1 << 21, -1);
    private final LongArrayList readEnds = new LongArrayList(1 << 21, -1);
    private ByteBuffer input = ByteBuffer.allocateDirect(1 << 20);
    private long receivedLength;
    private long nextNumber = 1;
    private int window;
    private long clientId = -1;

    LeanFixSession(FixStrategyReplay replay, String compId, Address address, String password) {
        this.replay = replay;
        this.compId = compId;
        inputs.add(input);
        channel = Io.call(() -> SocketChannel.open(new InetSocketAddress(address.host(), address.port())));
        Io.call(() -> channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false));
        startMessage('A');
        writer.putCount(98, 0);
        writer.putCount(108, 3600);
        writer.putText(554, password);
        writer.finishMessage(output);
    }

    void putRequest(TraceRow row, boolean isRetry) {
        startMessage(row.action == Action.NEW ? 'D' : row.action == Action.CANCEL ? 'F' : 'G');
        if (isRetry) {
            writer.putCode(97, 'Y');
        }
        writer.putCount(11, row.clientOrderId);
        if (row.action != Action.NEW) {
            writer.putCount(41, row.origClientOrderId);
        }
        writer.putText(1, row.account);
        writer.putText(100, row.venue);
        writer.putText(55, row.symbol);
        writer.putCode(54, row.side == Side.BUY ? '1' : '2');
        writer.putDecimal(38, row.quantity, row.scale.quantityDecimals());
        writer.putCode(40, '2');
        writer.putDecimal(44, row.price, row.scale.priceDecimals());
        writer.putCode(59, row.timeInForce == TimeInForce.IOC ? '3' : '0');
        writer.putTimestamp(60, time);
        writer.finishMessage(output);
    }

    void poll() {
        try {
            if (output.position() > 0) {
                channel.write(output.flip());
                output.compact();
            }
            if (!input.hasRemaining()) {
                input = ByteBuffer.allocateDirect(1 << 20);
                inputs.add(input);
            }
            int byteCount = channel.read(input);
            if (byteCount > 0) {
                receivedLength += byteCount;
                readTimesNs.addLong(System.nanoTime());
                readEnds.addLong(receivedLength);
                replay.reportReady();
                for (int index = input.position() - byteCount; index < input.position(); index++) {
                    scanByte(input.get(index));
                }
            }
        } catch (java.io.IOException cause) {
            throw new java.io.UncheckedIOException(cause);
        }
    }

    void decodeReports() {
        StringBuilder text = new StringBuilder();
        inputs.forEach(chunk -> text.append(StandardCharsets.ISO_8859_1.decode(chunk.flip())));
        int readIndex = 0;
        for (int start = 0, end; (end = text.indexOf("\00110=", start)) >= 0; start = end + 8) {
            while (readEnds.getLong(readIndex) < end + 8) {
                readIndex++;
            }
            try {
                Message message = new Message(text.substring(start, end + 8), false);
                if (message.isApp()) {
                    replay.recordReport(message, readTimesNs.getLong(readIndex));
                }
            } catch (Exception cause) {
                throw new IllegalStateException(cause);
            }
        }
    }

    private void scanByte(byte next) {
        if (clientId >= 0 && next == 1) {
            replay.recordAnswer(clientId);
            clientId = -1;
        } else if (clientId >= 0) {
            clientId = 10 * clientId + next - '0';
        }
        window = window << 8 | next;
        if (window == (1 << 24 | '1' << 16 | '1' << 8 | '=')) {
            clientId = 0;
        }
    }

    private void startMessage(char type) {
        time.setTime(TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis()));
        writer.startMessage(output);
        writer.putCode(35, type);
        writer.putCount(34, nextNumber++);
        writer.putText(49, compId);
        writer.putText(56, "RAKESTONE");
        writer.putTimestamp(52, time);
    }
}
