package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.sbe.ColdStartEntryEncoder;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.SessionControlType;
import com.rakestone.protocol.sbe.SessionDownEntryEncoder;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A throttled session with a spare. Each test starts with order 1 working. */
class SessionAvailabilityTest {
    private final EngineFixture fixture;
    private final SequencedLink main;
    private final SequencedLink spare;

    SessionAvailabilityTest() {
        fixture = new EngineFixture(StandbySessionTest.createTopology());
        main = new SequencedLink(fixture);
        spare = new SequencedLink(fixture, StandbySessionTest.STANDBY_ID);
    }

    @BeforeEach
    void placeOrder() {
        main.maxRequestsPerSecond = 100;
        spare.maxRequestsPerSecond = 100;
        main.logOn();
        spare.fireTimer(0);
        fixture.submitOrder(buy(1, 10, 20));
        main.receive(InboundType.ACCEPTED, 1);
        main.takeMessages();
    }

    @Test
    void ordersOfTheSpareAreThrottledByItsOwnQueue() {
        divertToSpare();

        IntStream.rangeClosed(2, 70).forEach(id -> fixture.submitOrder(buy(id, 1, 20)));

        assertThat(fixture.output.events.stream().anyMatch(event -> event.reason == Reason.VENUE_THROTTLE))
                .isEqualTo(true);
    }

    @Test
    void orderAfterAColdStartMovesToTheSpare() {
        fixture.startEpoch();
        fixture.applyEntry(new ColdStartEntryEncoder().wrap(fixture.body, 0));
        fixture.applyCommand(new Command.AcceptJournal());
        fixture.logOnStrategies();
        divertToSpare();

        fixture.submitOrder(buy(2, 10, 20));

        assertThat(spare.takeMessages()).hasSize(1);
    }

    @Test
    void eventsAlternateWhileTheSpareComesAndGoes() {
        divertToSpare();
        spare.applyControl(SessionControlType.DISCONNECT);
        spare.logOn();
        main.logOn();

        assertThat(listSessionEvents()).isEqualTo("DOWN UP DOWN UP");
    }

    @Test
    void breakIsAnnouncedOnceNoOtherMemberTakesOrders() {
        divertToSpare();
        main.connect();
        main.receive(InboundType.LOGON, 0);

        main.receive(InboundType.UNEXPECTED, 0);
        assertThat(listSessionEvents()).isEqualTo("DOWN UP");

        spare.applyControl(SessionControlType.DISCONNECT);
        assertThat(listSessionEvents()).isEqualTo("DOWN UP DOWN");
    }

    @Test
    void outageThatOutlastsADayIsAnnouncedAgain() {
        markMainSessionDown();
        fixture.applyCommand(new Command.CloseDay());
        IntStream.rangeClosed(2, 4).forEach(venueId -> fixture.getVenue(venueId).confirmRequests());
        fixture.applyCommand(new Command.DetachSessions(1));

        fixture.applyCommand(new Command.OpenDay(EngineFixture.FIRST_DAY + 1));

        assertThat(listSessionEvents()).isEqualTo("DOWN DOWN");
    }

    @Test
    void haltRejectsAnUnwrittenReplaceAndKeepsItsOrder() {
        fixture.replaceOrder(buy(2, 20, 20), 1);
        fixture.applyCommand(new Command.Halt(HaltTarget.FIRM));

        List<String> messages = main.takeMessages();

        assertThat(messages).isEqualTo(List.of("4 GAP_FILL"));
        assertThat(fixture.getExposure().workingNotional()).isEqualTo(200);
        assertThat(fixture.output.events)
                .filteredOn(event -> event.type == EventType.REPLACE_REJECTED && event.reason == Reason.HALTED)
                .hasSize(1);
    }

    @Test
    void haltKeepsTheExposureOfAReplaceThatMayHaveBeenWritten() {
        fixture.replaceOrder(buy(2, 20, 20), 1);
        main.takeMessages();
        fixture.applyCommand(new Command.Halt(HaltTarget.FIRM));

        main.receive(InboundType.RESEND_REQUEST, 4);

        assertThat(main.takeMessages()).contains("4 GAP_FILL").anyMatch(message -> message.endsWith("CANCEL 0 of 1"));
        assertThat(fixture.getExposure().workingNotional()).isEqualTo(400);
    }

    @Test
    void windowOfGapFillsIsConfirmedWithoutATimer() {
        main.maxRequestsPerSecond = 400;
        main.fireTimer(0);
        IntStream.rangeClosed(2, 140).forEach(id -> fixture.submitOrder(buy(id, 1, 20)));
        // Fills the window of slots, as a long recovery does.
        fixture.getState().backlog.numberAllRequests(main.sessionId);
        main.fireTimer(0);
        fixture.applyCommand(new Command.Halt(HaltTarget.FIRM));

        assertThat(main.takeMessages())
                .filteredOn(message -> message.endsWith("TEST_REQUEST"))
                .hasSize(1);
    }

    private void divertToSpare() {
        markMainSessionDown();
        spare.fireTimer(200);
        spare.logOn();
    }

    private void markMainSessionDown() {
        main.applyControl(SessionControlType.DISCONNECT);
        fixture.applyEntry(new SessionDownEntryEncoder().wrap(fixture.body, 0).sessionId(main.sessionId));
    }

    /** Both strategies get each event, so every second one is listed. */
    private String listSessionEvents() {
        List<String> names = fixture.output.events.stream()
                .filter(event -> event.type == EventType.SESSION_DOWN || event.type == EventType.SESSION_UP)
                .map(event -> event.type.name().replace("SESSION_", ""))
                .toList();
        return String.join(
                " ",
                IntStream.range(0, names.size() / 2)
                        .mapToObj(index -> names.get(2 * index))
                        .toList());
    }
}
