package com.rakestone.admin.change;

import com.rakestone.admin.GroupRequests;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.ResultData.BookedPosition;
import com.rakestone.engine.api.ResultData.GroupState;
import com.rakestone.protocol.reference.OpeningPosition;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** One group's positions. A load replaces the opening quantities while its day is open, and the net ones after that. */
record GroupPositions(GroupState state, List<BookedPosition> rows) {
    static GroupPositions read(GroupRequests requests, GroupStates states, int groupId) {
        return new GroupPositions(
                states.getState(groupId),
                requests.executeStep(groupId, new Command.QueryBookedPositions())
                        .getData(ResultData.BookedPositions.class)
                        .rows());
    }

    /** Returns the quantities that a load replaces, unless they are 0. */
    Map<PositionKey, Long> mapLoadedQuantities() {
        Map<PositionKey, Long> quantities = new LinkedHashMap<>();
        rows.stream()
                .filter(row -> getLoadedQuantity(row) != 0)
                .forEach(row -> quantities.put(PositionKey.of(row), getLoadedQuantity(row)));
        return quantities;
    }

    Map<PositionKey, Long> mapNetQuantities() {
        return rows.stream().collect(Collectors.toMap(PositionKey::of, BookedPosition::netQuantity, Long::sum));
    }

    /** Returns the quantities whose load leaves {@code accounts} flat. */
    Map<PositionKey, Long> mapFlatQuantities(Set<String> accounts) {
        Map<PositionKey, Long> quantities = new LinkedHashMap<>();
        rows.stream()
                .filter(row -> accounts.contains(row.account()))
                .forEach(row -> quantities.put(PositionKey.of(row), getLoadedQuantity(row) - row.netQuantity()));
        return quantities;
    }

    /** The group refuses the command if its day has changed since {@link #state} was read. */
    Command buildLoad(Map<PositionKey, Long> quantities) {
        List<OpeningPosition> positions = listPositions(quantities);
        return state.isDayOpen()
                ? new Command.LoadPositions(positions, state.tradingDay())
                : new Command.LoadClosingPositions(positions, state.tradingDay());
    }

    /** As {@link #buildLoad(Map)}. Another group books the change of {@code keptKeys}. */
    Command buildLoad(Map<PositionKey, Long> quantities, List<PositionKey> keptKeys, Command.Cutoff cutoff) {
        return new Command.LoadPositionsAsOf(
                listPositions(quantities),
                keptKeys.stream().map(key -> key.toPosition(0)).toList(),
                state.tradingDay(),
                !state.isDayOpen(),
                cutoff);
    }

    /** As {@link #buildLoad(Map)} for 'positions set' in an open day. The journal then shows the fills that it has read. */
    Command buildAdjustment(Map<PositionKey, Long> quantities) {
        Map<PositionKey, Long> filledQuantities = rows.stream()
                .collect(
                        Collectors.toMap(PositionKey::of, row -> row.netQuantity() - row.openingQuantity(), Long::sum));
        return new Command.LoadCurrentPositions(
                quantities.entrySet().stream()
                        .map(entry -> new Command.CurrentPosition(
                                entry.getKey().toPosition(entry.getValue()),
                                filledQuantities.getOrDefault(entry.getKey(), 0L),
                                false))
                        .toList(),
                state.tradingDay());
    }

    private static List<OpeningPosition> listPositions(Map<PositionKey, Long> quantities) {
        return quantities.entrySet().stream()
                .map(entry -> entry.getKey().toPosition(entry.getValue()))
                .toList();
    }

    private long getLoadedQuantity(BookedPosition row) {
        return state.isDayOpen() ? row.openingQuantity() : row.netQuantity();
    }
}
