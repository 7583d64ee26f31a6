package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.table.SlotTable;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImpliedRequestTest {
    private static final int QUANTITY = 10;

    private final EngineFixture fixture = new EngineFixture();
    private final SequencedLink link = new SequencedLink(fixture);

    @Test
    void plainRequestsAreNeverStored() {
        link.logOn();
        submitOrder(1);
        assertThat(countStoredRows()).isZero();
        receiveAnswer(InboundType.ACCEPTED, 1, 1, 0);
        fixture.replaceOrder(TestOrder.buy(2, QUANTITY, 21), 1);
        assertThat(countStoredRows()).isZero();
        receiveAnswer(InboundType.REPLACED, 2, 2, 1);
        fixture.cancelOrder(3, 1);
        assertThat(countStoredRows()).isZero();
        assertThat(link.takeMessages()).singleElement().asString().endsWith("CANCEL 3 of 2");
    }

    /** The check of such an answer searches for the order's other requests, which stores the replace. */
    @Test
    void answerToAReplaceWithAWaitingCancelLeavesNoRow() {
        link.maxRequestsPerSecond = 4;
        link.logOn();
        int orderCount = 40;
        for (int id = 1; id <= orderCount; id++) {
            submitOrder(id);
            receiveAnswer(InboundType.ACCEPTED, id, id, 0);
        }
        fixture.replaceOrder(TestOrder.buy(100, QUANTITY, 21), 1);
        // These cancels fill the throttle's window, so the last one gets no slot.
        for (int id = orderCount; id >= 1; id--) {
            fixture.cancelOrder(200 - id, id);
        }
        assertThat(receiveAnswer(InboundType.REPLACED, 100, 100, 1))
                .extracting(event -> event.type)
                .containsExactly(EventType.REPLACED);
        assertThat(countStoredRows()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 40, 700})
    void answersInReverseOrderFindTheirRequests(int orderCount) {
        link.logOn();
        for (int id = 1; id <= orderCount; id++) {
            submitOrder(id);
        }
        for (int id = orderCount; id >= 1; id--) {
            assertThat(receiveAnswer(InboundType.ACCEPTED, id, id, 0))
                    .extracting(event -> event.clientOrderId)
                    .containsExactly((long) id);
        }
        assertThat(fixture.engine.getVenueQueue(1).getUnansweredCount()).isZero();
        assertThat(countStoredRows()).isZero();
    }

    @Test
    void slotKeepsItsTimeWhenItsRangeEnds() {
        link.logOn();
        List<Long> expectedTimesNs = new ArrayList<>();
        for (int id = 1; id <= 5; id++) {
            submitOrder(id);
            expectedTimesNs.add(fixture.wallClockNs);
            fixture.advanceTime(TimeUnit.MILLISECONDS.toNanos(300));
        }
        assertThat(link.takeOutput())
                .extracting(OutboundMessage::getOriginalSendingTimeNs)
                .isEqualTo(expectedTimesNs);
    }

    private void submitOrder(long id) {
        assertThat(fixture.submitOrder(TestOrder.buy(id, QUANTITY, 20)).type).isEqualTo(EventType.ACKED);
    }

    private List<Event> receiveAnswer(InboundType type, long clientOrderId, long requestId, long originalId) {
        link.takeOutput();
        return link.receive(type, clientOrderId, message -> {
            message.hasOrderState = true;
            message.requestId.setId(message.tradingDay, 1, requestId);
            if (originalId != 0) {
                message.originalId.setId(message.tradingDay, 1, originalId);
            }
            message.cumulativeQuantity = 0;
            message.leavesQuantity = QUANTITY;
        });
    }

    private int countStoredRows() {
        return ((SlotTable) fixture.getTable("slotted_requests")).size()
                + ((SlotTable) fixture.getTable("latest_replaces")).size();
    }
}
