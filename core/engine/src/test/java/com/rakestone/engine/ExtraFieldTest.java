package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.ExtraFields;
import com.rakestone.protocol.InvalidOrders;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.VenueFeatures;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.VenueFeaturesEntryEncoder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ExtraFieldTest {
    private static final ExtraFields LONGEST =
            new ExtraFields().addField(453, "1").addField(448, "ANA").addField(9001, "u".repeat(243));

    private final EngineFixture fixture = new EngineFixture();
    private final SequencedLink link = new SequencedLink(fixture);

    @BeforeEach
    void permitTags() {
        link.logOn();
        fixture.applyEntry(new VenueFeatures(0, List.of(453, 448, 9001), 2)
                .encodeFields(new VenueFeaturesEntryEncoder().wrap(fixture.body, 0))
                .sessionId(1));
    }

    @Test
    void orderAndReplaceHaveTheFieldsButNoCancelOrLaterOrder() {
        submitOrder(buy(1, 10, 20), LONGEST);
        fixture.replaceOrder(buy(2, 5, 20), 1);
        assertThat(link.takeOutput())
                .extracting(OutboundMessage::findExtraFields)
                .containsExactly(LONGEST, LONGEST);
        link.receive(InboundType.ACCEPTED, 1);
        link.receive(InboundType.REPLACED, 2);

        fixture.cancelOrder(3, 2);
        assertThat(link.takeOutput()).singleElement().matches(cancel -> cancel.findExtraFields() == null);
        link.receive(InboundType.CANCELED, 2);

        submitOrder(buy(4, 10, 20), new ExtraFields());
        assertThat(link.takeOutput()).singleElement().matches(order -> order.findExtraFields() == null);
        assertThat(fixture.getState().orders.extraFields.size()).isZero();
    }

    @Test
    void tagThatTheOperatorHasNotPermittedIsDenied() {
        assertThat(submitOrder(
                                buy(1, 10, 20),
                                new ExtraFields().addField(9001, "a").addField(38, "1000"))
                        .describeCause())
                .isEqualTo("tag 38 is not in the venue's extra_tags");
        assertThat(submitOrder(buy(2, 10, 20), new ExtraFields().addField(453, "x")).usedAmount)
                .isEqualTo(InvalidOrders.INVALID_EXTRA_FIELDS);
        assertThat(link.takeOutput()).isEmpty();
    }

    @Test
    void capacityBoundsOnlyTheOrdersWithFields() {
        submitOrder(buy(1, 10, 20), LONGEST);
        submitOrder(buy(2, 10, 20), LONGEST);
        assertThat(submitOrder(buy(3, 10, 20), LONGEST).reason).isEqualTo(Reason.CAPACITY);
        assertThat(fixture.submitOrder(buy(4, 10, 20)).type).isEqualTo(EventType.ACKED);

        link.receive(InboundType.REJECTED, 1);
        assertThat(submitOrder(buy(5, 10, 20), LONGEST).type).isEqualTo(EventType.ACKED);
    }

    @Test
    void orderBehindACancelAllKeepsItsFieldsThroughASnapshot() throws IOException {
        LongStream.rangeClosed(1, 10_000)
                .forEach(id -> fixture.submitOrder(buy(id, 1, 20).withVenue(2)));
        fixture.cancelAll(1, 10_001);
        assertThat(fixture.applyFrame(encodeOrder(sell(10_002, 1, 20), LONGEST)))
                .isEmpty();

        Engine restored = new Engine(Capacities.MINIMAL, fixture.history.copy(), new RecordingOutput());
        restored.loadSnapshot(new ByteArrayInputStream(Snapshots.takeSnapshot(fixture.engine)));
        assertThat(restored.getDigest()).isEqualTo(fixture.engine.getDigest());

        fixture.finishPendingWork();
        assertThat(link.takeOutput())
                .extracting(OutboundMessage::findExtraFields)
                .containsExactly(LONGEST);
    }

    private Event submitOrder(TestOrder order, ExtraFields fields) {
        return fixture.applyFrame(encodeOrder(order, fields)).get(0);
    }

    private byte[] encodeOrder(TestOrder order, ExtraFields fields) {
        return EngineFixture.encodeOrder(fixture.prepareOrder(order), OrderInstructions.NONE.withExtraFields(fields));
    }
}
