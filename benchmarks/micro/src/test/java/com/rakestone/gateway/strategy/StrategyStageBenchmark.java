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
import com.rakestone.gateway.pipeline.RoleChange;
import com.rakestone.gateway.pipeline.StageChannels;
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
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.openjdk.jmh.annotations.AuxCounters;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;

/**
 * The time per order of a client and of a strategy stage, joined by loopback TCP on one thread. A stub
 * answers each order with two events. The floor is one socket write and one read of the same bytes.
 */
@OperationsPerInvocation(StrategyStageBenchmark.BATCH_SIZE)
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
public class StrategyStageBenchmark {
    static final int BATCH_SIZE = 128;
    private static final int TRADING_DAY = 2027_01_08;
    private static final List<String> SYMBOLS =
            IntStream.range(0, 3000).mapToObj(index -> "SYM" + index).toList();

    private final TransportContext transport = TransportContext.createTcp();
    private final StageChannels channels =
            StageChannels.create(1, 1, 1 << 19, 4096, (stageKind, instanceIndex) -> () -> {});
    private final StrategyChannel channel = channels.strategies().getChannel(1);
    private final StrategyAgent stage = new StrategyAgent(
            StrategyContext.of(channels), channel, transport, new AdmissionOptions(1, 4096, Duration.ofSeconds(1)));
    private final ChunkQueue.Handler stateMachine = this::answerEntries;
    private final Event event = new Event();
    private final NewOrder order =
            new NewOrder().setVenue("ALPHA").setAccount("ACCOUNT1").setSide(Side.BUY);
    private final ByteBuffer floorBuffer =
            ByteBuffer.allocateDirect(BATCH_SIZE * (Frame.HEADER_LENGTH + NewOrderEncoder.BLOCK_LENGTH));
    private SocketChannel floorSender;
    private SocketChannel floorReceiver;
    private GatewayClient client;
    private long lastSequence;
    private long lastOrderId;

    /** Unlike the score, these times exclude the stub. */
    @State(Scope.Thread)
    @AuxCounters(AuxCounters.Type.EVENTS)
    public static class Totals {
        public long clientTimeNs;
        public long stageTimeNs;
        public long orderCount;
    }

    @Setup
    public void connectSockets() throws IOException {
        InetSocketAddress address;
        try (ServerSocketChannel listener =
                ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
            address = (InetSocketAddress) listener.getLocalAddress();
            floorSender = SocketChannel.open(address).setOption(StandardSocketOptions.TCP_NODELAY, true);
            floorReceiver = listener.accept();
        }
        EventStore store = EventStore.openEmpty(new EventStoreContext(
                new MemoryDisk(), fileName -> {}, System::nanoTime, EventStoreOptions.defaults()));
        store.startDay(TRADING_DAY);
        channels.engine().eventStore = store;
        NameTable names = new NameTable();
        names.intern("ACCOUNT1");
        SYMBOLS.forEach(names::intern);
        channels.events().referenceData =
                new ReferenceSnapshot(TRADING_DAY, names, names, List.of(), List.of(1), List.of(), List.of());
        channel.sendRoleChange(new RoleChange.BecamePrimary(1, store));
        ClientOptions.Builder options = ClientOptions.builder(
                SECRET.deriveCredential(new Principal(Role.STRATEGY, 1, 1)),
                List.of(new GroupRoute(1, List.of(address), Map.of("ALPHA", 1))));
        client = GatewayClient.connect(options.replayFromStartOfDay().build(), (groupId, received) -> {});
        try (StrategyAcceptor acceptor =
                new StrategyAcceptor(transport, address, SECRET, new BufferSizes(1 << 15, 1 << 17), channels)) {
            while (!client.isReady()) {
                acceptor.doWork();
                runCycle(0, new Totals());
            }
        }
    }

    @TearDown
    public void closeSockets() {
        CloseHelper.closeAll(client, floorSender, floorReceiver);
    }

    @Benchmark
    public void measureFloor() throws IOException {
        floorSender.write(floorBuffer.clear());
        floorBuffer.clear();
        while (floorBuffer.hasRemaining()) {
            floorReceiver.read(floorBuffer);
        }
    }

    @Benchmark
    public void submitOrders(Totals totals) {
        runCycle(BATCH_SIZE, totals);
    }

    private void runCycle(int orderCount, Totals totals) {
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
        totals.stageTimeNs += System.nanoTime() - clientEndTimeNs;
        totals.orderCount += orderCount;
        totals.clientTimeNs += clientEndTimeNs - startTimeNs;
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
