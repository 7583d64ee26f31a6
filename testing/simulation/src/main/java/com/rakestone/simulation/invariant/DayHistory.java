package com.rakestone.simulation.invariant;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.EventRow;
import com.rakestone.checker.history.History;
import com.rakestone.checker.history.ImportedEvent;
import com.rakestone.checker.history.LimitChange;
import com.rakestone.checker.history.RowReader;
import com.rakestone.checker.history.RowSource;
import com.rakestone.checker.history.RunMetadata;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.checker.history.VenueRow;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.Layout;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.ExposureAmounts;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.SymbolLimits;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.StrategyLog;
import com.rakestone.simulation.cluster.VenueNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Builds the history of one trading day. It omits the orders at the venues of {@link VenueResets}. */
record DayHistory(
        SimulatedCluster cluster,
        VenueResets resets,
        RiskChanges changes,
        List<Executions.Execution> executions,
        int tradingDay) {
    History buildHistory(RunMetadata.Builder metadata, List<LimitChange> firmWideChanges) {
        ClusterConfiguration configuration = cluster.getDayConfiguration(tradingDay);
        RiskChanges.DayScope scope = new RiskChanges.DayScope(
                tradingDay, configuration.buildRoutes(), executions, this::isUntimed, cluster.getSymbols());
        List<AccountLimits> initialLimits = new ArrayList<>();
        List<SymbolLimits> initialOverrides = new ArrayList<>();
        List<LimitChange> limitChanges = new ArrayList<>(hasExactPositions() ? firmWideChanges : List.of());
        for (AccountLimits limits : cluster.getInitialLimits().accounts()) {
            List<LimitChange> versions = changes.listLimitVersions(limits, scope);
            initialLimits.addAll(versions.get(0).limits().accounts());
            initialOverrides.addAll(versions.get(0).limits().overrides());
            limitChanges.addAll(versions.subList(1, versions.size()));
        }
        metadata.ouchVenues(configuration.listOuchVenueNames());
        if (configuration.deriveLayout() == Layout.PER_VENUE) {
            metadata.groupByVenue(configuration.sessions().stream()
                    .collect(Collectors.toMap(
                            SessionConfiguration::venue, SessionConfiguration::group, (first, second) -> first)));
        }
        List<StrategyLog> logs = cluster.getStrategies().stream()
                .flatMap(strategy -> strategy.getLogs().stream())
                .filter(log -> log.getTradingDay() == tradingDay)
                .toList();
        return new History(
                logs.stream().map(this::selectRequests).toList(),
                logs.stream().map(this::selectEvents).toList(),
                cluster.getVenues().stream()
                        .map(venue -> resets.containsVenue(venue.getName(), tradingDay)
                                ? RowSource.of(List.<VenueRow>of())
                                : selectLedger(venue))
                        .toList(),
                cluster.getSymbols(),
                new LimitTable(initialLimits, initialOverrides),
                metadata.limitChanges(limitChanges)
                        .openingPositions(listOpeningPositions())
                        .build());
    }

    Set<ImportedEvent> findImportedEvents() {
        return cluster.getStrategies().stream()
                .flatMap(strategy -> strategy.getLogs().stream())
                .filter(log -> log.getTradingDay() == tradingDay)
                .flatMap(log -> log.getEvents().stream())
                .filter(row -> row.event.venueDetails != null
                        && row.event.venueDetails.getText().startsWith("imported from "))
                .map(row -> ImportedEvent.fromEvent(row.strategyId, row.event))
                .collect(Collectors.toSet());
    }

    /** Adds rows to {@code exposures} that cancel the day's loads. The checker sums the rows of an account. */
    List<ExposureAmounts> subtractLoads(List<ExposureAmounts> exposures) {
        Stream<ExposureAmounts> corrections = listOpeningPositions().stream().map(opening -> {
            PositionModel model = changes.createModel(opening.account(), opening.symbol(), executions);
            long correction =
                    opening.position() + model.sumDayQuantities(tradingDay) - model.requireMatchingQuantity(exposures);
            return new ExposureAmounts(
                    opening.account(),
                    0,
                    0,
                    List.of(new ExposureAmounts.SymbolExposure(opening.symbol(), correction, 0, 0)));
        });
        return Stream.concat(exposures.stream(), corrections).toList();
    }

    /** Returns whether the history shows every position at every time of the day. */
    boolean hasExactPositions() {
        return !changes.hasLoad(tradingDay)
                && executions.stream().noneMatch(this::isUntimed)
                && listOpeningPositions().stream()
                        .allMatch(opening -> changes.createModel(opening.account(), opening.symbol(), executions)
                                        .computeOpeningQuantity(tradingDay)
                                        .tolerance()
                                == 0);
    }

    private boolean isUntimed(Executions.Execution execution) {
        return (isLate(execution) && execution.tradingDay() <= tradingDay)
                || (execution.tradingDay() == tradingDay && resets.containsVenue(execution.venue(), tradingDay));
    }

    private List<OpeningPosition> listOpeningPositions() {
        return cluster.listAccounts().stream()
                .flatMap(account -> ClusterOptions.SYMBOLS.stream()
                        .map(symbol -> new OpeningPosition(
                                account,
                                symbol.symbol(),
                                changes.createModel(account, symbol.symbol(), executions)
                                        .computeOpeningQuantity(tradingDay)
                                        .value())))
                .toList();
    }

    private RowSource<TraceRow> selectRequests(StrategyLog log) {
        return RowSource.of(log.getRequests().stream().filter(createFilter(log)).toList());
    }

    /** Keeps every denial that may end a shed run, because the run can include requests for other venues. */
    private Predicate<TraceRow> createFilter(StrategyLog log) {
        Set<Long> runIds = log.getEvents().stream()
                .map(row -> row.event)
                .filter(event -> event.type == EventType.DENIED && event.sequence != 0)
                .filter(event -> log.findRequest(event.clientOrderId)
                        .filter(request -> event.reason
                                == (request.action == Action.NEW ? Reason.ORDER_TOO_OLD : Reason.UNKNOWN_ORDER))
                        .isPresent())
                .map(event -> event.clientOrderId)
                .collect(Collectors.toSet());
        return request -> isSelected(log, request) || runIds.contains(request.clientOrderId);
    }

    /** The checker expects every group to answer a cancel-all, but the day can end before some of them receive it. */
    private boolean isSelected(StrategyLog log, TraceRow request) {
        return request.action == Action.CANCEL_ALL
                ? !log.isDiscarded(request.clientOrderId)
                : !resets.containsVenue(request.venue, tradingDay);
    }

    /** Each sequence falls by the number of omitted events before it, so a gap remains a gap. */
    private RowSource<EventRow> selectEvents(StrategyLog log) {
        Map<Integer, Integer> omittedCountsByGroupId = new HashMap<>();
        Predicate<TraceRow> filter = createFilter(log);
        List<EventRow> rows = new ArrayList<>();
        for (EventRow row : log.getEvents()) {
            if (row.event.reason == Reason.PREVIOUS_DAY
                    || !log.findRequest(row.event.clientOrderId)
                            .map(filter::test)
                            .orElse(true)) {
                omittedCountsByGroupId.merge(row.groupId, Long.signum(row.event.sequence), Integer::sum);
            } else {
                EventRow copy = StrategyLog.createRow(row.receiveTimeNs, row.strategyId, row.groupId, row.event);
                copy.event.sequence -=
                        row.event.sequence == 0 ? 0 : omittedCountsByGroupId.getOrDefault(row.groupId, 0);
                rows.add(copy);
            }
        }
        return RowSource.of(rows);
    }

    /** Omits the executions that were delivered on a later day. {@link Executions} has checked those. */
    private RowSource<VenueRow> selectLedger(VenueNode venue) {
        List<Event> lateEvents = executions.stream()
                .filter(execution -> isLate(execution) && execution.venue().equals(venue.getName()))
                .map(execution -> execution.delivery().event)
                .toList();
        Predicate<VenueRow> isLateRow = row -> lateEvents.stream()
                .anyMatch(event -> event.executionId == row.executionId && event.type == row.type.getEventType());
        return () -> {
            RowReader<VenueRow> reader = venue.getLedger(tradingDay).openReader();
            return () -> {
                VenueRow row = reader.readRow();
                while (row != null && isLateRow.test(row)) {
                    row = reader.readRow();
                }
                return row;
            };
        };
    }

    private static boolean isLate(Executions.Execution execution) {
        return execution.delivery().event.reason == Reason.PREVIOUS_DAY;
    }
}
