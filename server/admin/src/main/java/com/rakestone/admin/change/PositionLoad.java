package com.rakestone.admin.change;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.config.Routes;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.reference.OpeningPosition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Loads firm-wide positions. For an account that spans groups, the members keep their parts and the home group books
 * the rest, so the firm-wide position changes at one journal index. See journal/position-load.md.
 */
public final class PositionLoad {
    private final GroupRequests requests;
    private final GroupStates states;
    private final AccountHolders holders;
    private final Routes routes;
    private final Map<Integer, GroupPositions> positionsByGroupId = new TreeMap<>();
    private final Map<Integer, Map<PositionKey, Long>> newQuantitiesByGroupId = new TreeMap<>();

    /** Reads the positions of each group that answers. Throws {@link AdminException} if a shared one is incomplete. */
    public PositionLoad(GroupRequests requests) {
        this.requests = requests;
        routes = requests.configuration().buildRoutes();
        states = GroupStates.read(requests);
        holders = new AccountHolders(states);
        states.getGroupIds()
                .forEach(groupId -> positionsByGroupId.put(groupId, GroupPositions.read(requests, states, groupId)));
        if (!holders.findSharingGroupIds().isEmpty()) {
            requireConsistentParts();
        }
    }

    /** Returns the firm-wide positions that are not flat and have no row in {@code positions}. */
    public List<OpeningPosition> listOmittedPositions(List<OpeningPosition> positions) {
        Map<PositionKey, Long> sums = new LinkedHashMap<>();
        positionsByGroupId
                .values()
                .forEach(group ->
                        group.mapLoadedQuantities().forEach((key, quantity) -> sums.merge(key, quantity, Long::sum)));
        positions.forEach(position -> sums.remove(new PositionKey(position.account(), position.symbol())));
        return sums.entrySet().stream()
                .filter(sum -> sum.getValue() != 0)
                .map(sum -> sum.getKey().toPosition(sum.getValue()))
                .toList();
    }

    /** As {@link #updatePositions}, and makes every other position flat. */
    public List<GroupResult> replacePositions(List<OpeningPosition> positions, CommandOrigin origin, boolean isRetry) {
        Stream<OpeningPosition> flatPositions = positionsByGroupId.values().stream()
                .flatMap(group -> group.mapLoadedQuantities().keySet().stream())
                .map(key -> key.toPosition(0));
        return updatePositions(Stream.concat(flatPositions, positions.stream()).toList(), origin, isRetry);
    }

    /**
     * Sets each position to its last row in {@code positions}, and keeps the others. An instance serves one call.
     *
     * @param isRetry whether {@code origin} may have been applied. Its rows can differ now, so a group that has them all
     *     is not asked again.
     */
    public List<GroupResult> updatePositions(List<OpeningPosition> positions, CommandOrigin origin, boolean isRetry) {
        assignQuantities(positions);
        List<GroupResult> results = new ArrayList<>();
        Map<Integer, Command> commands = new TreeMap<>();
        positionsByGroupId.forEach((groupId, group) -> {
            if (isRetry && isLoaded(group, getNewQuantities(groupId))) {
                results.add(new GroupResult(groupId, Outcome.DONE, "", 0, 0, true, new ResultData.None()));
            } else {
                commands.put(groupId, group.buildLoad(getNewQuantities(groupId)));
            }
        });
        results.addAll(requests.executeCommands(commands, origin));
        return states.mergeFailures(results);
    }

    private void requireConsistentParts() {
        states.requireEveryGroup().requireSameDay("a firm-wide position");
        if (!states.getGroupIds().containsAll(holders.findSharingGroupIds())) {
            throw new AdminException(
                    Outcome.REFUSED,
                    "the configuration must have the groups " + holders.findSharingGroupIds()
                            + ", which hold parts of the positions; nothing was changed");
        }
        GroupStates laterStates = GroupStates.read(requests).requireEveryGroup();
        if (!laterStates.describeDays().equals(states.describeDays())) {
            throw laterStates.createDayRefusal("the trading day must not change while the positions are read");
        }
    }

    private void assignQuantities(List<OpeningPosition> positions) {
        Map<PositionKey, Integer> holderIds = new HashMap<>();
        for (OpeningPosition position : positions) {
            PositionKey key = new PositionKey(position.account(), position.symbol());
            findHolderId(position.account()).ifPresent(holderId -> {
                holderIds.put(key, holderId);
                getNewQuantities(holderId).put(key, position.position());
            });
        }
        positionsByGroupId.forEach((groupId, group) -> group.mapLoadedQuantities()
                .forEach((key, quantity) -> {
                    int holderId = holderIds.getOrDefault(key, groupId);
                    if (holderId != groupId && holders.isSharedWith(key.account(), groupId)) {
                        getNewQuantities(holderId).merge(key, -quantity, Long::sum);
                    } else if (holderId != groupId) {
                        getNewQuantities(groupId).put(key, 0L);
                    }
                }));
    }

    private Optional<Integer> findHolderId(String account) {
        return holders.findHolderId(account)
                .or(() -> routes.getGroupIds(account).stream().findFirst());
    }

    private Map<PositionKey, Long> getNewQuantities(int groupId) {
        return newQuantitiesByGroupId.computeIfAbsent(groupId, id -> new LinkedHashMap<>());
    }

    private static boolean isLoaded(GroupPositions group, Map<PositionKey, Long> newQuantities) {
        Map<PositionKey, Long> quantities = group.mapLoadedQuantities();
        return newQuantities.entrySet().stream()
                .allMatch(entry -> entry.getValue().equals(quantities.getOrDefault(entry.getKey(), 0L)));
    }
}
