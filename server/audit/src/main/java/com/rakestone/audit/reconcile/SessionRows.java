package com.rakestone.audit.reconcile;

import com.rakestone.venue.ledger.LedgerNames;
import com.rakestone.venue.ledger.LedgerReader;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The arrivals and reports of one session in a ledger, with one row of lookahead. The rows after a start of the venue are held back until the journal reaches that start, because they may reuse the sequences of lost reports. */
final class SessionRows implements AutoCloseable {
    private final LedgerReader reader;
    private final LedgerFile ledger;
    private final int sessionId;
    private final IntPredicate isDaySelected;
    private final BitSet otherSessionIds = new BitSet();
    private LongSupplier journaledIncarnation;
    private long ledgerIncarnation;
    private long readRowCount;
    private @Nullable LedgerRow currentRow;

    /** Starts after the report with {@code lastSkippedSequence}, or at the first row if that is 0. */
    SessionRows(
            LedgerFile ledger,
            int sessionId,
            long lastSkippedSequence,
            LongSupplier journaledIncarnation,
            IntPredicate isDaySelected) {
        this.journaledIncarnation = journaledIncarnation;
        this.isDaySelected = isDaySelected;
        this.sessionId = sessionId;
        reader = LedgerReader.open(ledger.path());
        this.ledger = ledger;
        long sequence = 0;
        for (LedgerRow row = peekRow(); row != null && sequence < lastSkippedSequence; row = advanceRow()) {
            sequence = row.getSequence();
        }
    }

    /** Returns the current row, or null at the end of the ledger. */
    @Nullable
    LedgerRow peekRow() {
        return currentRow != null ? currentRow : advanceRow();
    }

    @Nullable
    LedgerRow advanceRow() {
        for (currentRow = readRow(); currentRow != null; currentRow = readRow()) {
            if (isOfSession(currentRow)) {
                break;
            }
            if (currentRow.getType().isArrival() && isDaySelected.test(currentRow.getTradingDay())) {
                otherSessionIds.set(currentRow.getSessionId());
            }
        }
        return currentRow;
    }

    /** Makes the remaining rows available, at the end of the journal. */
    void releaseLaterIncarnations() {
        journaledIncarnation = () -> Long.MAX_VALUE;
    }

    /** Returns whether the current row was written before the ledger was opened. */
    boolean isRowSettled() {
        return reader.getBlockOffset() < ledger.length();
    }

    /** Returns whether the remaining rows include one of a selected day, or are truncated. It consumes none. */
    boolean mayHaveSelectedRow() {
        if (currentRow != null && isSelected(currentRow)) {
            return true;
        }
        try (LedgerReader lookahead = LedgerReader.open(ledger.path())) {
            long rowCount = 0;
            for (LedgerRow row = lookahead.readRow(); row != null; row = lookahead.readRow()) {
                if (++rowCount > readRowCount && isSelected(row)) {
                    return true;
                }
            }
            return lookahead.getBlockOffset() < ledger.length();
        }
    }

    LedgerNames getNames() {
        return reader.getNames();
    }

    /** Returns the other sessions whose requests of the selected days have been passed. */
    BitSet getOtherSessionIds() {
        return otherSessionIds;
    }

    @Override
    public void close() {
        reader.close();
    }

    private boolean isOfSession(LedgerRow row) {
        return row.getSessionId() == sessionId
                && (row.getType().isArrival() || row.getType().isReport());
    }

    private boolean isSelected(LedgerRow row) {
        return isOfSession(row) && isDaySelected.test(row.getTradingDay());
    }

    private @Nullable LedgerRow readRow() {
        LedgerRow row = ledgerIncarnation > journaledIncarnation.getAsLong() ? null : reader.readRow();
        readRowCount += row == null ? 0 : 1;
        if (row != null && row.getType() == LedgerRowType.STARTED) {
            ledgerIncarnation = row.getIncarnation();
        }
        return row;
    }
}
