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
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.sbe.EventType;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a group does with an account or a session that has left it. MAIN has bought 10 XYZ in session 1. */
class TopologyRemovalTest {
    private static final int SECOND_DAY = FIRST_DAY + 1;
    private static final Topology BASE = EngineFixture.createTopology(Capacities.DEFAULTS);

    private final TestOrder order = buy(1, 10, 20);
    private EngineFixture fixture;

    @Test
    void limitChangeNeedsARoute() {
        fillAndCloseDay();
        fixture.applyCommand(new Command.BeginAccountImport("NEW"));

        CommandResult result = fixture.sendCommand(
                new Command.SetLimits(LimitValues.ofAccount(EngineFixture.createUnboundedLimits("NEW"))));

        assertThat(result.status()).isEqualTo(CommandResult.Status.REFUSED);
    }

    @Test
    void filledNotionalOfFormerAccountExceedsNoLimit() {
        fillAndCloseDay();
        removeRoutes(route -> route.account().equals("MAIN"), 0);

        fixture.applyCommand(
                new Command.LoadClosingPositions(List.of(new OpeningPosition("MAIN", "XYZ", 0)), FIRST_DAY));
        fixture.applyCommand(new Command.ApplyLimits(new LimitTable(List.of(), List.of()), false));

        assertThat(fixture.getActiveAlarms().contains(Alarm.Kind.OVER_LIMIT)).isFalse();
    }

    @Test
    void bustOfFormerAccountNamesTheCorrectingCommand() {
        fillAndCloseDay();
        removeRoutes(route -> route.account().equals("MAIN"), 0);

        fixture.getVenue(1).bustFill(order, 10, 20);

        assertThat(fixture.engine.getSummary().alarms())
                .singleElement()
                .extracting(Alarm::detail)
                .asString()
                .endsWith("a change of -10; 'config apply' books it");
    }

    @Test
    void executionOfPreviousDayHasTheNegatedId() {
        fillAndCloseDay();
        fixture.applyCommand(new Command.OpenDay(SECOND_DAY));

        assertThat(bustFill()).extracting(event -> event.clientOrderId).containsExactly(-1L);
    }

    @Test
    void removedSessionBooksBustOnTheNextDay() {
        removeSessionAndOpenDay();

        bustFill();

        assertThat(fixture.engine.getSummary().counters().bustCount()).isEqualTo(1);
    }

    @Test
    void retiredSessionGetsNoRequestAndBooksABustOnALaterDay() {
        removeSessionAndOpenDay();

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
    void retiredSessionThatIsDownOutlastsClearedAlarmsAndEndsWithADetach() {
        removeSessionAndOpenDay();
        fixture.getVenue(1).markDown();

        fixture.applyCommand(new Command.ClearBreaks());
        assertThat(listConnectedSessionIds()).containsExactly(1, 2, 3, 4);
        assertThat(bustFill()).hasSize(1);

        fixture.applyCommand(new Command.DetachSessions(1));
        assertThat(fixture.getActiveAlarms()).doesNotContain(Alarm.Kind.SESSION_DOWN);
        assertThat(listConnectedSessionIds()).containsExactly(2, 3, 4);
    }

    private void fillAndCloseDay() {
        fixture = new EngineFixture(BASE);
        fixture.getVenue(1).fillOrder(fixture.openOrder(order), 10, 20);
        fixture.applyCommand(new Command.CloseDay());
        confirmRequests();
    }

    private void removeSessionAndOpenDay() {
        fillAndCloseDay();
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
