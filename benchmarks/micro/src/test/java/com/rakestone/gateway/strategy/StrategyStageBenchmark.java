package com.rakestone.gateway.strategy;

import static com.rakestone.gateway.pipeline.PipelineFixture.SECRET;

import com.rakestone.client.ClientOptions;
import com.rakestone.client.GatewayClient;
import com.rakestone.client.GroupRoute;
import com.rakestone.client.NewOrder;
import com.rakestone.client.SendResult;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.eventstore.EventStore;
import com.rakestone.eventstore.EventStoreContext;
import com.rakestone.eventstore.EventStoreOptions;
import com.rakestone.gateway.pipeline.ChunkQueue;
import com.rakestone.gateway.pipeline.Notification;
import com.rakestone.gateway.pipeline.Pipeline;
import com.rakestone.gateway.pipeline.RoleChange;
import com.rakestone.gateway.pipeline.StrategyChannel;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventCodec;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.NameTable;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.LogonAcceptedEncoder;
import com.rakestone.protocol.sbe.LogonEntryDecoder;
import com.rakestone.protocol.sbe.NewOrderEncoder;
import com.rakestone.protocol.sbe.OrderEventEncoder;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.transport.BufferSizes;
import com.rakestone.transport.Principal;
import com.rakestone.transport.TransportContext;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/**
 * The time and allocation per order of a client and of a strategy stage, joined by loopback TCP on one thread. A stub
 * answers each order with two events. The floor is one socket write and one read of the same bytes.
 */
public final class StrategyStageBenchmark {
    private static final int BATCH_SIZE = 128;
    private static final int BATCH_COUNT = 20_000;
    private static final double ORDER_COUNT = (double) BATCH_SIZE * BATCH_COUNT;
    private static final int TRADING_DAY = 2027_01_08;
    private static final List<String> SYMBOLS =
            IntStream.range(0, 3000).mapToObj(index -> "SYM" + index).toList();

    private final TransportContext transport = TransportContext.createTcp();
    private final Pipeline pipeline = new Pipeline(1, 1 << 19, 4096, (stageKind, instanceIndex) -> () -> {});
    private final StrategyChannel channel = pipeline.getChannel(1);
    private final StrategyAgent stage = new StrategyAgent(
            StrategyContext.of(pipeline), channel, transport, new AdmissionOptions(1, 4096, Duration.ofSeconds(1)));
    private final ChunkQueue.Handler stateMachine = this::answerEntries;
    private final Event event = new Event();
    private final NewOrder order =
            new NewOrder().setVenue("ALPHA").setAccount("ACCOUNT1").setSide(Side.BUY);
    private final GatewayClient client;
    private long lastSequence;
    private long lastOrderId;
    private long clientDurationNs;
    private long stageDurationNs;

    private StrategyStageBenchmark(InetSocketAddress address) {
        EventStore store = EventStore.openEmpty(new EventStoreContext(
                new MemoryDisk(), fileName -> {}, System::nanoTime, EventStoreOptions.defaults()));
        store.startDay(TRADING_DAY);
        pipeline.eventStore = store;
        NameTable names = new NameTable();
        names.intern("ACCOUNT1");
        SYMBOLS.forEach(names::intern);
        pipeline.referenceData =
                new ReferenceSnapshot(TRADING_DAY, names, names, List.of(), List.of(1), List.of(), List.of());
        channel.sendRoleChange(new RoleChange.BecamePrimary(1, store));
        ClientOptions.Builder options = ClientOptions.builder(
                SECRET.deriveCredential(new Principal(Role.STRATEGY, 1, 1)),
                List.of(new GroupRoute(1, List.of(address), Map.of("ALPHA", 1))));
        client = GatewayClient.connect(options.replayFromStartOfDay().build(), (groupId, received) -> {});
        try (StrategyAcceptor acceptor =
                new StrategyAcceptor(transport, address, SECRET, new BufferSizes(1 << 15, 1 << 17), pipeline)) {
            while (!client.isReady()) {
                acceptor.doWork();
                runCycle(0);
            }
        }
    }

    public static void main(String[] arguments) throws IOException {
        InetSocketAddress address;
        try (ServerSocketChannel listener =
                ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
            address = (InetSocketAddress) listener.getLocalAddress();
            System.out.printf("floor %.0f ns per order%n", measureFloorNs(listener) / ORDER_COUNT);
        }
        StrategyStageBenchmark benchmark = new StrategyStageBenchmark(address);
        for (int round = 0; round < 6; round++) {
            benchmark.measureRound();
        }
    }

    private static long measureFloorNs(ServerSocketChannel listener) throws IOException {
        try (SocketChannel sender = SocketChannel.open(listener.getLocalAddress())
                        .setOption(StandardSocketOptions.TCP_NODELAY, true);
                SocketChannel receiver = listener.accept()) {
            ByteBuffer buffer =
                    ByteBuffer.allocateDirect(BATCH_SIZE * (Frame.HEADER_LENGTH + NewOrderEncoder.BLOCK_LENGTH));
            long startTimeNs = System.nanoTime();
            for (int batch = 0; batch < BATCH_COUNT; batch++) {
                sender.write(buffer.clear());
                buffer.clear();
                while (buffer.hasRemaining()) {
                    receiver.read(buffer);
                }
            }
            return System.nanoTime() - startTimeNs;
        }
    }

    private void measureRound() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        clientDurationNs = 0;
        stageDurationNs = 0;
        long initialBytes = threads.getCurrentThreadAllocatedBytes();
        for (int batch = 0; batch < BATCH_COUNT; batch++) {
            runCycle(BATCH_SIZE);
        }
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - initialBytes;
        System.out.printf(
                "client %.0f ns, stage %.0f ns, %.3f bytes allocated per order%n",
                clientDurationNs / ORDER_COUNT, stageDurationNs / ORDER_COUNT, allocatedBytes / ORDER_COUNT);
    }

    private void runCycle(int orderCount) {
        long startTimeNs = System.nanoTime();
        for (int index = 0; index < orderCount; index++) {
            order.setClientOrderId(++lastOrderId).setSymbol(SYMBOLS.get((int) (lastOrderId * 7919 % SYMBOLS.size())));
            if (client.submitOrder(order) != SendResult.QUEUED) {
                throw new IllegalStateException("order " + lastOrderId + " was not queued: " + client.describeStatus());
            }
        }
        client.poll();
        long clientEndTimeNs = System.nanoTime();
        transport.poller().poll();
        stage.doWork();
        stageDurationNs += System.nanoTime() - clientEndTimeNs;
        clientDurationNs += clientEndTimeNs - startTimeNs;
        channel.entries.poll(stateMachine, Integer.MAX_VALUE);
        channel.notifications.publish();
    }

    private int answerEntries(long epoch, DirectBuffer buffer, int startOffset, int endOffset) {
        for (int offset = startOffset; offset < endOffset; offset += Frame.getFrameLength(buffer, offset)) {
            int bodyOffset = offset + Frame.HEADER_LENGTH;
            if (Frame.getType(buffer, offset) == LogonEntryDecoder.TEMPLATE_ID) {
                claimHeader(buffer.getLong(bodyOffset + LogonEntryDecoder.connectionTokenEncodingOffset()), 0);
                channel.notifications
                        .claimMessage(new LogonAcceptedEncoder())
                        .epoch(epoch)
                        .tradingDay(TRADING_DAY);
            } else {
                publishEvent(EventType.ACKED, buffer.getLong(bodyOffset));
                publishEvent(EventType.ACCEPTED, buffer.getLong(bodyOffset));
            }
        }
        return endOffset;
    }

    private void publishEvent(EventType type, long clientOrderId) {
        event.reset(type, clientOrderId).sequence = ++lastSequence;
        int frameOffset =
                claimHeader(Notification.createToken(1, 0), Frame.HEADER_LENGTH + OrderEventEncoder.BLOCK_LENGTH);
        EventCodec.encodeFrame(event, channel.notifications.getBytes(), frameOffset);
    }

    private int claimHeader(long token, int frameLength) {
        ChunkQueue queue = channel.notifications;
        return Notification.putHeader(
                queue.getBuffer(), queue.claim(Notification.HEADER_LENGTH + frameLength), token, 1);
    }
}
