package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderInstructions.Field;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class OrderTermsScenarioTest extends ClusterScenario {
    private static final OrderInstructions TAGS =
            OrderInstructions.NONE.withText(Field.TRADER_TAG, "ana").withText(Field.ALGORITHM_TAG, "VWAP");

    @AfterEach
    void checkHistory() {
        invariants.settleAndCheck();
    }

    @Test
    void nextPrimaryComparesInstructionsInRetries() {
        startCluster();
        TraceRow order = sendTaggedOrder();
        awaitEvent(order, EventType.ACKED);
        primary.kill();
        awaitTakeover();
        awaitEvent(order, EventType.ACCEPTED);
        assertThat(venue.listRows(LedgerRowType.NEW))
                .map(LedgerRow::getInstructions)
                .containsExactly(TAGS);

        assertThat(retryOrder(order, TAGS)).isEqualTo(EventType.ACKED);
        assertThat(retryOrder(order, TAGS.withText(Field.USER_TAG, "x"))).isEqualTo(EventType.ID_CONFLICT);
        assertThat(retryOrder(order, OrderInstructions.NONE)).isEqualTo(EventType.ID_CONFLICT);
    }

    private EventType retryOrder(TraceRow order, OrderInstructions instructions) {
        int eventCount = listEvents(order).size();
        TraceRow retry = new TraceRow().copyFrom(order);
        retry.instructions = instructions;
        strategy.sendRequest(retry);
        cluster.runUntil(() -> listEvents(order).size() > eventCount);
        return listEvents(order).get(eventCount).type;
    }

    private TraceRow sendTaggedOrder() {
        TraceRow order = createRequest(Action.NEW, venue.getName());
        order.account = "ACCOUNT1";
        order.symbol = ClusterOptions.SYMBOLS.get(0).symbol();
        order.side = Side.BUY;
        order.quantity = QUANTITY;
        order.price = RESTING_PRICE;
        order.timeInForce = TimeInForce.DAY;
        order.instructions = TAGS;
        strategy.sendRequest(order);
        return order;
    }
}
