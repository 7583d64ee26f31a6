package com.rakestone.warmup;

import com.rakestone.config.Address;
import com.rakestone.config.FixClientSettings;
import com.rakestone.fix.MessageWriter;
import com.rakestone.fix.SocketBuffers;
import com.rakestone.fix.Timestamp;
import com.rakestone.protocol.Prices;
import com.rakestone.transport.Credential;
import com.rakestone.transport.Socket;
import com.rakestone.transport.TransportContext;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** Sends random requests to the FIX port, a few in each duty cycle, and discards the answers. Each Logon resets the numbers. */
final class WarmUpFixClient implements AutoCloseable {
    static final FixClientSettings SETTINGS = FixClientSettings.create("WARM_UP")
            .withOverrides(List.of("allow_sequence_reset=true", "max_memory_mib=16"));

    private static final int MAX_MESSAGE_LENGTH = 1024;
    private static final int MAX_WORKING_ORDERS = 256;
    private static final long RECONNECT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private final TransportContext transport;
    private final List<Address> addresses;
    private final String password;
    private final SocketBuffers buffers;
    private final MessageWriter writer = new MessageWriter(SETTINGS.beginString());
    private final Timestamp sendingTime = new Timestamp(Timestamp.MILLISECOND_DIGIT_COUNT);
    private final SplittableRandom random = new SplittableRandom();

    /** The ClOrdID of the working order at each index, or 0. The index also selects the order's terms. */
    private final long[] orderIds = new long[MAX_WORKING_ORDERS];

    private @Nullable Socket socket;
    private long connectTimeNs = System.nanoTime();
    private long nextNumber;
    private long lastClientId;
    private long receivedByteCount;

    WarmUpFixClient(List<Address> addresses, Credential credential, TransportContext transport) {
        this.addresses = addresses;
        this.transport = transport;
        password = credential.format();
        buffers = new SocketBuffers(transport.network(), MAX_MESSAGE_LENGTH, null);
    }

    void runDutyCycle() {
        try {
            if (socket != null && socket.finishConnect()) {
                exchangeMessages(socket);
            } else if (socket == null && System.nanoTime() - connectTimeNs > RECONNECT_INTERVAL_NS) {
                connectTimeNs = System.nanoTime();
                socket = transport
                        .network()
                        .connect(addresses.get(random.nextInt(addresses.size())).toSocketAddress());
                socket.attach(transport.poller());
                buffers.clear();
                nextNumber = 1;
            }
        } catch (IOException failure) {
            close();
        }
    }

    long getReceivedByteCount() {
        return receivedByteCount;
    }

    @Override
    public void close() {
        CloseHelper.close(socket);
        socket = null;
    }

    private void exchangeMessages(Socket open) throws IOException {
        buffers.getInput().limit(0);
        int byteCount = open.isReadable() ? buffers.readFrom(open) : 0;
        if (byteCount < 0) {
            close();
            return;
        }
        receivedByteCount += byteCount;
        if (!buffers.flushTo(open)) {
            return;
        }
        sendingTime.setTime(TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis()));
        if (nextNumber == 1) {
            startMessage('A');
            writer.putCount(98, 0);
            writer.putCount(108, 1);
            writer.putCode(141, 'Y');
            writer.putText(554, password);
            writer.finishMessage(buffers.getOutput());
        }
        for (int remainingCount = random.nextInt(6) - 2; remainingCount > 0; remainingCount--) {
            putRequest(random.nextInt(MAX_WORKING_ORDERS));
        }
    }

    private void putRequest(int index) {
        char type = orderIds[index] == 0 ? 'D' : random.nextInt(6) == 0 ? 'G' : 'F';
        startMessage(type);
        writer.putCount(11, ++lastClientId);
        if (type != 'D') {
            writer.putCount(41, orderIds[index]);
        }
        orderIds[index] = type == 'F' ? 0 : lastClientId;
        writer.putText(1, WarmUpMarket.ACCOUNTS.get(index % WarmUpMarket.ACCOUNTS.size()));
        writer.putText(
                55,
                WarmUpMarket.SYMBOLS.get(index % WarmUpMarket.SYMBOLS.size()).symbol());
        boolean isBuy = index % 3 == 0;
        long distance = random.nextInt(-3, 27) * WarmUpMarket.TICK_SIZE;
        writer.putCode(54, isBuy ? '1' : '2');
        writer.putCount(38, random.nextInt(100));
        if (type == 'F') {
            writer.finishMessage(buffers.getOutput());
            return;
        }
        writer.putText(100, WarmUpMarket.VENUES.get(index % WarmUpMarket.VENUES.size()));
        writer.putCode(40, '2');
        writer.putDecimal(44, WarmUpMarket.REFERENCE_PRICE + (isBuy ? -distance : distance), Prices.DECIMAL_PLACES);
        writer.putCode(59, index % 20 == 0 ? '3' : '0');
        writer.finishMessage(buffers.getOutput());
    }

    private void startMessage(char type) {
        writer.startMessage(buffers.getOutput());
        writer.putCode(35, type);
        writer.putCount(34, nextNumber++);
        writer.putText(49, SETTINGS.clientCompId());
        writer.putText(56, SETTINGS.gatewayCompId());
        writer.putTimestamp(52, sendingTime);
    }
}
