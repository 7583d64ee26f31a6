package com.rakestone.cli.admin;

import com.rakestone.admin.status.ClusterStatus;
import com.rakestone.admin.status.GroupStatus;
import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.cli.Table;
import com.rakestone.config.Layout;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.SymbolScales;
import com.rakestone.supervisor.Polling;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Reports the allocations of the per-venue layout. In the other layouts it adds nothing to a report. */
final class AllocationTables {
    private static final int MAX_LISTED_DIFFERENCE_COUNT = 10;

    private enum LimitState {
        CONFIRMED,
        /** A group has not answered. A cut that every group has journaled then completes by itself. */
        PENDING,
        /** A group may lack a change, whose command must be repeated. */
        INCOMPLETE
    }

    private AllocationTables() {}

    static void addAllocations(AdminSession session, String account, GroupResults results, Report report) {
        Table table = report.addTable(
                "allocations",
                "group",
                "account",
                "symbol",
                "limit",
                "home_group",
                "firm_limit",
                "allocation",
                "usage",
                "frozen");
        SymbolScales scales = session.getScales(results);
        results.forEachData(ResultData.Allocations.class, (groupId, allocations) -> {
            for (ResultData.Allocation row : allocations.rows()) {
                Scale scale = scales.getScale(row.symbol());
                table.addRow(
                        groupId,
                        row.account(),
                        row.symbol(),
                        row.type().getColumnName(),
                        row.homeGroupId(),
                        LimitTables.toCell(row.limit(), row.type(), scale),
                        row.type().toDecimal(row.allocation(), scale),
                        row.type().toDecimal(row.usage(), scale),
                        row.isFrozen());
            }
        });
        if (results.getExitCode() != ExitCodes.DONE) {
            addLimitState(LimitState.PENDING, report);
            return;
        }
        List<String> differences = session.compareGroups(results).listDifferences(account);
        if (differences.isEmpty()) {
            addLimitState(isConfirmed(results) ? LimitState.CONFIRMED : LimitState.PENDING, report);
        } else {
            addLimitState(LimitState.INCOMPLETE, report);
            report.addValue(
                    "differences",
                    differences.stream().limit(MAX_LISTED_DIFFERENCE_COUNT).toList());
        }
    }

    static void addPeers(ClusterStatus status, Report report) {
        Table table = report.addTable(
                "allocation_links", "group", "peer_group", "sent", "unconfirmed", "received", "cut_pending");
        for (GroupStatus group : status.groups()) {
            group.findPrimary().flatMap(ReplicaStatus::engine).stream()
                    .flatMap(engine -> engine.allocations().peers().stream())
                    .forEach(peer -> table.addRow(
                            group.groupId(),
                            peer.groupId(),
                            peer.sentCount(),
                            peer.unconfirmedCount(),
                            peer.receivedCount(),
                            peer.hasPendingCut()));
        }
    }

    /** Reports a change that may act as a limit cut, once every group has confirmed it, and returns the exit code. */
    static int awaitCut(AdminSession session, GroupResults results, Report report) {
        if (session.configuration().deriveLayout() != Layout.PER_VENUE || results.getExitCode() == ExitCodes.REFUSED) {
            return results.reportOutcomes(report);
        }
        if (results.getExitCode() != ExitCodes.DONE) {
            addLimitState(LimitState.INCOMPLETE, report);
            report.addValue("next_step", "repeat the command; a group that has not journaled it keeps the old values");
            return results.reportOutcomes(report);
        }
        Supplier<GroupResults> query = () -> session.query(HaltTarget.FIRM, new Command.QueryAllocations("", false));
        // A member's overdraft starts a cut in its home group, which the first query may have read earlier.
        boolean isConfirmed = Polling.pollUntil(
                () -> Stream.generate(query).limit(2).allMatch(AllocationTables::isConfirmed), session.timeout());
        addLimitState(isConfirmed ? LimitState.CONFIRMED : LimitState.PENDING, report);
        results.reportOutcomes(report);
        return isConfirmed ? ExitCodes.DONE : ExitCodes.UNKNOWN_OUTCOME;
    }

    private static void addLimitState(LimitState state, Report report) {
        report.addValue("limit_state", state.name());
    }

    private static boolean isConfirmed(GroupResults results) {
        return results.results().stream()
                .allMatch(result -> result.data() instanceof ResultData.Allocations allocations
                        && !allocations.summary().hasPendingCut());
    }
}
