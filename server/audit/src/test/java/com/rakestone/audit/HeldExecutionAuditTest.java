package com.rakestone.audit;

import static com.rakestone.audit.JournalScript.FIRST_DAY;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.audit.reconcile.Break;
import com.rakestone.audit.reconcile.ExecutionStatement;
import com.rakestone.audit.reconcile.Reconciliation;
import com.rakestone.audit.trail.OrderHistory;
import com.rakestone.config.TextFiles;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.sbe.ExecutionLookupEntryEncoder;
import com.rakestone.protocol.sbe.ImportLookupEntryEncoder;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.SessionControlEntryEncoder;
import com.rakestone.protocol.sbe.SessionControlType;
import com.rakestone.protocol.sbe.Side;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Order 1 ends before version 4 is active, so its late fill is held, and is booked by the entry of its lookup. */
class HeldExecutionAuditTest {
    private final JournalScript journal = new JournalScript();
    private long sequenceNumber;

    @TempDir
    Path directory;

    @BeforeEach
    void holdFillAndItsRepetition() {
        journal.activateVersion(Versions.V3);
        journal.addEntry(new SessionControlEntryEncoder()
                .wrap(journal.body, 0)
                .sessionId(1)
                .type(SessionControlType.CONNECT));
        journal.addMessage(createMessage(InboundType.LOGON));
        InboundMessage heartbeat = createMessage(InboundType.HEARTBEAT);
        heartbeat.argument = 2;
        journal.addMessage(heartbeat);
        journal.addNewOrder(1, 10);
        journal.addMessage(createMessage(InboundType.CANCELED));
        journal.activateVersion(Versions.V5);
        addFill(false);
        addFill(true);
    }

    @Test
    void heldFillIsMissingInTheJournal() {
        assertThat(listFillRows()).isEmpty();
        assertThat(findBreaks()).extracting(Break::kind).containsExactly(Break.Kind.REPORT_MISSING_IN_JOURNAL);
    }

    @Test
    void fillAppearsOnceAtItsLookup() {
        addLookup(1);
        int lookupIndex = journal.getLastIndex();
        addLookup(1);
        addLookup(2);

        assertThat(listFillRows())
                .singleElement()
                .asString()
                .startsWith("1," + lookupIndex + ",")
                .contains(",1,1,ALPHA,'=ACCOUNT,XYZ,BUY,,4,20,77,", ",E-77,");
        assertThat(journal.findHistories(FIRST_DAY, null, 1))
                .flatMap(OrderHistory::records)
                .filteredOn(record -> record.type.equals("FILLED"))
                .hasSize(1);
        assertThat(findBreaks()).isEmpty();
    }

    @Test
    void importReplacesARecoveredFillThatNoStatementHas() {
        addLookup(1);
        addLookup(2);
        InboundMessage recoveredFill = createMessage(InboundType.FILLED);
        recoveredFill.quantity = 3;
        recoveredFill.price = JournalScript.PRICE;
        journal.addMessage(recoveredFill);
        addLookup(3);
        assertThat(findBreaks()).extracting(Break::kind).containsExactly(Break.Kind.REPORT_MISSING_AT_VENUE);

        journal.addCommand(new Command.ImportExecutions(
                List.of(new Command.ImportedExecution(FIRST_DAY, 1, 1, "78", false, 3, JournalScript.PRICE, 0)),
                false));
        journal.addEntry(new ImportLookupEntryEncoder()
                .wrap(journal.body, 0)
                .number((long) journal.getLastIndex() * Command.ImportExecutions.MAX_ROW_COUNT)
                .orderId(1)
                .versionId(1)
                .orderKey(OrderKeys.packKey(0, 0, Side.BUY))
                .quantity(0)
                .venueId(1)
                .recoveredQuantity(3)
                .recoveredPrice(JournalScript.PRICE));

        assertThat(findBreaks("78,XYZ,BUY,3,20\n")).isEmpty();
    }

    private void addFill(boolean isPossibleResend) {
        InboundMessage message = createMessage(InboundType.FILLED);
        message.hasOrderState = true;
        message.isPossibleResend = isPossibleResend;
        message.executionId = 77;
        message.venueExecutionId = "E-77";
        message.quantity = 4;
        message.price = JournalScript.PRICE;
        journal.addMessage(message);
    }

    private void addLookup(long number) {
        journal.addEntry(new ExecutionLookupEntryEncoder()
                .wrap(journal.body, 0)
                .number(number)
                .strategyId(1)
                .orderId(1)
                .currentId(1)
                .orderKey(OrderKeys.packKey(0, 0, Side.BUY)));
    }

    private InboundMessage createMessage(InboundType type) {
        InboundMessage message = new InboundMessage().reset(type, ++sequenceNumber, false);
        message.tradingDay = FIRST_DAY;
        message.strategyId = 1;
        message.clientOrderId = 1;
        return message;
    }

    private List<String> listFillRows() {
        return journal.exportDay(FIRST_DAY, null)
                .lines()
                .filter(row -> row.contains(",EVENT,FILLED,"))
                .toList();
    }

    private List<Break> findBreaks() {
        return findBreaks("");
    }

    private List<Break> findBreaks(String furtherRows) {
        Path file = directory.resolve("executions.csv");
        TextFiles.write(file, "execution_id,symbol,side,quantity,price\n77,XYZ,BUY,4,20\n" + furtherRows);
        return Reconciliation.run(
                        journal.writeJournal(),
                        List.of(),
                        List.of(new ExecutionStatement("ALPHA", Map.of()).addCsvFile(file)),
                        JournalScript.createOptions(FIRST_DAY, null),
                        name -> true,
                        true)
                .getBreaks();
    }
}
