package com.rakestone.gateway;

import java.util.ArrayList;
import com.rakestone.config.GatewaySettings.ThreadLayout;
import com.rakestone.config.NodeTuning;
import com.rakestone.gateway.pipeline.Pipeline;
import com.rakestone.gateway.pipeline.Stage;
import com.rakestone.storage.disk.DiskInterrupts;
import com.rakestone.transport.AgentThread;
import com.rakestone.transport.TransportContext;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.agrona.ErrorHandler;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.SystemNanoClock;

/** Assigns a gateway's stages to threads. */
final class GatewayThreads implements StageThreads, AutoCloseable {
    private static final long BLOCK_TIMEOUT_MS = 5;

    /** Paced background I/O is not woken when its next chunk is due. */
    private static final long PACED_BLOCK_TIMEOUT_MS = 2;

    /** A lookup stage has no timer, and is woken for each lookup. */
    private static final long LOOKUP_BLOCK_TIMEOUT_MS = 1000;

    private static final int MERGED_STRATEGY_THREAD_COUNT = 2;

    private record Worker(AgentThread thread, TransportContext transport, boolean isIdleBackoffAllowed) {}

    private final Map<String, Worker> workers = new LinkedHashMap<>();
    private final NodeTuning tuning;

    private final Path dataDirectory;

    GatewayThreads(NodeTuning tuning, Path dataDirectory) {
        this.tuning = tuning;
        this.dataDirectory = dataDirectory;
    }

    @Override
    public TransportContext getTransport(Stage stage, int instanceIndex) {
        return getWorker(stage, instanceIndex).transport();
    }

    @Override
    @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on the yield.
    public Runnable getWakeup(Stage stage, int instanceIndex) {
        AgentThread thread = getWorker(stage, instanceIndex).thread();
        if (stage != Stage.LOOKUP || tuning.getSpinDuration().isZero()) {
            return thread::wake;
        }
        // The kernel often wakes the lookup thread on the CPU of a strategy thread that has no idle cycle to yield in.
        return () -> {
            thread.wake();
            Thread.yield();
        };
    }

    /** On a shared thread, agents run in the order of their stages, so an order crosses them in one duty cycle. */
    void start(List<StageAgent> agents, Pipeline pipeline, ErrorHandler errorHandler) {
        List<StageAgent> allAgents = new ArrayList<>(agents);
        if (tuning.hasThreadMerging()) {
            LoadMonitor monitor = new LoadMonitor(
                    () -> pipeline.areOrdersExpected(Stage.ENGINE),
                    pipeline.appliedPosition::getIndex,
                    () -> pipeline.backlogStartTimeNs,
                    SystemNanoClock.INSTANCE);
            allAgents.add(new StageAgent(Stage.SEQUENCER, 0, monitor));
            enableMerging(monitor);
        }
        for (Worker worker : workers.values()) {
            List<Agent> ownAgents = allAgents.stream()
                    .filter(agent ->
                            getWorker(agent.stage(), agent.instanceIndex()).equals(worker))
                    .sorted(Comparator.comparing(StageAgent::stage))
                    .flatMap(agent -> applyTuning(agent, pipeline))
                    .toList();
            if (worker.isIdleBackoffAllowed()) {
                worker.thread().enableIdleBackoff(() -> !pipeline.hasResponsiveStrategy());
            }
            worker.thread().start(ownAgents, errorHandler);
        }
    }

    @Override
    public void close() {
        workers.values().forEach(worker -> worker.thread().close());
    }

    /** Below a high load, the order path has one thread and strategy I/O two. At a low load, all share one. */
    private void enableMerging(LoadMonitor monitor) {
        AgentThread sequencer = getWorker(Stage.SEQUENCER, 0).thread();
        BooleanSupplier isBelowHighLoad = () -> monitor.getLevel() != LoadMonitor.Level.HIGH;
        for (Stage stage : List.of(Stage.ENGINE, Stage.VENUE, Stage.EVENTS)) {
            getWorker(stage, 0).thread().enableMerging(sequencer, isBelowHighLoad);
        }
        for (int index = 0; index < tuning.getStrategyThreadCount(); index++) {
            AgentThread thread = getWorker(Stage.STRATEGY, index).thread();
            if (index < MERGED_STRATEGY_THREAD_COUNT) {
                thread.enableMerging(sequencer, () -> monitor.getLevel() == LoadMonitor.Level.LOW);
            } else {
                thread.enableMerging(getWorker(Stage.STRATEGY, index % MERGED_STRATEGY_THREAD_COUNT).thread(), isBelowHighLoad);
            }
        }
    }

    private Stream<Agent> applyTuning(StageAgent agent, Pipeline pipeline) {
        Agent pinnedAgent = applyAffinity(agent, () -> pipeline.isLagging);
        Duration spinDuration = getSpinDuration(agent.stage());
        return spinDuration.isZero()
                ? Stream.of(pinnedAgent)
                : Stream.of(
                        pinnedAgent,
                        new SpinKeepaliveAgent(
                                () -> pipeline.areOrdersExpected(agent.stage()),
                                SystemNanoClock.INSTANCE,
                                spinDuration));
    }

    private Agent applyAffinity(StageAgent agent, BooleanSupplier isLagging) {
        OptionalInt cpuIndex = agent.stage() == Stage.JOURNAL && tuning.hasJournalAffinity()
                ? new DiskInterrupts(Path.of("/")).findCompletionCpu(dataDirectory)
                : OptionalInt.empty();
        return cpuIndex.isPresent()
                ? new PinnedJournalAgent(agent.agent(), cpuIndex.getAsInt(), tuning.getSpinDuration(), isLagging)
                : agent.agent();
    }

    private Worker getWorker(Stage stage, int instanceIndex) {
        return workers.computeIfAbsent(getThreadName(stage, instanceIndex), name -> createWorker(name, stage));
    }

    private Worker createWorker(String name, Stage stage) {
        TransportContext transport = TransportContext.createTcp();
        long blockTimeoutMs = switch (stage) {
            case STORAGE, HISTORY -> PACED_BLOCK_TIMEOUT_MS;
            case LOOKUP, DISK_LOOKUP -> LOOKUP_BLOCK_TIMEOUT_MS;
            default -> BLOCK_TIMEOUT_MS;
        };
        long spinDurationNs = getSpinDuration(stage).toNanos();
        return new Worker(
                new AgentThread(name, transport.poller(), spinDurationNs, blockTimeoutMs),
                transport,
                isIdleBackoffAllowed(stage));
    }

    /** The other stages send heartbeats, or must show progress in most heartbeat intervals. */
    private boolean isIdleBackoffAllowed(Stage stage) {
        return switch (stage) {
            case JOURNAL, STORAGE, RELAY, ACCEPTOR, ADMIN -> true;
            case STRATEGY ->
                tuning.getThreadLayout() != ThreadLayout.SINGLE
                        && tuning.getFailureTimeout().toMillis() >= AgentThread.IDLE_BLOCK_TIMEOUT_MS;
            default -> false;
        };
    }

    private Duration getSpinDuration(Stage stage) {
        return switch (stage) {
            case STRATEGY, SEQUENCER, ENGINE, VENUE, EVENTS, JOURNAL -> tuning.getSpinDuration();
            default -> Duration.ZERO;
        };
    }

    private String getThreadName(Stage stage, int instanceIndex) {
        ThreadLayout layout = tuning.getThreadLayout();
        String stageName = stage.name().toLowerCase(Locale.ROOT);
        return switch (stage) {
            case STRATEGY -> layout == ThreadLayout.SINGLE ? "order-path" : stageName + "-" + instanceIndex;
            case SEQUENCER, ENGINE, VENUE, EVENTS -> layout == ThreadLayout.PIPELINED ? stageName : "order-path";
            case LOOKUP, DISK_LOOKUP -> stageName + "-" + instanceIndex;
            default -> stageName;
        };
    }
}
