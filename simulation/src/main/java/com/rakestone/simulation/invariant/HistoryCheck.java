package com.rakestone.simulation.invariant;

import com.rakestone.admin.GroupResult;
import com.rakestone.checker.HistoryChecker;
import com.rakestone.checker.history.Exemption;
import com.rakestone.checker.history.History;
import com.rakestone.checker.history.LimitChange;
import com.rakestone.checker.history.RowReader;
import com.rakestone.checker.history.RowSource;
import com.rakestone.checker.history.RunMetadata;
import com.rakestone.checker.history.VenueRow;
import com.rakestone.checker.result.CheckResult;
import com.rakestone.checker.result.Violation;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.Layout;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.ExposureAmounts;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.OpeningPosition;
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
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.agrona.collections.Long2LongHashMap;

/** Passes what the strategies and venues recorded in the current trading day to the independent history checker. */
public final class HistoryCheck implements Invariant {
    private static final Duration CUT_POLL_INTERVAL = Duration.ofMillis(10);

    private record Logon(Node strategy, GatewayNode primary, long epoch) {}

    private final SimulatedCluster cluster;
    private final Set<Logon> acceptedLogons = new HashSet<>();
    private final List<Exemption> exemptions = new ArrayList<>();
    private final List<LimitChange> limitChanges = new ArrayList<>();
    private final Long2LongHashMap reportSequencesBySession = new Long2LongHashMap(0);
    private List<OpeningPosition> openingPositions = List.of();
    private List<ExposureAmounts> exposures = List.of();
    private long dayStartTimeNs;
    private long rowCount;

    HistoryCheck(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Declares that the fault model promised no service from {@code startTimeNs} until now. */
    public void exemptFromWaitLimit(long startTimeNs, String cause) {
        exemptions.add(new Exemption(startTimeNs, cluster.getTimeNs(), "", cause));
    }

    /** Sets an account's limits in each of its groups, and records the change for the checker. */
    public void changeLimits(AccountLimits limits) {
        long requestTimeNs = cluster.getTimeNs();
        Command command = new Command.SetLimits(LimitValues.ofAccount(limits));
        List<GroupResult> results = cluster.getConfiguration().buildRoutes().getGroupIds(limits.account()).stream()
                .map(groupId -> cluster.getOperator().executeCommand(groupId, command))
                .toList();
        if (results.size() > 1) {
            awaitCutConfirmation(results.get(0).groupId(), limits.account());
        }
        long journalIndex = results.size() == 1 ? results.get(0).journalIndex() : 0;
        limitChanges.add(new LimitChange(
                requestTimeNs, cluster.getTimeNs(), journalIndex, new LimitTable(List.of(limits), List.of())));
    }

    /** Starts a history that opens with the positions that the last check verified. */
    public void startTradingDay() {
        dayStartTimeNs = cluster.getTimeNs();
        openingPositions = exposures.stream()
                .flatMap(account -> account.symbols().stream()
                        .map(symbol -> new OpeningPosition(account.account(), symbol.symbol(), symbol.position())))
                .collect(Collectors.toMap(
                        row -> List.of(row.account(), row.symbol()),
                        row -> row,
                        HistoryCheck::addPositions,
                        LinkedHashMap::new))
                .values()
                .stream()
                .toList();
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
                && frame.source() instanceof GatewayNode primary) {
            acceptedLogons.add(new Logon(frame.destination(), primary, primary.getPrimaryEpoch()));
        }
    }

    @Override
    public void onEvent(StrategyNode strategy, Event event) {
        rowCount++;
    }

    @Override
    public void checkSettledState() {
        cluster.runUntil(this::tryCaptureExposures);
        CheckResult result = new HistoryChecker().checkHistory(buildHistory());
        if (!result.isPassed()) {
            throw new AssertionError(result.violations().get(0).check() + ": "
                    + result.violations().stream().map(Violation::toString).collect(Collectors.joining("\n")));
        }
    }

    private void awaitCutConfirmation(int homeGroupId, String account) {
        cluster.runUntil(() -> {
            cluster.runFor(CUT_POLL_INTERVAL);
            return !cluster.getOperator()
                    .executeCommand(homeGroupId, new Command.QueryAllocations(account, false))
                    .getData(ResultData.Allocations.class)
                    .summary()
                    .hasPendingCut();
        });
    }

    /** Returns whether every report was delivered before the query, and none was made during it. */
    private boolean tryCaptureExposures() {
        if (!cluster.isSettled()
                || !cluster.getGroups().stream()
                        .allMatch(group -> hasJournaledEveryReport(group) && hasAcceptedEveryStrategy(group))) {
            return false;
        }
        long initialRowCount = rowCount;
        exposures = cluster.getOperator().executeInEveryGroup(new Command.QueryExposure("", true)).stream()
                .flatMap(result -> result.getData(ResultData.Exposures.class).toAmounts().stream())
                .toList();
        cluster.runUntilSettled();
        return rowCount == initialRowCount;
    }

    private boolean hasJournaledEveryReport(ReplicaGroup group) {
        return group.findPrimary().orElseThrow().getEngine().getSummary().sessions().stream()
                .allMatch(session -> session.lastReportSequence() == reportSequencesBySession.get(session.sessionId()));
    }

    /** A client on a half-open connection to an earlier primary appears idle until its silence timeout. */
    private boolean hasAcceptedEveryStrategy(ReplicaGroup group) {
        GatewayNode primary = group.findPrimary().orElseThrow();
        return cluster.getStrategies().stream()
                .filter(strategy -> strategy.isRunning() && strategy.hasRoute(group.id()))
                .allMatch(strategy -> acceptedLogons.contains(new Logon(strategy, primary, primary.getPrimaryEpoch())));
    }

    private History buildHistory() {
        List<StrategyLog> logs =
                cluster.getStrategies().stream().map(StrategyNode::getLog).toList();
        RunMetadata metadata = RunMetadata.builder(0)
                .endTimeNs(cluster.getTimeNs())
                .groupByVenue(mapVenuesToGroups())
                .exemptions(exemptions)
                .limitChanges(limitChanges)
                .openingPositions(openingPositions)
                .gatewayExposure(exposures)
                .build();
        return new History(
                logs.stream().map(log -> RowSource.of(log.getRequests())).toList(),
                logs.stream().map(log -> RowSource.of(log.getEvents())).toList(),
                cluster.getVenues().stream()
                        .map(venue -> selectCurrentDay(venue.getLedger()))
                        .toList(),
                ClusterOptions.SYMBOLS,
                cluster.getInitialLimits(),
                metadata);
    }

    private Map<String, Integer> mapVenuesToGroups() {
        ClusterConfiguration configuration = cluster.getConfiguration();
        return configuration.deriveLayout() == Layout.PER_VENUE
                ? configuration.sessions().stream()
                        .collect(Collectors.toMap(SessionConfiguration::venue, SessionConfiguration::group))
                : Map.of();
    }

    private RowSource<VenueRow> selectCurrentDay(RowSource<VenueRow> ledger) {
        return () -> {
            RowReader<VenueRow> reader = ledger.openReader();
            return () -> {
                VenueRow row = reader.readRow();
                while (row != null && row.timeNs < dayStartTimeNs) {
                    row = reader.readRow();
                }
                return row;
            };
        };
    }

    private static OpeningPosition addPositions(OpeningPosition first, OpeningPosition second) {
        return new OpeningPosition(first.account(), first.symbol(), first.position() + second.position());
    }
}
