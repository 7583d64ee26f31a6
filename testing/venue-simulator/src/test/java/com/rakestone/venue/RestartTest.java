package com.rakestone.venue;

import static com.rakestone.protocol.sbe.Side.BUY;
import static com.rakestone.protocol.sbe.Side.SELL;
import static com.rakestone.venue.VenueFixture.getPrice;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.config.VenueSwitches;
import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.OpenMode;
import com.rakestone.storage.memory.SimulatedCrashException;
import com.rakestone.venue.ledger.InvalidLedgerException;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestartTest {
    private static final String LEDGER_FILE = "ledger.bin";

    private final VenueFixture venue = new VenueFixture();
    private final FakeGateway gateway = venue.logOn(1, 4);

    @Test
    void remembersHighestEpoch() {
        venue.restartVenue();

        assertThat(venue.connectGateway().sendLogon(1, 3, 9, 0).receiveMessages())
                .containsExactly("LOGON_REFUSED epoch=4");
    }

    @Test
    void rebuildsReportsBookAndCounters() {
        gateway.sendOrder(1, BUY, 10, getPrice(-1))
                .sendOrder(2, BUY, 10, getPrice(-1))
                .sendOrder(3, BUY, 10, getPrice(-1));
        gateway.sendCancel(4, 3).sendReplace(5, 1, 20, getPrice(-1)).sendOrder(6, SELL, 4, getPrice(-1));
        List<String> expectedMessages = gateway.receiveMessages();
        expectedMessages.add(0, "LOGON_ACCEPTED request=6 report=8 throttle=0");

        venue.restartVenue();
        FakeGateway reconnected = venue.connectGateway().sendLogon(1, 4, 2, 0);
        reconnected.nextRequestNumber = 7;

        assertThat(reconnected.receiveMessages()).isEqualTo(expectedMessages);
        assertThat(reconnected.sendOrder(7, SELL, 26, getPrice(-1)).receiveMessages())
                .containsExactly(
                        "#9 ACCEPTED order=7 request=7",
                        "#10 FILLED id=2 FUND ABC 6@99.99",
                        "#11 FILLED id=7 FUND ABC 6@99.99",
                        "#12 FILLED id=5 FUND ABC 20@99.99",
                        "#13 FILLED id=7 FUND ABC 20@99.99");
        assertThat(venue.readRows(LedgerRowType.FILLED))
                .extracting(LedgerRow::getExecutionId)
                .hasSize(6)
                .doesNotHaveDuplicates();
    }

    @Test
    void reportsNothingBeforeLedgerWrite() {
        gateway.sendRestingOrder(1).connection.flush();
        venue.disk.crashAtOperation(1);

        assertThatThrownBy(venue.agent::doWork).isInstanceOf(SimulatedCrashException.class);
        venue.restartVenue();

        assertThat(gateway.receiveMessages()).isEmpty();
    }

    @Test
    void truncatesIncompleteLastBlock() {
        gateway.sendRestingOrder(1).receiveMessages();
        gateway.sendRestingOrder(2).sendRestingOrder(3).receiveMessages();
        try (DiskFile file = venue.disk.open(LEDGER_FILE, OpenMode.WRITE)) {
            file.truncate(file.getLength() - 1);
        }

        venue.restartVenue();

        assertThat(venue.connectGateway().sendLogon(1, 4, 2, 1).receiveMessages())
                .containsExactly("LOGON_ACCEPTED request=1 report=1 throttle=0");
        assertThat(venue.readRows())
                .extracting(LedgerRow::getType)
                .containsExactly(
                        LedgerRowType.STARTED,
                        LedgerRowType.LOGON,
                        LedgerRowType.NEW,
                        LedgerRowType.ACCEPTED,
                        LedgerRowType.STARTED,
                        LedgerRowType.LOGON);
    }

    @ParameterizedTest
    @CsvSource({
        "0, not a venue ledger",
        "8, format version 3",
        "50, offset 48 has an invalid length",
        "61, offset 48 fails its checksum"
    })
    void refusesCorruptLedgerWithoutModifyingIt(int fileOffset, String expectedMessage) {
        long fileLength = venue.disk.getFileLength(LEDGER_FILE);
        venue.disk.flipBit(LEDGER_FILE, fileOffset, 1);

        assertThatThrownBy(venue::restartVenue)
                .isInstanceOf(InvalidLedgerException.class)
                .hasMessageContainingAll(LEDGER_FILE, expectedMessage);
        assertThat(venue.disk.getFileLength(LEDGER_FILE)).isEqualTo(fileLength);
    }

    @Test
    void refusesLedgerOfAnotherVenue() {
        assertThatThrownBy(() -> venue.restartVenue(VenueFixture.createOptions(4, VenueSwitches.DEFAULTS)))
                .isInstanceOf(InvalidLedgerException.class)
                .hasMessageContainingAll("venueId=3", "venueId=4");
    }
}
