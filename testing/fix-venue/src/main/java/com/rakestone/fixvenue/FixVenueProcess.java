package com.rakestone.fixvenue;

import com.rakestone.config.Address;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.NodeTls;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.FileSystemDisk;
import com.rakestone.transport.AgentThread;
import com.rakestone.transport.TransportContext;
import com.rakestone.transport.tls.TlsCertificate;
import com.rakestone.transport.tls.TlsProvider;
import com.rakestone.venue.SymbolsFileWatcher;
import com.rakestone.venue.VenueSizes;
import com.rakestone.venue.ledger.Ledger;
import com.rakestone.venue.ledger.LedgerSyncAgent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import javax.net.ssl.SSLException;
import org.agrona.CloseHelper;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SystemNanoClock;
import org.apache.mina.core.buffer.IoBuffer;
import org.apache.mina.core.session.IoSession;
import org.apache.mina.filter.ssl.SslFilter;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.Acceptor;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.FileStoreFactory;
import quickfix.MessageStore;
import quickfix.MessageStoreFactory;
import quickfix.RuntimeError;
import quickfix.SLF4JLogFactory;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.ThreadedSocketAcceptor;
import quickfix.mina.NetworkingOptions;

/** Runs one FIX venue: QuickFIX/J's threads, one for background orders, and one for syncs and the symbols file. */
public final class FixVenueProcess implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FixVenueProcess.class);
    private static final String STORE_DIRECTORY_NAME = "fix-store";
    private static final int MEMORY_STORE_CAPACITY = 64 << 20;
    private static final int TEMPORARY_STORE_CAPACITY = 4 << 20;
    private static final long BLOCK_TIMEOUT_MS = 2;

    /** A parsed message takes kilobytes of heap, which each collection copies, so a backlog stays in the socket. */
    private static final int QUEUE_CAPACITY = 512;

    private final CompletableFuture<Void> termination = new CompletableFuture<>();

    /** In closing order. */
    private final Deque<AutoCloseable> resources = new ArrayDeque<>();

    private @Nullable ThreadedSocketAcceptor acceptor;

    private FixVenueProcess() {}

    /** Starts the venue called {@code venueName}. When this returns, it has recovered its ledger and is listening. */
    public static FixVenueProcess start(ClusterConfiguration configuration, String venueName) {
        VenueConfiguration venue = configuration.getVenue(venueName);
        FixVenueOptions options = FixVenueOptions.create(configuration, venueName);
        SessionSettings storeSettings = options.createSessionSettings();
        storeSettings.setString(
                FileStoreFactory.SETTING_FILE_STORE_PATH,
                venue.getDataDirectory().resolve(STORE_DIRECTORY_NAME).toString());
        FixVenueProcess process = start(
                options,
                FileSystemDisk.create(venue.getDataDirectory()),
                venue.address().toBindAddress(venue.bindHost()),
                NodeTls.loadVenueCertificate(configuration, venue, LOG::warn),
                venue.simulator().fixMemoryStore()
                        ? id -> createMemoryStore(id, MEMORY_STORE_CAPACITY)
                        : new FileStoreFactory(storeSettings),
                configuration.symbolsFile());
        LOG.info("Venue {} is listening for {} on {}", venueName, options.fix().getBeginString(), venue.address());
        return process;
    }

    /** Starts a venue on a free loopback port, with its messages in memory. */
    static FixVenueProcess startTemporary(FixVenueOptions options, Disk disk, Path symbolsFile) {
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        return start(
                options,
                disk,
                address,
                Optional.empty(),
                id -> createMemoryStore(id, TEMPORARY_STORE_CAPACITY),
                symbolsFile);
    }

    private static FixVenueProcess start(
            FixVenueOptions options,
            Disk disk,
            InetSocketAddress address,
            Optional<TlsCertificate> certificate,
            MessageStoreFactory stores,
            Path symbolsFile) {
        FixVenueProcess process = new FixVenueProcess();
        try {
            FixMarket market = process.openMarket(options, disk, symbolsFile);
            process.startAcceptor(options, address, certificate, stores, market);
            market.endPreviousLogons();
            process.resources.push(() -> {
                market.stopTrading();
                market.advanceTime();
            });
            process.startThread("venue-market", List.of(new MarketAgent(market)));
            return process;
        } catch (RuntimeException error) {
            process.close();
            throw error;
        }
    }

    Address getAddress() {
        InetSocketAddress address = (InetSocketAddress) Objects.requireNonNull(acceptor)
                .getEndpoints()
                .iterator()
                .next()
                .getLocalAddress();
        return new Address(address.getAddress().getHostAddress(), address.getPort());
    }

    /**
     * Blocks until the venue is closed or fails.
     *
     * @throws CompletionException with the error that stopped one of its threads
     */
    public void awaitTermination() {
        termination.join();
    }

    /** Sends the remaining reports, logs the sessions out, syncs the ledger and releases the port and the directory. */
    @Override
    public synchronized void close() {
        try {
            CloseHelper.closeAll(resources);
        } finally {
            resources.clear();
            termination.complete(null);
        }
    }

    private FixMarket openMarket(FixVenueOptions options, Disk disk, Path symbolsFile) {
        NanoClock clock = SystemNanoClock.INSTANCE;
        resources.push(disk.lock());
        Ledger ledger = new Ledger(disk, options.ledgerHeader(), VenueSizes.DEFAULTS.bufferCapacity());
        resources.push(ledger);
        FixMarket market = new FixMarket(
                options,
                ledger,
                VenueSizes.DEFAULTS,
                clock,
                new SplittableRandom(options.ledgerHeader().venueId()),
                Session::lookupSession);
        Agent watcher = new SymbolsFileWatcher(symbolsFile, clock, market::setSymbols);
        startThread("venue-background", List.of(new LedgerSyncAgent(disk, clock), watcher));
        return market;
    }

    private void startThread(String name, List<Agent> agents) {
        AgentThread thread = new AgentThread(name, TransportContext.createTcp().poller(), 0, BLOCK_TIMEOUT_MS);
        resources.push(thread);
        thread.start(agents, termination::completeExceptionally);
    }

    private void startAcceptor(
            FixVenueOptions options,
            InetSocketAddress address,
            Optional<TlsCertificate> certificate,
            MessageStoreFactory stores,
            FixMarket market) {
        SessionSettings settings = options.createSessionSettings();
        settings.setString(Acceptor.SETTING_SOCKET_ACCEPT_ADDRESS, address.getHostString());
        settings.setLong(Acceptor.SETTING_SOCKET_ACCEPT_PORT, address.getPort());
        settings.setBool(NetworkingOptions.SETTING_SOCKET_TCP_NODELAY, true);
        settings.setBool(NetworkingOptions.SETTING_SOCKET_REUSE_ADDRESS, true);
        try {
            ProbedAcceptor started = new ProbedAcceptor(market, stores, settings);
            Optional<SslFilter> tlsFilter = certificate.map(FixVenueProcess::createTlsFilter);
            started.setIoFilterChainBuilder(chain -> {
                chain.addFirst("coalescing", new ReportCoalescingFilter());
                tlsFilter.ifPresent(filter -> chain.addFirst("tls", filter));
            });
            // A file store keeps a request's sequence number through a crash, so its row must be written first.
            if (options.switches().fixMemoryStore()) {
                market.setQueueProbe(started::hasQueuedMessages);
            }
            started.start();
            resources.push(started::stop);
            acceptor = started;
        } catch (ConfigError | RuntimeError cause) {
            String problem = "cannot accept FIX sessions on " + address.getHostString() + ":" + address.getPort();
            throw new UncheckedIOException(problem, new IOException(cause.getMessage(), cause));
        }
    }

    /** QuickFIX/J's own TLS settings take only a key store file, which it reads once. */
    private static SslFilter createTlsFilter(TlsCertificate certificate) {
        SslFilter filter = new SslFilter(certificate.createSslContext()) {
            /** This MINA version leaves a Logon that arrives together with the client's Finished unread until more input. */
            @Override
            public void messageReceived(NextFilter nextFilter, IoSession session, Object message) throws SSLException {
                boolean wasSecured = isSecured(session);
                super.messageReceived(nextFilter, session, message);
                if (!wasSecured && isSecured(session)) {
                    super.messageReceived(nextFilter, session, IoBuffer.allocate(0));
                }
            }

            /** Sends no close_notify: this MINA version throws when TLS 1.3 needs two records to close. */
            @Override
            public void filterClose(NextFilter nextFilter, IoSession session) {
                nextFilter.filterClose(session);
            }
        };
        filter.setEnabledProtocols(new String[] {TlsProvider.PROTOCOL});
        return filter;
    }

    private static MessageStore createMemoryStore(SessionID sessionId, int capacityBytes) {
        try {
            return new RecentMessageStore(capacityBytes);
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot create the store of " + sessionId, cause);
        }
    }

    /** QuickFIX/J's acceptor, which itself publishes only the total length of its sessions' queues. */
    private static final class ProbedAcceptor extends ThreadedSocketAcceptor {
        ProbedAcceptor(FixMarket market, MessageStoreFactory stores, SessionSettings settings) throws ConfigError {
            super(market, stores, settings, new SLF4JLogFactory(settings), new DefaultMessageFactory(), QUEUE_CAPACITY);
        }

        boolean hasQueuedMessages(SessionID sessionId) {
            return getEventHandlingStrategy().getQueueSize(sessionId) > 0;
        }
    }

    private record MarketAgent(FixMarket market) implements Agent {
        @Override
        public int doWork() {
            market.advanceTime();
            return 0;
        }

        @Override
        public String roleName() {
            return "market";
        }
    }
}
