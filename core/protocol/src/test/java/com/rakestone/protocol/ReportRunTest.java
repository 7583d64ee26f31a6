package com.rakestone.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.ReportRunEntryEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ReportRunTest {
    private final ReportRunWriter writer = new ReportRunWriter(7, true);
    private final ReportRunReader reader = new ReportRunReader();
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void randomReportsAreReadAsWritten() {
        List<String> expected = new ArrayList<>();
        List<String> actual = new ArrayList<>();
        for (int sequence = 1; sequence <= 20_000; sequence++) {
            VenueReport report = createRandomReport(sequence);
            expected.add(report.tradingDay + " " + report.describeFields());
            while (!writer.tryAppendReport(report)) {
                actual.addAll(drainRun());
            }
        }
        actual.addAll(drainRun());

        assertThat(actual).isEqualTo(expected);
    }

    @Test
    void runHoldsAtMost64AnswersOfFiveBytes() {
        int count = 0;
        while (writer.tryAppendReport(createAnswer(count + 1))) {
            count++;
        }

        assertThat(count).isEqualTo(64);
        assertThat(writer.getLength()).isEqualTo(ReportRunEntryEncoder.BLOCK_LENGTH + 64 * 5);
    }

    @Test
    void orderReportWithAnExecutionTypeStaysInvalid() {
        VenueReport report = createAnswer(1);
        report.typeCode = EventType.FILLED.value();
        report.reasonCode = 200;
        writer.tryAppendReport(report);

        assertThat(drainRun()).singleElement().asString().contains("type=SBE_UNKNOWN", "reason=NONE");
    }

    @Test
    void everyTypeAndReasonFitsARecord() {
        for (short code = ReportRunFormat.TYPE_MASK; code < EventType.NULL_VAL.value(); code++) {
            assertThat(EventType.get(code)).isEqualTo(EventType.SBE_UNKNOWN);
        }
        for (short code = ReportRunFormat.DETAIL_MASK; code < Reason.NULL_VAL.value(); code++) {
            assertThat(Reason.get(code)).isEqualTo(Reason.SBE_UNKNOWN);
        }
    }

    @Test
    void randomBytesYieldABoundedNumberOfReports() {
        for (int trial = 0; trial < 5_000; trial++) {
            byte[] body = new byte[ReportRunEntryEncoder.BLOCK_LENGTH + random.nextInt(1_000)];
            random.nextBytes(body);

            assertThat(readReports(body)).hasSizeLessThanOrEqualTo(ReportRunFormat.MAX_REPORT_COUNT);
        }
    }

    private List<String> drainRun() {
        List<String> reports = readReports(Arrays.copyOf(writer.getBytes(), writer.getLength()));
        writer.clear();
        assertThat(reader.isAtEnd()).isTrue();
        assertThat(reader.report.sessionId).isEqualTo(7);
        return reports;
    }

    private List<String> readReports(byte[] body) {
        List<String> reports = new ArrayList<>();
        reader.startRun(body, 0, body.length);
        while (reader.readReport(body)) {
            reports.add(reader.report.tradingDay + " " + reader.report.describeFields());
        }
        return reports;
    }

    private static VenueReport createAnswer(long sequence) {
        VenueReport report = new VenueReport();
        report.sequence = sequence;
        report.requestNumber = sequence;
        report.orderId = sequence;
        report.typeCode = EventType.ACCEPTED.value();
        return report;
    }

    private VenueReport createRandomReport(long sequence) {
        VenueReport report = createAnswer(random.nextInt(50) == 0 ? drawValue() : sequence);
        report.requestNumber = random.nextInt(10) == 0 ? random.nextInt(-2, 2) : sequence;
        report.tradingDay = random.nextInt(50) == 0 ? 1 : 2;
        report.strategyId = random.nextInt(1 << Short.SIZE);
        report.orderId = drawValue();
        report.isExecution = random.nextInt(4) == 0;
        report.typeCode = (report.isExecution ? EventType.BUSTED : EventType.REJECTED).value();
        report.reasonCode = random.nextInt(70);
        report.sideCode = random.nextInt(3);
        report.clientOrderId = drawValue();
        report.executionId = drawValue();
        report.quantity = drawValue();
        report.price = drawValue();
        report.accountId = random.nextInt(Integer.MAX_VALUE);
        report.symbolId = random.nextInt(300);
        return report;
    }

    private long drawValue() {
        return random.nextLong() >>> random.nextInt(Long.SIZE);
    }
}
