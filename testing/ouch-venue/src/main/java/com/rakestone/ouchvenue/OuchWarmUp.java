package com.rakestone.ouchvenue;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.VenueSwitches;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.storage.disk.FileSystemDisk;
import com.rakestone.transport.TransportContext;
import com.rakestone.venue.VenueSizes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.agrona.IoUtil;

/** Compiles the request and replay paths, by trading with a temporary venue on the calling thread. */
public final class OuchWarmUp {
    private static final SymbolDefinition SYMBOL = new SymbolDefinition("WARM", 1_000_000, 100, 1, 1000);
    private static final VenueSizes SIZES = new VenueSizes(1 << 14, 1 << 10, VenueSizes.DEFAULTS.bufferCapacity());
    private static final int CYCLES_PER_LOGIN = 500;
    private static final int MAX_TARGET_AGE = 20;

    private final ByteBuffer buffer = ByteBuffer.allocateDirect(1 << 16);
    private final RandomGenerator random = new SplittableRandom(1);
    private int lastUserRefNum;

    private OuchWarmUp() {}

    /** The temporary venue has its own loopback port and its own ledger, which is deleted afterwards. */
    public static void run(ClusterConfiguration configuration, String venueName, Duration duration) {
        if (duration.isZero()) {
            return;
        }
        OuchVenueOptions configured = OuchVenueProcess.createOptions(configuration, venueName);
        OuchVenueOptions options = new OuchVenueOptions(
                configured.ledgerHeader(),
                configured.firstTradingDay(),
                List.of(new OuchVenueOptions.Credentials(1, "WARM", "")),
                Map.of("WARM", 1),
                VenueSwitches.DEFAULTS.withOverrides(List.of("background_orders_per_second=1000")),
                SIZES);
        Path directory = configuration.getVenue(venueName).getDataDirectory().resolve("warm-up");
        IoUtil.delete(directory.toFile(), true);
        try {
            new OuchWarmUp().tradeUntil(System.nanoTime() + duration.toNanos(), options, directory);
        } catch (IOException cause) {
            throw new UncheckedIOException("the warm-up of venue " + venueName + " failed", cause);
        } finally {
            IoUtil.delete(directory.toFile(), true);
        }
    }

    private void tradeUntil(long endTimeNs, OuchVenueOptions options, Path directory) throws IOException {
        TransportContext context = TransportContext.createTcp();
        InetSocketAddress address = findFreeAddress();
        OuchVenueAgent agent =
                new OuchVenueAgent(options, address, context, FileSystemDisk.create(directory), random, 0);
        try {
            agent.updateSymbols(List.of(SYMBOL));
            while (System.nanoTime() - endTimeNs < 0) {
                runLogin(agent, context, address);
            }
        } finally {
            agent.onClose();
            context.poller().close();
        }
    }

    /** Each login replays reports, the older of them from the ledger. */
    private void runLogin(OuchVenueAgent agent, TransportContext context, InetSocketAddress address)
            throws IOException {
        try (SocketChannel channel = SocketChannel.open(address)) {
            channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
            beginPacket(buffer.clear(), 'L', 46)
                    .put("%-26s%20d"
                            .formatted("WARM", Math.max(1, lastUserRefNum - 2000))
                            .getBytes(US_ASCII));
            for (int cycle = 0; cycle < CYCLES_PER_LOGIN; cycle++) {
                for (int count = random.nextInt(16); count > 0; count--) {
                    putRequest();
                }
                channel.write(buffer.flip());
                context.poller().poll();
                agent.doWork();
                channel.read(buffer.clear());
                buffer.clear();
            }
        }
    }

    private void putRequest() {
        int target = lastUserRefNum - random.nextInt(MAX_TARGET_AGE);
        long price = SYMBOL.referencePrice() + random.nextInt(-12, 13) * SYMBOL.tickSize();
        int percentile = random.nextInt(100);
        if (percentile < 45) {
            beginPacket(buffer, 'U', 9).put(Request.CANCEL).putInt(target).putInt(0);
        } else if (percentile < 55) {
            beginPacket(buffer, 'U', 40).put(Request.REPLACE).putInt(target).putInt(++lastUserRefNum);
            buffer.putInt(200)
                    .putLong(price)
                    .put("0YN00100000000001".getBytes(US_ASCII))
                    .putShort((short) 0);
        } else {
            // A few numbers are repeated, as after a takeover.
            lastUserRefNum += percentile == 55 ? 0 : 1;
            beginPacket(buffer, 'U', 51).put(Request.ENTER).putInt(lastUserRefNum);
            buffer.put((byte) (random.nextBoolean() ? 'B' : 'S')).putInt(100);
            buffer.put("WARM    ".getBytes(US_ASCII)).putLong(price);
            buffer.put(percentile > 90 ? Request.IOC : (byte) '0').put("YPNN00100000000001".getBytes(US_ASCII));
            buffer.putShort((short) 4)
                    .put((byte) 3)
                    .put((byte) Appendage.GROUP_ID)
                    .putShort((short) 1);
        }
    }

    static InetSocketAddress findFreeAddress() throws IOException {
        try (ServerSocket reserved = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return (InetSocketAddress) reserved.getLocalSocketAddress();
        }
    }

    private static ByteBuffer beginPacket(ByteBuffer destination, char type, int payloadLength) {
        return destination.putShort((short) (1 + payloadLength)).put((byte) type);
    }
}
