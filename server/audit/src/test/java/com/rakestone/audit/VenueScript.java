package com.rakestone.audit;

import com.rakestone.audit.reconcile.LedgerFile;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.sbe.ExecutionReportEntryEncoder;
import com.rakestone.protocol.sbe.OrderReportEntryEncoder;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.SessionReconciledEntryEncoder;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.storage.disk.FileSystemDisk;
import com.rakestone.venue.ledger.Ledger;
import com.rakestone.venue.ledger.LedgerField;
import com.rakestone.venue.ledger.LedgerHeader;
import com.rakestone.venue.ledger.LedgerReader;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** A venue's side of a {@link JournalScript}: it records ledger rows, and journals those that are reports. */
final class VenueScript {
    final List<LedgerRow> rows = new ArrayList<>();

    private final JournalScript journal;
    private long requestNumber;
    private long sequence;

    VenueScript(JournalScript journal) {
        this.journal = journal;
    }

    /** Order 1 buys 10 and fills 4. Replace 2 raises it to 30, and cancel 3 ends it. */
    void tradeOrderChain() {
        submitAcceptedOrder(1, 10);
        addFill(1, 4, journal.tradingDay);
        journal.addReplace(2, 1, 30);
        answerRequest(createRow(LedgerRowType.REPLACE, 1, 2, 30), LedgerRowType.REPLACED);
        journal.addCancel(3, 2);
        answerRequest(createRow(LedgerRowType.CANCEL, 1, 3, 30), LedgerRowType.CANCELED);
    }

    void submitAcceptedOrder(long orderId, long quantity) {
        journal.addNewOrder(orderId, quantity);
        answerRequest(createRow(LedgerRowType.NEW, orderId, orderId, quantity), LedgerRowType.ACCEPTED);
    }

    void startNextDay() {
        closeDay();
        journal.openDay(journal.tradingDay + 1);
    }

    void closeDay() {
        journal.addCommand(new Command.CloseDay());
        answerRequest(
                createRow(LedgerRowType.END_OF_DAY, 0, 0, 0).setField(LedgerField.STRATEGY_ID, 0),
                LedgerRowType.DAY_CLOSED);
    }

    /** The venue receives an order, and its answer arrives only after the day has closed without it. */
    void acceptOrderAfterDetach(long orderId) {
        journal.addNewOrder(orderId, 1);
        journal.addCommand(new Command.CloseDay());
        journal.addCommand(new Command.DetachSessions(1));
        answerRequest(createRow(LedgerRowType.NEW, orderId, orderId, 1), LedgerRowType.ACCEPTED);
    }

    void addFill(long orderId, long quantity, int orderDay) {
        addExecution(LedgerRowType.FILLED, sequence + 1, orderId, quantity, orderDay);
    }

    void addExecution(LedgerRowType type, long executionId, long orderId, long quantity, int orderDay) {
        addUnreportedFill(orderId, quantity)
                .setType(type, Reason.NONE)
                .setField(LedgerField.EXECUTION_ID, executionId)
                .setField(LedgerField.TRADING_DAY, orderDay);
        journal.addEntry(new ExecutionReportEntryEncoder()
                .wrap(journal.body, 0)
                .sequence(sequence)
                .orderId(orderId)
                .clientOrderId(orderId)
                .executionId(executionId)
                .quantity(quantity)
                .price(JournalScript.PRICE)
                .account(JournalScript.ACCOUNT)
                .symbol(JournalScript.SYMBOL)
                .tradingDay(orderDay)
                .strategyId(1)
                .type(type.getEventType())
                .side(Side.BUY)
                .sessionId(1));
    }

    LedgerRow addUnreportedFill(long orderId, long quantity) {
        LedgerRow row = createRow(LedgerRowType.FILLED, orderId, orderId, quantity);
        rows.add(row.setField(LedgerField.SEQUENCE, ++sequence).setField(LedgerField.EXECUTION_ID, sequence));
        return row;
    }

    /** Journals a logon at which the next {@code unsentCount} requests are proven not to have arrived. */
    void skipRequests(int unsentCount) {
        journal.addEntry(new SessionReconciledEntryEncoder()
                .wrap(journal.body, 0)
                .epoch(1)
                .logonNumber(1)
                .sessionId(1)
                .lastRequestNumber(requestNumber));
        requestNumber += unsentCount;
    }

    LedgerFile writeLedger(Path directory) {
        try (Ledger ledger = new Ledger(FileSystemDisk.create(directory), new LedgerHeader(1, 1, "ALPHA"), 1024)) {
            ledger.recover(row -> {});
            ledger.internSymbol(JournalScript.SYMBOL);
            UnsafeBuffer account = new UnsafeBuffer(new byte[Names.LENGTH]);
            account.putStringWithoutLengthAscii(0, JournalScript.ACCOUNT);
            ledger.internAccount(account, 0);
            for (LedgerRow row : rows) {
                ledger.appendRow(row);
                ledger.commit();
            }
        }
        return LedgerFile.open(LedgerReader.getLedgerPath(directory));
    }

    private void answerRequest(LedgerRow arrival, LedgerRowType answerType) {
        rows.add(arrival.setField(LedgerField.REQUEST_NUMBER, ++requestNumber));
        rows.add(new LedgerRow()
                .copyFrom(arrival)
                .setType(answerType, Reason.NONE)
                .setField(LedgerField.SEQUENCE, ++sequence));
        journal.addEntry(new OrderReportEntryEncoder()
                .wrap(journal.body, 0)
                .sequence(sequence)
                .requestNumber(requestNumber)
                .orderId(arrival.getOrderId())
                .tradingDay(journal.tradingDay)
                .strategyId(arrival.getStrategyId())
                .type(answerType.getEventType())
                .sessionId(1));
    }

    private LedgerRow createRow(LedgerRowType type, long orderId, long clientOrderId, long quantity) {
        return new LedgerRow()
                .setType(type, Reason.NONE)
                .setField(LedgerField.SESSION_ID, 1)
                .setField(LedgerField.TRADING_DAY, journal.tradingDay)
                .setField(LedgerField.STRATEGY_ID, 1)
                .setField(LedgerField.ORDER_ID, orderId)
                .setField(LedgerField.CLIENT_ORDER_ID, clientOrderId)
                .setField(LedgerField.SIDE, Side.BUY.value())
                .setField(LedgerField.QUANTITY, quantity)
                .setField(LedgerField.PRICE, JournalScript.PRICE);
    }
}
