package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.admin.change.PositionLoad;
import com.rakestone.config.Layout;
import com.rakestone.protocol.reference.OpeningPosition;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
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

        new PositionLoad(createRequests()).updatePositions(List.of(), createOrigin(), false);
        PositionLoad load = new PositionLoad(createRequests());
        assertThat(load.listOmittedPositions(List.of())).isEqualTo(createPositions(30));
        CommandOrigin origin = createOrigin();
        load.replacePositions(List.of(), origin, false);
        assertThat(queryFirmPosition()).isZero();
        assertThat(new PositionLoad(createRequests()).replacePositions(List.of(), origin, true))
                .allMatch(GroupResult::isRetry);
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

        assertThat(openNextDay().tradingDay()).isEqualTo(NEXT_DAY);
        assertThat(loadAndQueryPosition(20)).isEqualTo(20);
    }

    private void startWithFills(Layout layout) {
        options.builder.layout(layout);
        startCluster();
        fillOrder(venue);
        fillOrder(otherVenue);
    }

    private long loadAndQueryPosition(long quantity) {
        new PositionLoad(createRequests())
                .replacePositions(createPositions(quantity), createOrigin(), false)
                .forEach(GroupResult::requireDone);
        return queryFirmPosition();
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
