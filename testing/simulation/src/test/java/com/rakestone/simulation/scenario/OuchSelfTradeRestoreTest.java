package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.engine.api.Alarm;
import com.rakestone.gateway.Backup;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.procedure.GroupRestores;
import com.rakestone.simulation.procedure.RestoredVenues;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A buy that the backup has trades with a lost sell of the same strategy, under one match number. After a lost replace,
 * the journal has the ClOrdID of neither side's bust.
 */
class OuchSelfTradeRestoreTest extends GroupChangeScenario {
    private Backup backup;

    @ParameterizedTest
    @CsvSource({"SELL, false", "BUY, false", "SELL, true", "BUY, true"})
    void replayedBustReversesOnlyItsOwnSide(Side bustedSide, boolean losesReplace) {
        executeSelfTrade(losesReplace);
        bustFill(bustedSide);

        restoreGroup();

        assertThat(queryPosition(1)).isEqualTo(bustedSide == Side.SELL ? QUANTITY : -QUANTITY);
        assertThat(listAlarmKinds()).isEmpty();
    }

    @Test
    void bustAfterTheConfirmationIsMatchedByItsClOrdId() {
        executeSelfTrade(true);
        restoreGroup();

        bustFill(Side.SELL);

        assertThat(queryPosition(1)).isEqualTo(QUANTITY);
        assertThat(listAlarmKinds()).isEmpty();
    }

    @Test
    void ambiguousBustAfterTheConfirmationNeedsTheStatement() {
        executeSelfTrade(true);
        restoreGroup();

        bustFill(Side.BUY);
        assertThat(queryPosition(1)).isZero();
        assertThat(listAlarmKinds()).contains(Alarm.Kind.RECONCILIATION_NEEDED);

        new RestoredVenues(cluster, group).importStatements(false);
        assertThat(queryPosition(1)).isEqualTo(-QUANTITY);
    }

    private void executeSelfTrade(boolean losesReplace) {
        options.builder.ouchVenues("ALPHA"::equals, List.of());
        options.ouchSwitches = List.of("ouch.shared_match_numbers=true");
        startUncheckedCluster("price_improvement_probability=0");
        otherStrategy.kill();
        TraceRow buy = sendOrder(strategy, venue, ClusterOptions.REFERENCE_PRICE - ClusterOptions.TICK_SIZE);
        awaitEvent(buy, EventType.ACCEPTED);
        backup = cluster.getOperator().takeBackup(primary);
        if (losesReplace) {
            awaitEvent(sendReplace(buy), EventType.REPLACED);
        }
        awaitEvent(sendOrder(strategy, venue, Side.SELL, buy.price), EventType.FILLED);
        List<LedgerRow> fills = venue.listRows(LedgerRowType.FILLED);
        assertThat(fills)
                .extracting(LedgerRow::getExecutionId)
                .hasSize(2)
                .containsOnly(fills.get(0).getExecutionId());
    }

    private List<Alarm.Kind> listAlarmKinds() {
        return group.findPrimary().orElseThrow().getEngine().getSummary().alarms().stream()
                .map(Alarm::kind)
                .toList();
    }

    private TraceRow sendReplace(TraceRow order) {
        TraceRow replace = createRequest(Action.REPLACE, order.venue);
        replace.origClientOrderId = order.clientOrderId;
        replace.quantity = 2 * QUANTITY;
        replace.price = order.price;
        strategy.sendRequest(replace);
        return replace;
    }

    private void bustFill(Side side) {
        venue.listRows(LedgerRowType.FILLED).stream()
                .filter(fill -> fill.getSide() == side)
                .forEach(venue::bustFill);
        cluster.runFor(Duration.ofSeconds(1));
    }

    private void restoreGroup() {
        strategy.kill();
        group.replicas().forEach(GatewayNode::losePower);
        GroupRestores.restoreGroups(cluster, List.of(group), Map.of(1, backup));
        GroupRestores.awaitReplay(cluster, group);
        RestoredVenues venues = new RestoredVenues(cluster, group);
        venues.cancelOrders();
        venues.importStatements(true);
        cluster.getOperator().confirmRestore(group.id(), true);
    }
}
