package com.rakestone.ouchvenue;

import static com.rakestone.ouchvenue.Requests.encodeCancel;
import static com.rakestone.ouchvenue.Requests.encodeEnter;
import static com.rakestone.ouchvenue.Requests.encodeRestingBuy;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every message as literal bytes. A field is hexadecimal, 'quoted text', or ?N for N bytes that the venue chooses. */
class ByteLayoutTest {
    private static final String NOW = "0000010203040506";
    private static final String AFTER_10_MS = "00000102039c9b86";
    private static final String PRICE_99_90 = "00000000000f3e58";
    private static final String FIRST_MATCH_NUMBER = "000002ba7def3001";
    private static final String ENTER =
            "'O' 81020304 'T' 0000012c 'ABC     ' 00000000000f4628 '5' 'N' 'P' 'Y' 'C' 'Ab 0123456789z'";

    @Test
    void enterOrderAndOrderAccepted() {
        String options =
                "05 02 'FIRM' 02 04 'R' 05 05 00000064 05 07 ffffff9c 09 09 0000000000000001 03 18 0102 02 19 'Y'";
        MemoryClient client = new VenueFixture().logIn(1, 1);
        client.exchangeMessages(parseBytes(ENTER + "0026" + options));

        assertLayout(client.reports.get(0), "'S'" + NOW + "'S'");
        assertLayout(
                client.reports.get(1),
                "'A'" + NOW
                        + "81020304 'T' 0000012c 'ABC     ' 00000000000f4628 '5' 'N' ?8 'P' 'Y' 'C' 'L' 'Ab 0123456789z' 0026"
                        + options);
    }

    @Test
    void replaceOrderAndOrderReplacedWithOnlyItsOwnOptions() {
        MemoryClient client = new VenueFixture().logIn();
        client.exchangeMessages(
                parseBytes(ENTER + "0006 05 02 'FIRM'"),
                parseBytes(
                        "'U' 81020304 81020305 000001f4 00000000000f468c '0' 'A' 'N' 'replacement 14' 000a 05 05 00000032 03 18 0102"));

        assertLayout(
                client.getLastReport(),
                "'U'" + NOW
                        + "81020304 81020305 'T' 000001f4 'ABC     ' 00000000000f468c '0' 'A' ?8 'P' 'N' 'C' 'L' 'replacement 14' 000c 05 02 'FIRM' 05 05 00000032");
        assertThat(client.getLastReport().bytes().getLong(40))
                .isNotEqualTo(client.reports.get(0).bytes().getLong(36));
    }

    @Test
    void modifyCancelQueryAndMassCancel() {
        MemoryClient client = new VenueFixture().logIn();
        client.exchangeMessages(
                parseBytes(ENTER + "0000"),
                parseBytes("'M' 81020304 'E' 00000104"),
                parseBytes("'X' 81020304 00000003"),
                parseBytes("'Q'"),
                parseBytes("'C' 81020309 'FIRM' 'ABC     ' 0004 03 18 0007"));

        assertLayout(client.reports.get(1), "'M'" + NOW + "81020304 'E' 00000104");
        assertLayout(client.reports.get(2), "'C'" + NOW + "81020304 00000101 'U'");
        assertLayout(client.reports.get(3), "'Q'" + NOW + "81020305");
        assertLayout(client.reports.get(4), "'X'" + NOW + "81020309 'FIRM' 'ABC     ' 0004 03 18 0007");
    }

    @Test
    void executedBrokenTradeAndRejected() {
        VenueFixture venue = new VenueFixture("venue.bust_probability=1");
        MemoryClient client = venue.logIn();
        client.exchangeMessages(encodeEnter(1, 'B', 300, 0, '0', ""), encodeEnter(2, 'B', 0, 0, '0', ""));
        venue.advanceMillis(10);

        assertLayout(
                client.reports.get(1),
                "'E'" + NOW + "00000001 0000012c 00000000000f4240 'R'" + FIRST_MATCH_NUMBER + "0000");
        assertLayout(client.reports.get(2), "'J'" + NOW + "00000002 0013 '0090000000001e'");
        assertLayout(
                client.reports.get(3), "'B'" + AFTER_10_MS + "00000001" + FIRST_MATCH_NUMBER + "?1 '0090000000001d'");
        assertThat(client.reports.get(3).getChar(21)).isIn('E', 'C', 'S', 'X');
    }

    @Test
    void cancelRejectAndCancelPending() {
        MemoryClient client = new VenueFixture("uncancelable_probability=1").logIn();
        client.exchangeMessages(encodeRestingBuy(7), encodeCancel(7, 1), encodeCancel(7, 0));

        assertLayout(client.reports.get(1), "'I'" + NOW + "00000007");
        assertLayout(client.reports.get(2), "'P'" + NOW + "00000007");
    }

    @Test
    void priorityUpdateAndAiqCanceled() {
        VenueFixture venue = new VenueFixture("priority_update_probability=1", "aiq_cancel_probability=1");
        MemoryClient client = venue.logIn();
        client.exchangeMessages(encodeEnter(7, 'B', 1, -9, '0', ""));
        venue.advanceMillis(10);

        assertLayout(client.reports.get(1), "'T'" + AFTER_10_MS + "00000007" + PRICE_99_90 + "'Y' ?8");
        assertLayout(
                client.reports.get(2),
                "'D'" + AFTER_10_MS + "00000007 00000001 'Q' 00000001" + PRICE_99_90 + "'A' 'D'");
    }

    @Test
    void orderRestated() {
        VenueFixture venue = new VenueFixture("restatement_probability=1");
        MemoryClient client = venue.logIn();
        IntStream.rangeClosed(1, 16)
                .forEach(number -> client.exchangeMessages(encodeEnter(number, 'B', 1, -10, '0', "")));
        venue.advanceMillis(10);

        Map<Character, Report> byReason = new HashMap<>();
        client.reports.subList(16, 32).forEach(report -> byReason.put(report.getChar(13), report));
        assertLayout(byReason.get('P'), "'R'" + AFTER_10_MS + "?4 'P' 000a 09 17" + PRICE_99_90);
        assertLayout(byReason.get('R'), "'R'" + AFTER_10_MS + "?4 'R' 0010 09 01 ?8 05 16 00000001");
    }

    @Test
    void loginRequestAndLoginAccepted() {
        MemoryClient client = new VenueFixture()
                .connect()
                .sendBytes(parseBytes("002f 'L' 'u1    ' 'SECRET    ' '  20270111' '                   1'"));

        assertThat(client.controlPackets).containsExactly("A" + "  20270111" + "                   1");
    }

    private static void assertLayout(Report report, String layout) {
        assertThat(report.formatHex()).matches(convertToHex(layout));
    }

    private static byte[] parseBytes(String layout) {
        return HexFormat.of().parseHex(convertToHex(layout));
    }

    private static String convertToHex(String layout) {
        StringBuilder hex = new StringBuilder();
        String[] parts = layout.split("'", -1);
        for (int index = 0; index < parts.length; index++) {
            hex.append(
                    index % 2 == 1
                            ? HexFormat.of().formatHex(parts[index].getBytes(US_ASCII))
                            : parts[index].replaceAll("\\?(\\d)", "(..){$1}").replace(" ", ""));
        }
        return hex.toString();
    }
}
