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
import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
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

    /** The operator copies the position from the venue, whose report is on its way. In {@code PER_VENUE}, a member gets it. */
    @ParameterizedTest
    @EnumSource(Layout.class)
    void adjustmentThatMayIncludeAnUnreportedFillIsRefused(Layout layout) {
        options.builder.layout(layout);
        startUncheckedCluster();
        cluster.getGroups()
                .forEach(replicas -> replicas.replicas()
                        .forEach(replica -> cluster.getLink(otherVenue, replica).setDelayNs(50_000_000)));
        sendOrder(strategy, otherVenue, CROSSING_PRICE);
        cluster.runUntil(() -> !otherVenue.listRows(LedgerRowType.FILLED).isEmpty());

        assertThat(findUnbookedSource(Mode.SET)).contains("account ACCOUNT1 has a working quantity in AAA");

        cluster.runFor(Duration.ofSeconds(1));
        assertThat(findUnbookedSource(Mode.SET)).isEmpty();
        assertThat(queryFirmPosition()).isEqualTo(QUANTITY);
    }

    @Test
    void loadWithoutACutoffIsRefusedWhileAVenueMayHoldABust() {
        startWithFills(Layout.SHARED);
        closeDay();
        assertThat(findUnbookedSource(Mode.LOAD)).isEmpty();

        cluster.setPartitioned(venue, cluster.getNodes(), true);
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(findUnbookedSource(Mode.LOAD).orElseThrow())
                .contains(venue.getName(), "has not delivered its reports");
    }

    /** Each FIX venue busts its fill, one before the file's cutoff and one after it. The file has 100 from elsewhere. */
    @ParameterizedTest
    @CsvSource({
        "SHARED, LOAD, true",
        "SHARED, PARTIAL_LOAD, false",
        "PER_VENUE, LOAD, true",
        "PER_VENUE, LOAD, false",
        "PER_VENUE, PARTIAL_LOAD, true",
        "PER_VENUE, PARTIAL_LOAD, false"
    })
    void positionIsTheFilePlusTheLaterBust(Layout layout, Mode mode, boolean areBustsReported) {
        for (boolean isHomeBustFirst : List.of(false, true)) {
            startWithFixFills(layout);
            closeDay();
            cluster.getVenues().forEach(node -> cluster.setPartitioned(node, cluster.getNodes(), !areBustsReported));
            bustFill(isHomeBustFirst ? venue : otherVenue);
            long cutoffNs = cluster.getWallClockTimeNs();
            bustFill(isHomeBustFirst ? otherVenue : venue);

            loadAsOf(100 + QUANTITY, mode, cutoffNs);
            loadAsOf(100 + QUANTITY, mode, cutoffNs);
            cluster.getVenues().forEach(node -> cluster.setPartitioned(node, cluster.getNodes(), false));
            awaitBusts(2);

            assertThat(queryFirmPosition()).isEqualTo(100);
            assertThat(sumWorkingSells()).isZero();
        }
    }

    @ParameterizedTest
    @CsvSource({"LOAD, true", "LOAD, false", "PARTIAL_LOAD, true", "PARTIAL_LOAD, false"})
    void formerGroupComparesABustWithTheCutoffOfItsMovedAccount(Mode mode, boolean areBustsReported) {
        startWithFixFills(Layout.PER_ACCOUNT);
        closeDay();
        moveAccount(2);
        cluster.getVenues().forEach(node -> cluster.setPartitioned(node, cluster.getNodes(), !areBustsReported));
        bustFill(venue);
        long cutoffNs = cluster.getWallClockTimeNs();
        bustFill(otherVenue);

        PositionLoad load = new PositionLoad(createRequests(buildMove(2), this::createOrigin));
        load.planChanges(createPositions(100 + QUANTITY), mode, cutoffNs);
        load.applyChanges(createOrigin()).forEach(GroupResult::requireDone);
        cluster.getVenues().forEach(node -> cluster.setPartitioned(node, cluster.getNodes(), false));
        awaitBusts(2);

        assertThat(queryPosition(2)).isEqualTo(100);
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

    private Optional<String> findUnbookedSource(Mode mode) {
        PositionLoad load = new PositionLoad(createRequests());
        load.planChanges(createPositions(QUANTITY), mode);
        return load.findUnbookedSource();
    }

    private void startWithFixFills(Layout layout) {
        options.builder.layout(layout).fixVenues(name -> true, List.of("sequence_reset=never"));
        startUncheckedCluster();
        fillOrder(venue);
        fillOrder(otherVenue);
    }

    private void bustFill(VenueNode node) {
        cluster.runFor(Duration.ofMillis(20));
        node.bustFill(node.listRows(LedgerRowType.FILLED).get(0));
        cluster.runFor(Duration.ofMillis(20));
    }

    /** Also waits for their transfer to another group. */
    private void awaitBusts(int count) {
        cluster.runUntil(() -> cluster.getGroups().stream()
                        .flatMap(replicas -> replicas.findPrimary().stream())
                        .mapToLong(
                                node -> node.getEngine().getSummary().counters().bustCount())
                        .sum()
                >= count);
        cluster.runFor(Duration.ofSeconds(1));
    }

    private void loadAsOf(long quantity, Mode mode, long cutoffNs) {
        PositionLoad load = new PositionLoad(createRequests());
        load.planChanges(createPositions(quantity), mode, cutoffNs);
        assertThat(load.findUnbookedSource()).isEmpty();
        load.applyChanges(createOrigin()).forEach(GroupResult::requireDone);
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
