package com.rakestone.cli.admin;

import com.rakestone.admin.AdminJson;
import com.rakestone.admin.status.ClusterStatus;
import com.rakestone.admin.status.GroupStatus;
import com.rakestone.admin.status.JournalStatus;
import com.rakestone.admin.status.Problem;
import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.admin.status.ReplicationStatus;
import com.rakestone.admin.status.SessionState;
import com.rakestone.admin.status.TradingState;
import com.rakestone.admin.status.VersionStatus;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.cli.Table;
import com.rakestone.config.Address;
import com.rakestone.config.AdminRole;
import com.rakestone.engine.api.EngineSummary;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code rakestone status}. */
@CommandLine.Command(
        name = "status",
        description = "Print TRADING, DEGRADED or NOT_TRADING, why, and each replica and session.")
public final class StatusCommand extends AdminCommand {
    StatusCommand() {
        super(AdminRole.VIEW);
        timeout = AdminSession.STATUS_TIMEOUT;
    }

    @Override
    protected int runRequests(AdminSession session, Report report) {
        ClusterStatus status = session.client().getStatus(timeout);
        report.addValue("state", status.state());
        report.addValue("reasons", isJson ? status.reasons() : formatProblems(status.problems()));
        status.findPendingActivation().ifPresent(warning -> report.addValue("warning", warning));
        report.addValue("layout", status.layout());
        report.addValue("durability", status.durability());
        if (isJson) {
            report.addValue("problems", status.problems());
            report.addValue("groups", convertGroupsToJson(status));
        } else {
            addGroups(status, report);
            addReplicas(status, report);
            addSessions(status, report);
            addTakeovers(status, report);
            AllocationTables.addPeers(status, report);
        }
        if (!status.listOmittedGroupIds().isEmpty()) {
            return ExitCodes.REFUSED;
        }
        if (status.state() != TradingState.NOT_TRADING) {
            return ExitCodes.DONE;
        }
        boolean isReachable = status.groups().stream()
                .flatMap(group -> group.replicas().stream())
                .anyMatch(ReplicaStatus::isReachable);
        return isReachable ? ExitCodes.REFUSED : ExitCodes.UNKNOWN_OUTCOME;
    }

    private static List<String> formatProblems(List<Problem> problems) {
        return problems.stream()
                .flatMap(problem -> Stream.of(
                        "%-8s  %s".formatted(problem.severity(), problem.description()),
                        "%-8s  next: %s".formatted("", problem.nextStep())))
                .toList();
    }

    /** The epoch and the indexes of an unreachable replica are unknown, so they are null. */
    private static JsonNode convertGroupsToJson(ClusterStatus status) {
        JsonNode groups = AdminJson.MAPPER.valueToTree(status.groups());
        for (JsonNode replica : groups.findParents("journal")) {
            if (replica.get("role").asString().equals(ReplicaStatus.Role.UNREACHABLE.name())) {
                ObjectNode journal = ((ObjectNode) replica).putNull("epoch").withObjectProperty("journal");
                journal.propertyNames().forEach(journal::putNull);
            }
        }
        return groups;
    }

    private static void addGroups(ClusterStatus status, Report report) {
        Table table = report.addTable("groups", "group", "state", "trading_day", "day_state", "open_orders");
        for (GroupStatus group : status.groups()) {
            Optional<EngineSummary> engine = group.findCurrentEngine();
            table.addRow(
                    group.groupId(),
                    group.state(),
                    engine.map(EngineSummary::tradingDay),
                    engine.map(EngineSummary::dayState),
                    engine.map(EngineSummary::openOrderCount));
        }
    }

    private void addReplicas(ClusterStatus status, Report report) {
        Table table = report.addTable(
                "replicas",
                "group",
                "replica",
                "role",
                "epoch",
                "last_index",
                "committed",
                "applied",
                "snapshot",
                "caught_up",
                "lag",
                "lag_ms",
                "version",
                "supports",
                "build",
                "admin_address");
        for (GroupStatus group : status.groups()) {
            for (ReplicaStatus replica : group.replicas()) {
                Optional<ReplicaStatus> answer = Optional.of(replica).filter(ReplicaStatus::isReachable);
                Optional<JournalStatus> journal = answer.map(ReplicaStatus::journal);
                Optional<VersionStatus> versions = replica.replication().versions();
                Address address = configuration
                        .get()
                        .getGroup(group.groupId())
                        .getReplica(replica.replicaId())
                        .adminAddress();
                table.addRow(
                        group.groupId(),
                        replica.replicaId(),
                        group.describeRole(replica),
                        answer.map(ReplicaStatus::epoch),
                        journal.map(JournalStatus::lastIndex),
                        journal.map(JournalStatus::commitIndex),
                        journal.map(JournalStatus::appliedIndex),
                        journal.map(JournalStatus::snapshotIndex),
                        answer.map(ReplicaStatus::replication).map(ReplicationStatus::isCaughtUp),
                        group.findLagEntries(replica.replicaId()),
                        group.findLagMs(replica),
                        versions.map(VersionStatus::active),
                        versions.map(own -> own.supported().toString()),
                        versions.map(VersionStatus::build).filter(build -> !build.isEmpty()),
                        address);
            }
        }
    }

    /** Adds each replica's last takeover. The JSON form has the earlier ones, and each step. */
    private static void addTakeovers(ClusterStatus status, Report report) {
        Table table = report.addTable(
                "last_takeovers", "group", "replica", "epoch", "time", "duration_us", "in_doubt", "resent", "reason");
        for (GroupStatus group : status.groups()) {
            for (ReplicaStatus replica : group.replicas()) {
                replica.replication()
                        .findLastTakeover()
                        .ifPresent(takeover -> table.addRow(
                                group.groupId(),
                                replica.replicaId(),
                                takeover.epoch(),
                                Instant.ofEpochMilli(TimeUnit.NANOSECONDS.toMillis(takeover.wallClockTimeNs())),
                                takeover.getTotalUs(),
                                takeover.inDoubtCount(),
                                takeover.resentCount(),
                                takeover.reason()));
            }
        }
    }

    private void addSessions(ClusterStatus status, Report report) {
        Table table = report.addTable("sessions", "group", "session", "venue", "state", "unanswered");
        for (GroupStatus group : status.groups()) {
            Optional<EngineSummary> engine = group.findCurrentEngine();
            if (engine.isEmpty()) {
                configuration
                        .get()
                        .getSessionsOfGroup(group.groupId())
                        .forEach(session -> table.addRow(
                                group.groupId(),
                                session.id(),
                                session.venue(),
                                SessionState.UNKNOWN,
                                Optional.empty()));
                continue;
            }
            for (EngineSummary.Session session : engine.get().sessions()) {
                SessionState state = group.getSessionState(session.sessionId());
                table.addRow(group.groupId(), session.sessionId(), session.venue(), state, session.unansweredCount());
            }
        }
    }
}
