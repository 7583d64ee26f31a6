package com.rakestone.admin;

import com.rakestone.config.ClusterConfiguration;
import com.rakestone.engine.api.Command;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Sends the steps of a change that spans groups.
 *
 * @param timeout applies to each request
 * @param originFactory returns the operator's author and reason, with a new command ID
 * @param filePacker compresses the rows of a command that may exceed the size of a request
 * @param removedSessionIds the sessions of removed groups that the operator's host has recorded, which a restore cannot lose
 */
public record GroupRequests(
        ClusterConfiguration configuration,
        AdminClient client,
        Duration timeout,
        Supplier<CommandOrigin> originFactory,
        Function<Command, Command> filePacker,
        Set<Integer> removedSessionIds) {
    /** Knows no removed session. */
    public GroupRequests(
            ClusterConfiguration configuration,
            AdminClient client,
            Duration timeout,
            Supplier<CommandOrigin> originFactory,
            Function<Command, Command> filePacker) {
        this(configuration, client, timeout, originFactory, filePacker, Set.of());
    }

    /** Sends every command unpacked. */
    public GroupRequests(
            ClusterConfiguration configuration,
            AdminClient client,
            Duration timeout,
            Supplier<CommandOrigin> originFactory) {
        this(configuration, client, timeout, originFactory, Function.identity());
    }

    /** Returns a copy whose timeout is at most {@code maxTimeout}. */
    public GroupRequests limitTimeout(Duration maxTimeout) {
        return timeout.compareTo(maxTimeout) <= 0
                ? this
                : new GroupRequests(configuration, client, maxTimeout, originFactory, filePacker, removedSessionIds);
    }

    public GroupRequests withRemovedSessions(Set<Integer> sessionIds) {
        return new GroupRequests(configuration, client, timeout, originFactory, filePacker, sessionIds);
    }

    /** Executes each command in its group, concurrently. */
    public List<GroupResult> executeCommands(Map<Integer, Command> commandsByGroupId, CommandOrigin origin) {
        Map<Integer, AdminRequest> requests = new TreeMap<>();
        commandsByGroupId.forEach((groupId, command) ->
                requests.put(groupId, new AdminRequest.Execute(origin, filePacker.apply(command))));
        return client.sendToPrimaries(requests, timeout);
    }

    public List<GroupResult> executeInGroups(
            Collection<Integer> groupIds, CommandOrigin origin, Function<Integer, Command> commandFactory) {
        return executeCommands(
                groupIds.stream().collect(Collectors.toMap(Function.identity(), commandFactory)), origin);
    }

    public List<GroupResult> queryGroups(Collection<Integer> groupIds, Command query) {
        return executeInGroups(groupIds, originFactory.get(), groupId -> query);
    }

    /** Throws {@link AdminException} unless the command is done. */
    public GroupResult executeStep(int groupId, Command command) {
        return executeStep(groupId, command, originFactory.get());
    }

    public GroupResult executeStep(int groupId, Command command, CommandOrigin origin) {
        GroupResult result = executeCommands(Map.of(groupId, command), origin).get(0);
        result.requireDone();
        return result;
    }
}
