package com.rakestone.gateway.adapters.ouch;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.Frame;
import com.rakestone.protocol.OuchReport;
import com.rakestone.protocol.OuchRunReader;
import com.rakestone.protocol.OuchRunWriter;
import com.rakestone.protocol.sbe.OuchReportRunEntryEncoder;
import com.rakestone.protocol.sbe.Reason;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReportDecoderTest {
    private final ReportDecoder decoder = new ReportDecoder(ZoneId.of("America/New_York"));

    /** The journal's form of each message is compared, so that its encoding is covered too. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0  | type=A, code=76, userRefNum=3, shares=500, price=1012500, strategyId=9, clientOrderId=101, details=venue_order_id="77" venue_time=2027-01-11T14:30:00Z
            1  | type=U, code=68, userRefNum=2147483653, shares=400, price=1012500, strategyId=9, clientOrderId=101, originalUserRefNum=3, details=venue_order_id="78"
            2  | type=C, code=CANCEL_REQUESTED, userRefNum=3, shares=100,
            3  | type=C, code=VENUE_UNSOLICITED, userRefNum=3, shares=100, details=venue_time=2027-01-11T14:30:00Z venue_text="cancel reason Q"
            4  | type=E, code=82, userRefNum=3, shares=100, price=1012500, matchNumber=4294967298,
            5  | type=B, code=69, userRefNum=3, strategyId=9, clientOrderId=101, matchNumber=4294967298,
            6  | type=J, code=VENUE_THROTTLE, userRefNum=3, strategyId=0, clientOrderId=0, details=venue_time=2027-01-11T14:30:00Z venue_text="reject reason 0x0029"
            7  | type=P, code=0, userRefNum=3}
            8  | type=I, code=0, userRefNum=3,
            9  | type=T, code=0, userRefNum=3, price=1012500}
            10 | type=M, code=0, userRefNum=3, shares=100,
            11 | type=R, code=0, userRefNum=3}
            12 | type=S, code=69, userRefNum=0}
            13 | type=Q, code=0, userRefNum=4}
            """)
    void eachTypeIsJournaledWithItsFields(int messageIndex, String expectedFields) {
        setWallClock("2027-01-11T14:30:01Z");
        assertThat(tryDecode(Packets.MESSAGES.get(messageIndex))).isTrue();
        OuchRunWriter run = new OuchRunWriter(1);
        run.tryAppendReport(1, decoder.report, decoder.details);
        UnsafeBuffer frame = new UnsafeBuffer(new byte[Frame.HEADER_LENGTH + run.getLength()]);
        frame.putBytes(
                Frame.putHeader(frame, 0, OuchReportRunEntryEncoder.TEMPLATE_ID, run.getLength()),
                run.getBytes(),
                0,
                run.getLength());

        assertThat(OuchRunReader.describeReports(frame, 0).toString())
                .startsWith("[{"
                        + Pattern.compile("(?<=code=)[A-Z_]+")
                                .matcher(expectedFields)
                                .replaceAll(name ->
                                        "" + Reason.valueOf(name.group()).value()));
    }

    @Test
    void anyOtherLengthIsRefusedUnlessItIsAnAppendage() {
        for (String message : Packets.MESSAGES) {
            byte[] bytes = Packets.toBytes(message + "00");
            for (int length = 0; length <= bytes.length; length++) {
                assertThat(decoder.tryDecodeMessage(Arrays.copyOf(bytes, length), 0, length))
                        .as("%d bytes of %s", length, message)
                        .isEqualTo(length == bytes.length - 1);
            }
        }
        assertThat(tryDecode(Packets.MESSAGES.get(2) + "0003 02 1C 01")).isTrue();
    }

    @ParameterizedTest
    @CsvSource(quoteCharacter = '"', textBlock = """
            0, 'L', 'X'
            0, 000001F4, 000F4240
            2, 00000064, 00000000
            4, 00000064, 00000000
            4, 00000000000F7314, 80000000000F7314
            7, 'P', 'Y'
            """)
    void invalidFieldIsRefused(int messageIndex, String original, String replacement) {
        assertThat(tryDecode(Packets.MESSAGES.get(messageIndex).replace(original, replacement)))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"MY ORDER      ", "0000000000001d", "zzz0000000001d", "009zzzzzzzzzzz", "00900000000000"})
    void otherClOrdIdIsForeign(String text) {
        ClientOrderIds.decodeId(Packets.toBytes("'" + text + "'"), 0, decoder.report);

        assertThat(decoder.report.strategyId).isZero();
        assertThat(decoder.report.clientOrderId).isEqualTo(OuchReport.FOREIGN_ID);
    }

    @ParameterizedTest
    @CsvSource({"2027-01-12T06:00:00Z, 2027-01-11T14:30:00Z", "2027-07-12T13:29:00Z, 2027-07-12T13:30:00Z"})
    void timestampIsTheLatestSuchLocalTime(String wallClock, String expectedTime) {
        setWallClock(wallClock);
        tryDecode(Packets.MESSAGES.get(2));

        assertThat(Instant.EPOCH.plusNanos(decoder.details.getTransactTimeNs())).isEqualTo(expectedTime);
    }

    private void setWallClock(String time) {
        decoder.setWallClock(TimeUnit.SECONDS.toNanos(Instant.parse(time).getEpochSecond()));
    }

    private boolean tryDecode(String message) {
        byte[] bytes = Packets.toBytes(message);
        return decoder.tryDecodeMessage(bytes, 0, bytes.length);
    }
}
