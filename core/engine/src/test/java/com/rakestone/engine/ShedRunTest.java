package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.EventAssertions.assertDenied;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.ShedRunEntryEncoder;
import org.agrona.ExpandableArrayBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Order 1 is working, and the client has shed the IDs 2 to 5. */
class ShedRunTest {
    private final EngineFixture fixture = new EngineFixture();

    @BeforeEach
    void shedIds() {
        fixture.openOrder(buy(1, 10, 20));
        fixture.applyRequest(new ShedRunEntryEncoder()
                .wrap(new ExpandableArrayBuffer(), 0)
                .clientOrderId(5)
                .strategyId(1)
                .logonNumber(fixture.getLogonNumber(1))
                .firstClientOrderId(2)
                .endsWithOrder((short) 1));
    }

    @Test
    void retriesAreDeniedAndTheNextIdTrades() {
        assertDenied(fixture.submitOrder(buy(2, 10, 20)), Reason.ORDER_TOO_OLD);
        assertDenied(fixture.replaceOrder(buy(3, 20, 20), 2), Reason.UNKNOWN_ORDER);
        assertDenied(fixture.cancelOrder(4, 2), Reason.UNKNOWN_ORDER);
        assertAcked(fixture.submitOrder(buy(6, 10, 20)));
    }

    @Test
    void replaceOfAWorkingOrderCannotTradeUnderAShedId() {
        assertThat(fixture.replaceOrder(buy(2, 20, 20), 1).type).isEqualTo(EventType.ID_CONFLICT);
        assertDenied(fixture.replaceOrder(buy(3, 30, 20), 2), Reason.UNKNOWN_ORDER);
        assertThat(fixture.getExposure().workingNotional()).isEqualTo(200);
    }
}
