package com.rakestone.venue;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.venue.ledger.LedgerRowType;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fixture keeps 8 reports and requests in memory, so older ones come from the ledger. */
class ReplayTest {
    private static final int ORDER_COUNT = 9000;

    private final VenueFixture venue = new VenueFixture();
    private final FakeGateway gateway = venue.logOn(1, 3);
    private final FakeGateway otherSession = venue.logOn(2, 3);

    @ParameterizedTest
    @ValueSource(ints = {0, 4095, 4096, ORDER_COUNT - 9, ORDER_COUNT - 1, ORDER_COUNT})
    void replaysFromAnySequence(int lastSequence) {
        sendOrdersWithoutReading();

        List<String> messages =
                venue.connectGateway().sendLogon(1, 4, 1, lastSequence).receiveMessages();

        assertThat(messages.remove(0)).isEqualTo("LOGON_ACCEPTED request=9000 report=9000 throttle=0");
        assertThat(messages).isEqualTo(listExpectedReports(lastSequence));
    }

    @Test
    void connectionThatDoesNotReadBlocksNoArrivalAndLosesNoReport() {
        sendOrdersWithoutReading();

        assertThat(venue.readRows(LedgerRowType.NEW))
                .filteredOn(row -> row.getSessionId() == 1)
                .hasSize(ORDER_COUNT);
        assertThat(gateway.receiveMessages()).isEqualTo(listExpectedReports(0));
    }

    @Test
    void stoppedVenueSendsRemainingReportsButRecordsNothing() {
        sendOrdersWithoutReading();
        int rowCount = venue.readRows().size();

        venue.agent.stopTrading();

        assertThat(gateway.sendRestingOrder(ORDER_COUNT + 1).receiveMessages()).isEqualTo(listExpectedReports(0));
        assertThat(venue.readRows()).hasSize(rowCount);
    }

    @Test
    void statusCoversRequestsInLedgerAndInMemory() {
        sendOrdersWithoutReading();
        gateway.receiveMessages();

        assertThat(gateway.sendStatusQuery(4097, 8999, 9001)
                        .sendStatusQuery(1, 4096)
                        .receiveMessages())
                .containsExactly(
                        "STATUS 4097=RECEIVED 8999=RECEIVED 9001=NOT_RECEIVED", "STATUS 1=RECEIVED 4096=RECEIVED");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void statusDistinguishesGapsAndOtherIds(int laterOrderCount) {
        gateway.sendRestingOrder(1).sendRestingOrder(77).nextRequestNumber = 4;
        for (int orderId = 4; orderId <= 4 + laterOrderCount; orderId++) {
            gateway.sendRestingOrder(orderId);
        }

        assertThat(gateway.sendStatusQuery(1, 2, 3, 4).receiveMessages())
                .contains("STATUS 1=RECEIVED 2=MISMATCH 3=NOT_RECEIVED 4=RECEIVED");
    }

    private void sendOrdersWithoutReading() {
        for (int orderId = 1; orderId <= ORDER_COUNT; orderId++) {
            gateway.sendRestingOrder(orderId);
            if (orderId % 100 == 0) {
                gateway.connection.flush();
                assertThat(otherSession.sendRestingOrder(orderId).receiveMessages())
                        .hasSize(1);
            }
        }
    }

    private static List<String> listExpectedReports(int lastSequence) {
        return IntStream.rangeClosed(lastSequence + 1, ORDER_COUNT)
                .mapToObj(number -> "#" + number + " ACCEPTED order=" + number + " request=" + number)
                .toList();
    }
}
