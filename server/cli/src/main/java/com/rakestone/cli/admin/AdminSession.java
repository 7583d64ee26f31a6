package com.rakestone.cli.admin;

import com.rakestone.admin.AdminClient;
import com.rakestone.admin.AdminRequest;
import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.admin.change.GroupComparison;
import com.rakestone.admin.change.GroupScales;
import com.rakestone.admin.change.ScopedRequests;
import com.rakestone.admin.status.ClusterStatus;
import com.rakestone.admin.status.GroupStatus;
import com.rakestone.cli.Report;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.Routes;
import com.rakestone.engine.CommandEncoder;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Sends each command to the groups that it concerns. */
public record AdminSession(
        ClusterConfiguration configuration, AdminClient client, Duration timeout, ScopedRequests scopedRequests) {
    /** A frozen replica delays a status by this long. */
    public static final Duration STATUS_TIMEOUT = Duration.ofMillis(700);

    /** Exceeds a failover. A group that is down delays the result of a command for other groups by this long. */
    private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(2);

    /** A group may have no primary after a force-join, until a second replica has joined too. */
    private static final Duration RECORD_TIMEOUT = Duration.ofSeconds(3);

    AdminSession(ClusterConfiguration configuration, AdminClient client, Duration timeout) {
        this(
                configuration,
                client,
                timeout,
                new ScopedRequests(
                        new GroupRequests(
                                configuration,
                                client,
                                timeout,
                                AdminSession::createQueryOrigin,
                                AdminSession::packFile),
                        LOOKUP_TIMEOUT));
    }

    /** Executes {@code command} in each group that serves {@code target}. A group that it may have missed is a failure. */
    public GroupResults execute(HaltTarget target, CommandOrigin origin, Command command) {
        List<GroupResult> results = scopedRequests.executeCommand(target, origin, command);
        if (results.isEmpty()) {
            throw new InvalidInputException("no group serves " + GroupStatus.describeTarget(target));
        }
        return new GroupResults(results);
    }

    GroupResults executeInGroup(int groupId, CommandOrigin origin, Command command) {
        return new GroupResults(
                client.sendToPrimaries(Map.of(groupId, new AdminRequest.Execute(origin, command)), timeout));
    }

    /** Returns the sender of a change's steps, each of which has the author and the reason of {@code origin}. */
    public GroupRequests createRequests(CommandOrigin origin) {
        return new GroupRequests(
                configuration,
                client,
                timeout,
                () -> CommandOrigin.generate(new SecureRandom(), origin.author(), origin.reason()),
                AdminSession::packFile);
    }

    /** Reads every group's state. Throws {@link AdminException} if one does not answer. */
    public GroupComparison compareGroups() {
        return new GroupComparison(createRequests(createQueryOrigin()));
    }

    /** As {@link #compareGroups()}, for only the groups of {@code results}. */
    GroupComparison compareGroups(GroupResults results) {
        return new GroupComparison(
                createRequests(createQueryOrigin()),
                results.results().stream().map(GroupResult::groupId).toList());
    }

    private static Command packFile(Command command) {
        try {
            return CommandEncoder.packFile(command);
        } catch (IllegalArgumentException cause) {
            throw new InvalidInputException(String.valueOf(cause.getMessage()));
        }
    }

    /** Returns the scales for a command's input. */
    GroupScales getScales() {
        return new GroupScales(
                createRequests(createQueryOrigin()),
                configuration.groups().stream().map(GroupConfiguration::id).toList());
    }

    /** Returns the scales for the rows of {@code results}. It does not wait for a group that has not answered. */
    GroupScales getScales(GroupResults results) {
        return new GroupScales(
                createRequests(createQueryOrigin()),
                results.results().stream()
                        .filter(result -> result.outcome() == Outcome.DONE)
                        .map(GroupResult::groupId)
                        .toList());
    }

    /** Executes a query in each group that serves {@code target}. */
    public GroupResults query(HaltTarget target, Command query) {
        return execute(target, createQueryOrigin(), query);
    }

    private static CommandOrigin createQueryOrigin() {
        return CommandOrigin.generate(new SecureRandom(), "", "");
    }

    /** Journals the author and the reason of an action that {@code results} show as done, and reports both. */
    public int recordAction(
            CommandOrigin origin, Command.RecordReplicaAction action, List<GroupResult> results, Report report) {
        if (results.stream().anyMatch(result -> result.outcome() == Outcome.DONE)) {
            GroupResult entry = client.sendToPrimaries(
                            Map.of(results.get(0).groupId(), new AdminRequest.Execute(origin, action)), RECORD_TIMEOUT)
                    .get(0);
            if (entry.outcome() == Outcome.DONE) {
                report.addValue("journal_index", entry.journalIndex());
            } else {
                report.addValue("warning", "only the replica's log records this action: " + entry.message());
            }
        }
        return new GroupResults(results).reportOutcomes(report);
    }

    public ClusterStatus getStatus() {
        return client.getStatus(STATUS_TIMEOUT);
    }

    /** Refuses a file with an account that no group serves, since no group would receive its rows. */
    void requireRoutes(Path file, Stream<String> accounts) {
        Routes routes = configuration.buildRoutes();
        accounts.filter(account -> routes.getSessions(account).isEmpty())
                .findFirst()
                .ifPresent(account -> {
                    throw new InvalidInputException(file + ": no session routes account '" + account + "'");
                });
    }
}
