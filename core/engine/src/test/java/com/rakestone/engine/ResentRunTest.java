package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.AnswerRunWriter;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Side;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs of resent acceptances, which take the plain path until one can close the gap. */
class ResentRunTest {
    private static final int ORDER_COUNT = 6;
    private static final int QUANTITY = 10;

    /** The Logon reply and one Heartbeat precede the acceptance of order 1. */
    private static final int NUMBER_OFFSET = 2;

    private final EngineFixture fixture = new EngineFixture();
    private final SequencedLink link = new SequencedLink(fixture);

    /** The gap ends at the acceptance of order 5. */
    @BeforeEach
    void openGap() {
        link.logOn();
        for (int id = 1; id <= ORDER_COUNT; id++) {
            fixture.submitOrder(TestOrder.buy(id, QUANTITY, 20));
        }
        link.takeMessages();
        link.applyMessage(createAcceptance(5, false));
        assertThat(link.takeMessages()).containsExactly("9 RESEND_REQUEST 3");
    }

    @Test
    void gapClosesAtItsEndWithinARun() {
        assertThat(applyResentRun(1, 3))
                .extracting(event -> event.clientOrderId)
                .containsExactly(1L, 2L, 3L);
        assertThat(link.takeMessages()).isEmpty();

        assertThat(applyResentRun(4, 6))
                .extracting(event -> event.clientOrderId)
                .containsExactly(4L, 5L, 6L);
        assertThat(link.takeMessages()).containsExactly("10 TEST_REQUEST");
    }

    @Test
    void repeatedRecordsAreIgnoredWithoutABreak() {
        applyResentRun(1, 3);

        assertThat(applyResentRun(2, 4))
                .extracting(event -> event.clientOrderId)
                .containsExactly(4L);
        assertThat(fixture.engine.getSummary().alarms()).isEmpty();
    }

    private List<Event> applyResentRun(int firstOrderId, int lastOrderId) {
        AnswerRunWriter run = new AnswerRunWriter(link.sessionId);
        for (int id = firstOrderId; id <= lastOrderId; id++) {
            InboundMessage message = createAcceptance(id, true);
            assertThat(AnswerRunWriter.isEncodable(message) && run.tryAppendMessage(message))
                    .isTrue();
        }
        return fixture.applyFrame(SequencedLink.encodeRun(run));
    }

    private InboundMessage createAcceptance(int orderId, boolean isResent) {
        InboundMessage message = new InboundMessage().reset(InboundType.ACCEPTED, NUMBER_OFFSET + orderId, isResent);
        message.hasOrderState = true;
        message.tradingDay = link.tradingDay;
        message.strategyId = 1;
        message.clientOrderId = orderId;
        message.requestId.setId(link.tradingDay, 1, orderId);
        message.side = isResent ? Side.BUY : Side.NULL_VAL;
        message.cumulativeQuantity = 0;
        message.leavesQuantity = QUANTITY;
        return message;
    }
}
