package com.rakestone.engine;

import static com.rakestone.engine.EngineFixture.FIRST_DAY;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.sbe.EventType;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a group does with an account or a session that has left it. MAIN has bought 10 XYZ in session 1. */
class TopologyRemovalTest {
    private static final int SECOND_DAY = FIRST_DAY + 1;
    private static final Topology BASE = EngineFixture.createTopology(Capacities.DEFAULTS);

    private final TestOrder order = buy(1, 10, 20);
    private EngineFixture fixture;

    @ParameterizedTest
    @CsvSource({"2, APPLIED", "3, REFUSED"})
    void limitChangeNeedsARoute(int version, CommandResult.Status expectedStatus) {
        fillAndCloseDay(version);
        fixture.applyCommand(new Command.BeginAccountImport("NEW"));

        CommandResult result = fixture.sendCommand(
                new Command.SetLimits(LimitValues.ofAccount(EngineFixture.createUnboundedLimits("NEW"))));

        assertThat(result.status()).isEqualTo(expectedStatus);
    }

    @ParameterizedTest
    @CsvSource({"2, true", "3, false"})
    void filledNotionalOfFormerAccountExceedsNoLimit(int version, boolean isAlarmExpected) {
        fillAndCloseDay(version);
        removeRoutes(route -> route.account().equals("MAIN"), 0);

        fixture.applyCommand(
                new Command.LoadClosingPositions(List.of(new OpeningPosition("MAIN", "XYZ", 0)), FIRST_DAY));
        fixture.applyCommand(new Command.ApplyLimits(new LimitTable(List.of(), List.of()), false));

        assertThat(fixture.getActiveAlarms().contains(Alarm.Kind.OVER_LIMIT)).isEqualTo(isAlarmExpected);
    }

    @ParameterizedTest
    @CsvSource({"2, positions load --partial", "3, positions set"})
    void bustOfFormerAccountNamesTheCorrectingCommand(int version, String expectedCommand) {
        fillAndCloseDay(version);
        removeRoutes(route -> route.account().equals("MAIN"), 0);

        fixture.getVenue(1).bustFill(order, 10, 20);

        assertThat(fixture.engine.getSummary().alarms())
                .singleElement()
                .extracting(Alarm::detail)
                .asString()
                .endsWith("by -10 with '" + expectedCommand + "'");
    }

    @ParameterizedTest
    @CsvSource({"2, 1", "3, -1"})
    void executionOfPreviousDayHasTheNegatedId(int version, long expectedId) {
        fillAndCloseDay(version);
        fixture.applyCommand(new Command.OpenDay(SECOND_DAY));

        assertThat(bustFill()).extracting(event -> event.clientOrderId).containsExactly(expectedId);
    }

    @ParameterizedTest
    @CsvSource({"2, 0", "3, 1"})
    void removedSessionBooksBustOnTheNextDay(int version, long expectedBustCount) {
        removeSessionAndOpenDay(version);

        bustFill();

        assertThat(fixture.engine.getSummary().counters().bustCount()).isEqualTo(expectedBustCount);
    }

    @Test
    void retiredSessionGetsNoRequestAndBooksABustOnALaterDay() {
        removeSessionAndOpenDay(Versions.V3);

        fixture.applyCommand(new Command.CloseDay());
        assertThat(fixture.getVenue(1).listRequests()).isEmpty();
        confirmRequests();
        fixture.applyCommand(new Command.ClearBreaks());
        assertThat(listConnectedSessionIds()).containsExactly(1, 2, 3, 4);
        fixture.applyCommand(new Command.OpenDay(SECOND_DAY + 1));

        assertThat(listConnectedSessionIds()).containsExactly(1, 2, 3, 4);
        assertThat(bustFill()).hasSize(1);
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.PREVIOUS_DAY_EXECUTION);
    }

    @Test
    void retiredSessionThatIsDownStaysUntilItsAlarmIsCleared() {
        removeSessionAndOpenDay(Versions.V3);
        fixture.getVenue(1).markDown();
        fixture.applyCommand(new Command.CloseDay());
        confirmRequests();
        fixture.applyCommand(new Command.OpenDay(SECOND_DAY + 1));
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.SESSION_DOWN);

        fixture.applyCommand(new Command.ClearBreaks());

        assertThat(fixture.getActiveAlarms()).isEmpty();
        assertThat(listConnectedSessionIds()).containsExactly(2, 3, 4);
    }

    @Test
    void retiredSessionThatIsDownOutlastsClearedAlarmsAndEndsWithADetach() {
        removeSessionAndOpenDay(Versions.V4);
        fixture.getVenue(1).markDown();

        fixture.applyCommand(new Command.ClearBreaks());
        assertThat(listConnectedSessionIds()).containsExactly(1, 2, 3, 4);
        assertThat(bustFill()).hasSize(1);

        fixture.applyCommand(new Command.DetachSessions(1));
        assertThat(fixture.getActiveAlarms()).doesNotContain(Alarm.Kind.SESSION_DOWN);
        assertThat(listConnectedSessionIds()).containsExactly(2, 3, 4);
    }

    private void fillAndCloseDay(int version) {
        fixture = new EngineFixture(BASE, version);
        fixture.getVenue(1).fillOrder(fixture.openOrder(order), 10, 20);
        fixture.applyCommand(new Command.CloseDay());
        confirmRequests();
    }

    private void removeSessionAndOpenDay(int version) {
        fillAndCloseDay(version);
        removeRoutes(route -> route.sessionId() == 1, 1);
        fixture.applyCommand(new Command.OpenDay(SECOND_DAY));
    }

    private void confirmRequests() {
        IntStream.rangeClosed(1, 4).forEach(venueId -> fixture.getVenue(venueId).confirmRequests());
    }

    /** Also removes the first {@code sessionCount} sessions. */
    private void removeRoutes(Predicate<Topology.Route> filter, int sessionCount) {
        fixture.applyCommand(new Command.ApplyTopology(new Topology(
                BASE.rulesVersion(),
                BASE.capacities(),
                BASE.sessions().subList(sessionCount, 4),
                BASE.routes().stream().filter(filter.negate()).toList(),
                BASE.strategies(),
                BASE.sharing())));
    }

    private List<Event> bustFill() {
        return fixture.applyEntry(fixture.getVenue(1)
                .prepareFill(order, 10, 20)
                .type(EventType.BUSTED)
                .tradingDay(FIRST_DAY));
    }

    private List<Integer> listConnectedSessionIds() {
        return fixture.output.referenceData.sessions().stream()
                .map(Topology.Session::sessionId)
                .toList();
    }
}
