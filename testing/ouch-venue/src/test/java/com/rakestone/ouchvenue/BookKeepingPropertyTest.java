package com.rakestone.ouchvenue;

import static com.rakestone.ouchvenue.Requests.encodeCancel;
import static com.rakestone.ouchvenue.Requests.encodeEnter;
import static com.rakestone.ouchvenue.Requests.encodeMassCancel;
import static com.rakestone.ouchvenue.Requests.encodeModify;
import static com.rakestone.ouchvenue.Requests.encodePacket;
import static com.rakestone.ouchvenue.Requests.encodeQuery;
import static com.rakestone.ouchvenue.Requests.encodeReplace;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.venue.book.OrderTable;
import com.rakestone.venue.ledger.Ledger;
import com.rakestone.venue.ledger.LedgerHeader;
import com.rakestone.venue.ledger.LedgerRowType;
import com.rakestone.venue.market.VenueState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random requests, repetitions, disconnects and crashes, with every switch on. {@code -Douch.seeds=N} runs more seeds. */
class BookKeepingPropertyTest {
    private static final int STEP_COUNT = 6000;

    private final List<Trader> traders = List.of(new Trader(1), new Trader(2));
    private VenueFixture venue;
    private RandomGenerator random;

    private final class Trader {
        final int sessionId;
        final ReportModel model = new ReportModel();
        final List<Report> reports = new ArrayList<>();
        final List<byte[]> sentMessages = new ArrayList<>();
        MemoryClient client;
        long lastUserRefNum;
        long expectedNewRowCount;

        Trader(int sessionId) {
            this.sessionId = sessionId;
        }

        void logIn() {
            client = venue.logIn(sessionId, reports.size() + 1);
        }

        void sendMessage(byte[] message) {
            boolean isNewOrder = message[0] == 'O' && ByteBuffer.wrap(message).getInt(1) > model.lastUserRefNum;
            expectedNewRowCount += isNewOrder ? 1 : 0;
            sentMessages.add(message);
            client.sendBytes(encodePacket('U', message));
        }

        void applyReports() {
            client.reports.forEach(model::applyReport);
            reports.addAll(client.reports);
            client.reports.clear();
        }
    }

    static IntStream listSeeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("ouch.seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void reportsAgreeWithTheLedgerAndReplayIdentically(int seed) {
        random = new SplittableRandom(seed);
        List<String> switches = new ArrayList<>(List.of(
                "venue.background_orders_per_second=200",
                "venue.cancel_on_disconnect=" + (seed % 4 == 0),
                "shared_match_numbers=" + (seed % 2 == 0)));
        Stream.of(
                        "venue.partial_fill",
                        "venue.price_improvement",
                        "venue.reject",
                        "venue.unsolicited_cancel",
                        "venue.bust",
                        "dead_state",
                        "changed_terms",
                        "uncancelable",
                        "partial_cancel",
                        "aiq_cancel",
                        "priority_update",
                        "restatement")
                .forEach(name -> switches.add(name + "_probability=0.15"));
        venue = new VenueFixture(seed, switches.toArray(String[]::new));
        traders.forEach(Trader::logIn);
        for (int step = 0; step < STEP_COUNT; step++) {
            runStep(traders.get(random.nextInt(traders.size())));
            traders.forEach(Trader::applyReports);
        }

        Set<String> messageKinds = new HashSet<>();
        for (Trader trader : traders) {
            assertLedgerAgrees(trader);
            int startIndex = random.nextInt(trader.reports.size());
            assertThat(venue.logIn(trader.sessionId, startIndex + 1).reports)
                    .isEqualTo(trader.reports.subList(startIndex, trader.reports.size()));
            messageKinds.addAll(trader.model.messageKinds);
        }
        assertThat(messageKinds).containsOnly("S AL AD UL UD C D E B J P I T M R Q X".split(" ", -1));
    }

    private void runStep(Trader trader) {
        int choice = random.nextInt(1000);
        if (choice < 2) {
            venue.restartVenue();
            traders.forEach(Trader::logIn);
        } else if (choice < 6) {
            trader.client.close();
            trader.logIn();
        } else if (choice < 40) {
            venue.advanceMillis(10);
        } else if (choice < 140 && !trader.sentMessages.isEmpty()) {
            trader.sendMessage(trader.sentMessages.get(
                    random.nextInt(Math.max(0, trader.sentMessages.size() - 10), trader.sentMessages.size())));
        } else {
            trader.sendMessage(drawMessage(trader));
        }
    }

    private byte[] drawMessage(Trader trader) {
        long target = Math.max(1, trader.lastUserRefNum - random.nextInt(6));
        int quantity = random.nextInt(50);
        int tickCount = random.nextInt(50) == 0 ? 5000 : random.nextInt(-8, 9);
        char side = "BBST".charAt(random.nextInt(4));
        char timeInForce = random.nextInt(6) == 0 ? '3' : '0';
        int choice = random.nextInt(200);
        if (choice < 90) {
            return encodeEnter(
                    ++trader.lastUserRefNum, side, quantity, tickCount, timeInForce, choice < 9 ? "02 0c 50" : "");
        } else if (choice < 140) {
            return encodeReplace(target, ++trader.lastUserRefNum, quantity, tickCount, timeInForce, "");
        } else if (choice < 180) {
            return encodeCancel(target, random.nextBoolean() ? 0 : quantity / 3);
        } else if (choice < 195) {
            return encodeModify(target, side, quantity);
        }
        return choice < 199 ? encodeQuery() : encodeMassCancel(++trader.lastUserRefNum, "", "", "");
    }

    private void assertLedgerAgrees(Trader trader) {
        long[] newRowCount = {0};
        long[] netExecutedQuantity = {0};
        VenueState state;
        try (Ledger ledger = new Ledger(venue.disk.copy(), new LedgerHeader(7, 3, "ALPHA"), 1024)) {
            state = new VenueState(3, ledger, 1024, 1, (row, orders) -> {
                if (row.getSessionId() == trader.sessionId) {
                    newRowCount[0] += row.getType() == LedgerRowType.NEW ? 1 : 0;
                    netExecutedQuantity[0] += row.getQuantity()
                            * (row.getType() == LedgerRowType.FILLED
                                    ? 1
                                    : row.getType() == LedgerRowType.BUSTED ? -1 : 0);
                }
            });
        }
        OrderTable orders = state.getBook().getOrders();
        assertThat(IntStream.range(0, orders.getIndexLimit())
                        .filter(order -> orders.isOpen(order) && orders.getSessionId(order) == trader.sessionId)
                        .mapToObj(order -> List.of(
                                orders.getClientOrderId(order) - 100,
                                orders.getOpenQuantity(order),
                                orders.getPrice(order))))
                .containsExactlyInAnyOrderElementsOf(trader.model.openQuantities.entrySet().stream()
                        .map(entry ->
                                List.of(entry.getKey(), entry.getValue(), trader.model.prices.get(entry.getKey())))
                        .toList());
        assertThat(newRowCount[0]).isEqualTo(trader.expectedNewRowCount);
        assertThat(netExecutedQuantity[0]).isPositive().isEqualTo(trader.model.netExecutedQuantity);
    }
}
