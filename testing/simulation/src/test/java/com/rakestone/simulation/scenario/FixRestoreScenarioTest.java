package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.admin.GroupResult;
import com.rakestone.admin.change.PositionLoad;
import com.rakestone.admin.statement.StatementImport;
import com.rakestone.config.csv.StatementRow;
import com.rakestone.engine.api.Command;
import com.rakestone.gateway.Backup;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.operator.Statements;
import com.rakestone.simulation.procedure.GroupRestores;
import com.rakestone.simulation.procedure.RestoredVenues;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore at a FIX venue that resets its numbers daily, whose statement supplies what the replay lacks. */
class FixRestoreScenarioTest extends GroupChangeScenario {
    private static final int FIRST_DAY = ClusterOptions.FIRST_TRADING_DAY;

    private Backup backup;

    @Test
    void fillBeforeTheVenuesLastResetIsBookedOnceAndKeepsItsDay() {
        takeBackup("[]");
        fillOrder(venue);
        rollDay();
        fillOrder(venue);
        long filledNotional = queryFilledNotional();
        restoreGroup();
        GroupRestores.openLostDay(cluster, NEXT_DAY);
        GroupRestores.awaitReplay(cluster, group);
        assertThat(queryPosition(1)).isEqualTo(2 * QUANTITY);
        assertThatThrownBy(() -> executeCommand(new Command.ConfirmRestore(NEXT_DAY)))
                .hasMessageContaining("statement of ALPHA");

        assertThat(importRows(listRows()).getBookedCount()).isOne();
        executeCommand(new Command.ConfirmRestore(NEXT_DAY));
        assertThat(importRows(listRows()).getKnownCount()).isEqualTo(3);

        assertThat(queryPosition(1)).isEqualTo(3 * QUANTITY);
        assertThat(queryFilledNotional()).isEqualTo(filledNotional);
    }

    @Test
    void lostOrderBlocksTheConfirmationUntilTheVenueHasCanceledIt() {
        takeBackup("[]");
        awaitEvent(sendOrder(), EventType.ACCEPTED);
        strategy.kill();
        group.replicas().forEach(GatewayNode::losePower);
        GroupRestores.restoreGroups(cluster, List.of(group), Map.of(1, backup));
        GroupRestores.awaitReplay(cluster, group);

        assertThatThrownBy(() -> importRows(listRows())).hasMessageContaining("confirm-cancels");
        assertThatThrownBy(() -> executeCommand(new Command.ConfirmRestore(FIRST_DAY)))
                .hasMessageContaining("may have working orders at ALPHA");
        new RestoredVenues(cluster, group).cancelOrders();
        importRows(listRows());
        executeCommand(new Command.ConfirmRestore(FIRST_DAY));

        cluster.runUntilSettled();
        assertThat(venue.listRows(LedgerRowType.CANCELED)).hasSize(1);
        assertThat(group.findPrimary().orElseThrow().getEngine().getSummary().alarms())
                .isEmpty();
    }

    @Test
    void massCancelEndsALostOrderBeforeTheOperatorActs() {
        takeBackup("['session']");
        awaitEvent(sendOrder(), EventType.ACCEPTED);
        strategy.kill();
        group.replicas().forEach(GatewayNode::losePower);

        GroupRestores.restoreGroups(cluster, List.of(group), Map.of(1, backup));
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(venue.listRows(LedgerRowType.CANCELED)).hasSize(1);
    }

    /** The ID 1 is that of the backup's order, and 99 stands for a lost replace. */
    @ParameterizedTest
    @ValueSource(longs = {1, 99})
    void statementThatNamesAnotherIdOfTheOrderRepeatsNoFill(long clientOrderId) {
        takeBackup("[]");
        fillOrder(venue);
        restoreGroup();
        GroupRestores.awaitReplay(cluster, group);
        StatementRow fill = copyRow(listRows().get(1), false, clientOrderId, UnaryOperator.identity());

        assertThat(importRows(List.of(fill)).getKnownCount()).isOne();
        executeCommand(new Command.ConfirmRestore(FIRST_DAY));
        StatementRow bust = copyRow(fill, true, clientOrderId, UnaryOperator.identity());
        assertThat(importRows(List.of(fill, bust)).getBookedCount()).isOne();
        assertThat(importRows(List.of(fill, bust)).getKnownCount()).isEqualTo(2);
        venue.bustFill(venue.listRows(LedgerRowType.FILLED).get(1));
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(queryPosition(1)).isEqualTo(QUANTITY);
    }

    @Test
    void statementWithOtherExecutionIdsOrWithoutARecoveredFillBooksNothing() {
        takeBackup("[]");
        fillOrder(venue);
        restoreGroup();
        GroupRestores.awaitReplay(cluster, group);

        for (List<StatementRow> rows :
                List.of(List.<StatementRow>of(), List.of(copyRow(listRows().get(1), false, 2, id -> "T" + id)))) {
            assertThatThrownBy(() -> importRows(rows)).hasMessageContaining("has 0 of the 1 fills");
        }
        assertThat(queryPosition(1)).isEqualTo(2 * QUANTITY);
    }

    /** The recovered fill's row satisfies the restore's count, and no quantity bounds the backup's order. */
    @Test
    void statementWithAnotherExecutionIdForAFillOfTheBackupIsRejected() {
        takeBackup("[]");
        fillOrder(venue);
        restoreGroup();
        GroupRestores.awaitReplay(cluster, group);
        StatementRow foreignRow = copyRow(listRows().get(0), false, 1, id -> "T" + id);

        assertThat(checkRows(List.of(foreignRow, listRows().get(1))).listRejections())
                .singleElement()
                .matches(row -> row.problem().contains("none of the fills that the backup has"));
        assertThat(checkRows(List.of(foreignRow, listRows().get(0), listRows().get(1)))
                        .listRejections())
                .isEmpty();
    }

    @Test
    void missingFillWithTheIdAndTermsOfAnotherIsRejected() {
        takeBackup("[]");
        fillOrder(venue);
        restoreGroup();
        GroupRestores.awaitReplay(cluster, group);
        StatementRow fill = listRows().get(1);

        StatementImport statement = checkRows(List.of(fill, copyRow(fill, false, 3, UnaryOperator.identity())));

        assertThat(statement.listRejections())
                .singleElement()
                .matches(row -> row.problem().contains("unique ID"));
        assertThat(importRows(List.of(fill, copyRow(fill, false, 3, id -> id + "-3")))
                        .getBookedCount())
                .isOne();
    }

    @Test
    void repeatedLoadWithItsCutoffKeepsABustThatFollowedTheLostOne() {
        takeBackup("[]");
        rollDay();
        cluster.runFor(Duration.ofMillis(100));
        long cutoffNs = cluster.getWallClockTimeNs();
        cluster.runFor(Duration.ofMillis(100));
        venue.bustFill(venue.listRows(LedgerRowType.FILLED).get(0));
        restoreGroup();
        GroupRestores.openLostDay(cluster, NEXT_DAY);
        GroupRestores.awaitReplay(cluster, group);
        importRows(listRows());

        PositionLoad load = new PositionLoad(createRequests());
        load.planChanges(
                List.of(new OpeningPosition(
                        "ACCOUNT1", ClusterOptions.SYMBOLS.get(0).symbol(), QUANTITY)),
                PositionLoad.Mode.LOAD,
                cutoffNs);
        load.applyChanges(createOrigin()).forEach(GroupResult::requireDone);

        assertThat(queryPosition(1)).isZero();
    }

    private void takeBackup(String massCancelScopes) {
        options.builder.fixVenues(
                "ALPHA"::equals, List.of("sequence_reset=logon", "mass_cancel_scopes=" + massCancelScopes));
        startUncheckedCluster();
        otherStrategy.kill();
        fillOrder(venue);
        backup = cluster.getOperator().takeBackup(primary);
    }

    private void rollDay() {
        closeDay();
        openNextDay();
        strategy.startTradingDay(NEXT_DAY);
        cluster.runFor(Duration.ofSeconds(1));
    }

    private void restoreGroup() {
        strategy.kill();
        group.replicas().forEach(GatewayNode::losePower);
        GroupRestores.restoreGroups(cluster, List.of(group), Map.of(1, backup));
        new RestoredVenues(cluster, group).cancelOrders();
    }

    private List<StatementRow> listRows() {
        return Statements.listRows(cluster, venue, cluster.getConfiguration().listSessionIds(venue.getName()));
    }

    private static StatementRow copyRow(
            StatementRow row, boolean isBust, long clientOrderId, UnaryOperator<String> executionIdChange) {
        return new StatementRow(
                row.lineNumber(),
                isBust,
                executionIdChange.apply(row.executionId()),
                FixOrderId.format(FIRST_DAY, 1, clientOrderId),
                row.account(),
                row.symbol(),
                row.side(),
                row.quantity(),
                row.price(),
                row.venueTimeNs());
    }

    private StatementImport checkRows(List<StatementRow> rows) {
        StatementImport statement = new StatementImport(
                createRequests(), List.of(cluster.getConfiguration().getVenue(venue.getName())));
        rows.forEach(statement::checkRow);
        statement.finishCheck();
        return statement;
    }

    /** Does what {@code executions import --as-of} does with the current time. */
    private StatementImport importRows(List<StatementRow> rows) {
        long cutoffNs = cluster.getWallClockTimeNs();
        StatementImport statement = checkRows(rows);
        assertThat(statement.listRejections()).isEmpty();
        statement.checkRestores(cutoffNs);
        statement.bookNewRows();
        statement.settleVenues(cutoffNs, false);
        return statement;
    }

    private long queryFilledNotional() {
        return group.findPrimary()
                .orElseThrow()
                .getEngine()
                .getExposure("ACCOUNT1")
                .filledNotional();
    }
}
