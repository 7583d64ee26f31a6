package com.rakestone.admin.change;

import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.ResultData.GroupState;
import com.rakestone.engine.api.SymbolBatches;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolTerms;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The symbols that each group has journaled. */
final class GroupSymbols {
    private final GroupRequests requests;
    private final GroupStates states;
    private final Map<Integer, List<ResultData.SymbolRow>> rowsByGroupId = new TreeMap<>();

    /** Throws {@link AdminException} if a group does not answer. A group before version 3 refuses, and has no valuations. */
    GroupSymbols(GroupRequests requests, GroupStates states) {
        this.requests = requests;
        this.states = states;
        for (GroupResult result : requests.queryGroups(states.getGroupIds(), new Command.QuerySymbols(""))) {
            if (result.outcome() != Outcome.REFUSED) {
                rowsByGroupId.put(
                        result.groupId(),
                        result.getData(ResultData.SymbolRows.class).rows());
            }
        }
    }

    /** Compares the groups that hold accounts. It ignores reference prices, which a feed changes in one group after another. */
    List<String> listDifferences() {
        GroupValues<String> terms = new GroupValues<>();
        rowsByGroupId.forEach((groupId, rows) -> {
            if (holdsAccounts(groupId)) {
                rows.forEach(row -> terms.addValue(
                        row.symbol(),
                        groupId,
                        List.of(row.tickSize(), row.lotSize(), row.valuation(), row.getTerms())));
            }
        });
        return terms.listDifferences(
                symbol -> "tick size, lot size, terms, multiplier or exchange rate for symbol '" + symbol + "'",
                "'symbols apply' or 'symbols set-rate'");
    }

    /** Describes the symbols that only other groups have. A restored group values their recovered fills when it gets them. */
    Stream<String> streamLostSymbols() {
        return rowsByGroupId.entrySet().stream()
                .filter(group -> states.getState(group.getKey()).isRestoreUnconfirmed())
                .flatMap(group -> {
                    Set<String> ownSymbols = group.getValue().stream()
                            .map(ResultData.SymbolRow::symbol)
                            .collect(Collectors.toSet());
                    return rowsByGroupId.values().stream()
                            .flatMap(List::stream)
                            .filter(row -> !ownSymbols.contains(row.symbol()))
                            .map(row -> "group " + group.getKey() + " lacks symbol '" + row.symbol()
                                    + "'; repeat 'symbols apply'");
                });
    }

    /** An added group has read symbols.csv, which lacks the later prices, exchange rates and symbols. */
    void copyToEmptyGroup(int targetId) {
        if (holdsAccounts(targetId) || !rowsByGroupId.containsKey(targetId)) {
            return;
        }
        rowsByGroupId.entrySet().stream()
                .filter(group -> holdsAccounts(group.getKey()))
                .findFirst()
                .map(source -> source.getValue().stream()
                        .map(GroupSymbols::toDefinition)
                        .toList())
                .filter(symbols -> !symbols.isEmpty())
                .ifPresent(symbols -> SymbolBatches.splitSymbols(symbols)
                        .forEach(command -> requests.executeStep(targetId, command)));
    }

    private boolean holdsAccounts(int groupId) {
        GroupState state = states.getState(groupId);
        return !state.topology().routes().isEmpty()
                || state.unroutedAccounts().stream().anyMatch(ResultData.UnroutedAccount::isReleased);
    }

    private static SymbolDefinition toDefinition(ResultData.SymbolRow row) {
        return new SymbolDefinition(
                row.symbol(),
                getReferencePrice(row),
                row.tickSize(),
                row.lotSize(),
                getBasisPoints(row),
                Optional.of(row.valuation()),
                row.terms().or(() -> Optional.of(SymbolTerms.DEFAULT)));
    }

    /** A row from an earlier version or release has only the band's ends, which are rounded. */
    static int getBasisPoints(ResultData.SymbolRow row) {
        if (row.priceBandBasisPoints() != 0 || row.terms().isPresent()) {
            return row.priceBandBasisPoints();
        }
        long price = getReferencePrice(row);
        double distance = row.maxPrice() - price;
        int defaultBasisPoints = SymbolDefinition.DEFAULT_PRICE_BAND_BASIS_POINTS;
        return Math.abs(distance - price / 10_000.0 * defaultBasisPoints) < 1
                ? defaultBasisPoints
                : (int) Math.round(10_000 * distance / price);
    }

    private static long getReferencePrice(ResultData.SymbolRow row) {
        return row.referencePrice() != 0 || row.terms().isPresent()
                ? row.referencePrice()
                : (row.minPrice() + row.maxPrice()) / 2;
    }
}
