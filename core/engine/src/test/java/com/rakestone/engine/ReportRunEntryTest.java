package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertEvents;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.UnsupportedJournalException;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.ReportRunWriter;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.ReportRunEntryEncoder;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReportRunEntryTest {
    private final EngineFixture fixture = new EngineFixture();
    private final TestOrder first = buy(1, 10, 20);
    private final TestOrder second = buy(2, 10, 20);
    private long lastSequence;

    @BeforeEach
    void submitOrders() {
        fixture.submitOrder(first);
        fixture.submitOrder(second);
    }

    @Test
    void overlappingRunsBookEachReportOnce() {
        VenueReport accepted = createReport(first, EventType.ACCEPTED, 1);
        VenueReport fill = createFill(first);
        VenueReport rejected = createReport(second, EventType.REJECTED, 2);

        assertEvents(fixture.applyFrame(encodeRun(true, accepted, fill)), "ACCEPTED 1", "FILLED 1");
        assertEvents(fixture.applyFrame(encodeRun(true, fill, rejected)), "REJECTED 2");
        assertThat(fixture.getExposure().filledNotional()).isEqualTo(80);
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }

    @Test
    void unorderedAnswersAreMatchedByOrderId() {
        fixture.cancelOrder(3, 2);

        List<Event> events = fixture.applyFrame(encodeRun(
                false,
                createReport(second, EventType.ACCEPTED, 0),
                createReport(second, EventType.ACCEPTED, 0),
                createReport(second, EventType.CANCELED, 0),
                createReport(first, EventType.ACCEPTED, 0)));

        assertThat(events)
                .extracting(event -> event.type + " " + event.clientOrderId)
                .containsExactly("ACCEPTED 2", "CANCELED 2", "ACCEPTED 1");
        assertThat(fixture.getVenue(1).listRequests()).isEmpty();
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }

    @Test
    void unorderedAnswerIsABreakIfTheVenuePromisesOrder() {
        fixture.applyFrame(encodeRun(true, createReport(second, EventType.ACCEPTED, 2)));

        assertThat(fixture.getActiveAlarms()).contains(Alarm.Kind.VENUE_BREAK);
    }

    @Test
    void fillWithAnUnassignedSymbolIdIsABreak() {
        VenueReport fill = createFill(first);
        fill.symbolId = 1_000_000;

        fixture.applyFrame(encodeRun(true, fill));

        assertThat(fixture.getExposure().filledNotional()).isZero();
        assertThat(fixture.getActiveAlarms()).contains(Alarm.Kind.VENUE_BREAK);
    }

    @Test
    void truncatedRunHaltsTheReplica() {
        byte[] complete = encodeRun(true, createFill(first));
        byte[] truncated = Arrays.copyOf(complete, complete.length - 1);
        Frame.putHeader(truncated, 0, ReportRunEntryEncoder.TEMPLATE_ID, truncated.length - Frame.HEADER_LENGTH);

        assertThatThrownBy(() -> fixture.applyFrame(truncated)).isInstanceOf(UnsupportedJournalException.class);
    }

    private VenueReport createReport(TestOrder order, EventType type, long requestNumber) {
        VenueReport report = new VenueReport();
        report.sequence = ++lastSequence;
        report.tradingDay = fixture.engine.getTradingDay();
        report.strategyId = order.strategyId();
        report.orderId = order.id();
        report.typeCode = type.value();
        report.requestNumber = requestNumber;
        return report;
    }

    private VenueReport createFill(TestOrder order) {
        VenueReport report = createReport(order, EventType.FILLED, 0);
        report.isExecution = true;
        report.clientOrderId = order.id();
        report.accountId = fixture.output.referenceData.accounts().findId(order.account());
        report.symbolId = fixture.output.referenceData.symbols().findId(order.symbol());
        report.sideCode = order.side().value();
        report.quantity = 4;
        report.price = 20;
        return report;
    }

    private static byte[] encodeRun(boolean hasOrderedAnswers, VenueReport... reports) {
        ReportRunWriter run = new ReportRunWriter(1, hasOrderedAnswers);
        assertThat(reports).allMatch(run::tryAppendReport);
        byte[] frame = new byte[Frame.HEADER_LENGTH + run.getLength()];
        int bodyOffset = Frame.putHeader(frame, 0, ReportRunEntryEncoder.TEMPLATE_ID, run.getLength());
        System.arraycopy(run.getBytes(), 0, frame, bodyOffset, run.getLength());
        return frame;
    }
}
