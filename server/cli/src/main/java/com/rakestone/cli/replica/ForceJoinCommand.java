package com.rakestone.cli.replica;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.AdminRequest;
import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.admin.status.GroupStatus;
import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.admin.status.TradingState;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.GroupOption;
import com.rakestone.cli.Report;
import com.rakestone.cli.Table;
import com.rakestone.cli.admin.AdminSession;
import com.rakestone.cli.admin.ChangeCommand;
import com.rakestone.config.AdminRole;
import com.rakestone.engine.api.Command;
import com.rakestone.supervisor.Polling;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rakestone force-join}. */
@CommandLine.Command(
        name = "force-join",
        description = "Make a group's recovering replicas join without a missing peer. This can lose orders.")
public final class ForceJoinCommand extends ChangeCommand {
    private static final String UNDETECTABLE_LOSS =
            "if a surviving disk is an old copy or has lost data, entries that no venue has seen may be lost, such as acknowledged but unsent orders, denials, halts and limit changes; and the missing replica may still be running";

    @Mixin
    final GroupOption groupOption = new GroupOption();

    @Option(names = "--replica", paramLabel = "ID", description = "Only this replica. By default every recovering one.")
    @Nullable
    Integer replicaId;

    @Option(
            names = "--accept-data-loss",
            description = "Without this option, the command only compares the disks and the venues.")
    boolean isConfirmed;

    ForceJoinCommand() {
        super(AdminRole.OPERATE);
    }

    @Override
    protected int runRequests(AdminSession session, Report report) {
        int groupId = groupOption.selectGroup(configuration.get()).id();
        GroupStatus group = getGroupStatus(session, groupId);
        List<Integer> targetIds = selectTargetIds(group);
        CommandOrigin origin = createOrigin(report);
        Table table = report.addTable("replicas", "replica", "role", "promised_epoch", "last_index");
        for (ReplicaStatus replica : group.replicas()) {
            Optional<ReplicaStatus> answer = Optional.of(replica).filter(ReplicaStatus::isReachable);
            table.addRow(
                    replica.replicaId(),
                    replica.role(),
                    answer.map(ReplicaStatus::epoch),
                    answer.map(status -> status.journal().lastIndex()));
        }
        compareJournals(session, group, report);
        List<GroupResult> results = new ArrayList<>();
        for (int targetId : targetIds) {
            GroupResult result = session.client()
                    .sendToReplica(groupId, targetId, new AdminRequest.ForceJoin(origin, isConfirmed), timeout);
            // After one join, another replica may refuse because it now recovers by itself.
            if (result.outcome() != Outcome.REFUSED
                    || results.stream().noneMatch(earlier -> earlier.outcome() == Outcome.DONE)) {
                results.add(result);
            }
        }
        int exitCode = session.recordAction(
                origin,
                new Command.RecordReplicaAction(Command.ReplicaAction.FORCE_JOIN, targetIds.get(0)),
                results,
                report);
        return exitCode == ExitCodes.DONE ? reportGroupState(session, groupId, report) : exitCode;
    }

    /** Replicas with equal journals make equal findings, which are reported once. */
    private void compareJournals(AdminSession session, GroupStatus group, Report report) {
        Table table = report.addTable("findings", "verdict", "detail");
        group.replicas().stream()
                .filter(replica -> replica.isReachable() && replica.role() != ReplicaStatus.Role.LEARNER)
                .flatMap(replica -> requestFindings(session, group.groupId(), replica.replicaId()))
                .distinct()
                .map(finding -> finding.split(": ", 2))
                .forEach(fields -> table.addRow(fields[0], fields[1]));
        report.addValue("cannot_rule_out", UNDETECTABLE_LOSS);
    }

    private Stream<String> requestFindings(AdminSession session, int groupId, int sourceId) {
        GroupResult result =
                session.client().sendToReplica(groupId, sourceId, new AdminRequest.CompareJournal(), timeout);
        return result.outcome() == Outcome.DONE
                ? result.message().lines()
                : Stream.of("INCONCLUSIVE: replica " + sourceId + " made no comparison: " + result.message());
    }

    private List<Integer> selectTargetIds(GroupStatus group) {
        if (replicaId != null) {
            return List.of(configuration.get().getGroup(group.groupId()).checkReplicaId(replicaId));
        }
        List<Integer> recoveringIds = group.replicas().stream()
                .filter(replica -> replica.role() == ReplicaStatus.Role.RECOVERING)
                .map(ReplicaStatus::replicaId)
                .toList();
        if (recoveringIds.isEmpty()) {
            boolean hasAnswer = group.replicas().stream().anyMatch(ReplicaStatus::isReachable);
            throw new AdminException(
                    hasAnswer ? Outcome.REFUSED : Outcome.UNKNOWN,
                    "no reachable replica of group " + group.groupId() + " is recovering");
        }
        return recoveringIds;
    }

    /** The new primary compares the whole journal with the venues again, and the reasons show the result. */
    private int reportGroupState(AdminSession session, int groupId, Report report) {
        GroupStatus group = Polling.pollUntil(
                () -> getGroupStatus(session, groupId), status -> status.state() != TradingState.NOT_TRADING, timeout);
        report.addValue("state", group.state());
        report.addValue("reasons", group.reasons());
        return group.findPrimary().isPresent() || replicaId != null ? ExitCodes.DONE : ExitCodes.UNKNOWN_OUTCOME;
    }

    private static GroupStatus getGroupStatus(AdminSession session, int groupId) {
        return session.getStatus().groups().stream()
                .filter(group -> group.groupId() == groupId)
                .findFirst()
                .orElseThrow();
    }
}
