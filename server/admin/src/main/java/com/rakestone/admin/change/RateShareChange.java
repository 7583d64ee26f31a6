package com.rakestone.admin.change;

import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.ScopeLimitType;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Sends a change of a strategy's or the firm's limits in an order that keeps the sum of the shares of the order rate
 * within the limit. Every group gets the same command and ID, so a retry changes nothing where it was applied.
 */
public final class RateShareChange {
    private static final ScopeLimitType TYPE = ScopeLimitType.MAX_ORDERS_PER_SECOND;

    /** Exceeds a failover. A group that is down delays the falling shares of the others by this long. */
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration RATE_WINDOW = Duration.ofSeconds(1);

    private final GroupRequests requests;
    private final Command.SetScopeLimits command;
    private final CommandOrigin origin;
    private final Map<Integer, Long> newShares;
    private final GroupStates states;
    private final Map<Integer, GroupResult> results = new TreeMap<>();

    /** An instance serves one call. */
    public RateShareChange(GroupRequests requests, Command.SetScopeLimits command, CommandOrigin origin) {
        this.requests = requests;
        this.command = command;
        this.origin = origin;
        newShares = command.shares().getOrDefault(TYPE, Map.of());
        states = GroupStates.createEmpty(requests.configuration());
    }

    /**
     * Returns each group's result.
     *
     * @param sleeper waits until the windows of the groups whose share has fallen are within it
     * @param broadcast sends the command, with its origin, to every group that serves its target
     */
    public List<GroupResult> applyChange(Consumer<Duration> sleeper, Supplier<List<GroupResult>> broadcast) {
        if (newShares.size() < 2) {
            return broadcast.get();
        }
        states.readGroups(requests.limitTimeout(QUERY_TIMEOUT), newShares.keySet());
        if (states.failures().isEmpty() && listGroupIds(true).isEmpty()) {
            return broadcast.get();
        }
        sendCommand(listGroupIds(false));
        if (!states.failures().isEmpty()) {
            states.readGroups(requests, newShares.keySet());
            sendCommand(listGroupIds(false));
        }
        if (states.failures().isEmpty() && results.values().stream().allMatch(this::hasNewShare)) {
            if (!results.isEmpty() && !listGroupIds(true).isEmpty()) {
                sleeper.accept(RATE_WINDOW);
            }
            broadcast.get().forEach(result -> results.putIfAbsent(result.groupId(), result));
        } else {
            boolean isRefused = results.values().stream()
                    .anyMatch(result -> result.outcome() != Outcome.UNKNOWN && !hasNewShare(result));
            listGroupIds(true).forEach(groupId -> results.put(groupId, createWithheldResult(groupId, isRefused)));
        }
        return states.mergeFailures(List.copyOf(results.values()));
    }

    /** Returns the groups that have been read and lack a result. */
    private List<Integer> listGroupIds(boolean isRising) {
        return states.getGroupIds().stream()
                .filter(groupId -> !results.containsKey(groupId)
                        && isRising == (newShares.getOrDefault(groupId, 0L) > getOldShare(groupId)))
                .toList();
    }

    /** A retry changes nothing, so a later command may have raised the share again. */
    private boolean hasNewShare(GroupResult result) {
        return result.outcome() == Outcome.DONE
                && (!result.isRetry() || getOldShare(result.groupId()) <= newShares.getOrDefault(result.groupId(), 0L));
    }

    private long getOldShare(int groupId) {
        return states.getState(groupId).scopeLimits().stream()
                .filter(row -> row.target().equals(command.target()))
                .mapToLong(row -> row.shares().getOrDefault(TYPE, LimitType.NONE))
                .findFirst()
                .orElse(LimitType.NONE);
    }

    private void sendCommand(List<Integer> groupIds) {
        requests.executeInGroups(groupIds, origin, groupId -> command)
                .forEach(result -> results.put(result.groupId(), result));
    }

    private static GroupResult createWithheldResult(int groupId, boolean isRefused) {
        return GroupResult.ofMessage(
                groupId,
                isRefused ? Outcome.REFUSED : Outcome.UNKNOWN,
                "NOT SENT: this group's share of " + TYPE.getColumnName()
                        + " can rise only after every other group has its new share"
                        + (isRefused ? "; one has refused it, or a later command has replaced it" : ""));
    }
}
