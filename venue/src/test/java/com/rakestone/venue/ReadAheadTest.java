package com.rakestone.venue;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReadAheadTest {
    private static final int QUEUE_CAPACITY = 4096;

    private final VenueFixture venue = new VenueFixture("cancel_on_disconnect=true");
    private final ArrivalReader reader = venue.enableReadAhead(QUEUE_CAPACITY);

    @Test
    void arrivalTimeExcludesTheWaitForTheTradingThread() {
        FakeGateway gateway = venue.logOn(1, 1);
        for (long orderId = 1; orderId <= 2; orderId++) {
            venue.clock.advance(1_000);
            gateway.sendRestingOrder(orderId).connection.flush();
            reader.doWork();
        }

        venue.advanceMillis(5);

        assertThat(venue.readRows(LedgerRowType.NEW))
                .extracting(LedgerRow::getTimeNs)
                .containsExactly(1_000L, 2_000L);
    }

    @Test
    void orderThatWasReadAheadPrecedesTheDisconnect() {
        FakeGateway gateway = venue.logOn(1, 1);
        gateway.sendRestingOrder(1).connection.flush();
        gateway.connection.close();
        IntStream.range(0, 3).forEach(cycle -> reader.doWork());

        venue.advanceMillis(2);

        assertThat(venue.readRows(LedgerRowType.NEW, LedgerRowType.CANCELED))
                .extracting(LedgerRow::getType)
                .containsExactly(LedgerRowType.NEW, LedgerRowType.CANCELED);
    }

    @Test
    void fullQueueLosesNoRequest() {
        FakeGateway gateway = venue.logOn(1, 1);
        LongStream.rangeClosed(1, 200).forEach(gateway::sendRestingOrder);
        gateway.connection.flush();
        IntStream.range(0, 200).forEach(cycle -> reader.doWork());

        assertThat(gateway.receiveMessages()).hasSize(200).endsWith("#200 ACCEPTED order=200 request=200");
    }

    @Test
    void orderThatWasReadAheadIsFencedByALaterLogon() {
        FakeGateway newPrimary = venue.connectGateway();
        FakeGateway oldPrimary = venue.logOn(1, 3);
        oldPrimary.sendRestingOrder(1).connection.flush();
        reader.doWork();
        venue.clock.advance(1_000);

        assertThat(newPrimary.sendLogon(1, 4, 1, 0).receiveMessages())
                .containsExactly("LOGON_ACCEPTED request=0 report=0 throttle=0");
        assertThat(venue.readRows(LedgerRowType.NEW, LedgerRowType.FENCED))
                .extracting(LedgerRow::getType)
                .containsExactly(LedgerRowType.FENCED);
        assertThat(venue.readRows()).extracting(LedgerRow::getTimeNs).isSorted();
    }

    @Test
    void sessionsBeyondTheCapacityOfTheReaderStillTrade() {
        for (int sessionId = 1; sessionId <= ArrivalReader.MAX_SOCKET_COUNT + 1; sessionId++) {
            assertThat(venue.logOn(sessionId, 1).sendRestingOrder(1).receiveMessages())
                    .containsExactly("#1 ACCEPTED order=1 request=1");
        }
    }
}
