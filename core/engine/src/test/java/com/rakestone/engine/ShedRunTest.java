package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.EventAssertions.assertDenied;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.state.ShedRangeTable;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.SendWindowDecoder;
import com.rakestone.protocol.sbe.ShedRunEntryEncoder;
import java.util.stream.LongStream;
import org.agrona.ExpandableArrayBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Order 1 is working, and the client has shed the IDs 2 to 5. */
class ShedRunTest {
    private final EngineFixture fixture = new EngineFixture();

    @BeforeEach
    void shedIds() {
        fixture.openOrder(buy(1, 10, 20));
        shedRun(2, 5);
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

    @Test
    void cancelsOfAWorkingOrderAreRefusedUnderAShedId() {
        assertThat(fixture.cancelOrder(2, 1).type).isEqualTo(EventType.ID_CONFLICT);
        assertThat(fixture.cancelAll(1, 3).type).isEqualTo(EventType.ID_CONFLICT);

        assertAcked(fixture.cancelOrder(6, 1));
    }

    @Test
    void unusedIdsBetweenTheRangesOfTwoInstancesTrade() {
        shedRun(10, 12);
        shedRun(10, 15);

        assertAcked(fixture.submitOrder(buy(6, 10, 20)));
        assertAcked(fixture.cancelOrder(9, 1));
        for (long shedId : new long[] {2, 4, 10, 14}) {
            assertDenied(fixture.submitOrder(buy(shedId, 10, 20)), Reason.ORDER_TOO_OLD);
        }
    }

    @Test
    void rangeBeyondTheLimitIsMergedWithTheNewestOne() {
        long lastFirstId = 10L * ShedRangeTable.MAX_RANGES_PER_STRATEGY;
        for (long firstId = 10; firstId <= lastFirstId; firstId += 10) {
            shedRun(firstId, firstId + 1);
        }

        assertAcked(fixture.submitOrder(buy(lastFirstId - 15, 10, 20)));
        assertDenied(fixture.submitOrder(buy(lastFirstId - 5, 10, 20)), Reason.ORDER_TOO_OLD);
        assertDenied(fixture.submitOrder(buy(lastFirstId, 10, 20)), Reason.ORDER_TOO_OLD);
    }

    @Test
    @ExpectedToFail(value = "a shed ID has no fingerprint", withExceptions = AssertionError.class)
    void otherOrderUnderAShedIdIsAConflict() {
        fixture.submitOrder(buy(2, 10, 20));

        assertThat(fixture.submitOrder(buy(2, 11, 20)).type).isEqualTo(EventType.ID_CONFLICT);
    }

    @Test
    void logonAfterTheLastRangeMayNotShed() {
        long lastFirstId = 10L * ShedRangeTable.MAX_RANGES_PER_STRATEGY;
        LongStream.range(1, lastFirstId / 10 - 1).forEach(index -> shedRun(10 * index, 10 * index + 1));
        fixture.applyEntry(fixture.prepareLogon(1));
        assertThat(fixture.output.noticeTypes).doesNotContain(SendWindowDecoder.TEMPLATE_ID);

        shedRun(lastFirstId, lastFirstId + 1);
        fixture.applyEntry(fixture.prepareLogon(1));

        assertThat(fixture.output.noticeTypes).contains(SendWindowDecoder.TEMPLATE_ID);
        assertAcked(fixture.submitOrder(buy(lastFirstId - 5, 10, 20)));
    }

    private void shedRun(long firstId, long lastId) {
        fixture.applyRequest(new ShedRunEntryEncoder()
                .wrap(new ExpandableArrayBuffer(), 0)
                .clientOrderId(lastId)
                .strategyId(1)
                .logonNumber(fixture.getLogonNumber(1))
                .firstClientOrderId(firstId)
                .endsWithOrder((short) 1));
    }
}
