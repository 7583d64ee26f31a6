package com.rakestone.simulation.operator;

import com.rakestone.admin.statement.StatementImport;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.simulation.invariant.HistoryCheck;
import com.rakestone.venue.ledger.LedgerRow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Imports the latest executions in a FIX or OUCH venue's ledger, shuffled and with repetitions, while its sessions may still report
 * them. The invariants then require that each has reached its strategy and its position exactly once.
 */
final class StatementImports {
    private static final int MAX_ROW_COUNT = 40;
    private static final int MAX_PARTITION_MS = 300;

    private final SimulatedCluster cluster;
    private final HistoryCheck history;
    private final RandomGenerator random;
    private final Consumer<String> counter;

    StatementImports(SimulatedCluster cluster, HistoryCheck history, Consumer<String> counter) {
        this.cluster = cluster;
        this.history = history;
        this.counter = counter;
        random = cluster.getRandom();
    }

    /** The venue is first cut off, so that its resting orders have unreported fills. Those reports then race with the import. */
    void importStatement(VenueNode venue) {
        cluster.setPartitioned(venue, cluster.getNodes(), true);
        cluster.runFor(Duration.ofMillis(random.nextInt(MAX_PARTITION_MS)));
        List<LedgerRow> executions = venue.getRows().stream()
                .filter(row -> row.getType().isExecution())
                .toList();
        List<LedgerRow> rows =
                new ArrayList<>(executions.subList(Math.max(0, executions.size() - MAX_ROW_COUNT), executions.size()));
        rows.addAll(List.copyOf(rows.subList(0, random.nextInt(rows.size() + 1))));
        Collections.shuffle(rows, new Random(random.nextLong()));
        StatementImport statement = new StatementImport(
                cluster.getOperator().createRequests(cluster.getConfiguration()),
                List.of(cluster.getConfiguration().getVenue(venue.getName())));
        IntStream.range(0, rows.size())
                .forEach(
                        index -> statement.checkRow(Statements.convertRow(cluster, venue, rows.get(index), index + 1)));
        statement.finishCheck();
        cluster.setPartitioned(venue, cluster.getNodes(), random.nextBoolean());
        statement.bookNewRows();
        cluster.setPartitioned(venue, cluster.getNodes(), false);
        if (statement.getBookedCount() > 0) {
            history.recordEarlyImport();
            counter.accept("IMPORT_BEFORE_REPORT");
        }
        statement.listRejections().stream()
                .filter(rejection -> !rejection.column().equals("cl_ord_id"))
                .findFirst()
                .ifPresent(rejection -> {
                    throw new AssertionError("IMPORT_REJECTED: " + rejection.describeProblem());
                });
        if (statement.getKnownCount() > 0) {
            counter.accept("IMPORT_AFTER_REPORT");
        }
    }
}
