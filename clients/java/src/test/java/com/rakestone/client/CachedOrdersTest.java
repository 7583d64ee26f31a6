package com.rakestone.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.OrderState;
import com.rakestone.protocol.OrderState.Status;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CachedOrdersTest {
    private final CachedOrders orders = new CachedOrders();
    private long lastSequence;

    @BeforeEach
    void openFirstOrder() {
        addOrder(1);
        applyEvent(EventType.ACKED, 1, 0);
    }

    @Test
    void longReplaceChainKeepsABoundedIndexAndItsFirstId() {
        long lastId = 3L * CachedOrders.RETAINED_ID_COUNT;
        for (long id = 2; id <= lastId; id++) {
            orders.addAmendment(id, id - 1, 20);
            applyEvent(EventType.ACKED, id, 0);
            applyEvent(EventType.REPLACED, id, 20);
        }

        assertThat(orders.getIndexSize()).isLessThanOrEqualTo(CachedOrders.RETAINED_ID_COUNT + 2);
        assertThat(orders.findOrder(1).clientOrderId()).isEqualTo(lastId);
        assertThat(orders.findOrder(1).pendingRequestCount()).isZero();
    }

    /** An observer does not know the quantity of a pending replace. */
    @Test
    void replaceThatIsConfirmedAfterItsFillReopensTheOrder() {
        orders.addAmendment(2, 1, 0);
        applyEvent(EventType.ACKED, 2, 0);

        assertThat(applyEvent(EventType.FILLED, 2, 12).status()).isEqualTo(Status.FILLED);
        assertThat(applyEvent(EventType.REPLACED, 2, 20).getRemainingQuantity()).isEqualTo(8);
        assertThat(orders.streamOpenOrders()).hasSize(1);
    }

    @Test
    void bustReopensNoQuantity() {
        applyEvent(EventType.FILLED, 1, 4);

        assertThat(applyEvent(EventType.BUSTED, 1, 4).getRemainingQuantity()).isEqualTo(6);
    }

    @ParameterizedTest
    @EnumSource(names = {"ACKED", "DENIED", "ID_CONFLICT"})
    void answerToAUsedIdOpensNoOrderAndEndsNone(EventType answerType) {
        for (long id : new long[] {1, 7}) {
            addOrder(id);
            orders.applyEvent(new Event().reset(answerType, id));
        }

        assertThat(orders.streamOpenOrders()).extracting(OrderState::orderId).containsExactly(1L);
    }

    @Test
    void discardedRequestsAreReverted() {
        OrderState expected = orders.findOrder(1);
        addOrder(2);
        orders.addAmendment(3, 1, 0);

        orders.discardRequest(2);
        orders.discardRequest(3);

        assertThat(orders.streamOpenOrders()).containsExactly(expected);
    }

    @ParameterizedTest
    @EnumSource(names = {"CORRECTION", "PREVIOUS_DAY"})
    void fillWithANegatedIdChangesNoOrderAndOnlyACorrectionHasOne(Reason reason) {
        OrderState expected = applyEvent(EventType.FILLED, 1, 4);
        Event fill = new Event().reset(EventType.FILLED, -1);
        fill.sequence = ++lastSequence;
        fill.quantity = 4;
        fill.reason = reason;

        assertThat(orders.applyEvent(fill)).isEqualTo(reason == Reason.CORRECTION ? expected : null);
        assertThat(orders.findOrder(1)).isEqualTo(expected);
    }

    private void addOrder(long clientOrderId) {
        orders.addOrder(
                new NewOrder().setClientOrderId(clientOrderId).setQuantity(10).toPendingState());
    }

    private OrderState applyEvent(EventType type, long clientOrderId, long quantity) {
        Event event = new Event().reset(type, clientOrderId);
        event.sequence = ++lastSequence;
        event.quantity = quantity;
        event.orderId = 1;
        return orders.applyEvent(event);
    }
}
