package com.rakestone.bench.load;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.Outcome;
import com.rakestone.bench.spool.Spool;
import com.rakestone.bench.spool.TraceSummary;
import com.rakestone.bench.support.LatencyHistogram;
import com.rakestone.bench.support.Waits;
import com.rakestone.bench.support.WallClock;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.TextFiles;
import com.rakestone.supervisor.ChildProcess;
import com.rakestone.supervisor.JavaCommand;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.CloseHelper;

/** The strategy processes of one run, from their start until they have written their last event. */
public final class LoadRun implements AutoCloseable {
    static final Duration READY_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(60);

    /** Lets every thread see the start time before its first request is due. */
    private static final Duration START_DELAY = Duration.ofMillis(100);

    private final Spool spool;
    private final TraceSummary trace;
    private final List<StrategyJob> jobs;
    private final ControlFile control;
    private final List<ChildProcess> processes = new ArrayList<>();

    /**
     * Starts the processes. They log on and warm up, and send nothing before {@link #startSending}.
     *
     * @param launcher runs the start of each process on the calling thread
     */
    public LoadRun(Spool spool, TraceSummary trace, Path configurationFile, ProcessOptions options, Executor launcher) {
        this.spool = spool;
        this.trace = trace;
        int coreCount = Runtime.getRuntime().availableProcessors();
        jobs = options.planJobs(trace, configurationFile, coreCount);
        control = ControlFile.create(spool.directory(), trace.getLastStrategyId());
        for (int index = 0; index < jobs.size(); index++) {
            jobs.get(index).write(getJobFile(index));
            List<String> command = JavaCommand.build(
                    options.buildJvmOptions(coreCount),
                    StrategyProcess.class.getName(),
                    List.of(getJobFile(index).toString()));
            ProcessBuilder builder = new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(getLogFile(index).toFile());
            launcher.execute(() -> processes.add(ChildProcess.start(builder)));
        }
    }

    public void awaitReady() {
        int strategyCount = trace.strategies().size();
        if (!awaitCount(Counter.READY, strategyCount, READY_TIMEOUT)) {
            throw new AdminException(
                    Outcome.UNKNOWN,
                    "only " + getCount(Counter.READY) + " of " + strategyCount + " strategies logged on within "
                            + READY_TIMEOUT.toSeconds() + " s");
        }
    }

    /** Returns whether any strategy had events of the trading day before its logon. */
    public boolean hasEarlierEvents() {
        return getCount(Counter.EARLIER_EVENTS) > 0;
    }

    /** Starts the trace, and returns its time 0. */
    public long startSending() {
        control.setStartTimeNs(System.nanoTime() + START_DELAY.toNanos());
        return control.getStartTimeNs();
    }

    /** Sleeps until shortly before the wall-clock time {@code startTime}, and returns it as time 0 of the trace. */
    public long startSendingAt(Instant startTime) {
        Duration remaining = Duration.between(Instant.now(), startTime).minus(START_DELAY);
        if (remaining.isNegative()) {
            throw new InvalidInputException("--start-at " + startTime + " passed "
                    + remaining.negated().toMillis() + " ms before the strategies were ready; no request was sent");
        }
        Waits.sleepFor(remaining);
        control.setStartTimeNs(WallClock.toNanoTime(startTime));
        return control.getStartTimeNs();
    }

    /** Calls {@code listener} after each second, and returns when the last request is due. */
    public void followProgress(Consumer<Progress> listener) {
        long startTimeNs = control.getStartTimeNs();
        Progress previous = new Progress(0, 0, 0, 0, 0, 0);
        for (int second = 1; second <= trace.countSeconds(); second++) {
            Waits.sleepUntil(startTimeNs + Math.min(TimeUnit.SECONDS.toNanos(second), trace.toDurationNs()));
            long answeredCount = getCount(Counter.ANSWERED);
            long sentCount = getCount(Counter.SENT);
            previous = new Progress(
                    second,
                    answeredCount - previous.answeredCount(),
                    answeredCount,
                    sentCount - answeredCount,
                    getCount(Counter.DENIED),
                    getCount(Counter.FILLS));
            listener.accept(previous);
        }
    }

    /** Waits until every request has an answer, or none has been answered for 30 seconds. */
    public boolean awaitAnswers() {
        return awaitCount(Counter.ANSWERED, trace.countRequests(), ANSWER_TIMEOUT);
    }

    /** Waits until none of {@code counters} has changed for {@code period}. */
    public void awaitSilence(Duration period, Counter... counters) {
        Waits.waitWhileProgressing(
                () -> false, () -> Stream.of(counters).mapToLong(this::getCount).sum(), period);
    }

    /** Disconnects the strategies and waits until their event files are complete. */
    public GeneratorStatistics stop() {
        control.requestStop();
        LatencyHistogram sendLag = new LatencyHistogram();
        for (int index = 0; index < processes.size(); index++) {
            Process process = processes.get(index).getProcess();
            if (!Waits.waitUntil(() -> !process.isAlive(), EXIT_TIMEOUT) || process.exitValue() != 0) {
                throw createFailure(index);
            }
            sendLag.addAll(LatencyHistogram.read(StrategyJob.getResultFile(getJobFile(index))));
        }
        int threadCount = jobs.stream().mapToInt(job -> job.threads().size()).sum();
        return new GeneratorStatistics(trace.strategies().size(), jobs.size(), threadCount, sendLag.toPercentiles());
    }

    public List<ProcessHandle> getProcesses() {
        return processes.stream().map(child -> child.getProcess().toHandle()).toList();
    }

    @Override
    public void close() {
        CloseHelper.closeAll(processes);
    }

    private boolean awaitCount(Counter counter, long expectedCount, Duration timeout) {
        return Waits.waitWhileProgressing(() -> getCount(counter) == expectedCount, () -> getCount(counter), timeout);
    }

    /** Throws if a process has exited, since its counters would never advance. */
    private long getCount(Counter counter) {
        for (int index = 0; index < processes.size(); index++) {
            if (!processes.get(index).getProcess().isAlive()) {
                throw createFailure(index);
            }
        }
        return control.sumCounter(counter);
    }

    private AdminException createFailure(int index) {
        Process process = processes.get(index).getProcess();
        String problem = process.isAlive() ? "did not exit" : "exited with code " + process.exitValue();
        return new AdminException(
                Outcome.UNKNOWN,
                "strategy process " + index + " " + problem + ": "
                        + TextFiles.read(getLogFile(index)).strip());
    }

    private Path getJobFile(int index) {
        return spool.directory().resolve("job-" + index + ".json");
    }

    private Path getLogFile(int index) {
        return spool.directory().resolve("job-" + index + ".log");
    }
}
