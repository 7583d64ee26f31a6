package com.rakestone.checker;

import com.rakestone.checker.history.History;
import com.rakestone.checker.history.ImportedEvent;
import com.rakestone.checker.history.LimitChange;
import com.rakestone.checker.history.ScopeLimitChange;
import com.rakestone.checker.result.CheckResult;
import com.rakestone.checker.result.FalseDenials;
import com.rakestone.checker.result.TimingListener;
import com.rakestone.protocol.reference.LimitType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Checks a history against the five promises, in three phases whose tasks are independent: partition each source by
 * strategy, join each strategy's records, then merge the strategies' streams for each account and venue session.
 */
public final class HistoryChecker {
    /** A join holds its requests uncompressed. Concurrent joins hold at most this many more than the largest does. */
    private static final int EXTRA_JOINED_REQUESTS = 4_000_000;

    private final Executor executor;
    private final IntFunction<TimingListener> listenerFactory;

    /** Creates a checker that runs on the caller's thread. */
    public HistoryChecker() {
        this(Runnable::run, strategyId -> TimingListener.NONE);
    }

    /** Creates a checker that calls {@code listenerFactory}, on {@code executor}, once with each strategy ID. */
    public HistoryChecker(Executor executor, IntFunction<TimingListener> listenerFactory) {
        this.executor = executor;
        this.listenerFactory = listenerFactory;
    }

    /** Checks {@code history}. An exception from one of its sources is rethrown unchanged. */
    public CheckResult checkHistory(History history) {
        return checkHistory(history, Set.of());
    }

    /** As {@link #checkHistory(History)}, but {@code importedEvents} need not be in ledger order. */
    public CheckResult checkHistory(History history, Set<ImportedEvent> importedEvents) {
        NameDictionary names = new NameDictionary();
        ViolationLog violations = new ViolationLog();
        SourceScan scan = scanSources(history, names, violations);
        RunContext run = new RunContext(history, importedEvents, names, violations, scan.getLastTimeNs());
        JoinOutput output = joinStrategies(run, scan.removeRecords());
        LongAdder falseDenialCount = new LongAdder();
        checkAccountsAndSessions(run, output, falseDenialCount);
        if (history.metadata().partialDay()) {
            violations.removeViolations(RunContext.WHOLE_DAY_CHECKS);
        }
        return new CheckResult(
                violations.getViolations(),
                violations.getCounts(),
                run.getSkippedChecks(),
                output.counter.toCounts(scan.getFillCount(), scan.countJournalEntries()),
                scan.getSessionActivity(),
                new FalseDenials(output.orderCount, falseDenialCount.sum()));
    }

    private SourceScan scanSources(History history, NameDictionary names, ViolationLog violations) {
        List<CompletableFuture<SourceScan>> scans = new ArrayList<>();
        history.traces()
                .forEach(source ->
                        scans.add(startTask(() -> new SourceScan(names).scanTrace(source, history.metadata()))));
        history.events().forEach(source -> scans.add(startTask(() -> new SourceScan(names).scanEvents(source))));
        history.ledgers()
                .forEach(source -> scans.add(startTask(() -> new SourceScan(names).scanLedgers(source, violations))));
        SourceScan merged = new SourceScan(names);
        scans.forEach(scan -> merged.mergeScan(Tasks.awaitResult(scan)));
        return merged;
    }

    /** Empties {@code remaining}, largest strategy first, so that each strategy's records are freed after its join. */
    private JoinOutput joinStrategies(RunContext run, List<StrategyRecords> remaining) {
        remaining.sort(Comparator.comparingInt(StrategyRecords::getRequestCount));
        int maxRequestCount = remaining.stream()
                .mapToInt(StrategyRecords::getRequestCount)
                .max()
                .orElse(0);
        Semaphore requestPermits = new Semaphore(maxRequestCount + EXTRA_JOINED_REQUESTS);
        Map<Integer, CompletableFuture<JoinOutput>> joinsByStrategy = new TreeMap<>();
        while (!remaining.isEmpty()) {
            StrategyRecords records = acquireNextStrategy(remaining, requestPermits);
            int requestCount = records.getRequestCount();
            joinsByStrategy.put(
                    records.strategyId,
                    startTask(() -> new StrategyJoin(run, records, listenerFactory.apply(records.strategyId))
                                    .joinRecords())
                            .whenComplete((output, failure) -> requestPermits.release(requestCount)));
        }
        JoinOutput merged = new JoinOutput();
        joinsByStrategy.values().forEach(join -> merged.addAll(Tasks.awaitResult(join)));
        return merged;
    }

    /** Removes the largest strategy whose permits are available, or else waits for those of the smallest. */
    private static StrategyRecords acquireNextStrategy(List<StrategyRecords> sortedBySize, Semaphore requestPermits) {
        for (int index = sortedBySize.size() - 1; index > 0; index--) {
            if (requestPermits.tryAcquire(sortedBySize.get(index).getRequestCount())) {
                return sortedBySize.remove(index);
            }
        }
        requestPermits.acquireUninterruptibly(sortedBySize.get(0).getRequestCount());
        return sortedBySize.remove(0);
    }

    private void checkAccountsAndSessions(RunContext run, JoinOutput output, LongAdder falseDenialCount) {
        Set<String> accounts = new HashSet<>(output.streamsByAccount.keySet());
        run.metadata.openingPositions().forEach(opening -> accounts.add(opening.account()));
        if (run.metadata.gatewayExposure() != null) {
            run.metadata.gatewayExposure().forEach(exposure -> accounts.add(exposure.account()));
        }
        List<Runnable> tasks = new ArrayList<>();
        output.streamsBySession.forEach(
                (session, streams) -> tasks.add(() -> ReportOrderCheck.checkSession(session, streams, run.violations)));
        accounts.forEach(account ->
                tasks.addAll(new AccountCheck(run, account, output.getStreams(account)).createTasks(falseDenialCount)));
        addFirmChecks(run, output, accounts, tasks);
        Tasks.runAll(tasks, executor);
    }

    /** An account without orders belongs to no known group, so only a single group counts its opening positions. */
    private static void addFirmChecks(RunContext run, JoinOutput output, Set<String> accounts, List<Runnable> tasks) {
        Set<Integer> groupIds = run.metadata.scopeLimitChanges().stream()
                .filter(change -> change.strategyId() == ScopeLimitChange.FIRM)
                .map(ScopeLimitChange::groupId)
                .collect(Collectors.toSet());
        for (int groupId : groupIds) {
            Map<String, List<StrategyStream>> journals = accounts.stream()
                    .filter(account -> groupIds.size() == 1
                            || output.getStreams(account).journalsByGroup().containsKey(groupId))
                    .collect(Collectors.toMap(
                            account -> account,
                            account ->
                                    output.getStreams(account).journalsByGroup().getOrDefault(groupId, List.of())));
            tasks.add(() -> FirmLimitCheck.checkJournal(run, groupId, journals));
        }
        if (run.hasArrivalTimes && run.getLimits(LimitChange.FIRM).isEverEnabled(LimitType.MAX_OPEN_NOTIONAL)) {
            Map<String, List<StrategyStream>> ledgers = accounts.stream()
                    .collect(Collectors.toMap(
                            account -> account,
                            account -> output.getStreams(account).ledgers()));
            tasks.add(() -> FirmLimitCheck.checkLedgers(run, ledgers));
        }
    }

    private <T> CompletableFuture<T> startTask(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, executor);
    }
}
