package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.config.Layout;
import com.rakestone.engine.api.Command;
import com.rakestone.gateway.Backup;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.ResumingTrader;
import com.rakestone.simulation.cluster.StrategyNode;
import com.rakestone.simulation.procedure.GroupRestores;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The faults that the random procedures have found. Those runs avoid the one that is expected to fail. */
class OpenProcedureIssuesScenarioTest extends GroupChangeScenario {
    private static final int LATE_DAY = 20_300_601;

    private final List<Command> lostOpenings = new ArrayList<>();

    @Test
    void earlierDatesOrderThatABustReopensIsCanceled() {
        options.builder.fixVenues("ALPHA"::equals, List.of("sequence_reset=never"));
        startUncheckedCluster();
        fillOrder(venue);
        changeDay(new Command.CorrectDay(NEXT_DAY, true), NEXT_DAY);

        venue.changeFixMarket(market -> market.reduceFill(getFirstFill(), 0, true));
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(venue.listRows(LedgerRowType.CANCELED)).hasSize(1);
    }

    @Test
    void restoreKeepsTheFilledNotionalAcrossALostCorrectionToALaterDate() {
        startUncheckedCluster();
        Backup backup = cluster.getOperator().takeBackup(primary);
        fillOrder(venue);
        changeDay(new Command.CorrectDay(NEXT_DAY, true), NEXT_DAY);
        awaitEvent(sendOrder(), EventType.ACCEPTED);

        restoreFirstGroup(backup);

        assertThat(group.findPrimary()
                        .orElseThrow()
                        .getEngine()
                        .getExposure("ACCOUNT1")
                        .filledNotional())
                .isPositive();
    }

    @Test
    void restorePublishesAFillThatPrecedesTheCorrectedDatesFirstAcceptance() {
        startUncheckedCluster("fill_before_accept_probability=1");
        Backup backup = cluster.getOperator().takeBackup(primary);
        changeDay(new Command.OpenConfirmedDay(LATE_DAY), LATE_DAY);
        awaitEvent(sendOrder(), EventType.ACCEPTED);
        changeDay(new Command.OpenConfirmedDay(NEXT_DAY), NEXT_DAY);
        fillOrder(venue);

        restoreFirstGroup(backup);

        assertThat(replayDay())
                .anyMatch(event -> event.type == EventType.FILLED && event.reason != Reason.PREVIOUS_DAY);
    }

    @Test
    @ExpectedToFail(
            value = "a restore of the former group loses a bust that it has not transferred",
            withExceptions = AssertionError.class)
    void restoredFormerGroupTransfersABustThatFollowedTheMove() {
        restoreAfterMoveAndBust();

        assertThat(queryPosition(2)).isZero();
    }

    @Test
    void restoredFormerGroupIsNotConfirmedAfterErasingABust() {
        restoreAfterMoveAndBust();

        assertThatThrownBy(() -> executeCommand(new Command.ConfirmRestore(ClusterOptions.FIRST_TRADING_DAY)))
                .hasMessageContaining("MOVED_ACCOUNT_EXECUTION");
    }

    @Test
    void restoredFormerGroupDoesNotTransferABustThatPrecededTheMove() {
        options.builder.layout(Layout.PER_ACCOUNT);
        startUncheckedCluster();
        fillOrder(venue);
        closeDay();
        Backup backup = cluster.getOperator().takeBackup(primary);
        venue.bustFill(getFirstFill());
        cluster.runFor(Duration.ofMillis(100));
        moveAccount(2);

        restoreFirstGroup(backup);
        moveAccount(2);

        assertThat(queryPosition(2)).isZero();
    }

    private void restoreAfterMoveAndBust() {
        options.builder.layout(Layout.PER_ACCOUNT);
        startUncheckedCluster();
        fillOrder(venue);
        closeDay();
        Backup backup = cluster.getOperator().takeBackup(primary);
        moveAccount(2);
        venue.bustFill(getFirstFill());

        restoreFirstGroup(backup);
        moveAccount(2);
    }

    @Test
    void repeatedCorrectionOfAnIdleDateAddsNoFilledNotional() {
        startUncheckedCluster();
        Backup backup = cluster.getOperator().takeBackup(primary);
        fillOrder(venue);
        changeDay(new Command.OpenDay(NEXT_DAY), NEXT_DAY);
        changeDay(new Command.CorrectDay(NEXT_DAY + 1, true), NEXT_DAY + 1);
        awaitEvent(sendOrder(), EventType.ACCEPTED);

        restoreFirstGroup(backup);

        assertThat(group.findPrimary()
                        .orElseThrow()
                        .getEngine()
                        .getExposure("ACCOUNT1")
                        .filledNotional())
                .isZero();
    }

    @Test
    void restoreKeepsTheCorrectedDatesFillsAfterASlowerSessionReportsTheWrongDate() {
        restoreWithSlowerSession();

        assertThat(replayDay()).anyMatch(event -> event.type == EventType.FILLED);
    }

    @Test
    void restoreFromFixVenuesKeepsTheCorrectedDatesFills() {
        options.builder.fixVenues(name -> true, List.of("sequence_reset=never"));
        restoreWithSlowerSession();

        assertThat(replayDay()).anyMatch(event -> event.type == EventType.FILLED);
    }

    private void restoreWithSlowerSession() {
        startUncheckedCluster();
        Backup backup = cluster.getOperator().takeBackup(primary);
        changeDay(new Command.OpenConfirmedDay(LATE_DAY), LATE_DAY);
        awaitEvent(sendOrder(strategy, otherVenue, RESTING_PRICE), EventType.ACCEPTED);
        changeDay(new Command.OpenConfirmedDay(NEXT_DAY), NEXT_DAY);
        fillOrder(venue);
        awaitEvent(sendOrder(strategy, otherVenue, RESTING_PRICE), EventType.ACCEPTED);
        group.replicas().forEach(replica -> cluster.getLink(otherVenue, replica).setDelayNs(10_000_000));

        restoreFirstGroup(backup);
    }

    private List<Event> replayDay() {
        ResumingTrader observer = new ResumingTrader(cluster, strategy.getStrategyId(), true);
        cluster.addListener(observer);
        cluster.runFor(Duration.ofSeconds(1));
        return observer.getEventsByGroup().values().stream()
                .flatMap(List::stream)
                .toList();
    }

    private LedgerRow getFirstFill() {
        return venue.listRows(LedgerRowType.FILLED).get(0);
    }

    private void changeDay(Command opening, int tradingDay) {
        lostOpenings.add(opening);
        closeDay();
        executeCommand(opening);
        otherStrategy.kill();
        strategy.startTradingDay(tradingDay);
    }

    private void restoreFirstGroup(Backup backup) {
        cluster.getStrategies().forEach(StrategyNode::kill);
        group.replicas().forEach(GatewayNode::losePower);
        GroupRestores.restoreGroups(cluster, List.of(group), Map.of(1, backup));
        lostOpenings.forEach(this::executeCommand);
        GroupRestores.awaitReplay(cluster, group);
    }
}
