package com.rakestone.ouchvenue;

import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.storage.disk.Disk;
import com.rakestone.transport.IntervalTimer;
import com.rakestone.transport.Listener;
import com.rakestone.transport.Socket;
import com.rakestone.transport.TransportContext;
import com.rakestone.venue.TradingAgent;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.agrona.CloseHelper;

/**
 * An {@link OuchExchange} behind SoupBinTCP. A duty cycle reads the connections that have work, writes the ledger in one
 * call, and only then sends. An idle connection is visited only by the timer of heartbeats and timeouts.
 */
public final class OuchVenueAgent implements TradingAgent {
    /** A further connection is closed at once. */
    private static final int MAX_CONNECTION_COUNT = 4096;

    private static final int MAX_BUFFER_CAPACITY = 64 * 1024;

    private final List<SoupConnection> connections = new ArrayList<>();
    private final List<SoupConnection> activeConnections = new ArrayList<>();
    private final Queue<SoupConnection.Buffers> freeBuffers = new ArrayDeque<>();
    private final Queue<Consumer<OuchExchange>> commands = new ConcurrentLinkedQueue<>();
    private final OuchVenueOptions options;
    private final TransportContext context;
    private final OuchExchange exchange;
    private final Listener listener;
    private final IntervalTimer timer;
    private volatile boolean isTrading = true;

    /** Rebuilds the venue, as {@link OuchExchange} does, and listens on {@code address}. */
    public OuchVenueAgent(
            OuchVenueOptions options,
            InetSocketAddress address,
            TransportContext context,
            Disk disk,
            RandomGenerator random,
            long startUnixTimeNs) {
        this.options = options;
        this.context = context;
        exchange = new OuchExchange(options, disk, context.clock(), random, startUnixTimeNs);
        try {
            listener = context.network().listen(address, context.poller());
        } catch (RuntimeException error) {
            exchange.close();
            throw error;
        }
        timer = new IntervalTimer(
                TimeUnit.MILLISECONDS.toNanos(SoupConnection.TICK_INTERVAL_MS),
                context.clock().nanoTime());
    }

    /** Runs {@code command} at the start of the next duty cycle, for example to end the day. Any thread may call this. */
    public void submitCommand(Consumer<OuchExchange> command) {
        commands.add(command);
    }

    /** Only the agent's thread may call this. */
    public boolean hasLogin(int sessionId, String host) {
        return connections.stream().anyMatch(connection -> connection.hasLogin(sessionId, host));
    }

    @Override
    public void updateSymbols(List<SymbolDefinition> symbols) {
        List<SymbolDefinition> copy = List.copyOf(symbols);
        submitCommand(target -> target.setSymbols(copy));
    }

    @Override
    public void stopTrading() {
        isTrading = false;
    }

    @Override
    public int doWork() {
        int workCount = isTrading ? processInput() : 0;
        int keptCount = 0;
        for (int index = 0; index < activeConnections.size(); index++) {
            SoupConnection connection = activeConnections.get(index);
            workCount += connection.sendPackets() ? 1 : 0;
            if (connection.updateActivity()) {
                activeConnections.set(keptCount++, connection);
            } else if (connection.isClosed()) {
                connections.remove(connection);
                freeBuffers.add(connection.buffers);
            }
        }
        while (activeConnections.size() > keptCount) {
            activeConnections.remove(activeConnections.size() - 1);
        }
        return workCount;
    }

    /** The cancels on disconnect are not committed, so the next start makes them. */
    @Override
    public void onClose() {
        connections.forEach(SoupConnection::close);
        CloseHelper.closeAll(listener, exchange);
    }

    @Override
    public String roleName() {
        return "ouch-venue";
    }

    private int processInput() {
        for (Consumer<OuchExchange> command = commands.poll(); command != null; command = commands.poll()) {
            command.accept(exchange);
        }
        int workCount = acceptConnection();
        for (int index = 0; index < activeConnections.size(); index++) {
            activeConnections.get(index).receivePackets();
        }
        if (timer.pollTick(context.clock().nanoTime())) {
            connections.forEach(SoupConnection::onTick);
        }
        return workCount + exchange.doWork();
    }

    private int acceptConnection() {
        Socket socket = listener.accept();
        if (socket == null) {
            return 0;
        }
        if (connections.size() == MAX_CONNECTION_COUNT) {
            socket.close();
        } else {
            SoupConnection.Buffers buffers = freeBuffers.isEmpty()
                    ? new SoupConnection.Buffers(allocateBuffer(), allocateBuffer())
                    : freeBuffers.remove();
            connections.add(new SoupConnection(
                    socket,
                    context.poller(),
                    buffers,
                    exchange,
                    options.ouchSwitches(),
                    context.clock(),
                    activeConnections));
        }
        return 1;
    }

    private ByteBuffer allocateBuffer() {
        return context.network()
                .allocateBuffer(Math.min(MAX_BUFFER_CAPACITY, options.sizes().bufferCapacity()));
    }
}
