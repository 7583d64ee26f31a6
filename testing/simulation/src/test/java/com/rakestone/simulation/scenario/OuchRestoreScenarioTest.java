package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.gateway.Backup;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.procedure.GroupRestores;
import com.rakestone.simulation.procedure.RestoredVenues;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An OUCH execution names neither its day nor its order's terms, so only the statement books a lost order's. */
class OuchRestoreScenarioTest extends GroupChangeScenario {
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void lostFillIsImportedAndItsLaterBustIsBooked(boolean losesOpening, boolean rollsBeforeBust) {
        options.builder.ouchVenues("ALPHA"::equals, List.of());
        startUncheckedCluster();
        otherStrategy.kill();
        Backup backup = cluster.getOperator().takeBackup(primary);
        int tradingDay = losesOpening ? NEXT_DAY : ClusterOptions.FIRST_TRADING_DAY;
        if (losesOpening) {
            closeDay();
            openNextDay();
            strategy.startTradingDay(NEXT_DAY);
        }
        fillOrder(venue);
        strategy.kill();
        group.replicas().forEach(GatewayNode::losePower);
        GroupRestores.restoreGroups(cluster, List.of(group), Map.of(1, backup));
        GroupRestores.awaitReplay(cluster, group);
        GroupRestores.openLostDay(cluster, tradingDay);
        RestoredVenues venues = new RestoredVenues(cluster, group);
        venues.cancelOrders();
        assertThatThrownBy(() -> executeCommand(new Command.ConfirmRestore(tradingDay)))
                .hasMessageContaining("statement of ALPHA");

        venues.importStatements(true);
        cluster.getOperator().confirmRestore(group.id(), true);
        assertThat(queryPosition(1)).isEqualTo(QUANTITY);
        if (rollsBeforeBust) {
            closeDay();
            executeCommand(new Command.OpenConfirmedDay(NEXT_DAY + 1));
        }
        venue.bustFill(venue.listRows(LedgerRowType.FILLED).get(0));
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(queryPosition(1)).isZero();
        assertThat(group.findPrimary().orElseThrow().getEngine().getSummary().alarms())
                .allMatch(alarm -> rollsBeforeBust && alarm.kind() == Alarm.Kind.PREVIOUS_DAY_EXECUTION);
    }

    @Test
    void venuesCancelOfALostOrderAfterTheReplayIsNoBreak() {
        options.builder.ouchVenues("ALPHA"::equals, List.of());
        startUncheckedCluster();
        otherStrategy.kill();
        Backup backup = cluster.getOperator().takeBackup(primary);
        awaitEvent(sendOrder(), EventType.ACCEPTED);
        strategy.kill();
        group.replicas().forEach(GatewayNode::losePower);
        GroupRestores.restoreGroups(cluster, List.of(group), Map.of(1, backup));
        GroupRestores.awaitReplay(cluster, group);
        cluster.runFor(Duration.ofSeconds(1));

        new RestoredVenues(cluster, group).cancelOrders();
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(venue.listRows(LedgerRowType.CANCELED)).hasSize(1);
        assertThat(group.findPrimary().orElseThrow().getEngine().getSummary().alarms())
                .noneMatch(alarm -> alarm.kind() == Alarm.Kind.VENUE_BREAK);
    }

    @Test
    void retryOfALostDaysUnfilledOrderDoesNotReachTheVenue() {
        options.builder.ouchVenues("ALPHA"::equals, List.of());
        startUncheckedCluster();
        otherStrategy.kill();
        Backup backup = cluster.getOperator().takeBackup(primary);
        closeDay();
        openNextDay();
        strategy.startTradingDay(NEXT_DAY);
        TraceRow order = sendOrder();
        awaitEvent(order, EventType.ACCEPTED);
        strategy.kill();
        group.replicas().forEach(GatewayNode::losePower);
        GroupRestores.restoreGroups(cluster, List.of(group), Map.of(1, backup));
        GroupRestores.awaitReplay(cluster, group);
        GroupRestores.openLostDay(cluster, NEXT_DAY);
        RestoredVenues venues = new RestoredVenues(cluster, group);
        venues.cancelOrders();
        venues.importStatements(true);
        cluster.getOperator().confirmRestore(group.id(), true);

        strategy.startTradingDay(NEXT_DAY);
        strategy.sendRequest(order);

        assertThat(awaitOutcome(order).type).isEqualTo(EventType.ID_CONFLICT);
    }
}
