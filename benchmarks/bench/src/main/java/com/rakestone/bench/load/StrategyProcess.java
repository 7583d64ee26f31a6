package com.rakestone.bench.load;

import com.rakestone.bench.spool.AsyncFileIo;
import com.rakestone.bench.spool.EventWriter;
import com.rakestone.bench.spool.RequestReader;
import com.rakestone.bench.spool.SendSampleWriter;
import com.rakestone.bench.spool.Spool;
import com.rakestone.bench.spool.TraceSummary;
import com.rakestone.bench.support.DaemonThreads;
import com.rakestone.bench.support.LatencyHistogram;
import com.rakestone.client.ClientOptions;
import com.rakestone.client.GatewayClient;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.StrategyClients;
import com.rakestone.transport.TransportContext;
import com.rakestone.transport.boringssl.BoringSsl;
import com.rakestone.transport.tls.TlsClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import org.slf4j.LoggerFactory;

/** The main class of a process that runs strategies. Its argument is a {@link StrategyJob} file in the spool. */
public final class StrategyProcess {
    private static final int MIN_PENDING_REQUESTS = 8_192;
    private static final int MAX_PENDING_REQUESTS = 262_144;

    /** Sizes the file buffers for about one second of a strategy's requests or events. */
    private static final int BUFFERED_BYTES_PER_REQUEST = 32;

    private final StrategyJob job;
    private final Spool spool;
    private final ClusterConfiguration configuration;
    private final ClusterConfiguration oddStrategyConfiguration;

    /** On BoringSSL: the JDK's engine allocates, and this process's collections would count as the gateway's latency. */
    private final TlsClient tls;

    private final ControlFile control;
    private final AsyncFileIo fileIo = new AsyncFileIo();
    private final LatencyHistogram sendLag = new LatencyHistogram();

    private StrategyProcess(Path jobFile) {
        job = StrategyJob.read(jobFile);
        spool = new Spool(jobFile.resolveSibling(""));
        configuration = ClusterConfiguration.read(Path.of(job.configurationFile()));
        Path oddStrategyFile = getOddStrategyConfigurationFile(Path.of(job.configurationFile()));
        oddStrategyConfiguration =
                Files.exists(oddStrategyFile) ? ClusterConfiguration.read(oddStrategyFile) : configuration;
        tls = configuration.createTlsClient().withProvider(BoringSsl.PROVIDER);
        control = ControlFile.open(spool.directory());
    }

    /** Returns the file that, if it exists, gives the odd-numbered strategies other addresses of the gateways. */
    public static Path getOddStrategyConfigurationFile(Path configurationFile) {
        return configurationFile.resolveSibling("odd-strategies.toml");
    }

    public static void main(String[] arguments) {
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            LoggerFactory.getLogger(StrategyProcess.class).error("Thread {} failed", thread.getName(), failure);
            Runtime.getRuntime().halt(1);
        });
        Path jobFile = Path.of(arguments[0]);
        new StrategyProcess(jobFile).runThreads().write(StrategyJob.getResultFile(jobFile));
    }

    private LatencyHistogram runThreads() {
        List<Thread> threads = IntStream.range(0, job.threads().size())
                .mapToObj(index -> DaemonThreads.start("strategies-" + index, () -> runStrategies(index)))
                .toList();
        threads.forEach(DaemonThreads::join);
        fileIo.close();
        return sendLag;
    }

    private void runStrategies(int threadIndex) {
        if (configuration
                .getStrategy(job.threads().get(threadIndex).get(0).id())
                .fix()
                .isPresent()) {
            if (threadIndex == 0 && !FixStrategies.IS_LEAN) {
                // Its strategies are not ready before that, so the run waits for it.
                new InitiatorWarmUp()
                        .exchangeOrders(job.threads().get(0).stream()
                                .mapToLong(TraceSummary.Strategy::requestCount)
                                .sum());
            }
            sendLag.addAll(new FixStrategies(job, threadIndex, spool, configuration, control).runStrategies());
            return;
        }
        TransportContext context = TransportContext.createTcp();
        SendLoop loop = new SendLoop(context, job.spin());
        List<StrategyReplay> strategies = job.threads().get(threadIndex).stream()
                .map(strategy -> loop.addStrategy(ownContext -> createReplay(strategy, ownContext)))
                .toList();
        loop.runUntil(() -> strategies.stream().allMatch(StrategyReplay::isLoggedOn));
        if (threadIndex == 0) {
            // Compiled code is shared, so one thread warms up the process.
            new WarmUp(fileIo).runIn(loop);
        }
        strategies.forEach(StrategyReplay::reportReady);
        loop.runUntil(control::isStopRequested);
        CloseHelper.closeAll(strategies);
        strategies.forEach(strategy -> sendLag.addAll(strategy.getSendLag()));
    }

    private StrategyReplay createReplay(TraceSummary.Strategy strategy, TransportContext context) {
        long rate = job.getRate(strategy);
        long bufferLength = rate * BUFFERED_BYTES_PER_REQUEST;
        ClientOptions.Builder options = StrategyClients.buildOptions(
                        strategy.id() % 2 == 0 ? configuration : oddStrategyConfiguration, strategy.id())
                .tls(tls)
                .checkPreviousDay(false)
                .maxPendingRequests((int) Math.min(MAX_PENDING_REQUESTS, Math.max(MIN_PENDING_REQUESTS, rate)));
        if (!hasEarlierRequests(strategy.id())) {
            // A SESSION_DOWN can precede the first logon. Without it the day is partial, which disables checks.
            options.replayFromStartOfDay();
        }
        return new StrategyReplay(
                options.build(),
                new RequestReader(
                        fileIo.readAhead(spool.openRequestFile(strategy.id()), bufferLength),
                        strategy.id(),
                        job.names()),
                new EventWriter(fileIo.writeBehind(spool.createEventFile(strategy.id()), bufferLength)),
                new SendSampleWriter(fileIo.writeBehind(spool.createSendSampleFile(strategy.id()), 0)),
                control,
                context);
    }

    /** Logs on to learn whether the strategy has used an ID today. Returns true if the logon times out. */
    private boolean hasEarlierRequests(int strategyId) {
        ClientOptions options = StrategyClients.buildOptions(configuration, strategyId)
                .tls(tls)
                .maxPendingRequests(1)
                .build();
        try (GatewayClient client = GatewayClient.connect(options, (groupId, event) -> {})) {
            return !client.awaitReady(LoadRun.READY_TIMEOUT) || client.allocateClientOrderId() > 1;
        }
    }
}
