package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.admin.change.PositionLoad;
import com.rakestone.admin.change.PositionLoad.Mode;
import com.rakestone.config.Layout;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** ACCOUNT1 starts with one fill at each venue. */
class PositionLoadScenarioTest extends GroupChangeScenario {
    @ParameterizedTest
    @EnumSource(Layout.class)
    void fileSetsTheFirmWidePositionInEachDayState(Layout layout) {
        startWithFills(layout);
        assertThat(loadAndQueryPosition(5)).isEqualTo(25);
        assertThat(loadAndQueryPosition(5)).isEqualTo(25);

        closeDay();
        assertThat(loadAndQueryPosition(30)).isEqualTo(30);
        openNextDay();
        assertThat(queryFirmPosition()).isEqualTo(30);
        assertThat(loadAndQueryPosition(30)).isEqualTo(30);

        applyPositions(List.of(), Mode.PARTIAL_LOAD);
        PositionLoad load = new PositionLoad(createRequests());
        assertThat(load.listOmittedPositions(List.of())).isEqualTo(createPositions(30));
        CommandOrigin origin = createOrigin();
        load.planChanges(List.of(), Mode.LOAD);
        load.applyChanges(origin);
        assertThat(queryFirmPosition()).isZero();
        PositionLoad retry = new PositionLoad(createRequests());
        retry.planChanges(List.of(), Mode.LOAD);
        assertThat(retry.applyChanges(origin)).allMatch(GroupResult::isRetry);
    }

    @ParameterizedTest
    @EnumSource(Layout.class)
    void correctionIncludesTheDaysFills(Layout layout) {
        startWithFills(layout);

        assertThat(applyPositions(createPositions(15), Mode.SET))
                .containsExactly(new PositionLoad.Change("ACCOUNT1", "AAA", 20, 15, 20));
        assertThat(queryFirmPosition()).isEqualTo(15);
        assertThat(applyPositions(createPositions(15), Mode.PARTIAL_LOAD))
                .containsExactly(new PositionLoad.Change("ACCOUNT1", "AAA", 15, 35, 20));
        closeDay();
        applyPositions(createPositions(-5), Mode.SET);
        assertThat(queryFirmPosition()).isEqualTo(-5);
    }

    @Test
    void fillDuringCorrectionStaysBooked() {
        startWithFills(Layout.SHARED);
        PositionLoad load = new PositionLoad(createRequests());
        load.planChanges(createPositions(15), Mode.SET);
        fillOrder(venue);

        load.applyChanges(createOrigin());

        assertThat(queryFirmPosition()).isEqualTo(15 + QUANTITY);
    }

    @ParameterizedTest
    @CsvSource({"AAA, DONE", "MISSPELT, REFUSED"})
    void dryRunHasTheOutcomeOfTheChangeAndNoEffect(String symbol, Outcome expectedOutcome) {
        startWithFills(Layout.SHARED);
        PositionLoad load = new PositionLoad(createRequests());
        load.planChanges(List.of(new OpeningPosition("ACCOUNT1", symbol, 15)), Mode.SET);

        assertThat(load.validateChanges()).extracting(GroupResult::outcome).containsExactly(expectedOutcome);

        assertThat(queryFirmPosition()).isEqualTo(20);
        fillOrder(venue);
        assertThat(load.applyChanges(createOrigin()))
                .extracting(GroupResult::outcome)
                .containsExactly(expectedOutcome);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void sharedPositionStaysWhileOneOfItsGroupsIsUnreachable(int groupId) {
        startWithFills(Layout.PER_VENUE);
        closeDay();
        setReachableByOperator(groupId, false);
        assertThatThrownBy(() -> loadAndQueryPosition(20)).hasMessageStartingWith("group " + groupId);
        assertThat(openNextDay().groupResults())
                .extracting(GroupResult::outcome)
                .containsExactlyInAnyOrder(Outcome.DONE, Outcome.UNKNOWN);

        setReachableByOperator(groupId, true);
        assertThat(queryFirmPosition()).isEqualTo(20);
        assertThatThrownBy(() -> loadAndQueryPosition(20)).hasMessageContaining("same trading day");

        assertThat(openDefaultDay().tradingDay()).isEqualTo(NEXT_DAY);
        assertThat(loadAndQueryPosition(20)).isEqualTo(20);
    }

    /** The operator copies the position from the venue, whose report of the fill is still on its way. */
    @Test
    void unreportedFillThatASetPositionIncludesIsCountedOnceOrRaisesAnAlarm() {
        startUncheckedCluster();
        group.replicas().forEach(replica -> cluster.getLink(venue, replica).setDelayNs(50_000_000));
        sendOrder(strategy, venue, CROSSING_PRICE);
        cluster.runUntil(() -> !venue.listRows(LedgerRowType.FILLED).isEmpty());

        applyPositions(createPositions(QUANTITY), Mode.SET);
        cluster.runFor(Duration.ofSeconds(1));

        if (primary.getEngine().getSummary().alarms().isEmpty()) {
            assertThat(queryFirmPosition()).as("the position without an alarm").isEqualTo(QUANTITY);
        }
    }

    /** In {@code PER_VENUE}, a member group receives the fill. */
    @ParameterizedTest
    @EnumSource(Layout.class)
    void unreportedFillIsReservedByTheGroupOfItsVenue(Layout layout) {
        options.builder.layout(layout);
        startUncheckedCluster();
        cluster.getGroups()
                .forEach(replicas -> replicas.replicas()
                        .forEach(replica -> cluster.getLink(otherVenue, replica).setDelayNs(50_000_000)));
        sendOrder(strategy, otherVenue, CROSSING_PRICE);
        cluster.runUntil(() -> !otherVenue.listRows(LedgerRowType.FILLED).isEmpty());

        applyPositions(createPositions(QUANTITY), Mode.SET);
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(sumWorkingSells()).isEqualTo(QUANTITY);
        assertThat(queryFirmPosition()).isEqualTo(2 * QUANTITY);
    }

    @ParameterizedTest
    @EnumSource(Layout.class)
    void fillsBeforeAndAfterASetPositionAreNotReserved(Layout layout) {
        startWithFills(layout);

        applyPositions(createPositions(15), Mode.SET);
        fillOrder(venue);
        fillOrder(otherVenue);

        assertThat(sumWorkingSells()).isZero();
        assertThat(queryFirmPosition()).isEqualTo(15 + 2 * QUANTITY);
    }

    private long sumWorkingSells() {
        return cluster.getGroups().stream()
                .flatMap(replicas -> createRequests()
                        .executeStep(replicas.id(), new Command.QueryExposure("", true))
                        .getData(ResultData.Exposures.class)
                        .accounts()
                        .stream())
                .flatMap(account -> account.positions().stream())
                .mapToLong(position -> position.workingSellQuantity())
                .sum();
    }

    private void startWithFills(Layout layout) {
        options.builder.layout(layout);
        startCluster();
        fillOrder(venue);
        fillOrder(otherVenue);
    }

    private long loadAndQueryPosition(long quantity) {
        applyPositions(createPositions(quantity), Mode.LOAD);
        return queryFirmPosition();
    }

    private List<PositionLoad.Change> applyPositions(List<OpeningPosition> positions, Mode mode) {
        PositionLoad load = new PositionLoad(createRequests());
        List<PositionLoad.Change> changes = load.planChanges(positions, mode);
        load.applyChanges(createOrigin()).forEach(GroupResult::requireDone);
        return changes;
    }

    private long queryFirmPosition() {
        return cluster.getGroups().stream()
                .mapToLong(replicas -> queryPosition(replicas.id()))
                .sum();
    }

    private static List<OpeningPosition> createPositions(long quantity) {
        return List.of(new OpeningPosition("ACCOUNT1", "AAA", quantity));
    }
}
