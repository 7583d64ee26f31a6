package com.rakestone.venue;

import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.storage.disk.Disk;
import com.rakestone.transport.Acceptor;
import com.rakestone.transport.BufferSizes;
import com.rakestone.transport.Connection;
import com.rakestone.transport.Credential;
import com.rakestone.transport.Principal;
import com.rakestone.transport.TransportContext;
import com.rakestone.venue.ledger.Ledger;
import com.rakestone.venue.ledger.LedgerHeader;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.market.Market;
import com.rakestone.venue.market.VenueState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.agrona.CloseHelper;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * One simulated venue. A duty cycle reads every connection, writes the resulting rows to the ledger in one call, and only
 * then sends. It never waits for a socket: a slow connection's reports stay in memory or in the ledger.
 */
public final class VenueAgent implements TradingAgent {
    /** For each port. Each session has two, from its standbys. A further connection replaces the oldest one without a logon. */
    static final int MAX_CONNECTIONS_WITHOUT_LOGON = 1024;

    private final List<VenueConnection> connections = new ArrayList<>();
    private final List<AutoCloseable> resources = new ArrayList<>();
    private final AtomicReference<@Nullable List<SymbolDefinition>> symbolUpdate = new AtomicReference<>();
    private final BiConsumer<Principal, Connection> tradeHandler;
    private final BiConsumer<Principal, Connection> cancelHandler;
    private final NanoClock clock;
    private final VenueState state;
    private final Market market;
    private final Acceptor tradeAcceptor;
    private final Acceptor cancelAcceptor;
    private volatile boolean isTrading = true;

    /**
     * Rebuilds the venue from the ledger on {@code disk} and listens. It lists no symbol until {@link #updateSymbols}.
     *
     * @param random decides the background orders and the switches
     * @param startUnixTimeNs identifies this start to the gateways
     */
    public VenueAgent(
            VenueOptions options, TransportContext context, Disk disk, RandomGenerator random, long startUnixTimeNs) {
        clock = context.clock();
        VenueSizes sizes = options.sizes();
        LedgerHeader header = options.getLedgerHeader();
        try {
            Ledger ledger = addResource(new Ledger(disk, header, sizes.bufferCapacity()));
            state = new VenueState(header.venueId(), ledger, sizes.expectedOrderCount(), sizes.historyCapacity());
            tradeAcceptor = addResource(createAcceptor(context, options.tradePort(), sizes));
            cancelAcceptor = addResource(createAcceptor(context, options.cancelPort(), sizes));
        } catch (RuntimeException error) {
            CloseHelper.quietCloseAll(resources);
            throw error;
        }
        market = new Market(state, options.switches(), random, clock.nanoTime());
        tradeHandler = (principal, connection) ->
                addConnection(new TradeConnection(connection, state, market, clock, options));
        cancelHandler =
                (principal, connection) -> addConnection(new CancelConnection(connection, state, market, clock));
        state.setTimeNs(clock.nanoTime());
        state.recordStart(startUnixTimeNs);
        // A restart has ended every logon.
        market.onDisconnect(Market.ALL_SESSIONS);
    }

    @Override
    public void updateSymbols(List<SymbolDefinition> symbols) {
        symbolUpdate.set(List.copyOf(symbols));
    }

    @Override
    public void stopTrading() {
        isTrading = false;
    }

    /** Busts {@code fill}, and commits the row. Only the agent's own thread may call this. */
    public void bustFill(LedgerRow fill) {
        state.setTimeNs(clock.nanoTime());
        market.bustFill(fill, false);
        state.getLedger().commit();
    }

    /** Returns 0 unless a row was written or a report sent, so heartbeats do not keep the thread spinning. */
    @Override
    public int doWork() {
        int workCount = isTrading ? processInput() : 0;
        long nowNs = clock.nanoTime();
        for (int index = 0; index < connections.size(); index++) {
            workCount += connections.get(index).appendReports(nowNs);
            connections.get(index).connection.flush();
        }
        return workCount;
    }

    private int processInput() {
        if (symbolUpdate.get() != null) {
            market.setSymbols(Objects.requireNonNull(symbolUpdate.getAndSet(null)));
        }
        for (int index = 0; index < connections.size(); index++) {
            connections.get(index).receiveFrames();
        }
        long nowNs = clock.nanoTime();
        state.setTimeNs(nowNs);
        removeClosedConnections(nowNs);
        market.advanceTime(nowNs);
        int workCount = state.getLedger().commit() ? 1 : 0;
        return workCount + tradeAcceptor.poll(tradeHandler) + cancelAcceptor.poll(cancelHandler);
    }

    @Override
    public void onClose() {
        connections.forEach(venueConnection -> venueConnection.connection.close());
        CloseHelper.closeAll(resources);
    }

    @Override
    public String roleName() {
        return "venue";
    }

    private void addConnection(VenueConnection added) {
        List<VenueConnection> replaceable = connections.stream()
                .filter(other -> other.getClass() == added.getClass() && other.connection.isOpen() && !other.hasLogon())
                .toList();
        if (replaceable.size() == MAX_CONNECTIONS_WITHOUT_LOGON) {
            replaceable.get(0).connection.close();
        }
        connections.add(added);
    }

    private void removeClosedConnections(long nowNs) {
        for (int index = connections.size() - 1; index >= 0; index--) {
            VenueConnection candidate = connections.get(index);
            candidate.closeIfIdle(nowNs);
            if (!candidate.connection.isOpen()) {
                connections.remove(index).onClosed();
            }
        }
    }

    private <T extends AutoCloseable> T addResource(T resource) {
        resources.add(resource);
        return resource;
    }

    private static Acceptor createAcceptor(TransportContext context, VenueOptions.Port port, VenueSizes sizes) {
        Credential credential = port.credential();
        BufferSizes bufferSizes = new BufferSizes(sizes.bufferCapacity(), sizes.bufferCapacity());
        return new Acceptor(context, port.address(), credential.getClusterId(), principal -> credential, bufferSizes);
    }
}
