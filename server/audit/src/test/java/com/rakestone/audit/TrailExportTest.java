package com.rakestone.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.audit.replay.GroupJournal;
import com.rakestone.audit.replay.ReplicaJournal;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.FillAttributes;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.TradingDays;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.SessionControlEntryEncoder;
import com.rakestone.protocol.sbe.SessionControlType;
import com.rakestone.protocol.sbe.VersionEntryEncoder;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.OpenMode;
import com.rakestone.storage.memory.MemoryDisk;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The export, and through it the choice of replicas and checkpoints that every replay makes. */
class TrailExportTest {
    static final String EMPTY_OPTIONAL_COLUMNS = ","
            .repeat(OrderInstructions.FIELDS.size()
                    + OrderInstructions.TYPE_COLUMN_NAMES.size()
                    + FillAttributes.COLUMN_NAMES.size()
                    + 4);

    private static final int SECOND_DAY = JournalScript.FIRST_DAY + 1;

    private final JournalScript journal = new JournalScript();
    private final VenueScript venue = new VenueScript(journal);
    private final Disk checkpointDisk = new MemoryDisk();

    @Test
    void fillHasItsOrderAndInstrument() {
        venue.tradeOrderChain();
        assertThat(exportDay(journal.writeJournal(), JournalScript.FIRST_DAY))
                .contains(",2027-01-15T08:00:00Z,20270108,EVENT,FILLED,1,3,1,1,ALPHA,'=ACCOUNT,XYZ,BUY,,4,20,2,,,,,,,,"
                        + EMPTY_OPTIONAL_COLUMNS + "\n");
    }

    @Test
    void everyRequestAndEventOfAnOrderHasItsAccountAndSymbol() {
        venue.tradeOrderChain();
        assertThat(exportDay(journal.writeJournal(), JournalScript.FIRST_DAY).lines())
                .filteredOn(row -> row.matches(".*,(REQUEST,.*|EVENT,(ACKED|ACCEPTED|REPLACED|CANCELED),.*)"))
                .hasSize(9)
                .allMatch(row -> row.contains(",ALPHA,'=ACCOUNT,XYZ,BUY,"));
    }

    @Test
    void eventOfAFixVenueHasItsIdsTimeAndText() {
        journal.addEntry(new VersionEntryEncoder().wrap(journal.body, 0).version(Versions.V5));
        journal.addEntry(new SessionControlEntryEncoder()
                .wrap(journal.body, 0)
                .sessionId(1)
                .type(SessionControlType.CONNECT));
        InboundMessage message = new InboundMessage();
        journal.addMessage(message.reset(InboundType.LOGON, 1, false));
        message.reset(InboundType.HEARTBEAT, 2, false).argument = 2;
        journal.addMessage(message);
        journal.addNewOrder(1, 1);
        message.reset(InboundType.REJECTED, 3, false).tradingDay = JournalScript.FIRST_DAY;
        message.strategyId = 1;
        message.clientOrderId = 1;
        message.venueOrderId = "O-7";
        message.venueExecutionId = "E-9";
        message.transactTimeNs = journal.wallClockNs + 1_000_000;
        message.text = "=no locate";
        journal.addMessage(message);

        String trail = exportDay(journal.writeJournal(), JournalScript.FIRST_DAY);
        assertThat(trail.lines())
                .filteredOn(row -> row.contains(",EVENT,REJECTED,"))
                .singleElement()
                .asString()
                .contains(",O-7,E-9,2027-01-15T08:00:00.001Z,'=no locate,");
        assertThat(trail).contains("type=LOGON").doesNotContain("HEARTBEAT");
    }

    @Test
    void operatorTextStaysText() {
        journal.addCommand(new Command.Halt(HaltTarget.FIRM), "=SUM(1,\"2\")\n@x");
        assertThat(exportDay(journal.writeJournal(), TradingDays.ALL))
                .contains(",\"'=SUM(1,\"\"2\"\")\n@x\",,,,risk-desk,\"FIRM: APPLIED")
                .contains("max_gross_notional from unset to 1000");
    }

    @Test
    void entryThatOnlyOneOfThreeReplicasHoldsIsOmitted() {
        ReplicaJournal lagging = journal.writeReplica(1);
        journal.addNewOrder(1, 1);
        ReplicaJournal standby = journal.writeReplica(1);
        journal.addNewOrder(2, 1);
        assertThat(exportReplicas(lagging, journal.writeReplica(1), standby)).isEqualTo(exportReplicas(standby));
    }

    @Test
    void divergentTailOfDeposedPrimaryCommitsNothing() {
        JournalScript deposed = new JournalScript();
        LongStream.rangeClosed(1, 9).forEach(id -> deposed.addNewOrder(id, 1));
        ReplicaJournal lagging = journal.writeReplica(1);
        journal.addNewOrder(1, 1);
        String expected = exportReplicas(journal.writeReplica(1));
        journal.startEpoch();
        journal.addNewOrder(20, 1);
        assertThat(exportReplicas(deposed.writeReplica(1), journal.writeReplica(1), lagging))
                .isEqualTo(expected);
    }

    @Test
    void gapIsFilledFromAnotherReplicaOrRefused() {
        LongStream.rangeClosed(1, 300).forEach(id -> journal.addNewOrder(id, 1));
        assertThat(exportReplicas(writeWithoutSegment(0), writeWithoutSegment(1)))
                .isEqualTo(exportReplicas(journal.writeReplica(1)));
        assertThatThrownBy(() -> exportReplicas(writeWithoutSegment(1)))
                .hasMessageContaining("the journal of group 1 lacks index");
    }

    @Test
    void damageAtTheEndOfEveryReplicaIsRefused() {
        LongStream.rangeClosed(1, 300).forEach(id -> journal.addNewOrder(id, 1));
        assertThat(exportReplicas(writeWithDamagedEnd(), journal.writeReplica(1)))
                .isEqualTo(exportReplicas(journal.writeReplica(1)));
        assertThatThrownBy(() -> exportReplicas(writeWithDamagedEnd(), writeWithDamagedEnd()))
                .hasMessageContaining("lacks index");
    }

    @Test
    void checkpointReplacesTheJournalBeforeItsDay() {
        LongStream.rangeClosed(100, 200).forEach(id -> journal.addCancel(id, 99));
        tradeTwoDays();
        String expected = exportDay(journal.writeJournal(), SECOND_DAY);
        assertThat(expected).contains("FILLED").doesNotContain("," + JournalScript.FIRST_DAY + ",");
        assertThat(exportDay(journal.writeJournal(), SECOND_DAY)).isEqualTo(expected);
        assertThat(exportDay(List.of(new GroupJournal(1, List.of(writeWithoutSegment(0)))), SECOND_DAY))
                .isEqualTo(expected);
    }

    @Test
    void checkpointOfAnotherJournalIsRefused() {
        tradeTwoDays();
        exportDay(journal.writeJournal(), SECOND_DAY);
        journal.wallClockNs++;
        assertThatThrownBy(() -> exportDay(journal.writeJournal(), SECOND_DAY))
                .hasMessageContaining("does not match index");
    }

    @Test
    void unknownDayIsRefused() {
        assertThatThrownBy(() -> exportDay(journal.writeJournal(), 20270101))
                .hasMessageContaining("has no trading day 20270101");
    }

    private void tradeTwoDays() {
        venue.tradeOrderChain();
        venue.startNextDay();
        venue.tradeOrderChain();
    }

    private ReplicaJournal writeWithoutSegment(int segmentIndex) {
        ReplicaJournal replica = journal.writeReplica(1);
        replica.disk().delete(replica.disk().list("journal-").get(segmentIndex));
        return replica;
    }

    /** Overwrites the header of every segment but the first. */
    private ReplicaJournal writeWithDamagedEnd() {
        ReplicaJournal replica = journal.writeReplica(1);
        replica.disk().list("journal-").stream().skip(1).forEach(name -> {
            try (DiskFile file = replica.disk().open(name, OpenMode.WRITE)) {
                file.write(16, ByteBuffer.allocate(Long.BYTES).putLong(0, -2));
            }
        });
        return replica;
    }

    private String exportReplicas(ReplicaJournal... replicas) {
        return exportDay(List.of(new GroupJournal(1, List.of(replicas))), TradingDays.ALL);
    }

    private String exportDay(List<GroupJournal> journals, int tradingDay) {
        return JournalScript.exportDay(journals, tradingDay, checkpointDisk);
    }
}
