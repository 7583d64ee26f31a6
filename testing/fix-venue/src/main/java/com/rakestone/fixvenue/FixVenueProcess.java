package com.rakestone.fixvenue;

import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.FixAcceptorName;
import com.rakestone.config.NodeTls;
import com.rakestone.config.NodeTuning;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.FileSystemDisk;
import com.rakestone.transport.AgentThread;
import com.rakestone.transport.Listener;
import com.rakestone.transport.Poller;
import com.rakestone.transport.TcpListener;
import com.rakestone.transport.TransportContext;
import com.rakestone.transport.boringssl.BoringSsl;
import com.rakestone.transport.tls.TlsClient;
import com.rakestone.transport.tls.TlsServer;
import com.rakestone.venue.SymbolsFileWatcher;
import com.rakestone.venue.VenueSizes;
import com.rakestone.venue.ledger.Ledger;
import com.rakestone.venue.ledger.LedgerSyncAgent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.agrona.CloseHelper;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SystemEpochClock;
import org.agrona.concurrent.SystemNanoClock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.Session;

/** Runs one FIX venue: its acceptor's threads, and one for syncs and the symbols file. */
public final class FixVenueProcess implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FixVenueProcess.class);
    private static final long BLOCK_TIMEOUT_MS = 2;

    /** The sessions of a venue share this many bytes for their stores in memory, within the next two limits. */
    private static final int TOTAL_STORE_CAPACITY = 512 << 20;

    private static final int MIN_STORE_CAPACITY = 2 << 20;
    private static final int MAX_STORE_CAPACITY = 64 << 20;

    /** Exceeds a session's timeout for the answer to its Logout. */
    private static final long STOP_TIMEOUT_SECONDS = 5;

    private final CompletableFuture<Void> termination = new CompletableFuture<>();

    /** In closing order. */
    private final Deque<AutoCloseable> closeables = new ArrayDeque<>();

    private final NanoClock clock = SystemNanoClock.INSTANCE;
    private final FixVenueOptions options;
    private final AcceptorResources resources;
    private final Disk disk;
    private final RandomGenerator random;
    private int port;

    private FixVenueProcess(FixVenueOptions options, AcceptorResources resources) {
        this.options = options;
        this.resources = resources;
        disk = FileSystemDisk.create(resources.dataDirectory());
        random = new SplittableRandom(options.ledgerHeader().venueId());
    }

    /** Starts the venue of {@code options}. When this returns, it has recovered its ledger and is listening. */
    public static FixVenueProcess start(ClusterConfiguration configuration, FixVenueOptions options) {
        VenueConfiguration venue = configuration.getVenue(options.getVenueName());
        int storeShare = TOTAL_STORE_CAPACITY / Math.max(1, options.sessions().size());
        long spinDurationNs =
                NodeTuning.of(configuration, venue.address()).getSpinDuration().toNanos();
        FixVenueProcess process = start(
                options,
                new AcceptorResources(
                        venue.address().toBindAddress(venue.bindHost()),
                        NodeTls.loadVenueCertificate(configuration, venue, LOG::warn),
                        venue.getDataDirectory(),
                        configuration.symbolsFile(),
                        Math.max(MIN_STORE_CAPACITY, Math.min(storeShare, MAX_STORE_CAPACITY)),
                        options.switches().idleSpin() && spinDurationNs > 0 ? Long.MAX_VALUE : spinDurationNs));
        LOG.info(
                "Venue {} is listening for {} on {}",
                venue.name(),
                options.fix().getBeginString(),
                venue.address());
        return process;
    }

    static FixVenueProcess start(FixVenueOptions options, AcceptorResources resources) {
        FixVenueProcess process = new FixVenueProcess(options, resources);
        try {
            process.startAcceptor();
            return process;
        } catch (RuntimeException error) {
            process.close();
            throw error;
        }
    }

    /** Returns the port that is bound, also if the address has port 0. */
    int getPort() {
        return port;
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
            CloseHelper.closeAll(closeables);
        } finally {
            closeables.clear();
            termination.complete(null);
        }
    }

    private void startAcceptor() {
        closeables.push(disk.lock());
        Ledger ledger = new Ledger(disk, options.ledgerHeader(), VenueSizes.DEFAULTS.bufferCapacity());
        closeables.push(ledger);
        if (options.switches().fixAcceptor() == FixAcceptorName.LEAN) {
            startLeanAcceptor(ledger);
        } else {
            startQuickFixAcceptor(ledger);
        }
    }

    private void startQuickFixAcceptor(Ledger ledger) {
        FixMarket market = new FixMarket(options, ledger, VenueSizes.DEFAULTS, clock, random, Session::lookupSession);
        startBackgroundThread(market::setSymbols);
        QuickFixAcceptor acceptor = new QuickFixAcceptor(options, resources, market);
        closeables.push(acceptor);
        port = acceptor.getPort();
        market.endPreviousLogons();
        closeables.push(() -> {
            market.stopTrading();
            market.advanceTime();
        });
        startThread("venue-market", TransportContext.createTcp().poller(), 0, List.of(new MarketAgent(market)));
    }

    private void startLeanAcceptor(Ledger ledger) {
        TransportContext transport = createTransport();
        closeables.push(transport.poller());
        Listener listener = transport.network().listen(resources.address(), transport.poller());
        closeables.push(listener);
        port = findPort(listener);
        LeanAcceptor acceptor = new LeanAcceptor(
                options,
                ledger,
                VenueSizes.DEFAULTS,
                resources.storeCapacity(),
                transport,
                listener,
                SystemEpochClock.INSTANCE,
                random);
        closeables.push(acceptor);
        startBackgroundThread(acceptor::updateSymbols);
        if (!options.switches().fixMemoryStore()) {
            LeanSessionFiles files = new LeanSessionFiles(resources.getStoreDirectory(), acceptor.getSessions());
            files.loadSessions();
            closeables.push(() -> {
                // After a failure, a session's numbers may be ahead of the ledger.
                if (!termination.isCompletedExceptionally()) {
                    files.saveSessions();
                }
            });
        }
        startThread("venue", transport.poller(), resources.spinDurationNs(), List.of(acceptor));
        closeables.push(() -> acceptor.requestStop()
                .completeOnTimeout(null, STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join());
    }

    private int findPort(Listener listener) {
        try {
            return (listener instanceof TcpListener plaintext ? plaintext.getLocalAddress() : resources.address())
                    .getPort();
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot read the port of " + resources.address(), cause);
        }
    }

    private TransportContext createTransport() {
        TransportContext plaintext = TransportContext.createTcp();
        Map<Integer, TlsServer.Requirement> tlsPorts =
                Map.of(resources.address().getPort(), TlsServer.Requirement.REQUIRED);
        return resources
                .certificate()
                .map(certificate -> new TlsServer(certificate, tlsPorts, BoringSsl.PROVIDER)
                        .wrapContext(plaintext, TlsClient.PLAINTEXT))
                .orElse(plaintext);
    }

    private void startBackgroundThread(Consumer<List<SymbolDefinition>> symbolsHandler) {
        Agent watcher = new SymbolsFileWatcher(resources.symbolsFile(), clock, symbolsHandler);
        startThread(
                "venue-background",
                TransportContext.createTcp().poller(),
                0,
                List.of(new LedgerSyncAgent(disk, clock), watcher));
    }

    private void startThread(String name, Poller poller, long spinDurationNs, List<Agent> agents) {
        AgentThread thread = new AgentThread(name, poller, spinDurationNs, BLOCK_TIMEOUT_MS);
        closeables.push(thread);
        thread.start(agents, termination::completeExceptionally);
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
