package com.rakestone.venue;

import static com.rakestone.venue.VenueFixture.getPrice;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.NameTable;
import com.rakestone.protocol.sbe.TimeInForce;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.venue.ledger.Ledger;
import com.rakestone.venue.ledger.LedgerHeader;
import com.rakestone.venue.ledger.LedgerReader;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import com.rakestone.venue.ledger.LedgerSyncAgent;
import com.rakestone.venue.market.VenueState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.concurrent.CachedNanoClock;
import org.junit.jupiter.api.Test;

class LedgerReaderTest {
    private final VenueFixture venue = new VenueFixture();
    private final FakeGateway gateway = venue.logOn(2, 3);

    @Test
    void readsRowsAndMessagesSeparately() {
        MemoryDisk disk = new MemoryDisk();
        ByteBuffer message = ByteBuffer.allocate(5_000).putLong(4_990, 42).position(10);
        try (Ledger ledger = new Ledger(disk, new LedgerHeader(7, 3, "ALPHA"), 64)) {
            VenueState state = new VenueState(3, ledger, 1, 1);
            ledger.appendMessage(300, message);
            state.recordStart(1);
            ledger.appendMessage(2, ByteBuffer.allocate(0));
            ledger.commit();

            assertThat(readLines(ledger.createReader())).containsExactly("0,0,0,STARTED,0,0,0,,,NULL_VAL,0,0,0");
            LedgerReader reader = ledger.createReader();
            assertThat(reader.readMessage()).isEqualTo(message);
            assertThat(reader.getMessageSessionId()).isEqualTo(300);
            assertThat(reader.readMessage()).isEqualTo(ByteBuffer.allocate(0));
            assertThat(reader.readMessage()).isNull();
        }
    }

    /** The ledger's rows then have only the fields of release 0.4.0. */
    @Test
    void plainOrderHasNoTimeInForceInTheLedger() {
        gateway.timeInForce = TimeInForce.IOC;
        gateway.sendRestingOrder(1).receiveMessages();

        assertThat(venue.readRows(LedgerRowType.NEW))
                .extracting(LedgerRow::getTimeInForce)
                .containsExactly(TimeInForce.DAY);
    }

    @Test
    void yieldsEveryColumnAndFollowsRunningVenue() {
        try (LedgerReader reader = LedgerReader.open(venue.disk)) {
            assertThat(reader.getHeader()).isEqualTo(new LedgerHeader(7, 3, "ALPHA"));
            assertThat(readLines(reader))
                    .containsExactly("0,0,0,STARTED,0,0,0,,,NULL_VAL,0,0,0", "0,2,3,LOGON,0,0,0,,,NULL_VAL,0,0,0");

            venue.advanceMillis(1);
            gateway.sendRestingOrder(Long.MAX_VALUE).sendCancel(0, Long.MAX_VALUE);
            gateway.sendRestingOrder(1)
                    .sendReplace(2, 1, 60, getPrice(-9))
                    .sendReplace(3, 1, 50, getPrice(0))
                    .sendCancel(4, 1)
                    .receiveMessages();

            assertThat(readLines(reader))
                    .containsExactly(
                            "1000000,2,3,NEW,9,9223372036854775807,0,FUND,ABC,BUY,100,999000,0",
                            "1000000,2,3,ACCEPTED,9,9223372036854775807,0,FUND,ABC,BUY,100,999000,0",
                            "1000000,2,3,CANCEL,9,0,9223372036854775807,FUND,ABC,BUY,100,999000,0",
                            "1000000,2,3,CANCELED,9,9223372036854775807,0,FUND,ABC,BUY,100,999000,0",
                            "1000000,2,3,NEW,9,1,0,FUND,ABC,BUY,100,999000,0",
                            "1000000,2,3,ACCEPTED,9,1,0,FUND,ABC,BUY,100,999000,0",
                            "1000000,2,3,REPLACE,9,2,1,FUND,ABC,BUY,60,999100,0",
                            "1000000,2,3,REPLACED,9,2,1,FUND,ABC,BUY,60,999100,0",
                            "1000000,2,3,REPLACE,9,3,1,FUND,ABC,BUY,50,1000000,0",
                            "1000000,2,3,REPLACED,9,3,2,FUND,ABC,BUY,50,1000000,0",
                            "1000000,2,3,FILLED,9,3,0,FUND,ABC,BUY,50,1000000,3000000000001",
                            "1000000,2,3,CANCEL,9,4,1,,,NULL_VAL,0,0,0",
                            "1000000,2,3,CANCEL_REJECTED,9,4,1,,,NULL_VAL,0,0,0");
        }
    }

    @Test
    void syncAgentMakesRowsSurvivePowerLossWithinFiveSeconds() {
        CachedNanoClock clock = new CachedNanoClock();
        LedgerSyncAgent syncAgent = new LedgerSyncAgent(venue.disk, clock);
        gateway.sendRestingOrder(1).receiveMessages();
        assertThat(syncAgent.doWork()).isZero();

        clock.advance(TimeUnit.SECONDS.toNanos(5));
        assertThat(syncAgent.doWork()).isOne();
        venue.disk.losePower(new SplittableRandom(1));

        assertThat(venue.readRows(LedgerRowType.ACCEPTED)).hasSize(1);
    }

    private static List<String> readLines(LedgerReader reader) {
        List<String> lines = new ArrayList<>();
        for (LedgerRow row = reader.readRow(); row != null; row = reader.readRow()) {
            lines.add(Stream.of(
                            row.getTimeNs(),
                            row.getSessionId(),
                            row.getEpoch(),
                            row.getType(),
                            row.getStrategyId(),
                            row.getClientOrderId(),
                            row.getOrigClientOrderId(),
                            getName(reader.getNames().accounts(), row.getAccountId()),
                            getName(reader.getNames().symbols(), row.getSymbolId()),
                            row.getSide(),
                            row.getQuantity(),
                            row.getPrice(),
                            row.getExecutionId())
                    .map(String::valueOf)
                    .collect(Collectors.joining(",")));
        }
        return lines;
    }

    private static String getName(NameTable names, int id) {
        return id == LedgerRow.NO_NAME ? "" : names.getName(id);
    }
}
