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
    private final long settledLength;
    private final int sessionId;
    private final IntPredicate isDaySelected;
    private final BitSet otherSessionIds = new BitSet();
    private LongSupplier journaledIncarnation;
    private long ledgerIncarnation;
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
        settledLength = ledger.length();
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
            LedgerRowType type = currentRow.getType();
            if (currentRow.getSessionId() == sessionId && (type.isArrival() || type.isReport())) {
                break;
            }
            if (type.isArrival() && isDaySelected.test(currentRow.getTradingDay())) {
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
        return reader.getBlockOffset() < settledLength;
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

    private @Nullable LedgerRow readRow() {
        LedgerRow row = ledgerIncarnation > journaledIncarnation.getAsLong() ? null : reader.readRow();
        if (row != null && row.getType() == LedgerRowType.STARTED) {
            ledgerIncarnation = row.getIncarnation();
        }
        return row;
    }
}
