package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.SessionControlType;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The venue's OrderID in cancels and replaces. */
class VenueOrderIdTest {
    private static final String LONGEST_ID = "0123456789abcdef".repeat(4);

    private final EngineFixture fixture = new EngineFixture();
    private final SequencedLink link = new SequencedLink(fixture);

    @BeforeEach
    void sendOrder() {
        link.sendsOrderIds = true;
        link.logOn();
        fixture.submitOrder(buy(1, 10, 20));
        link.takeMessages();
    }

    @Test
    void cancelAfterATakeoverHasTheIdOfTheLatestVersion() {
        receiveReport(InboundType.ACCEPTED, 1, "FIRST");
        fixture.replaceOrder(buy(2, 9, 20), 1);
        assertThat(takeIds()).containsExactly("REPLACE FIRST");
        receiveReport(InboundType.REPLACED, 2, LONGEST_ID);
        receiveReport(InboundType.ACCEPTED, 1, "FIRST");

        fixture.failOver();
        link.logOn();
        fixture.cancelOrder(3, 2);

        assertThat(takeIds()).containsExactly("CANCEL " + LONGEST_ID);
    }

    @Test
    void cancelWaitsForTheAcceptance() {
        fixture.cancelOrder(2, 1);
        assertThat(takeIds()).isEmpty();

        receiveReport(InboundType.ACCEPTED, 1, "A1");

        assertThat(takeIds()).containsExactly("CANCEL A1");
    }

    @Test
    void cancelOfAnUnansweredOrderWaitsOnlyForAHeartbeat() {
        fixture.cancelOrder(2, 1);
        link.applyControl(SessionControlType.PROBE);

        link.confirmSlots();

        assertThat(takeIds()).containsExactly("CANCEL NONE");
    }

    @Test
    void gapFilledOrderDelaysLaterRequestsOnlyForARoundTrip() {
        fixture.submitOrder(buy(2, 10, 20), fixture.wallClockNs + 20_000_000);
        fixture.advanceTime(30_000_000);
        assertThat(link.takeMessages()).containsExactly("4 GAP_FILL", "5 TEST_REQUEST");
        fixture.submitOrder(buy(3, 10, 20));

        link.confirmSlots();

        assertThat(link.takeMessages()).containsExactly("6 CANCEL 0 of 2", "7 NEW_ORDER 3");
    }

    @Test
    void detachedOrderKeepsItsId() {
        receiveReport(InboundType.ACCEPTED, 1, "A1");
        fixture.failOver();
        fixture.applyCommand(new Command.CloseDay());
        fixture.applyCommand(new Command.DetachSessions(1));

        link.logOn();
        link.fireTimer(200);

        assertThat(takeIds()).containsExactly("CANCEL A1");
    }

    @Test
    void idIsDeletedWithItsOrder() {
        receiveReport(InboundType.ACCEPTED, 1, "A1");
        assertThat(countStoredIds()).isEqualTo(1);

        receiveReport(InboundType.CANCELED, 1, "A1");

        assertThat(countStoredIds()).isZero();
    }

    @Test
    void otherSessionsStoreNoIdAndDelayNoCancel() {
        link.sendsOrderIds = false;
        link.logOn();
        receiveReport(InboundType.ACCEPTED, 1, "A1");
        fixture.submitOrder(buy(2, 10, 20));
        fixture.cancelOrder(3, 2);

        assertThat(countStoredIds()).isZero();
        assertThat(takeIds()).containsExactly("CANCEL NONE");
    }

    private int countStoredIds() {
        return ((KeyedTable) fixture.getTable("open_order_ids")).size();
    }

    private void receiveReport(InboundType type, long clientOrderId, String venueOrderId) {
        link.receive(type, clientOrderId, message -> message.venueOrderId = venueOrderId);
    }

    private List<String> takeIds() {
        return link.takeOutput().stream()
                .filter(message -> message.hasRequest() && message.getType() != OutboundMessage.Type.NEW_ORDER)
                .map(message -> message.getType() + " " + message.appendVenueOrderId(new StringBuilder()))
                .toList();
    }
}
