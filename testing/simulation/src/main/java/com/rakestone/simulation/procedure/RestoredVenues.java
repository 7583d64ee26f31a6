package com.rakestone.simulation.procedure;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.statement.StatementImport;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.engine.api.Command;
import com.rakestone.simulation.cluster.Operator;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.simulation.operator.Statements;
import java.time.Duration;
import java.util.List;

/** What the operator of a restored group does at its FIX and OUCH venues. */
public final class RestoredVenues {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);
    private static final int MAX_ATTEMPT_COUNT = 400;

    private final SimulatedCluster cluster;
    private final Operator operator;
    private final int groupId;
    private long bookedCount;
    private long rejectedCount;

    public RestoredVenues(SimulatedCluster cluster, ReplicaGroup group) {
        this.cluster = cluster;
        operator = cluster.getOperator();
        groupId = group.id();
    }

    public void cancelOrders() {
        for (VenueNode venue : listVenues()) {
            cluster.runUntil(venue::isRunning);
            for (int sessionId : listSessionIds(venue)) {
                if (venue.isFix()) {
                    venue.changeFixMarket(market -> market.cancelOrders(sessionId));
                } else {
                    venue.submitOuchCommand(exchange -> exchange.cancelOrders(sessionId));
                }
            }
            cluster.runFor(Duration.ofMillis(5));
            operator.executeCommand(groupId, new Command.ConfirmCancels(venue.getId()));
        }
    }

    /**
     * Imports the rows that the group accepts, and repeats that while a replay is ahead of the statement.
     *
     * @param isFinal whether every lost day has been opened, so that the statement also reconciles its venue
     */
    public void importStatements(boolean isFinal) {
        for (VenueNode venue : listVenues()) {
            for (int attempt = 1; ; attempt++) {
                try {
                    importStatement(venue, isFinal);
                    break;
                } catch (AdminException refusal) {
                    if (attempt == MAX_ATTEMPT_COUNT) {
                        throw new AssertionError(
                                "IMPORT_REJECTED: " + refusal.getMessage() + "\n" + cluster.describeState(), refusal);
                    }
                    cluster.runFor(RETRY_INTERVAL);
                }
            }
        }
    }

    public long getBookedCount() {
        return bookedCount;
    }

    /** Returns the rows of the final statements that no import can check, because their day or their account has left the group. */
    public long getRejectedCount() {
        return rejectedCount;
    }

    private void importStatement(VenueNode venue, boolean isFinal) {
        cluster.runUntil(() -> cluster.getGroup(groupId).findPrimary().isPresent());
        long cutoffNs =
                isFinal ? cluster.getGroup(groupId).findPrimary().orElseThrow().getWallClockTimeNs() : 0;
        StatementImport statement = new StatementImport(
                operator.createRequests(cluster.getConfiguration()),
                List.of(cluster.getConfiguration().getVenue(venue.getName())));
        Statements.listRows(cluster, venue, listSessionIds(venue)).forEach(statement::checkRow);
        statement.finishCheck();
        statement.checkRestores(cutoffNs);
        statement.bookNewRows();
        bookedCount += statement.getBookedCount();
        statement.listRejections().stream()
                .filter(rejection -> !rejection.column().equals("cl_ord_id"))
                .findFirst()
                .ifPresent(rejection -> {
                    throw new AssertionError("IMPORT_REJECTED: " + rejection.describeProblem());
                });
        if (isFinal) {
            statement.settleVenues(cutoffNs, true);
            rejectedCount += statement.getRejectedCount();
        }
    }

    private List<VenueNode> listVenues() {
        return cluster.getVenues().stream()
                .filter(venue -> (venue.isFix() || venue.isOuch())
                        && !listSessionIds(venue).isEmpty())
                .toList();
    }

    private List<Integer> listSessionIds(VenueNode venue) {
        return cluster.getConfiguration().getSessionsOfGroup(groupId).stream()
                .filter(session -> session.venue().equals(venue.getName()))
                .map(SessionConfiguration::id)
                .toList();
    }
}
