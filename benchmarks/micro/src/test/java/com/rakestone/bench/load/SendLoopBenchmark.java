package com.rakestone.bench.load;

import com.rakestone.bench.spool.AsyncFileIo;
import com.rakestone.bench.spool.EventWriter;
import com.rakestone.bench.spool.RequestReader;
import com.rakestone.bench.spool.SendSampleWriter;
import com.rakestone.bench.spool.TraceSplitter;
import com.rakestone.bench.spool.TraceSummary;
import com.rakestone.bench.support.LatencyHistogram;
import com.rakestone.bench.support.Partitions;
import com.rakestone.bench.workload.TrafficOptions;
import com.rakestone.bench.workload.Workload;
import com.rakestone.client.ClientOptions;
import com.rakestone.client.GroupRoute;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.transport.AgentThread;
import com.rakestone.transport.ClusterSecret;
import com.rakestone.transport.Credential;
import com.rakestone.transport.Principal;
import com.rakestone.transport.TransportContext;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.agrona.CloseHelper;
import org.agrona.LangUtil;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/**
 * One of the strategy threads that bench plans for a 32-core host, against stand-in gateways on two threads. It keeps up
 * if the result is the trace's duration without the backlog. Each iteration prints the send lag.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.SingleShotTime)
@OutputTimeUnit(TimeUnit.MILLISECONDS)
@Warmup(iterations = 2)
@Measurement(iterations = 3)
@Fork(1)
public class SendLoopBenchmark {
    private static final int DURATION_SECONDS = 2;
    private static final int CORE_COUNT = 32;
    private static final int GATEWAY_THREAD_COUNT = 2;
    private static final int BUFFER_LENGTH = 1 << 20;

    @Param("2000000")
    public int rate;

    @Param("600")
    public int strategyCount;

    /** Thread 0 has the busiest strategy, thread 1 the second, and so on. */
    @Param({"0", "1", "5"})
    public int threadIndex;

    /** The trace starts this long before the thread does, as after a takeover. */
    @Param("100")
    public int backlogMs;

    private final Map<Integer, ByteArrayOutputStream> requestFiles = new HashMap<>();
    private final List<StrategyReplay> replays = new ArrayList<>();
    private final List<AgentThread> gatewayThreads = new ArrayList<>();
    private TraceSummary trace;
    private List<TraceSummary.Strategy> strategies;
    private AsyncFileIo fileIo;
    private ControlFile control;
    private TransportContext context;
    private SendLoop loop;

    @Setup
    public void generateTrace() {
        trace = TraceSplitter.splitTrace(
                Workload.generate(TrafficOptions.createSteady(rate, DURATION_SECONDS, 1), strategyCount, 3000)
                        .trace(),
                id -> requestFiles.computeIfAbsent(id, key -> new ByteArrayOutputStream()));
        strategies = ProcessOptions.DEFAULTS.planJobs(trace, Path.of(""), CORE_COUNT).stream()
                .flatMap(job -> job.threads().stream())
                .sorted(Comparator.comparingInt(thread -> thread.get(0).id()))
                .toList()
                .get(threadIndex);
    }

    @Setup(Level.Iteration)
    public void logOn() {
        fileIo = new AsyncFileIo();
        control = ControlFile.createPrivate(strategyCount);
        control.setStartTimeNs(ControlFile.NOT_STARTED);
        context = TransportContext.createTcp();
        loop = new SendLoop(context, true);
        ClusterSecret secret = ClusterSecret.generate(1, context.random());
        for (List<TraceSummary.Strategy> served :
                Partitions.balanceItems(strategies, TraceSummary.Strategy::requestCount, GATEWAY_THREAD_COUNT)) {
            TransportContext gatewayContext = TransportContext.createTcp();
            List<WarmUpGateway> gateways = new ArrayList<>();
            for (TraceSummary.Strategy strategy : served) {
                Credential credential = secret.deriveCredential(new Principal(Role.STRATEGY, strategy.id(), 1));
                WarmUpGateway gateway = new WarmUpGateway(gatewayContext, credential, Integer.MAX_VALUE);
                gateways.add(gateway);
                replays.add(loop.addStrategy(ownContext -> createReplay(credential, gateway.getAddress(), ownContext)));
            }
            AgentThread thread = new AgentThread("gateway", gatewayContext.poller(), Long.MAX_VALUE, 1);
            gatewayThreads.add(thread);
            thread.start(gateways, LangUtil::rethrowUnchecked);
        }
        loop.runUntil(() -> replays.stream().allMatch(StrategyReplay::isLoggedOn));
    }

    @Benchmark
    public void sendTrace() {
        long startTimeNs = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(backlogMs);
        long endTimeNs = startTimeNs + TimeUnit.SECONDS.toNanos(DURATION_SECONDS);
        control.setStartTimeNs(startTimeNs);
        loop.runUntil(() -> System.nanoTime() > endTimeNs && replays.stream().allMatch(StrategyReplay::isFinished));
    }

    @TearDown(Level.Iteration)
    public void printSendLag() {
        LatencyHistogram sendLag = new LatencyHistogram();
        replays.forEach(replay -> sendLag.addAll(replay.getSendLag()));
        System.out.print(replays.size() + " strategies, send lag in us: " + sendLag.toPercentiles() + " ");
        CloseHelper.closeAll(replays);
        CloseHelper.closeAll(gatewayThreads);
        CloseHelper.closeAll(fileIo, context.poller());
        replays.clear();
        gatewayThreads.clear();
    }

    private StrategyReplay createReplay(Credential credential, InetSocketAddress address, TransportContext ownContext) {
        int strategyId = credential.getPrincipal().id();
        Map<String, Integer> venueIds = new HashMap<>();
        trace.getVenueNames().forEach(venue -> venueIds.put(venue, venueIds.size() + 1));
        return new StrategyReplay(
                ClientOptions.builder(credential, List.of(new GroupRoute(1, List.of(address), venueIds)))
                        .replayFromStartOfDay()
                        .build(),
                new RequestReader(
                        fileIo.readAhead(
                                new ByteArrayInputStream(
                                        requestFiles.get(strategyId).toByteArray()),
                                BUFFER_LENGTH),
                        strategyId,
                        trace.names()),
                new EventWriter(fileIo.writeBehind(OutputStream.nullOutputStream(), BUFFER_LENGTH)),
                new SendSampleWriter(fileIo.writeBehind(OutputStream.nullOutputStream(), 0)),
                control,
                ownContext);
    }
}
