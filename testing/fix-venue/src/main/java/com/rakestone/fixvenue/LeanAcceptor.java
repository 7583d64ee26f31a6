package com.rakestone.fixvenue;

import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.transport.IntervalTimer;
import com.rakestone.transport.Listener;
import com.rakestone.transport.Socket;
import com.rakestone.transport.TransportContext;
import com.rakestone.venue.VenueSizes;
import com.rakestone.venue.ledger.Ledger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.CachedEpochClock;
import org.agrona.concurrent.EpochClock;
import org.jspecify.annotations.Nullable;
import quickfix.SessionID;
import quickfix.field.SenderCompID;
import quickfix.field.TargetCompID;

/**
 * A FIX acceptor for benchmarks, on one thread. A duty cycle reads the connections that have input, writes the resulting
 * rows to the ledger in one call, and only then sends. It visits an idle session once a second.
 */
final class LeanAcceptor implements Agent, AutoCloseable {
    /** The period of QuickFIX/J's timer, which decides when a frozen gateway's logon ends. */
    private static final long TIMER_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    private final List<LeanSession> sessions = new ArrayList<>();
    private final Int2ObjectHashMap<LeanSession> sessionsById = new Int2ObjectHashMap<>();
    private final Map<SessionID, LeanSession> sessionsByFixId = new HashMap<>();
    private final Set<LeanConnection> connections = new HashSet<>();
    private final List<LeanConnection> activeConnections = new ArrayList<>();
    private final AtomicReference<@Nullable List<SymbolDefinition>> symbolUpdate = new AtomicReference<>();
    private final CompletableFuture<Void> logoutCompletion = new CompletableFuture<>();
    private final CachedEpochClock cachedWallClock = new CachedEpochClock();
    private final EpochClock wallClock;
    private final TransportContext transport;
    private final Listener listener;
    private final Ledger ledger;
    private final LeanMarket market;
    private final LeanConnection.Context connectionContext;
    private final IntervalTimer timer;
    private volatile boolean isStopRequested;
    private long nowNs;

    /** Rebuilds the book from {@code ledger}. It lists no symbol until {@link #updateSymbols}. */
    LeanAcceptor(
            FixVenueOptions options,
            Ledger ledger,
            VenueSizes sizes,
            int storeCapacity,
            TransportContext transport,
            Listener listener,
            EpochClock wallClock,
            RandomGenerator random) {
        this.ledger = ledger;
        this.transport = transport;
        this.listener = listener;
        this.wallClock = wallClock;
        nowNs = transport.clock().nanoTime();
        timer = new IntervalTimer(TIMER_INTERVAL_NS, nowNs);
        market = new LeanMarket(options, ledger, sizes, nowNs, cachedWallClock, random, sessionsById::get);
        SessionOutput.Buffers buffers = new SessionOutput.Buffers();
        options.sessions().forEach((id, fixId) -> {
            SessionOutput output = new SessionOutput(fixId, storeCapacity, buffers, cachedWallClock);
            LeanSession session = new LeanSession(id, fixId, output, market, cachedWallClock);
            sessions.add(session);
            sessionsById.put(session.id, session);
            sessionsByFixId.put(fixId, session);
        });
        connectionContext = new LeanConnection.Context(
                new InboundMessage(options.fix().getBeginString()),
                this::findSession,
                activeConnections::add,
                this::updateTime);
    }

    /** Only the acceptor's thread may use them while it runs. */
    List<LeanSession> getSessions() {
        return sessions;
    }

    /** Replaces the listed symbols at the start of the next duty cycle. Any thread may call this. */
    void updateSymbols(List<SymbolDefinition> symbols) {
        symbolUpdate.set(List.copyOf(symbols));
    }

    /** Ends background trading, and logs the sessions out. Any thread may call this. */
    CompletableFuture<Void> requestStop() {
        isStopRequested = true;
        return logoutCompletion;
    }

    @Override
    public void onStart() {
        updateTime();
        market.endPreviousLogons();
    }

    @Override
    public int doWork() {
        if (symbolUpdate.get() != null) {
            market.setSymbols(Objects.requireNonNull(symbolUpdate.getAndSet(null)));
        }
        int workCount = 0;
        for (Socket socket = listener.accept(); socket != null; socket = listener.accept()) {
            connections.add(new LeanConnection(socket, transport.poller(), connectionContext));
            workCount++;
        }
        for (int index = 0; index < activeConnections.size(); index++) {
            workCount += activeConnections.get(index).receiveMessages();
        }
        market.processBatch();
        updateTime();
        if (timer.pollTick(nowNs)) {
            sessions.forEach(LeanSession::checkTimeouts);
        }
        market.advanceTime(nowNs);
        if (isStopRequested && !market.isStopped()) {
            market.stopTrading();
            sessions.forEach(LeanSession::requestLogout);
        }
        ledger.commit();
        flushConnections();
        if (market.isStopped() && sessions.stream().noneMatch(LeanSession::isConnected)) {
            logoutCompletion.complete(null);
        }
        return workCount;
    }

    @Override
    public String roleName() {
        return "lean-acceptor";
    }

    /** The acceptor's thread must have ended. */
    @Override
    public void close() {
        connections.forEach(LeanConnection::close);
    }

    private void flushConnections() {
        int activeCount = 0;
        for (int index = 0; index < activeConnections.size(); index++) {
            LeanConnection connection = activeConnections.get(index);
            if (connection.flushOutput()) {
                activeConnections.set(activeCount++, connection);
            } else if (connection.isClosing()) {
                connections.remove(connection);
            }
        }
        while (activeConnections.size() > activeCount) {
            activeConnections.remove(activeConnections.size() - 1);
        }
    }

    private void updateTime() {
        nowNs = transport.clock().nanoTime();
        market.setTimeNs(nowNs);
        cachedWallClock.update(wallClock.time());
    }

    private @Nullable LeanSession findSession(InboundMessage logon) {
        return sessionsByFixId.get(new SessionID(
                logon.getVersion(), logon.getString(TargetCompID.FIELD), logon.getString(SenderCompID.FIELD)));
    }
}
