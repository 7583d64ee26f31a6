package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.FillAttributes;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.VenueDetails;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which events get a message's values. Each test starts with order 1, for 10 at 20, unanswered in slot 3. */
class VenueDetailsTest {
    private static final VenueDetails EXPECTED = new VenueDetails().setValues("O-7", "E-9", 123, "no locate");

    private final EngineFixture fixture = new EngineFixture();
    private final SequencedLink link = new SequencedLink(fixture);

    @BeforeEach
    void sendOrder() {
        link.logOn();
        fixture.submitOrder(buy(1, 10, 20));
    }

    @Test
    void everyAnswerHasTheDetailsOfItsMessage() {
        assertDetails(receiveMessage(InboundType.ACCEPTED, 1), EventType.ACCEPTED);
        assertThat(fixture.replaceOrder(buy(2, 8, 20), 1).venueDetails).isNull();
        assertDetails(receiveMessage(InboundType.REPLACED, 2), EventType.REPLACED);
        fixture.replaceOrder(buy(3, 7, 20), 2);
        assertDetails(receiveMessage(InboundType.REPLACE_REJECTED, 3), EventType.REPLACE_REJECTED);
        assertDetails(receiveMessage(InboundType.RESTATED, 2), EventType.REPLACED);
        fixture.cancelOrder(4, 2);
        assertDetails(receiveMessage(InboundType.CANCEL_REJECTED, 2), EventType.CANCEL_REJECTED);
        assertDetails(receiveMessage(InboundType.CANCELED, 2), EventType.CANCELED);
    }

    @Test
    void sessionRejectHasItsDetails() {
        assertDetails(receiveMessage(InboundType.MESSAGE_REJECT, 3), EventType.REJECTED);
    }

    @Test
    void bothEventsOfOneMessageHaveItsDetails() {
        assertDetails(receiveMessage(InboundType.FILLED, 1), EventType.ACCEPTED, EventType.FILLED);

        List<Event> events = receiveMessage(InboundType.CORRECTED, 1, message -> {
            message.referencedExecutionId = message.executionId;
            message.executionId++;
        });

        assertDetails(events, EventType.BUSTED, EventType.FILLED);
    }

    @Test
    void longValuesAreTruncatedAndOnlyPrintableAsciiIsKept() {
        List<Event> events = receiveMessage(InboundType.REJECTED, 1, message -> {
            message.venueOrderId = "o".repeat(65);
            message.venueExecutionId = "e".repeat(65);
            message.text = "\né" + "t".repeat(199);
        });

        assertThat(events)
                .extracting(event -> event.venueDetails)
                .containsExactly(
                        new VenueDetails().setValues("o".repeat(64), "e".repeat(64), 123, "??" + "t".repeat(198)));
    }

    @Test
    void fillAttributesDisplaceTheEndOfALongText() {
        link.receive(InboundType.ACCEPTED, 1);
        VenueDetails details = receiveMessage(InboundType.FILLED, 1, message -> {
                    message.text = "\u001f" + "t".repeat(199);
                    message.hasFillAttributes = true;
                    message.fillAttributes.append("1|XNAS|-0.2|3|");
                })
                .get(0)
                .venueDetails;

        assertThat(details.getFillAttributes()).isEqualTo(new FillAttributes("1", "XNAS", "-0.2", "3", ""));
        assertThat(details.getText()).isEqualTo("?" + "t".repeat(184));
        assertThat(details.withoutFillAttributes())
                .isEqualTo(new VenueDetails().setValues("O-7", "E-9", 123, details.getText()));
        assertDetails(receiveMessage(InboundType.FILLED, 1, message -> message.executionId++), EventType.FILLED);
    }

    @Test
    void detailsOfAnUnbookedFillReachNoLaterEvent() {
        link.receive(InboundType.ACCEPTED, 1);
        TestOrder simulatedOrder = fixture.openOrder(buy(2, 10, 20).withVenue(2));
        receiveMessage(InboundType.FILLED, 1, message -> message.quantity = 0);

        fixture.getVenue(2).fillOrder(simulatedOrder, 1, 20);

        assertThat(fixture.output.events)
                .filteredOn(event -> event.type == EventType.FILLED)
                .hasSize(1)
                .allMatch(event -> event.venueDetails == null);
    }

    private List<Event> receiveMessage(InboundType type, long argument) {
        return receiveMessage(type, argument, message -> {});
    }

    private List<Event> receiveMessage(InboundType type, long argument, Consumer<InboundMessage> modifier) {
        return link.receive(type, argument, message -> {
            message.venueOrderId = EXPECTED.getOrderId();
            message.venueExecutionId = EXPECTED.getExecutionId();
            message.transactTimeNs = EXPECTED.getTransactTimeNs();
            message.text = EXPECTED.getText();
            message.executionId = 9;
            message.quantity = 4;
            message.price = 20;
            modifier.accept(message);
        });
    }

    private static void assertDetails(List<Event> events, EventType... expectedTypes) {
        assertThat(events).extracting(event -> event.type).containsExactly(expectedTypes);
        assertThat(events).extracting(event -> event.venueDetails).containsOnly(EXPECTED);
    }
}
