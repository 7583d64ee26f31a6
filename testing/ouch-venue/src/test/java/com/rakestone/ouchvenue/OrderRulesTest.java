package com.rakestone.ouchvenue;

import static com.rakestone.ouchvenue.Requests.encodeCancel;
import static com.rakestone.ouchvenue.Requests.encodeEnter;
import static com.rakestone.ouchvenue.Requests.encodeMassCancel;
import static com.rakestone.ouchvenue.Requests.encodeModify;
import static com.rakestone.ouchvenue.Requests.encodeQuery;
import static com.rakestone.ouchvenue.Requests.encodeReplace;
import static com.rakestone.ouchvenue.Requests.encodeRestingBuy;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.rakestone.venue.ledger.LedgerReader;
import com.rakestone.venue.ledger.LedgerRow;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OrderRulesTest {
    private VenueFixture venue = new VenueFixture();
    private MemoryClient client = venue.logIn();

    @Test
    void repeatedAndLowerNumbersAreDiscardedAndAreNotArrivals() {
        assertThat(client.exchangeMessages(
                        encodeRestingBuy(5),
                        encodeRestingBuy(5),
                        encodeRestingBuy(4),
                        encodeReplace(5, 5, 50, -10),
                        encodeCancel(5, 0),
                        encodeCancel(5, 0),
                        encodeQuery()))
                .containsExactly("A 5 100 L", "C 5 100 U", "Q 6");
        assertThat(venue.readOrderRows())
                .containsExactly(
                        "NEW 9 105 0 100",
                        "ACCEPTED 9 105 0 100",
                        "DISCARDED 9 105 0 100",
                        "DISCARDED 9 104 0 100",
                        "DISCARDED 9 105 0 50",
                        "CANCEL 9 0 105 0",
                        "CANCELED 9 105 0 100",
                        "DISCARDED 0 0 0 0");
    }

    @Test
    void lateCancelAndReplaceGetNoAnswerAndConsumeNoNumber() {
        client.exchangeMessages(encodeEnter(1, 'B', 100, 0, '0', ""));

        assertThat(client.exchangeMessages(
                        encodeCancel(1, 0), encodeReplace(1, 2, 200, 0), encodeReplace(1, 2, 200, 0), encodeQuery()))
                .containsExactly("Q 2");
        assertThat(venue.readOrderRows())
                .endsWith("DISCARDED 0 0 0 0", "DISCARDED 9 102 0 200", "DISCARDED 9 102 0 200");
    }

    @ParameterizedTest
    @CsvSource({"1000000, -10, ''", "0, -10, ''", "100, -5000, ''", "100, -10, 05 0e 41414141"})
    void invalidReplaceCancelsItsOrderAndConsumesNoNumber(int quantity, int tickCount, String options) {
        assertThat(client.exchangeMessages(
                        encodeRestingBuy(1),
                        encodeReplace(1, 2, quantity, tickCount, '0', options),
                        encodeRestingBuy(2)))
                .containsExactly("A 1 100 L", "C 1 100 Z", "A 2 100 L");
    }

    @Test
    void quantitiesOfReplaceCancelAndModifyIncludeExecutions() {
        client.exchangeMessages(encodeEnter(1, 'B', 500, -1, '0', ""));
        assertThat(client.exchangeMessages(encodeEnter(2, 'S', 100, -1, '0', "")))
                .containsExactly("A 2 100 L", "E 1 100 A", "E 2 100 R");

        assertThat(client.exchangeMessages(encodeReplace(1, 3, 500, -1), encodeCancel(1, 0)))
                .containsExactly("U 1 3 400 L");
        assertThat(client.exchangeMessages(encodeCancel(3, 350), encodeCancel(3, 350), encodeCancel(3, 900)))
                .containsExactly("C 3 150 U");
        assertThat(client.exchangeMessages(encodeModify(3, 'S', 600), encodeModify(3, 'B', 600)))
                .containsExactly("M 3 B 500");
        assertThat(client.exchangeMessages(encodeReplace(3, 4, 100, -1), encodeCancel(4, 0)))
                .containsExactly("U 3 4 0 D");
    }

    @Test
    void debugPacketSetsTheTradingDayOfLaterOrdersOfItsConnection() {
        client.exchangeMessages(encodeRestingBuy(1));
        client.sendBytes(Requests.encodePacket('+', "trading day 20270112".getBytes(StandardCharsets.US_ASCII)));
        client.exchangeMessages(encodeRestingBuy(2), encodeCancel(1, 0));
        venue.logIn().exchangeMessages(encodeRestingBuy(3));

        List<String> rows = new ArrayList<>();
        venue.forEachRow(row -> rows.add(row.getType() + " " + row.getTradingDay()));
        assertThat(rows).containsSubsequence("NEW 20270111", "NEW 20270112", "CANCELED 20270111", "NEW 20270111");
    }

    @Test
    void orderWithoutQuantityOrStrategyConsumesItsNumberButIsNoArrival() {
        byte[] order = encodeEnter(4, 'B', 0, 0, '0', "");
        order[31] = ' ';

        assertThat(client.exchangeMessages(order, encodeQuery())).containsExactly("J 4 0x13", "Q 5");
        assertThat(venue.readOrderRows()).containsExactly("DISCARDED 0 4 0 0");
    }

    @Test
    void liveOrderIsFoundAfterItsBucketHasBeenReused() {
        client.exchangeMessages(encodeRestingBuy(1));
        IntStream.rangeClosed(2, 6000)
                .forEach(number -> client.exchangeMessages(encodeEnter(number, 'B', 1, 0, '0', "")));

        assertThat(client.exchangeMessages(encodeCancel(2, 0), encodeCancel(2049, 0), encodeCancel(1, 0)))
                .containsExactly("C 1 100 U");
        assertThat(venue.readOrderRows())
                .endsWith("DISCARDED 0 0 0 0", "DISCARDED 0 0 0 0", "CANCEL 9 0 101 0", "CANCELED 9 101 0 100");
    }

    @Test
    void cancelFindsItsOrderAmongEqualClOrdIds() {
        byte[] second = encodeEnter(1, 'B', 70, -10, '0', "");
        second[4] = 2;

        assertThat(client.exchangeMessages(
                        encodeRestingBuy(1),
                        second,
                        encodeReplace(1, 3, 90, -10),
                        encodeCancel(2, 0),
                        encodeCancel(3, 0)))
                .endsWith("U 1 3 90 L", "C 2 70 U", "C 3 90 U");
    }

    @ParameterizedTest
    @CsvSource({
        "5, X, 0x09",
        "10, Z, 0x17",
        "18, A, 0x1D",
        "25, Y, 0x1D",
        "7, A, 0x13",
        "26, 6, 0x24",
        "27, Z, 0x03",
        "28, X, 0x0F",
        "29, X, 0x0F",
        "30, H, 0x14"
    })
    void invalidFieldIsRejectedAndConsumesItsNumber(int offset, char value, String code) {
        byte[] enter = encodeRestingBuy(1);
        enter[offset] = (byte) value;

        assertThat(client.exchangeMessages(enter, encodeRestingBuy(1))).containsExactly("J 1 " + code);
    }

    @ParameterizedTest
    @CsvSource({
        "02 06 4d, 0x11",
        "05 0e 41414141, 0x16",
        "05 03 00000005, 0x0D",
        "02 63 00, 0x0F",
        "02 18 01, 0x0F",
        "02 10 59 02 10 59, 0x0F",
        "02 0c 50, 0x12"
    })
    void unsupportedOptionOrMarketablePostOnlyIsRejected(String options, String code) {
        assertThat(client.exchangeMessages(encodeEnter(1, 'B', 100, 0, '0', options)))
                .containsExactly("J 1 " + code);
    }

    @Test
    void unexecutedIocIsDeadOrCanceled() {
        restartWith("ioc_dead_state_probability=1");
        assertThat(client.exchangeMessages(
                        encodeEnter(1, 'B', 100, -1, '3', ""),
                        encodeRestingBuy(2),
                        encodeReplace(2, 3, 100, -1, '3', "")))
                .containsExactly("A 1 100 D", "A 2 100 L", "U 2 3 100 D");

        restartWith("ioc_dead_state_probability=0");
        assertThat(client.exchangeMessages(encodeEnter(1, 'B', 100, -1, '3', "")))
                .containsExactly("A 1 100 L", "C 1 100 I");
    }

    @Test
    void iocWithItsQuantityAsMinimumIsFillOrKill() {
        restartWith("ioc_dead_state_probability=1");
        client.exchangeMessages(encodeEnter(1, 'S', 60, 2, '0', ""));

        assertThat(client.exchangeMessages(encodeEnter(2, 'B', 100, -1, '3', "05 03 00000064")))
                .containsExactly("A 2 100 D");
        assertThat(client.exchangeMessages(encodeEnter(3, 'B', 100, 2, '3', "05 03 00000064")))
                .containsExactly("A 3 100 L", "E 1 60 A", "E 3 60 R", "E 3 40 R");
    }

    @Test
    void uncancelableOrderAnswersOnceAndIsCanceledLater() {
        restartWith("uncancelable_probability=1");

        assertThat(client.exchangeMessages(
                        encodeRestingBuy(1),
                        encodeReplace(1, 2, 50, -10),
                        encodeCancel(1, 10),
                        encodeCancel(1, 10),
                        encodeCancel(1, 0),
                        encodeCancel(1, 0),
                        encodeReplace(1, 3, 50, -10),
                        encodeQuery()))
                .containsExactly("A 1 100 L", "J 2 0x15", "I 1", "P 1", "J 3 0x0B", "Q 4");
        venue.advanceMillis(10);
        assertThat(client.exchangeMessages()).containsExactly("C 1 100 U");
    }

    @Test
    void replaceQuantityIncludesSelfMatchDecrements() {
        restartWith("aiq_cancel_probability=1");
        IntStream.rangeClosed(1, 16).forEach(number -> client.exchangeMessages(encodeRestingBuy(number)));
        venue.advanceMillis(10);
        Report partial = client.reports.stream()
                .filter(report -> report.getType() == 'D' && report.getInt(13) < 100)
                .findFirst()
                .orElseThrow();

        assertThat(client.exchangeMessages(encodeReplace(partial.getInt(9), 17, 100, -10)))
                .endsWith("U " + partial.getInt(9) + " 17 " + (100 - partial.getInt(13)) + " L");
    }

    @Test
    void answerToAReplaceAfterASelfMatchDecrementHasOneLoweredQuantity() {
        restartWith("aiq_cancel_probability=1", "changed_terms_probability=1");
        IntStream.rangeClosed(1, 80).forEach(number -> client.exchangeMessages(encodeRestingBuy(number)));
        venue.advanceMillis(10);
        List<Report> decrements = client.reports.stream()
                .filter(report -> report.getType() == 'D')
                .toList();

        decrements.forEach(
                report -> client.exchangeMessages(encodeReplace(report.getInt(9), 100 + report.getInt(9), 200, -10)));

        assertThat(client.reports.stream().filter(report -> report.getType() == 'U'))
                .hasSizeGreaterThan(10)
                .allSatisfy(replaced -> assertThat(decrements)
                        .anyMatch(decrement -> decrement.getInt(9) == replaced.getInt(9)
                                && replaced.getInt(18) == 200 - decrement.getInt(13)));
    }

    @Test
    void acceptedTermsCanDifferInEachPermittedWay() {
        restartWith("changed_terms_probability=1", "ioc_dead_state_probability=1");
        IntStream.rangeClosed(1, 40).forEach(number -> client.exchangeMessages(encodeRestingBuy(number)));

        assertThat(client.reports.stream()
                        .map(report -> (report.getInt(14) < 100 ? "less " : "100 ")
                                + report.bytes().getLong(26) + " " + report.getChar(34) + report.getChar(35)
                                + report.getChar(47)))
                .containsOnly("100 998900 0YL", "less 999000 0YL", "100 999000 3YD", "100 999000 0ZL");
    }

    @Test
    void bustNamesTheExecutedUserRefNumAndBothSidesShareItsMatchNumber() {
        restartWith("venue.bust_probability=1", "shared_match_numbers=true");
        client.exchangeMessages(
                encodeEnter(1, 'B', 500, -1, '0', ""),
                encodeEnter(2, 'S', 100, -1, '0', ""),
                encodeReplace(1, 3, 500, -10));
        venue.runCommand(OuchExchange::endDay);
        venue.advanceMillis(10);

        assertThat(client.exchangeMessages(encodeRestingBuy(4)))
                .containsExactly("S E", "C 3 400 T", "B 1", "B 2", "J 4 0x02");
        assertThat(client.reports.stream()
                        .filter(report -> report.getType() == 'E' || report.getType() == 'B')
                        .map(report -> report.bytes().getLong(report.getType() == 'E' ? 26 : 13)))
                .hasSize(4)
                .containsOnly(3_000_000_000_001L);
        assertThat(venue.readOrderRows()).contains("BUSTED 9 101 0 100", "BUSTED 9 102 0 100");
        venue.forEachRow(row -> assertThat(row.getExecutionId()).isIn(0L, 3_000_000_000_001L));
    }

    @Test
    void massCancelSelectsByAccountFirmSymbolAndGroup() {
        MemoryClient other = venue.logIn(2, 2);
        other.exchangeMessages(encodeRestingBuy(1));
        client.exchangeMessages(
                encodeRestingBuy(1),
                encodeEnter(2, 'B', 20, -10, '0', "03 18 0002"),
                encodeEnter(3, 'B', 30, -10, '0', "05 02 4649524d"));

        assertThat(client.exchangeMessages(encodeMassCancel(3, "", "", ""), encodeMassCancel(4, "", "XYZ", "")))
                .containsExactly("X 4");
        assertThat(client.exchangeMessages(encodeMassCancel(5, "", "", "03 18 0002")))
                .containsExactly("X 5", "C 2 20 U");
        assertThat(client.exchangeMessages(encodeMassCancel(6, "", "ABC", ""))).containsExactly("X 6", "C 1 100 U");
        assertThat(client.exchangeMessages(encodeMassCancel(7, "FIRM", "", ""), encodeQuery()))
                .containsExactly("X 7", "C 3 30 U", "Q 8");
        assertThat(other.exchangeMessages()).isEmpty();
    }

    @Test
    void throttleRejectsOrdersAndReplacesButNoCancel() {
        restartWith("venue.max_requests_per_second=2");

        assertThat(client.exchangeMessages(
                        encodeRestingBuy(1),
                        encodeRestingBuy(1),
                        encodeRestingBuy(2),
                        encodeRestingBuy(3),
                        encodeReplace(1, 4, 50, -10),
                        encodeCancel(1, 0)))
                .containsExactly("A 1 100 L", "A 2 100 L", "J 3 0x29", "J 4 0x29", "C 1 100 U");
        venue.advanceMillis(510);
        assertThat(client.exchangeMessages(encodeRestingBuy(5))).containsExactly("A 5 100 L");
    }

    @ParameterizedTest
    @CsvSource({
        "H31LygHa16AHYF, 65535 18446744073709551615",
        "0010000000000z, 1 61",
        "H3200000000001, 0 7",
        "001LygHa16AHYG, 0 7",
        "001zzzzzzzzzzz, 0 7",
        "'001 0000000001', 0 7"
    })
    void ledgerReadsStrategyAndClientOrderIdFromClOrdId(String clOrdId, String expectedIds) {
        byte[] enter = encodeRestingBuy(7);
        System.arraycopy(clOrdId.getBytes(US_ASCII), 0, enter, 31, 14);
        client.exchangeMessages(enter);

        assertThat(venue.readOrderRows()).startsWith("NEW " + expectedIds + " 0 100");
    }

    @Test
    void ledgerReadsAccountFromGroupIdAndDayFromSession() {
        client.exchangeMessages(
                encodeEnter(1, 'T', 20, 10, '0', "03 18 0002"),
                encodeRestingBuy(2),
                encodeEnter(3, 'S', 20, 10, '0', "03 18 0003"));

        List<String> arrivals = new ArrayList<>();
        try (LedgerReader reader = LedgerReader.open(venue.disk)) {
            for (LedgerRow row = reader.readRow(); row != null; row = reader.readRow()) {
                if (row.getType().isArrival()) {
                    arrivals.add(row.getTradingDay() + " "
                            + reader.getNames().accounts().getName(row.getAccountId()) + " "
                            + reader.getNames().symbols().getName(row.getSymbolId()) + " " + row.getSide() + " "
                            + row.getPrice());
                }
            }
        }
        assertThat(arrivals)
                .containsExactly(
                        "20270111 DESK ABC SELL_SHORT 1001000",
                        "20270111 U1 ABC BUY 999000",
                        "20270111 U1 ABC SELL 1001000");
    }

    @ParameterizedTest
    @ValueSource(strings = {"report_latency_us", "fill_before_accept_probability"})
    void unsupportedSwitchIsRefused(String key) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> restartWith("venue." + key + "=1"))
                .withMessageContaining(key);
    }

    private void restartWith(String... switches) {
        venue = new VenueFixture(switches);
        client = venue.logIn();
    }
}
