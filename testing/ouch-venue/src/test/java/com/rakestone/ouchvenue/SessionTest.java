package com.rakestone.ouchvenue;

import static com.rakestone.ouchvenue.Requests.encodeCancel;
import static com.rakestone.ouchvenue.Requests.encodeEnter;
import static com.rakestone.ouchvenue.Requests.encodeLogin;
import static com.rakestone.ouchvenue.Requests.encodeModify;
import static com.rakestone.ouchvenue.Requests.encodePacket;
import static com.rakestone.ouchvenue.Requests.encodeQuery;
import static com.rakestone.ouchvenue.Requests.encodeRestingBuy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class SessionTest {
    @ParameterizedTest
    @CsvSource({"1, 1, 3", "3, 3, 1", "4, 4, 0", "0, 3, 1", "99999999999999999999, 4, 0"})
    void loginStatesTheSequenceOfItsFirstReport(String requestedSequence, int expectedSequence, int expectedCount) {
        VenueFixture venue = new VenueFixture();
        venue.logIn().exchangeMessages(encodeRestingBuy(1), encodeRestingBuy(2));

        MemoryClient client = venue.connect().sendBytes(encodeLogin("U1", "secret", "", requestedSequence));

        assertThat(client.controlPackets).containsExactly("A  20270111%20d".formatted(expectedSequence));
        assertThat(client.reports).hasSize(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"U1, wrong, '', JA", "U3, secret, '', JA", "U1, secret, 20270110, JS"})
    void invalidLoginIsRejectedAndClosed(String username, String password, String session, String expectedPacket) {
        VenueFixture venue = new VenueFixture();
        MemoryClient client = venue.connect().sendBytes(encodeLogin(username, password, session, 1));
        client.exchangeMessages(encodeRestingBuy(1));
        venue.advanceMillis(300);

        assertThat(client.controlPackets).containsExactly(expectedPacket);
        assertThat(client.isClosed).isTrue();
        assertThat(venue.readOrderRows()).isEmpty();
    }

    @Test
    void mirroredLoginsBothTradeAndOnlyTheLastDisconnectCancels() {
        VenueFixture venue = new VenueFixture("venue.cancel_on_disconnect=true");
        MemoryClient first = venue.logIn();
        MemoryClient second = venue.logIn();

        first.exchangeMessages(encodeRestingBuy(1));
        assertThat(second.exchangeMessages(encodeRestingBuy(1), encodeRestingBuy(2)))
                .containsExactly("A 1 100 L", "A 2 100 L");
        assertThat(first.reports).isEqualTo(second.reports);
        first.close();
        assertThat(second.exchangeMessages()).isEmpty();
        second.sendBytes(encodePacket('O'));
        assertThat(second.isClosed).isTrue();
        assertThat(venue.logIn(1, 4).exchangeMessages()).containsExactly("C 1 100 Z", "C 2 100 Z");
    }

    @Test
    void evictionEndsTheFirstLogin() {
        VenueFixture venue = new VenueFixture("second_login=evict");
        MemoryClient first = venue.logIn();
        MemoryClient second = venue.logIn();

        assertThat(first.isClosed).isTrue();
        assertThat(second.exchangeMessages(encodeRestingBuy(1))).containsExactly("A 1 100 L");
    }

    @Test
    void refusalLastsUntilTheFirstLoginTimesOut() {
        VenueFixture venue = new VenueFixture("second_login=refuse");
        MemoryClient first = venue.logIn();
        venue.advanceMillis(14_900);
        assertThat(venue.logIn().controlPackets).containsExactly("JS");

        venue.advanceMillis(300);

        assertThat(first.isClosed).isTrue();
        assertThat(venue.logIn().exchangeMessages(encodeQuery())).containsExactly("Q 1");
    }

    @Test
    void heartbeatsKeepOnlyALoggedInConnectionOpen() {
        VenueFixture venue = new VenueFixture();
        MemoryClient client = venue.logIn();
        MemoryClient withoutLogin = venue.connect();
        for (int second = 1; second <= 31; second++) {
            int packetCount = client.controlPackets.size();
            assertThat(withoutLogin.isClosed).isFalse();
            client.sendBytes(encodePacket('R'));
            withoutLogin.sendBytes(encodePacket('+', (byte) 'x'));
            venue.advanceMillis(1000);
            assertThat(client.controlPackets.subList(packetCount, client.controlPackets.size()))
                    .containsOnly("H");
        }

        assertThat(client.isClosed).isFalse();
        assertThat(withoutLogin.isClosed).isTrue();
        assertThat(withoutLogin.controlPackets).isEmpty();
    }

    @Test
    void slowReaderGetsEveryReportBeforeEndOfSessionAndTheNextDayStartsAtOne() {
        VenueFixture venue = new VenueFixture();
        MemoryClient slow = venue.logIn();
        slow.isReading = false;
        MemoryClient fast = venue.logIn();
        IntStream.rangeClosed(1, 3000).forEach(number -> fast.exchangeMessages(encodeRestingBuy(number)));
        venue.runCommand(OuchExchange::endSession);
        assertThat(venue.logIn().controlPackets).containsExactly("JS");
        venue.runCommand(exchange -> exchange.startDay(20270112));
        slow.isReading = true;
        venue.advanceMillis(300);

        assertThat(slow.reports).hasSize(6001).isEqualTo(fast.reports);
        assertThat(slow.controlPackets).endsWith("Z");
        assertThat(slow.isClosed).isTrue();
        venue.restartVenue();
        MemoryClient next = venue.logIn(1, 1);
        assertThat(next.controlPackets).containsExactly("A  20270112%20d".formatted(1));
        assertThat(next.exchangeMessages(encodeRestingBuy(1), encodeCancel(2, 0)))
                .containsExactly("S S", "A 1 100 L");
    }

    @Test
    void restartKeepsOrdersAndNumbersAndCompletesAPendingCancel() {
        VenueFixture venue = new VenueFixture("uncancelable_probability=1");
        venue.logIn().exchangeMessages(encodeRestingBuy(1), encodeRestingBuy(2), encodeCancel(2, 0));

        venue.restartVenue();

        assertThat(venue.logIn().exchangeMessages(encodeRestingBuy(2), encodeModify(1, 'B', 40), encodeQuery()))
                .containsExactly("A 1 100 L", "A 2 100 L", "P 2", "C 2 100 U", "M 1 B 40", "Q 3");
    }

    @Test
    void packetsMayBeSplitAnywhere() {
        MemoryClient client = new VenueFixture().logIn();
        for (byte next : encodePacket('U', encodeRestingBuy(1))) {
            client.sendBytes(next);
        }

        assertThat(client.exchangeMessages()).containsExactly("A 1 100 L");
    }

    static Stream<byte[]> listMalformedPackets() {
        return Stream.of(
                new byte[] {0, 0},
                new byte[] {-1, -1},
                encodePacket('?'),
                encodePacket('R', (byte) 1),
                encodeLogin("U1", "secret", "", 1),
                encodePacket('U'),
                encodePacket('U', (byte) 'Z'),
                encodePacket('U', Arrays.copyOf(encodeRestingBuy(1), 46)),
                encodePacket('U', Arrays.copyOf(encodeRestingBuy(1), 48)),
                encodePacket('U', Arrays.copyOf(encodeCancel(1, 0), 10)),
                encodePacket('U', encodeEnter(1, 'B', 100, -10, '0', "05 02 41")),
                encodePacket('U', encodeEnter(1, 'B', 100, -10, '0', "00")));
    }

    @ParameterizedTest
    @MethodSource("listMalformedPackets")
    void malformedInputEndsOnlyItsConnection(byte[] packet) {
        VenueFixture venue = new VenueFixture();
        MemoryClient mirror = venue.logIn();
        MemoryClient client = venue.logIn().sendBytes(packet);
        client.exchangeMessages(encodeRestingBuy(1));
        venue.advanceMillis(300);

        assertThat(client.isClosed).isTrue();
        assertThat(client.controlPackets).last().asString().startsWith("+");
        assertThat(mirror.exchangeMessages(encodeQuery())).containsExactly("Q 1");
    }
}
