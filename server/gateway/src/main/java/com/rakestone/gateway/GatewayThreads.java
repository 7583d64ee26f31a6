package com.rakestone.gateway;

import com.rakestone.config.GatewaySettings.ThreadLayout;
import com.rakestone.config.NodeTls;
import com.rakestone.config.NodeTuning;
import com.rakestone.gateway.pipeline.Stage;
import com.rakestone.gateway.pipeline.StageChannels;
import com.rakestone.storage.disk.DiskInterrupts;
import com.rakestone.transport.AgentThread;
import com.rakestone.transport.TransportContext;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.ErrorHandler;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.SystemNanoClock;
import org.jspecify.annotations.Nullable;

/** Assigns a gateway's stages to threads. */
final class GatewayThreads implements StageThreads, AutoCloseable {
    static final long BLOCK_TIMEOUT_MS = 5;

    /** Paced background I/O is not woken when its next chunk is due. */
    private static final long PACED_BLOCK_TIMEOUT_MS = 2;

    /** A lookup stage has no timer, and is woken for each lookup. */
    private static final long LOOKUP_BLOCK_TIMEOUT_MS = 1000;

    private record Worker(AgentThread thread, TransportContext transport, boolean isIdleBackoffAllowed) {}

    private final Map<String, Worker> workers = new LinkedHashMap<>();
    private final NodeTuning tuning;

    private final GatewayIdentity identity;

    private final NodeTls tls;
    private final @Nullable OrderPathCpus cpus;

    GatewayThreads(GatewayIdentity identity, NodeTls tls) {
        this.tls = tls;
        tuning = identity.getTuning();
        this.identity = identity;
        List<Integer> hostCpus = tuning.settings().orderPathCpus();
        cpus = hostCpus.isEmpty() ? null : OrderPathCpus.reserveCpus(hostCpus, identity.selectOrderPathCpus());
    }

    /** Calls {@code task} on this replica's first CPU of the order path, if it has one. That is free until {@link #start}. */
    <T> T callOnOwnCpu(Supplier<T> task) {
        return cpus == null ? task.get() : cpus.callOnFirstCpu(task);
    }

    void startBackgroundThread(String name, Runnable task) {
        Thread thread = new Thread(
                () -> {
                    if (cpus != null) {
                        cpus.unpinCurrentThread();
                    }
                    task.run();
                },
                name);
        thread.setDaemon(true);
        thread.start();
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
    void start(List<StageAgent> agents, StageChannels channels, ErrorHandler errorHandler) {
        List<StageAgent> allAgents = new ArrayList<>(agents);
        LoadMonitor monitor = new LoadMonitor(
                () -> channels.areOrdersExpected(Stage.ENGINE),
                channels.engine().appliedPosition::getIndex,
                SystemNanoClock.INSTANCE);
        if (!tuning.getSpinDuration().isZero()) {
            allAgents.add(enableMerging(monitor));
            enableScaling(Stage.STRATEGY, allAgents, channels, monitor);
            enableScaling(Stage.VENUE, allAgents, channels, monitor);
        }
        // A stage that has neither a wakeup nor a transport has no worker yet.
        allAgents.forEach(agent -> getWorker(agent.stage(), agent.instanceIndex()));
        Map<String, Agent> pinningAgents = createPinningAgents(channels);
        workers.forEach((name, worker) -> {
            Stream<Agent> stageAgents = allAgents.stream()
                    .filter(agent ->
                            getThreadName(agent.stage(), agent.instanceIndex()).equals(name))
                    .sorted(Comparator.comparing(StageAgent::stage))
                    .flatMap(agent -> applyTuning(agent, channels, monitor));
            List<Agent> ownAgents = Stream.concat(stageAgents, Stream.ofNullable(pinningAgents.get(name)))
                    .toList();
            if (worker.isIdleBackoffAllowed()) {
                worker.thread().enableIdleBackoff(() -> !channels.strategies().hasResponsiveStrategy());
            }
            worker.thread().start(ownAgents, errorHandler);
        });
    }

    @Override
    public void close() {
        workers.values().forEach(worker -> worker.thread().close());
    }

    /** Returns the names of the first thread of each stage of the order path. The sequencer's is the first. */
    private List<String> listMainThreads() {
        return Stream.of(Stage.SEQUENCER, Stage.ENGINE, Stage.VENUE, Stage.EVENTS, Stage.STRATEGY)
                .map(stage -> getThreadName(stage, 0))
                .distinct()
                .toList();
    }

    /** Returns the names of the threads of {@link Stage#STRATEGY} or {@link Stage#VENUE}. */
    private List<String> listThreads(Stage stage) {
        return IntStream.range(0, stage == Stage.VENUE ? tuning.getVenueThreadCount() : tuning.getStrategyThreadCount())
                .mapToObj(index -> getThreadName(stage, index))
                .distinct()
                .toList();
    }

    /** Merges the order path into the sequencer's thread at a low load. Returns the agent that detects it. */
    private StageAgent enableMerging(LoadMonitor monitor) {
        AgentThread sequencer = getWorker(Stage.SEQUENCER, 0).thread();
        listMainThreads().stream()
                .skip(1)
                .map(name -> Objects.requireNonNull(workers.get(name)).thread())
                .forEach(thread -> thread.enableMerging(sequencer, monitor::isLoadLow));
        return new StageAgent(Stage.SEQUENCER, 0, monitor);
    }

    /** Merges the threads of a stage's instances into each other while they are not needed. Replaces their agents. */
    private void enableScaling(Stage stage, List<StageAgent> agents, StageChannels channels, LoadMonitor monitor) {
        int threadCount = listThreads(stage).size();
        if (threadCount == 1) {
            return;
        }
        // A low load merges every thread anyway. The burst that ends it must not wait a window for all but the first.
        ThreadScaler scaler = new ThreadScaler(
                threadCount, () -> channels.areOrdersExpected(stage) && !monitor.isLoadLow(), SystemNanoClock.INSTANCE);
        agents.replaceAll(agent -> agent.stage() == stage
                ? new StageAgent(
                        stage, agent.instanceIndex(), scaler.createTimedAgent(agent.instanceIndex(), agent.agent()))
                : agent);
        IntStream.range(1, threadCount)
                .forEach(index -> getWorker(stage, index)
                        .thread()
                        .enableMerging(
                                getWorker(stage, ThreadScaler.getParentIndex(index))
                                        .thread(),
                                () -> monitor.isLoadLow() || scaler.isMerged(index)));
    }

    /**
     * A standby pins only one thread, so that the replicas of one host can share the other CPUs. That is its sequencer, or
     * while it lags, its engine, which otherwise waits behind the compiler's threads. See journal/restart-time.md.
     */
    private Map<String, Agent> createPinningAgents(StageChannels channels) {
        Map<String, Agent> agentsByThread = new HashMap<>();
        if (cpus == null) {
            return agentsByThread;
        }
        // The other threads are rarely active, and a list may end with CPUs that the gateway must only keep off.
        List<String> names = Stream.of(
                        listMainThreads().stream(),
                        listThreads(Stage.STRATEGY).stream().skip(1).limit(1),
                        listThreads(Stage.VENUE).stream().skip(1).limit(1),
                        listThreads(Stage.STRATEGY).stream().skip(2).limit(1))
                .flatMap(Function.identity())
                .toList();
        for (String name : names) {
            boolean isSequencer = name.equals(getThreadName(Stage.SEQUENCER, 0));
            boolean isEngine = name.equals(getThreadName(Stage.ENGINE, 0));
            cpus.createPinningAgent(
                            name,
                            () -> channels.engine().servingEpoch != 0,
                            () -> (isSequencer && isEngine)
                                    || (channels.sequencer().isLagging ? isEngine : isSequencer))
                    .ifPresent(agent -> agentsByThread.put(name, agent));
        }
        return agentsByThread;
    }

    /** An idle primary's journal thread may block, because the two standbys can commit without it. */
    private Stream<Agent> applyTuning(StageAgent agent, StageChannels channels, LoadMonitor monitor) {
        Agent pinnedAgent = applyAffinity(agent, () -> channels.sequencer().isLagging);
        Duration spinDuration = getSpinDuration(agent.stage());
        return spinDuration.isZero()
                ? Stream.of(pinnedAgent)
                : Stream.of(
                        pinnedAgent,
                        new SpinKeepaliveAgent(
                                () -> channels.areOrdersExpected(agent.stage())
                                        && !(agent.stage() == Stage.JOURNAL && monitor.isLoadLow()),
                                SystemNanoClock.INSTANCE,
                                spinDuration));
    }

    private Agent applyAffinity(StageAgent agent, BooleanSupplier isLagging) {
        OptionalInt cpuIndex = agent.stage() == Stage.JOURNAL && tuning.hasJournalAffinity()
                ? new DiskInterrupts(Path.of("/"))
                        .findCompletionCpu(identity.getReplica().dataDirectory())
                : OptionalInt.empty();
        return cpuIndex.isPresent()
                ? new PinnedJournalAgent(agent.agent(), cpuIndex.getAsInt(), tuning.getSpinDuration(), isLagging)
                : agent.agent();
    }

    private Worker getWorker(Stage stage, int instanceIndex) {
        return workers.computeIfAbsent(getThreadName(stage, instanceIndex), name -> createWorker(name, stage));
    }

    private Worker createWorker(String name, Stage stage) {
        TransportContext transport = tls.wrapContext(TransportContext.createTcp());
        long blockTimeoutMs = switch (stage) {
            case STORAGE, ARCHIVE, HISTORY -> PACED_BLOCK_TIMEOUT_MS;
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
            case JOURNAL, STORAGE, ARCHIVE, RELAY, ACCEPTOR, ADMIN -> true;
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
            case VENUE -> layout == ThreadLayout.PIPELINED ? stageName + "-" + instanceIndex : "order-path";
            case SEQUENCER, ENGINE, EVENTS -> layout == ThreadLayout.PIPELINED ? stageName : "order-path";
            case LOOKUP, DISK_LOOKUP -> stageName + "-" + instanceIndex;
            default -> stageName;
        };
    }
}
