package com.rakestone.simulation.invariant;

import com.rakestone.admin.GroupResult;
import com.rakestone.checker.HistoryChecker;
import com.rakestone.checker.history.EventRow;
import com.rakestone.checker.history.Exemption;
import com.rakestone.checker.history.RunMetadata;
import com.rakestone.checker.result.CheckResult;
import com.rakestone.checker.result.Violation;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.config.VenueProtocolName;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.ExposureAmounts;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.LogonAcceptedDecoder;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.Node;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.StrategyLog;
import com.rakestone.simulation.cluster.StrategyNode;
import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.simulation.cluster.WireFrame;
import com.rakestone.venue.ledger.LedgerRow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.agrona.collections.Long2LongHashMap;

/** Passes what the strategies and venues recorded in each trading day to the independent history checker. */
public final class HistoryCheck implements Invariant {
    private static final long FIX_LOGON_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    private record Logon(Node strategy, int groupId, long epoch) {}

    private final SimulatedCluster cluster;
    private final Set<Logon> acceptedLogons = new HashSet<>();
    private final List<Exemption> exemptions = new ArrayList<>();
    private final List<SymbolDefinition> raisedSymbols = new ArrayList<>();
    private final Map<String, Long> raisedReferencePrices = new TreeMap<>();
    private final VenueResets resets;
    private final Executions executions;
    private final RiskChanges changes = new RiskChanges();
    private final ScopeLimitChanges scopeLimits;
    private final UnreconciledQuantities unreconciledQuantities;
    private final Long2LongHashMap reportSequencesBySession = new Long2LongHashMap(0);
    private final Long2LongHashMap expectedIndexesByGroupId = new Long2LongHashMap(-1);
    private long expectationTimeNs;
    private List<ExposureAmounts> exposures = List.of();
    private boolean hasEarlyImport;
    private int lastCheckedDay;
    private long rowCount;
    private Runnable exposureReconciler = () -> {};

    HistoryCheck(SimulatedCluster cluster, VenueResets resets, Executions executions) {
        this.cluster = cluster;
        scopeLimits = new ScopeLimitChanges(cluster);
        this.resets = resets;
        this.executions = executions;
        unreconciledQuantities = new UnreconciledQuantities(cluster, resets);
    }

    /** Declares that the fault model promised no service from {@code startTimeNs} until now. */
    public void exemptFromWaitLimit(long startTimeNs, String cause) {
        exemptions.add(new Exemption(startTimeNs, cluster.getTimeNs(), "", cause));
    }

    /** As {@link #exemptFromWaitLimit(long, String)}, for one strategy. */
    public void exemptFromWaitLimit(StrategyNode strategy, long startTimeNs, String cause) {
        exemptions.add(new Exemption(startTimeNs, cluster.getTimeNs(), "", strategy.getStrategyId(), cause));
    }

    /** Exempts the requests for {@code venues} until their heartbeat timeout. Their acks and denials must still be timely. */
    public void exemptVenues(List<VenueNode> venues, long startTimeNs) {
        venues.forEach(venue -> exemptions.add(new Exemption(
                startTimeNs, startTimeNs + FIX_LOGON_TIMEOUT_NS, venue.getName(), "the venue's heartbeat timeout")));
    }

    /** Applies the wait limit to the ack or denial of every request so far, whatever is exempt. */
    public void checkOutcomeDelays() {
        for (StrategyNode strategy : cluster.getStrategies()) {
            for (EventRow row : strategy.getLog().getEvents()) {
                long sendTimeNs = strategy.getLog()
                        .findRequest(row.event.clientOrderId)
                        .map(request -> TimeUnit.MICROSECONDS.toNanos(request.timeUs))
                        .orElse(row.receiveTimeNs);
                if (row.event.isOutcome()
                        && row.event.sequence != 0
                        && row.receiveTimeNs - sendTimeNs > Exemption.MAX_WAIT_NS) {
                    throw new AssertionError("WAIT: " + strategy + " received " + row.event + " after "
                            + (row.receiveTimeNs - sendTimeNs) / 1e6 + " ms");
                }
            }
        }
    }

    /**
     * Makes the next check apply the wait limit to the events that are journaled by now. The history checker applies it
     * only to requests, whose waits end at the venue, so it would pass a late fill.
     */
    public void expectJournaledEvents() {
        expectationTimeNs = cluster.getTimeNs();
        cluster.getGroups()
                .forEach(group -> expectedIndexesByGroupId.put(
                        group.id(),
                        group.findPrimary().orElseThrow().getEngine().getAppliedIndex()));
    }

    private void checkEventDelays(StrategyNode strategy) {
        long deadlineNs = Exemption.MAX_WAIT_NS
                + exemptions.stream()
                        .filter(exemption -> exemption.coversStrategy(strategy.getStrategyId()))
                        .mapToLong(Exemption::endTimeNs)
                        .reduce(expectationTimeNs, Math::max);
        for (EventRow row : strategy.getLog().getEvents()) {
            if (row.receiveTimeNs > deadlineNs && row.event.journalIndex <= expectedIndexesByGroupId.get(row.groupId)) {
                throw new AssertionError("LATE_EVENT: " + strategy + " received " + row.event + " at "
                        + row.receiveTimeNs + " ns; expected at most " + deadlineNs);
            }
        }
    }

    /** Sets an account's limits in each of its groups, and records the change for the checker. */
    public void changeLimits(AccountLimits limits) {
        long requestTimeNs = cluster.getTimeNs();
        List<GroupResult> results = executeLimitChange(limits);
        changes.addLimits(limits, results, requestTimeNs, cluster.getTimeNs());
    }

    /** Sets {@code limits} again. They can have applied since the earlier command that returned {@code results}. */
    public void repeatLimitChange(AccountLimits limits, List<GroupResult> results, long requestTimeNs) {
        executeLimitChange(limits);
        changes.addLimits(limits, results, requestTimeNs, cluster.getTimeNs());
    }

    private List<GroupResult> executeLimitChange(AccountLimits limits) {
        Command command = new Command.SetLimits(LimitValues.ofAccount(limits));
        List<GroupResult> results =
                cluster.getOperator().executeInScope(HaltTarget.ofAccount(limits.account()), command);
        cluster.getOperator().awaitCutConfirmation();
        return results;
    }

    /** The gateways' notional amounts can then exceed those that the checker computes from the ledgers. */
    public void recordRaisedValuation(SymbolDefinition raisedSymbol) {
        raisedSymbols.add(raisedSymbol);
    }

    /** A protection price can then be at the edge of the raised band. */
    public void recordRaisedReferencePrice(String symbol, long price) {
        raisedReferencePrices.put(symbol, price);
    }

    /** {@code reconciler} runs before each query of the exposures, which is repeated if a report arrives meanwhile. */
    public void setExposureReconciler(Runnable reconciler) {
        exposureReconciler = reconciler;
    }

    /** Returns whether a venue could end its session without the loss of a fill, a bust or a detached order's end. */
    public boolean isEveryExecutionDelivered() {
        return resets.isEmpty(ClusterOptions.FIRST_TRADING_DAY) && executions.isEveryReportDelivered();
    }

    UnreconciledQuantities getUnreconciledQuantities() {
        return unreconciledQuantities;
    }

    List<SymbolDefinition> listRaisedSymbols() {
        return raisedSymbols;
    }

    public ScopeLimitChanges getScopeLimits() {
        return scopeLimits;
    }

    /** An import has booked an execution before its session has, and so possibly before that session's earlier reports. */
    public void recordEarlyImport() {
        hasEarlyImport = true;
    }

    /** Records a load that every group has confirmed by now. */
    public void recordLoad(PositionModel.Load load, long requestTimeNs) {
        changes.addLoad(load, requestTimeNs, cluster.getTimeNs());
    }

    @Override
    public void onLedgerRestored(VenueNode venue) {
        resets.listSessionIds(venue).forEach(sessionId -> reportSequencesBySession.remove(sessionId.longValue()));
        venue.getRows().forEach(row -> onLedgerRow(venue, row));
    }

    @Override
    public void onLedgerRow(VenueNode venue, LedgerRow row) {
        rowCount++;
        if (row.getType().isReport()) {
            reportSequencesBySession.put(row.getSessionId(), row.getSequence());
        }
    }

    @Override
    public void onFrameSent(WireFrame frame) {
        if (frame.hasType(WireFrame.Schema.STRATEGY, LogonAcceptedDecoder.TEMPLATE_ID)
                && frame.source() instanceof GatewayNode sender) {
            acceptedLogons.add(new Logon(
                    frame.destination(),
                    sender.getGroupId(),
                    frame.decodeBody(new LogonAcceptedDecoder()).epoch()));
        }
    }

    @Override
    public void onEvent(StrategyNode strategy, Event event) {
        rowCount++;
    }

    @Override
    public void checkSettledState() {
        cluster.runUntil(this::tryCaptureExposures);
        cluster.getStrategies().forEach(this::checkEventDelays);
        expectedIndexesByGroupId.clear();
        List<Executions.Execution> delivered = executions.matchDeliveries();
        cluster.listAccounts()
                .forEach(account -> ClusterOptions.SYMBOLS.forEach(symbol ->
                        changes.createModel(account, symbol.symbol(), delivered).requireMatchingQuantity(exposures)));
        if (cluster.getGroups().stream().allMatch(ReplicaGroup::isDayClosed)) {
            exposures.forEach(HistoryCheck::requireNoReservation);
        }
        List<Integer> tradingDays = cluster.getStrategies().get(0).getLogs().stream()
                .map(StrategyLog::getTradingDay)
                .filter(tradingDay -> tradingDay >= lastCheckedDay)
                .toList();
        lastCheckedDay = Collections.max(tradingDays);
        tradingDays.forEach(tradingDay -> checkDay(tradingDay, delivered));
    }

    private static void requireNoReservation(ExposureAmounts exposure) {
        if (exposure.workingNotional() != 0
                || exposure.symbols().stream().anyMatch(row -> row.workingBuys() != 0 || row.workingSells() != 0)) {
            throw new AssertionError("EXPOSURE_MISMATCH: the closed day still reserves " + exposure);
        }
    }

    private void checkDay(int tradingDay, List<Executions.Execution> delivered) {
        DayHistory day = new DayHistory(cluster, resets, changes, delivered, tradingDay);
        RunMetadata.Builder metadata = RunMetadata.builder(0)
                .endTimeNs(cluster.getTimeNs())
                .exemptions(exemptions)
                .raisedReferencePrices(raisedReferencePrices);
        // An order that the history omits could have interrupted a run of identical ones.
        metadata.scopeLimitChanges(scopeLimits.listChanges(type -> switch (type) {
            case MAX_OPEN_NOTIONAL -> day.hasExactPositions();
            case MAX_IDENTICAL_ORDERS -> resets.isEmpty(tradingDay);
            case MAX_ORDERS_PER_SECOND, MAX_DENIALS_PER_SECOND -> true;
        }));
        if (tradingDay == lastCheckedDay && resets.isEmpty(tradingDay) && raisedSymbols.isEmpty()) {
            metadata.gatewayExposure(day.subtractLoads(exposures));
        }
        CheckResult result = new HistoryChecker()
                .checkHistory(
                        day.buildHistory(metadata, scopeLimits.listFirmWideChanges()),
                        hasEarlyImport
                                        || cluster.getConfiguration().sessions().stream()
                                                .anyMatch(SessionConfiguration::isDropCopy)
                                ? day.findImportedEvents()
                                : Set.of());
        if (!result.isPassed()) {
            throw new AssertionError(result.violations().get(0).check() + ": on " + tradingDay + ", "
                    + result.violations().stream().map(Violation::toString).collect(Collectors.joining("\n")));
        }
    }

    /** Returns whether every report was delivered before the query, and none was made during it. */
    private boolean tryCaptureExposures() {
        if (!cluster.isSettled()
                || !cluster.getGroups().stream()
                        .allMatch(group -> hasJournaledEveryReport(group) && hasAcceptedEveryStrategy(group))) {
            return false;
        }
        long initialRowCount = rowCount;
        exposureReconciler.run();
        exposures = cluster.getOperator().executeInEveryGroup(new Command.QueryExposure("", true)).stream()
                .flatMap(result -> result.getData(ResultData.Exposures.class).toAmounts().stream())
                .toList();
        cluster.runUntilSettled();
        return rowCount == initialRowCount;
    }

    /** A FIX or OUCH session numbers its reports differently. Once it is settled, a report in flight soon changes the row count. */
    private boolean hasJournaledEveryReport(ReplicaGroup group) {
        return group.findPrimary().orElseThrow().getEngine().getSummary().sessions().stream()
                .filter(session ->
                        cluster.getConfiguration().getVenue(session.venue()).protocol() == VenueProtocolName.SIMULATED)
                .allMatch(session -> session.lastReportSequence() == reportSequencesBySession.get(session.sessionId()));
    }

    /** A client on a half-open connection to an earlier primary appears idle until its silence timeout. */
    private boolean hasAcceptedEveryStrategy(ReplicaGroup group) {
        GatewayNode primary = group.findPrimary().orElseThrow();
        return cluster.getStrategies().stream()
                .filter(strategy -> strategy.isRunning() && strategy.hasRoute(group.id()))
                .allMatch(strategy ->
                        acceptedLogons.contains(new Logon(strategy, primary.getGroupId(), primary.getPrimaryEpoch())));
    }
}
