package com.rakestone.admin.change;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.config.Routes;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.SymbolLimits;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Loads firm-wide positions. For an account that spans groups, the members keep their parts and the home group books
 * the rest, so the firm-wide position changes at one journal index. See journal/position-load.md.
 */
public final class PositionLoad {
    /**
     * A firm-wide position before and after the change.
     *
     * @param filledQuantity the part of both that the open day's fills had added when the groups were read
     */
    public record Change(String account, String symbol, long oldPosition, long newPosition, long filledQuantity) {}

    /** What the quantities of the rows mean, and what becomes of a position without a row. */
    public enum Mode {
        /** Opening positions while the day is open, and closing ones after that. Every other position becomes flat. */
        LOAD,
        /** As {@link #LOAD}, and keeps the other positions. */
        PARTIAL_LOAD,
        /** Adjusts current positions, which include the day's booked fills. Keeps the other positions, and every cutoff. */
        SET
    }

    private final GroupRequests requests;
    private final GroupStates states;
    private final AccountHolders holders;
    private final Routes routes;
    private final Map<Integer, GroupPositions> positionsByGroupId = new TreeMap<>();
    private final Map<Integer, Map<PositionKey, Long>> newQuantitiesByGroupId = new TreeMap<>();

    private final Map<Integer, ResultData.LaterExecutions> executionsByGroupId = new TreeMap<>();
    private long inputFingerprint;
    private long cutoffNs;
    private Mode mode = Mode.LOAD;

    private List<PositionKey> rowKeys = List.of();

    public PositionLoad(GroupRequests requests) {
        this(requests, false);
    }

    /**
     * Reads the positions of each group that answers. Unless {@code isDryRun}, it first books the executions that have
     * reached an account's former group, which would otherwise be added to a loaded position later.
     *
     * @throws AdminException if a shared position is incomplete, or an account has two holders
     */
    public PositionLoad(GroupRequests requests, boolean isDryRun) {
        this.requests = requests;
        routes = requests.configuration().buildRoutes();
        states = GroupStates.read(requests);
        states.listOmittedGroups().forEach(GroupResult::requireDone);
        holders = new AccountHolders(states);
        holders.listDuplicateAccounts().forEach(account -> {
            throw new AdminException(
                    Outcome.REFUSED,
                    holders.describeDuplicate(account) + "; run 'config apply' first; nothing was changed");
        });
        if (!isDryRun) {
            ExecutionTransfers.transferExecutions(requests, states);
        }
        states.getGroupIds()
                .forEach(groupId -> positionsByGroupId.put(groupId, GroupPositions.read(requests, states, groupId)));
        if (!holders.findSharingGroupIds().isEmpty()) {
            requireConsistentParts();
        }
    }

    /** Returns the firm-wide positions that are not flat and have no row in {@code positions}. */
    public List<OpeningPosition> listOmittedPositions(List<OpeningPosition> positions) {
        Map<PositionKey, Long> sums = sumQuantities(GroupPositions::mapLoadedQuantities);
        positions.forEach(position -> sums.remove(new PositionKey(position.account(), position.symbol())));
        return sums.entrySet().stream()
                .filter(sum -> sum.getValue() != 0)
                .map(sum -> sum.getKey().toPosition(sum.getValue()))
                .toList();
    }

    /** As {@link #planChanges(List, Mode, long)}, for positions that include exactly the executions that are booked. */
    public List<Change> planChanges(List<OpeningPosition> positions, Mode mode) {
        return planChanges(positions, mode, 0);
    }

    /**
     * Computes each group's new quantities from {@code positions}, and returns the effect in the groups that answered. An
     * instance serves one call.
     *
     * @param cutoffNs the venues' time up to which {@code positions} include the executions of closed days; 0 for none
     * @throws AdminException if a group refuses the cutoff
     */
    public List<Change> planChanges(List<OpeningPosition> positions, Mode mode, long cutoffNs) {
        this.mode = mode;
        this.cutoffNs = cutoffNs;
        String input = positions.stream()
                .map(row -> row.account() + "," + row.symbol() + "," + row.position())
                .collect(Collectors.joining("\n", mode + (cutoffNs == 0 ? "" : " " + cutoffNs) + "\n", ""));
        inputFingerprint =
                UUID.nameUUIDFromBytes(input.getBytes(StandardCharsets.UTF_8)).getMostSignificantBits();
        Map<PositionKey, Long> oldPositions = sumQuantities(GroupPositions::mapNetQuantities);
        Map<PositionKey, Long> oldLoadedQuantities = sumQuantities(GroupPositions::mapLoadedQuantities);
        ToLongFunction<PositionKey> getFilledQuantity =
                key -> oldPositions.getOrDefault(key, 0L) - oldLoadedQuantities.getOrDefault(key, 0L);
        Map<PositionKey, Long> quantities = new LinkedHashMap<>();
        for (OpeningPosition position : positions) {
            PositionKey key = new PositionKey(position.account(), position.symbol());
            quantities.put(key, position.position() - (mode == Mode.SET ? getFilledQuantity.applyAsLong(key) : 0));
        }
        if (mode == Mode.LOAD) {
            oldLoadedQuantities.keySet().forEach(key -> quantities.putIfAbsent(key, 0L));
        }
        if (cutoffNs != 0) {
            addLaterExecutions(quantities);
        }
        rowKeys = List.copyOf(quantities.keySet());
        assignQuantities(quantities);
        return quantities.entrySet().stream()
                .filter(entry -> findHolderId(entry.getKey().account())
                        .filter(positionsByGroupId::containsKey)
                        .isPresent())
                .map(entry -> new Change(
                        entry.getKey().account(),
                        entry.getKey().symbol(),
                        oldPositions.getOrDefault(entry.getKey(), 0L),
                        entry.getValue() + getFilledQuantity.applyAsLong(entry.getKey()),
                        getFilledQuantity.applyAsLong(entry.getKey())))
                .toList();
    }

    /** Returns, without changing anything, whether each group would accept the planned changes. */
    public List<GroupResult> validateChanges() {
        states.statesByGroupId().forEach((groupId, state) -> {
            if (state.dayState() == EngineSummary.DayState.CLOSING) {
                throw states.createDayRefusal("positions need the trading day to be OPEN or CLOSED");
            }
        });
        // A preview of position limits has the checks of a load: known symbols, and the capacity for position rows.
        List<GroupResult> results = requests.executeInGroups(
                states.getGroupIds(),
                requests.originFactory().get(),
                groupId -> new Command.ApplyLimits(
                        new LimitTable(
                                List.of(),
                                getNewQuantities(groupId).keySet().stream()
                                        .map(key -> new SymbolLimits(key.account(), key.symbol(), 0, 0))
                                        .toList()),
                        true));
        return states.mergeFailures(results.stream()
                .map(result -> GroupResult.ofMessage(result.groupId(), result.outcome(), result.message()))
                .toList());
    }

    /** Applies the planned changes. A fill of the current day since the groups were read stays booked on top of them. */
    public List<GroupResult> applyChanges(CommandOrigin origin) {
        Map<Integer, Command> commands = new TreeMap<>();
        positionsByGroupId.forEach((groupId, group) ->
                commands.put(groupId, new Command.DerivedLoad(buildLoad(groupId, group), inputFingerprint)));
        return states.mergeFailures(requests.executeCommands(commands, origin));
    }

    /** Returns whether a group has applied the command, whose repetition then changes nothing there. */
    public boolean isRetry(long commandId) {
        return states.getGroupIds().stream()
                .anyMatch(groupId -> requests.executeStep(groupId, new Command.QueryBookedTransfer(commandId))
                        .getData(ResultData.BookedTransfer.class)
                        .isBooked());
    }

    /**
     * Describes why the planned positions may include an execution that is not booked yet, and that would then count twice. A
     * cutoff excludes that.
     */
    public Optional<String> findUnbookedSource() {
        if (cutoffNs != 0) {
            return Optional.empty();
        }
        return states.getGroupIds().stream()
                .filter(groupId -> states.getState(groupId).activeVersion() > Versions.V4)
                .flatMap(groupId -> Stream.concat(
                        queryLaterExecutions(groupId).unreadSessions().stream()
                                .map(session -> session + " has not delivered its reports"),
                        mode == Mode.SET ? streamWorkingPositions(groupId) : Stream.empty()))
                .findFirst();
    }

    private Stream<String> streamWorkingPositions(int groupId) {
        Set<PositionKey> keys = Set.copyOf(rowKeys);
        return requests
                .executeStep(groupId, new Command.QueryExposure("", true))
                .getData(ResultData.Exposures.class)
                .accounts()
                .stream()
                .flatMap(account -> account.positions().stream()
                        .filter(row -> row.workingBuyQuantity() != 0 || row.workingSellQuantity() != 0)
                        .map(row -> new PositionKey(account.account(), row.symbol())))
                .filter(keys::contains)
                .map(key -> "account " + key.account() + " has a working quantity in " + key.symbol());
    }

    /** An execution's record is in the group whose session has reported it, which may be the account's former one. */
    private void addLaterExecutions(Map<PositionKey, Long> quantities) {
        states.requireEveryGroup().requireSameDay("a cutoff");
        for (int groupId : states.getGroupIds()) {
            ResultData.LaterExecutions executions = queryLaterExecutions(groupId);
            executionsByGroupId.put(groupId, executions);
            for (OpeningPosition change : executions.changes()) {
                PositionKey key = new PositionKey(change.account(), change.symbol());
                if (mode == Mode.LOAD || quantities.containsKey(key)) {
                    quantities.merge(key, change.position(), Long::sum);
                }
            }
        }
    }

    private ResultData.LaterExecutions queryLaterExecutions(int groupId) {
        return requests.executeStep(groupId, new Command.QueryLaterExecutions(cutoffNs))
                .getData(ResultData.LaterExecutions.class);
    }

    private Command buildLoad(int groupId, GroupPositions group) {
        Map<PositionKey, Long> quantities = getNewQuantities(groupId);
        ResultData.LaterExecutions executions = executionsByGroupId.get(groupId);
        if (executions == null) {
            return mode == Mode.SET && group.state().isDayOpen()
                    ? group.buildAdjustment(quantities)
                    : group.buildLoad(quantities);
        }
        boolean isComplete = mode == Mode.LOAD;
        Set<String> unroutedAccounts = group.state().unroutedAccounts().stream()
                .map(ResultData.UnroutedAccount::account)
                .collect(Collectors.toSet());
        // A member group and a former group can receive an execution of the position too.
        List<PositionKey> keptKeys = rowKeys.stream()
                .filter(key -> !isComplete && !quantities.containsKey(key))
                .filter(key -> holders.isSharedWith(key.account(), groupId) || unroutedAccounts.contains(key.account()))
                .toList();
        return group.buildLoad(
                quantities, keptKeys, new Command.Cutoff(cutoffNs, executions.journalIndex(), isComplete));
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

    private Map<PositionKey, Long> sumQuantities(Function<GroupPositions, Map<PositionKey, Long>> selector) {
        Map<PositionKey, Long> sums = new LinkedHashMap<>();
        positionsByGroupId
                .values()
                .forEach(group ->
                        selector.apply(group).forEach((key, quantity) -> sums.merge(key, quantity, Long::sum)));
        return sums;
    }

    private void assignQuantities(Map<PositionKey, Long> firmQuantities) {
        Map<PositionKey, Integer> holderIds = new HashMap<>();
        firmQuantities.forEach((key, quantity) -> findHolderId(key.account()).ifPresent(holderId -> {
            holderIds.put(key, holderId);
            getNewQuantities(holderId).put(key, quantity);
        }));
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
}
