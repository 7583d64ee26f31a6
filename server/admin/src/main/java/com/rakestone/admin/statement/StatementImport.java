package com.rakestone.admin.statement;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.change.GroupScales;
import com.rakestone.config.FixVenueSettings;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.config.csv.StatementRow;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ImportOutcome;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.InboundMessageCodec;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.SpreadsheetIds;
import com.rakestone.protocol.sbe.Side;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Books the fills and busts of a FIX or OUCH venue's statement that the groups lack. Every row is first checked in a dry run, so that a
 * caller can leave a file with a rejected row unbooked. Only the new rows are held in memory.
 */
public final class StatementImport {
    public static final int MAX_LISTED_REJECTIONS = 1000;

    private static final int CHUNK_LENGTH = Command.ImportExecutions.MAX_ROW_COUNT;

    private record OrderKey(int groupId, int tradingDay, int strategyId, long orderId) {}

    private record Match(int groupId, ImportOutcome outcome) {}

    private final GroupRequests requests;
    private final Map<Integer, VenueConfiguration> venuesById;
    private final List<Integer> groupIds;
    private final GroupScales scales;
    private final Map<String, String> symbolsByVenueSymbol = new HashMap<>();
    private final List<StatementRow> chunk = new ArrayList<>();
    private final Map<OrderKey, OrderRows> rowsByOrder = new LinkedHashMap<>();
    private final Map<Integer, List<StatementRow>> newRowsByGroupId = new TreeMap<>();
    private final Map<Integer, RecoveredRows> recoveredRowsByGroupId = new TreeMap<>();
    private final List<Rejection> rejections = new ArrayList<>();
    private long rejectedCount;
    private long knownCount;
    private long bookedCount;
    private long roundedCount;
    private boolean hasUnroundedId;

    /** {@code venues} are the venues that the statement may be from. */
    public StatementImport(GroupRequests requests, List<VenueConfiguration> venues) {
        this.requests = requests;
        venuesById = venues.stream().collect(Collectors.toMap(VenueConfiguration::id, venue -> venue));
        groupIds = requests.configuration().sessions().stream()
                .filter(session ->
                        venues.stream().anyMatch(venue -> venue.name().equals(session.venue())))
                .map(SessionConfiguration::group)
                .distinct()
                .toList();
        scales = new GroupScales(requests, groupIds);
        groupIds.forEach(groupId -> recoveredRowsByGroupId.put(groupId, new RecoveredRows()));
        venues.forEach(venue ->
                getVenueSymbols(venue).forEach((symbol, venueSymbol) -> symbolsByVenueSymbol.put(venueSymbol, symbol)));
    }

    /** Changes nothing. */
    public void checkRow(StatementRow row) {
        FixOrderId id = ImportCalls.parseOrderId(row);
        if (!id.isStrategyId() || id.getClientOrderId() <= 0) {
            addRejection(Rejection.ofOrder(row, "is not the ClOrdID of a strategy's order, replace or cancel"));
        } else if (!InboundMessageCodec.isValidId(row.executionId())) {
            addRejection(Rejection.ofExecution(
                    row, "must have 1 to " + InboundMessageCodec.MAX_ID_LENGTH + " printable ASCII characters"));
        } else if (SpreadsheetIds.isReformatted(row.executionId())) {
            // Such an ID differs from the booked one, so its execution would look new.
            addRejection(
                    Rejection.ofExecution(row, "was reformatted as a decimal number; use the venue's original file"));
        } else {
            addToChunk(row);
            hasUnroundedId |= SpreadsheetIds.exceedsPrecision(row.executionId());
        }
        if (chunk.size() == CHUNK_LENGTH) {
            checkChunk();
        }
    }

    /** Follows the last row, and changes nothing. */
    public void finishCheck() {
        checkChunk();
        for (OrderRows order : rowsByOrder.values()) {
            List<Rejection> orderRejections = order.listRejections(hasUnroundedId, getRecoveredRows(order.groupId));
            orderRejections.forEach(this::addRejection);
            if (orderRejections.isEmpty()) {
                newRowsByGroupId
                        .computeIfAbsent(order.groupId, id -> new ArrayList<>())
                        .addAll(order.listRows());
            }
        }
    }

    /**
     * Follows {@link #finishCheck}, and changes nothing. Throws {@link AdminException} if a restored group would refuse the statement.
     *
     * @param cutoffNs 0 unless {@link #settleVenues} will follow
     */
    public void checkRestores(long cutoffNs) {
        recoveredRowsByGroupId.forEach((groupId, rows) -> {
            if (cutoffNs != 0 || rows.hasNewUnboundedRow()) {
                reconcileRestore(groupId, cutoffNs, true);
            }
        });
    }

    /** Follows {@link #checkRestores}. A row's session may have booked it since, or its order may have changed. */
    public void bookNewRows() {
        newRowsByGroupId.forEach((groupId, rows) -> {
            // A bust books its fill too, which would then count as known.
            rows.sort(Comparator.comparing(StatementRow::isBust));
            for (int start = 0; start < rows.size(); start += CHUNK_LENGTH) {
                bookChunk(groupId, rows.subList(start, Math.min(rows.size(), start + CHUNK_LENGTH)));
            }
        });
        newRowsByGroupId.clear();
    }

    /**
     * Follows {@link #bookNewRows} for a statement that has every execution up to {@code cutoffNs}, and no rejected row. Returns
     * the number of reservations for unknown fills and of provisional fills that remain, because their orders have ended later.
     * Without {@code bustsRecoveredFills}, it throws {@link AdminException} if the statement lacks a provisional fill.
     */
    public long settleVenues(long cutoffNs, boolean bustsRecoveredFills) {
        long remainingCount = 0;
        for (int groupId : groupIds) {
            for (int venueId : new TreeSet<>(venuesById.keySet())) {
                remainingCount += requests.executeStep(
                                groupId, new Command.SettleExecutions(venueId, cutoffNs, bustsRecoveredFills))
                        .affectedCount();
            }
            reconcileRestore(groupId, cutoffNs, false);
        }
        return remainingCount;
    }

    /** Returns the rows that {@link #bookNewRows} would book. */
    public long countNewRows() {
        return newRowsByGroupId.values().stream().mapToLong(List::size).sum();
    }

    /** Includes the rows that the file repeats. */
    public long getKnownCount() {
        return knownCount;
    }

    /** Returns the rows whose price is finer than their symbol's scale. It is rounded, as in a session's report. */
    public long getRoundedCount() {
        return roundedCount;
    }

    public long getBookedCount() {
        return bookedCount;
    }

    public long getRejectedCount() {
        return rejectedCount;
    }

    /** Returns at most {@link #MAX_LISTED_REJECTIONS}, starting with those that caused others. */
    public List<Rejection> listRejections() {
        return List.copyOf(rejections);
    }

    private void reconcileRestore(int groupId, long cutoffNs, boolean isDryRun) {
        int fillCount = getRecoveredRows(groupId).getRecoveredFillCount();
        for (int venueId : new TreeSet<>(venuesById.keySet())) {
            requests.executeStep(groupId, new Command.ReconcileRestore(venueId, cutoffNs, fillCount, isDryRun));
        }
    }

    private RecoveredRows getRecoveredRows(int groupId) {
        return Objects.requireNonNull(recoveredRowsByGroupId.get(groupId));
    }

    /** Without an account in the row, only a strategy with one account in the configuration identifies it. */
    private Command.StatedOrder describeOrder(StatementRow row) {
        if (venuesById.size() > 1) {
            return Command.StatedOrder.UNKNOWN;
        }
        VenueConfiguration venue = venuesById.values().iterator().next();
        int strategyId = ImportCalls.parseOrderId(row).getStrategyId();
        String account = hasAccount(row, venue)
                ? row.account()
                : requests.configuration().strategies().stream()
                        .filter(strategy -> strategy.id() == strategyId
                                && strategy.accounts().size() == 1)
                        .map(strategy -> strategy.accounts().get(0))
                        .findFirst()
                        .orElse("");
        String symbol = symbolsByVenueSymbol.getOrDefault(row.symbol(), row.symbol());
        return new Command.StatedOrder(
                venue.id(), Names.isValid(account) ? account : "", Names.isValid(symbol) ? symbol : "", row.side());
    }

    private static boolean hasAccount(StatementRow row, VenueConfiguration venue) {
        return !row.account().isEmpty()
                && venue.fix().map(FixVenueSettings::sendsAccounts).orElse(true);
    }

    private static Map<String, String> getVenueSymbols(VenueConfiguration venue) {
        return venue.fix().map(FixVenueSettings::getVenueSymbols).orElse(Map.of());
    }

    private void addToChunk(StatementRow row) {
        Scale scale = getScale(row);
        if (row.quantity().stripTrailingZeros().scale() > scale.quantityDecimals()
                || !fitsLong(row.quantity(), scale.quantityDecimals())) {
            addRejection(new Rejection(
                    row.lineNumber(), "quantity", row.quantity().toPlainString(), "cannot be expressed with " + scale));
        } else if (!fitsLong(row.price(), scale.priceDecimals())) {
            addRejection(new Rejection(
                    row.lineNumber(), "price", row.price().toPlainString(), "cannot be expressed with " + scale));
        } else {
            StatementRow roundedRow = row.roundTo(scale);
            roundedCount += roundedRow.price().compareTo(row.price()) == 0 ? 0 : 1;
            chunk.add(roundedRow);
        }
    }

    private Scale getScale(StatementRow row) {
        return getScale(row, symbolsByVenueSymbol.getOrDefault(row.symbol(), row.symbol()));
    }

    private Scale getScale(StatementRow row, String symbol) {
        return scales.getScale(symbol, ImportCalls.parseOrderId(row).getTradingDay());
    }

    private static boolean fitsLong(BigDecimal value, int decimalPlaces) {
        return value.movePointRight(decimalPlaces).abs().compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) <= 0;
    }

    private void checkChunk() {
        if (chunk.isEmpty()) {
            return;
        }
        Map<Integer, List<ImportOutcome>> outcomesByGroupId = new TreeMap<>();
        groupIds.forEach(id ->
                outcomesByGroupId.put(id, ImportCalls.importRows(requests, id, chunk, this::describeOrder, true)));
        IntStream.range(0, chunk.size())
                .forEach(index -> checkMatches(
                        chunk.get(index),
                        outcomesByGroupId.entrySet().stream()
                                .map(group -> new Match(
                                        group.getKey(), group.getValue().get(index)))
                                .filter(match -> match.outcome().orderId() != 0)
                                .toList()));
        chunk.clear();
    }

    /** A strategy can use one ID in several groups. */
    private void checkMatches(StatementRow row, List<Match> allCandidates) {
        // A restored group takes any unknown order for a lost one, although another group may have its ack.
        Predicate<Match> hasAck = match -> !match.outcome().isLostOrder()
                && findDifference(row, match.outcome()).isEmpty();
        List<Match> candidates = allCandidates.stream().anyMatch(hasAck)
                ? allCandidates.stream()
                        .filter(match -> !match.outcome().isLostOrder()
                                || match.outcome().isRecovered())
                        .toList()
                : allCandidates;
        List<Match> matches = candidates.stream()
                .filter(match -> findDifference(row, match.outcome()).isEmpty())
                .toList();
        matches.forEach(match -> getRecoveredRows(match.groupId()).addRow(row, match.outcome()));
        if (!matches.stream()
                .allMatch(match -> getRecoveredRows(match.groupId()).tryIdentifyFill(row, match.outcome()))) {
            rejectRow(
                    row,
                    matches,
                    Rejection.ofExecution(
                            row,
                            "has the same terms under another cl_ord_id in this file; delete a repeated row, or give a missing fill a unique ID"));
        } else if (matches.stream().anyMatch(match -> match.outcome().status() == ImportOutcome.Status.KNOWN)) {
            knownCount++;
        } else if (candidates.isEmpty()) {
            addRejection(Rejection.ofStatus(row, ImportOutcome.Status.UNKNOWN_ORDER));
        } else if (matches.isEmpty()) {
            rejectRow(
                    row,
                    candidates,
                    findDifference(row, candidates.get(0).outcome()).orElseThrow());
        } else if (matches.size() > 1) {
            rejectRow(
                    row,
                    matches,
                    Rejection.ofOrder(row, "is an order in several groups; name the venue and the account"));
        } else if (matches.get(0).outcome().status() != ImportOutcome.Status.NEW) {
            rejectRow(
                    row,
                    matches,
                    Rejection.ofStatus(row, matches.get(0).outcome().status()));
        } else {
            getOrderRows(row, matches.get(0))
                    .addRow(row, matches.get(0).outcome())
                    .ifPresent(earlier -> {
                        if (OrderRows.hasSameTerms(row, earlier)) {
                            knownCount++;
                        } else {
                            rejectRow(
                                    row,
                                    matches,
                                    Rejection.ofExecution(
                                            row, "has another quantity or price in line " + earlier.lineNumber()));
                        }
                    });
        }
    }

    private Optional<Rejection> findDifference(StatementRow row, ImportOutcome order) {
        VenueConfiguration venue = venuesById.get(order.venueId());
        if (venue == null) {
            return Optional.of(Rejection.ofOrder(row, "is an order at another venue, with the ID " + order.venueId()));
        }
        String symbol = getVenueSymbols(venue).getOrDefault(order.symbol(), order.symbol());
        if (!row.symbol().equals(symbol)) {
            return describeDifference(row, "symbol", row.symbol(), symbol);
        } else if (!getScale(row).equals(getScale(row, order.symbol()))) {
            return Optional.of(new Rejection(
                    row.lineNumber(), "symbol", row.symbol(), "has other decimals at another venue; name the venue"));
        } else if ((row.side() == Side.BUY) != order.isBuy()) {
            return describeDifference(row, "side", row.side().name(), order.isBuy() ? "BUY" : "SELL");
        }
        return hasAccount(row, venue) && !row.account().equals(order.account())
                ? describeDifference(row, "account", row.account(), order.account())
                : Optional.empty();
    }

    private static Optional<Rejection> describeDifference(
            StatementRow row, String column, String value, String expected) {
        return Optional.of(
                new Rejection(row.lineNumber(), column, value, "differs from its order's '" + expected + "'"));
    }

    private OrderRows getOrderRows(StatementRow row, Match match) {
        FixOrderId id = ImportCalls.parseOrderId(row);
        return rowsByOrder.computeIfAbsent(
                new OrderKey(
                        match.groupId(),
                        id.getTradingDay(),
                        id.getStrategyId(),
                        match.outcome().orderId()),
                key -> new OrderRows(match.groupId(), match.outcome()));
    }

    private void bookChunk(int groupId, List<StatementRow> rows) {
        List<ImportOutcome> outcomes = ImportCalls.importRows(requests, groupId, rows, this::describeOrder, false);
        for (int index = 0; index < rows.size(); index++) {
            getRecoveredRows(groupId).addRow(rows.get(index), outcomes.get(index));
            switch (outcomes.get(index).status()) {
                case BOOKED -> bookedCount++;
                case KNOWN -> knownCount++;
                default ->
                    addRejection(Rejection.ofStatus(
                            rows.get(index), outcomes.get(index).status()));
            }
        }
    }

    private void rejectRow(StatementRow row, List<Match> orders, Rejection rejection) {
        orders.forEach(match -> getOrderRows(row, match).recordRejection());
        addRejection(rejection);
    }

    private void addRejection(Rejection rejection) {
        if (rejectedCount++ < MAX_LISTED_REJECTIONS) {
            rejections.add(rejection);
        }
    }
}
