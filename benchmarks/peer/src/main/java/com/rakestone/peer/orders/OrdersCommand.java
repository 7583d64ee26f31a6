package com.rakestone.peer.orders;

import com.rakestone.bench.load.ProcessOptions;
import com.rakestone.bench.load.StrategyAffinity;
import com.rakestone.bench.load.StrategyPlacement;
import com.rakestone.bench.spool.TracePeaks;
import com.rakestone.bench.spool.TraceSummary;
import com.rakestone.bench.support.Waits;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.GatewaySettings.Toggle;
import com.rakestone.peer.aeron.AeronCommand;
import com.rakestone.peer.aeron.AeronSettings;
import com.rakestone.peer.aeron.AeronThread;
import com.rakestone.peer.aeron.AeronTuning;
import com.rakestone.peer.harness.ChildProcess;
import com.rakestone.peer.harness.LoadSettings;
import com.rakestone.peer.harness.Threading;
import com.rakestone.peer.harness.Workspace;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the trace of {@code rakestone bench} through an Aeron Cluster order service, and checks every answer. */
@Command(name = "aeron-orders", description = "The gateway's job on Aeron Cluster: 60 strategies, limits and 4 venues.")
public final class OrdersCommand extends AeronCommand {
    /** Keeps each message file below 2 GiB. */
    private static final int MAX_REQUEST_COUNT = 50_000_000;

    private static final int STRATEGY_COUNT = ClusterBuilder.DEFAULT_STRATEGY_COUNT;
    private static final Duration START_DELAY = Duration.ofMillis(500);
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration DRAIN_RECHECK_DELAY = Duration.ofMillis(300);

    @Option(names = "--seed", description = "As in rakestone bench.")
    private long seed = 1;

    @Option(names = "--microbursts", description = "As in rakestone bench.")
    private boolean hasMicrobursts;

    @Option(names = "--strategy-processes", description = "As in rakestone bench. 0 derives it from the core count.")
    private int processCount;

    @Option(names = "--strategy-threads", description = "As in rakestone bench. 0 derives it from the core count.")
    private int threadsPerProcess;

    // Isolates the sessions from one that is preempted during an offer. It is off because the client driver then sends
    // a datagram per session; try it when the strategies' CPUs are saturated. See journal/peer-benchmark.md.
    @Option(names = "--exclusive-ingress", description = "Gives each session its own ingress publication.")
    private boolean hasExclusiveIngress;

    @Option(names = "--egress-streams", description = "The number of egress streams that the strategies share.")
    private int egressStreamCount = 4;

    @Option(names = "--answer-poll-us", description = "The park of a strategy that does not spin and awaits an answer.")
    private int answerPollUs = ParticipantProcess.MAX_PARK_US;

    // Speeds up flow control updates and new publications. It is off because 60 strategy processes need those CPUs; try
    // it with two. See journal/peer-benchmark.md.
    @Option(names = "--spin-conductors", description = "The four media driver conductors spin too.")
    private boolean hasSpinningConductors;

    /** Reserves 19 CPUs by default, or the 18 that many strategy processes leave of 32. The first venue is the busiest. */
    @Override
    protected List<List<String>> listThreadGroups() {
        List<String> venues = IntStream.range(0, ClusterBuilder.DEFAULT_VENUES.size())
                .mapToObj(ParticipantProcess::formatVenueThreadName)
                .toList();
        List<List<String>> groups =
                listExclusiveThreads(AeronThread.SENDER, AeronThread.RECEIVER, AeronThread.CONSENSUS);
        if (hasSpinningConductors) {
            groups.addAll(listExclusiveThreads(AeronThread.CONDUCTOR));
        }
        groups.add(venues.subList(0, 1));
        groups.add(venues.subList(1, venues.size()));
        if (createProcessOptions(Toggle.AUTO)
                .isOversubscribed(Runtime.getRuntime().availableProcessors())) {
            // The followers' services then share a CPU, which can limit the rate. See journal/peer-benchmark.md.
            groups.add(groups.size() - 2, List.of(OrderService.LEADER_THREAD_NAME));
            groups.add(AeronThread.SERVICE.listNames());
        } else {
            groups.addAll(listExclusiveThreads(AeronThread.SERVICE));
        }
        return groups;
    }

    @Override
    protected int runBenchmark(LoadSettings load, Workspace workspace) throws IOException, InterruptedException {
        requireCount("--strategy-processes", processCount, 0);
        requireCount("--strategy-threads", threadsPerProcess, 0);
        requireCount("--egress-streams", egressStreamCount, 1);
        requireOption(
                answerPollUs >= 1 && answerPollUs <= ParticipantProcess.MAX_PARK_US,
                "--answer-poll-us " + answerPollUs + " must be from 1 to " + ParticipantProcess.MAX_PARK_US);
        requireOption(
                load.countMessages() <= MAX_REQUEST_COUNT,
                "--rate, --warmup and --duration give " + load.countMessages() + " requests; the limit is "
                        + MAX_REQUEST_COUNT);
        AeronSettings settings = createSettings(load, workspace);
        Path directory = workspace.getMemoryDirectory();
        Job job = new JobWriter(load, seed, hasMicrobursts).writeJob(directory);
        RunControl control = RunControl.create(directory);
        List<ChildProcess> members = startCluster(workspace, settings, job);
        List<ChildProcess> venues = startVenues(workspace, settings, job);
        List<ChildProcess> strategies = startStrategies(workspace, settings, job);
        ChildProcess.awaitReady(venues);
        ChildProcess.awaitReady(strategies);

        long startTimeNs = System.nanoTime()
                + START_DELAY.plusSeconds(load.warmupSeconds()).toNanos();
        control.setStartTimeNs(startTimeNs);
        if (fault != null) {
            Waits.sleepUntil(startTimeNs + TimeUnit.SECONDS.toNanos(1));
            members.get(control.getLeaderId()).sendSignal(fault.name());
        }
        Waits.sleepUntil(startTimeNs + TimeUnit.SECONDS.toNanos(load.durationSeconds()));
        awaitEvents(job, directory);
        int leaderChangeCount = control.getLeaderChangeCount();
        workspace.stopProcesses();

        OrderStatistics statistics = new OrderStatistics(startTimeNs, load.durationSeconds());
        OrderMeasurement measurement = new HistoryChecker(job, directory, statistics).checkHistory();
        printResult(new Result(
                "aeron-orders",
                load,
                settings.tuning(),
                getSessionTuning(),
                strategies.size(),
                fault,
                measurement,
                leaderChangeCount));
        return measurement.violationCount() == 0 ? 0 : 1;
    }

    private void requireCount(String optionName, int count, int minCount) {
        requireOption(
                count >= minCount && count <= STRATEGY_COUNT,
                optionName + " " + count + " must be from " + minCount + " to " + STRATEGY_COUNT);
    }

    private ProcessOptions createProcessOptions(Toggle spin) {
        return new ProcessOptions(processCount, threadsPerProcess, spin, List.of("-Xmn192m"));
    }

    private SessionTuning getSessionTuning() {
        return new SessionTuning(hasExclusiveIngress, egressStreamCount, answerPollUs);
    }

    /** Starts the clients' media driver too. Returns the members. */
    private static List<ChildProcess> startCluster(Workspace workspace, AeronSettings settings, Job job)
            throws IOException {
        ChildProcess driver = workspace.startProcess(ClientDriver.class, settings, settings.buildJvmOptions(List.of()));
        long heapMib = OrderService.computeHeapMib(job, settings.load());
        List<String> jvmOptions = settings.buildJvmOptions(List.of(
                "-Xms" + heapMib + "m",
                "-Xmx" + heapMib + "m",
                "-Daeron.cluster.max.sessions=" + 2 * job.countParticipants()));
        List<ChildProcess> members = startMembers(workspace, settings, OrderService.class, jvmOptions);
        ChildProcess.awaitReady(List.of(driver));
        return members;
    }

    private List<ChildProcess> startVenues(Workspace workspace, AeronSettings settings, Job job) throws IOException {
        boolean isSpinning = settings.load().cpus().threading() != Threading.SHARED;
        List<ChildProcess> venues = new ArrayList<>();
        for (int index = job.strategyCount(); index < job.countParticipants(); index++) {
            venues.add(workspace.startProcess(
                    ParticipantProcess.class,
                    new ParticipantProcess(settings, getSessionTuning(), List.of(List.of(index)), isSpinning),
                    settings.buildJvmOptions(List.of())));
        }
        return venues;
    }

    private List<ChildProcess> startStrategies(Workspace workspace, AeronSettings settings, Job job)
            throws IOException {
        Toggle spin = settings.load().cpus().threading() == Threading.SHARED ? Toggle.OFF : Toggle.AUTO;
        ProcessOptions options = createProcessOptions(spin);
        int coreCount = Runtime.getRuntime().availableProcessors();
        List<Integer> allowedCpus = options.isOversubscribed(coreCount)
                ? new StrategyAffinity(findInterruptCpu()).listCpus()
                : workspace.getDefaultCpus();
        List<TraceSummary.Strategy> strategies = IntStream.range(0, job.strategyCount())
                .mapToObj(index ->
                        new TraceSummary.Strategy(index, job.requestCounts().get(index), List.of()))
                .toList();
        TraceSummary trace = new TraceSummary(strategies, List.of(), List.of(), 0, new TracePeaks());
        List<ChildProcess> processes = new ArrayList<>();
        for (StrategyPlacement placement : StrategyPlacement.planProcesses(options, trace, coreCount)) {
            processes.add(workspace.startProcess(
                    ParticipantProcess.class,
                    new ParticipantProcess(settings, getSessionTuning(), placement.threads(), placement.spin()),
                    settings.buildJvmOptions(placement.jvmOptions()),
                    allowedCpus));
        }
        return processes;
    }

    /** Waits until the strategies have an answer for each request, and a report for each one that a venue received. */
    private static void awaitEvents(Job job, Path directory) {
        // Mapping the files takes CPU time, so it waits until the last requests have normally been answered.
        Waits.sleepFor(DRAIN_RECHECK_DELAY);
        List<MessageFile> inboxes = IntStream.range(0, job.countParticipants())
                .mapToObj(index -> MessageFile.Direction.INBOX.openFile(directory, index))
                .toList();
        List<MessageFile> strategies = inboxes.subList(0, job.strategyCount());
        List<MessageFile> venues = inboxes.subList(job.strategyCount(), inboxes.size());
        Waits.waitWhileProgressing(
                () -> countMessages(strategies) == job.countRequests() + countMessages(venues),
                () -> countMessages(inboxes),
                DRAIN_TIMEOUT);
        // The counts also match while an acknowledged request is in flight to its venue.
        Waits.waitWhileProgressing(() -> false, () -> countMessages(inboxes), DRAIN_RECHECK_DELAY);
    }

    private static long countMessages(List<MessageFile> files) {
        return files.stream().mapToLong(MessageFile::getCount).sum();
    }

    /** The JSON output. {@code leaderChanges} includes the warm-up; a valid run has one with a fault and none without. */
    public record Result(
            String system,
            LoadSettings load,
            AeronTuning tuning,
            SessionTuning sessionTuning,
            int strategyProcesses,
            @Nullable Fault fault,
            OrderMeasurement measurement,
            int leaderChanges) {}
}
