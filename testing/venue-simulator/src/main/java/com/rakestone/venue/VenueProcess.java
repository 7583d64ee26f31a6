package com.rakestone.venue;

import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.NodeTls;
import com.rakestone.config.NodeTuning;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.FileSystemDisk;
import com.rakestone.transport.AgentThread;
import com.rakestone.transport.TransportContext;
import com.rakestone.transport.boringssl.BoringSsl;
import com.rakestone.venue.ledger.LedgerSyncAgent;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.random.RandomGenerator;
import org.agrona.CloseHelper;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.SystemEpochNanoClock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one venue on real sockets and files: a trading thread, and a background thread for syncs and the symbols file. */
public final class VenueProcess implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(VenueProcess.class);

    private static final long IDLE_BLOCK_TIMEOUT_MS = 10;
    private static final long LATENCY_BLOCK_TIMEOUT_MS = 1;

    /** How long the gateways have to read the last reports. Closing a socket with unread requests resets it. */
    private static final long DRAIN_DURATION_MS = 50;

    private final CompletableFuture<Void> termination = new CompletableFuture<>();

    /** In closing order. */
    private final Deque<AutoCloseable> resources = new ArrayDeque<>();

    /** Creates an agent that has recovered its ledger and is listening. */
    public interface AgentFactory {
        TradingAgent createAgent(TransportContext context, Disk disk, RandomGenerator random, long startUnixTimeNs);
    }

    private VenueProcess() {}

    /** Starts the venue called {@code venueName}. When this returns, it has recovered its ledger and is listening. */
    public static VenueProcess start(ClusterConfiguration configuration, String venueName) {
        VenueOptions options = VenueOptions.load(configuration, venueName);
        return start(
                configuration,
                venueName,
                (context, disk, random, startUnixTimeNs) ->
                        new VenueAgent(options, context, disk, random, startUnixTimeNs));
    }

    /** As {@link #start(ClusterConfiguration, String)}, with the agent of another protocol. */
    public static VenueProcess start(ClusterConfiguration configuration, String venueName, AgentFactory factory) {
        VenueProcess process = new VenueProcess();
        try {
            process.startThreads(configuration, configuration.getVenue(venueName), factory);
            return process;
        } catch (RuntimeException error) {
            process.close();
            throw error;
        }
    }

    /**
     * Blocks until the venue is closed or fails.
     *
     * @throws CompletionException with the error that stopped one of its threads
     */
    public void awaitTermination() {
        termination.join();
    }

    /** Stops trading, sends the remaining reports, syncs the ledger and releases the ports and the data directory. */
    @Override
    public synchronized void close() {
        try {
            CloseHelper.closeAll(resources);
        } finally {
            resources.clear();
            termination.complete(null);
        }
    }

    private void startThreads(ClusterConfiguration configuration, VenueConfiguration venue, AgentFactory factory) {
        NodeTls tls = new NodeTls(configuration, NodeTls.Node.ofVenue(venue), List.of(), BoringSsl.PROVIDER, LOG::warn);
        Disk disk = FileSystemDisk.create(venue.getDataDirectory());
        resources.push(disk.lock());
        TransportContext context = tls.wrapContext(TransportContext.createTcp());
        long blockTimeoutMs =
                venue.simulator().reportLatencyUs() > 0 ? LATENCY_BLOCK_TIMEOUT_MS : IDLE_BLOCK_TIMEOUT_MS;
        NodeTuning tuning = NodeTuning.of(configuration, venue.address());
        long spinDurationNs = tuning.getSpinDuration().toNanos();
        boolean isAlwaysSpinning = venue.simulator().idleSpin() && spinDurationNs > 0;
        AgentThread tradingThread = new AgentThread(
                "venue", context.poller(), isAlwaysSpinning ? Long.MAX_VALUE : spinDurationNs, blockTimeoutMs);
        AgentThread backgroundThread =
                new AgentThread("venue-background", context.network().createPoller(), 0, IDLE_BLOCK_TIMEOUT_MS);
        backgroundThread.enableIdleBackoff(() -> true);
        resources.push(backgroundThread);
        resources.push(context.poller());

        TradingAgent agent = factory.createAgent(
                context, disk, new SplittableRandom(venue.id()), new SystemEpochNanoClock().nanoTime());
        // The thread does not close an agent that never started or that threw.
        resources.push(agent::onClose);
        Agent watcher = new SymbolsFileWatcher(configuration.symbolsFile(), context.clock(), agent::updateSymbols);
        backgroundThread.start(
                List.of(new LedgerSyncAgent(disk, context.clock()), watcher), termination::completeExceptionally);
        tradingThread.start(List.of(agent), termination::completeExceptionally);
        resources.push(tradingThread);
        resources.push(() -> {
            agent.stopTrading();
            tradingThread.wake();
            Thread.sleep(DRAIN_DURATION_MS);
        });
        LOG.info("Venue {} is listening on {}", venue.name(), venue.address().toBindAddress(venue.bindHost()));
    }
}
