package com.rakestone.admin.statement;

import com.rakestone.config.csv.StatementRow;
import com.rakestone.engine.api.ImportOutcome;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.sbe.Side;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/** The rows that concern one group's restore. It keeps a 64-bit hash for each, because a restore can have millions. */
final class RecoveredRows {
    private final LongHashSet recoveredFills = new LongHashSet();
    private final Long2LongHashMap clientOrderIdsByLostFill = new Long2LongHashMap(0);
    private final LongHashSet ordersWithKnownRow = new LongHashSet();
    private boolean hasNewUnboundedRow;

    /** Counts the row's fill if the restore has booked it. */
    void addRow(StatementRow row, ImportOutcome outcome) {
        if (outcome.isRecovered()) {
            recoveredFills.add(hashFill(row, outcome.orderId()));
        }
        if (outcome.hasFillInBackup() && outcome.status() == ImportOutcome.Status.KNOWN) {
            ordersWithKnownRow.add(hashOrder(row, outcome.orderId()));
        }
        hasNewUnboundedRow |= outcome.unfilledQuantity() == ImportOutcome.UNKNOWN_QUANTITY
                && outcome.status() == ImportOutcome.Status.NEW;
    }

    /**
     * Returns false if an earlier row states the same fill under another ClOrdID. No ack shows whether two IDs are of one lost
     * order, so its fill is identified by its execution ID and terms.
     */
    boolean tryIdentifyFill(StatementRow row, ImportOutcome outcome) {
        if (row.isBust() || !outcome.isLostOrder()) {
            return true;
        }
        long clientOrderId = ImportCalls.parseOrderId(row).getClientOrderId();
        long key = hashFill(row, outcome.status() == ImportOutcome.Status.NEW ? 0 : outcome.orderId());
        long earlierId = clientOrderIdsByLostFill.putIfAbsent(key, clientOrderId);
        return earlierId == 0 || earlierId == clientOrderId;
    }

    /** Returns whether some row has a booked execution of the order of {@code row}, which must have a fill in the backup. */
    boolean hasKnownRow(StatementRow row, long orderId) {
        return ordersWithKnownRow.contains(hashOrder(row, orderId));
    }

    int getRecoveredFillCount() {
        return recoveredFills.size();
    }

    /** No order quantity bounds such a row, so only the count of recovered fills detects other execution IDs. */
    boolean hasNewUnboundedRow() {
        return hasNewUnboundedRow;
    }

    private static long hashOrder(StatementRow row, long orderId) {
        FixOrderId id = ImportCalls.parseOrderId(row);
        return hashValues(id.getTradingDay(), id.getStrategyId(), orderId);
    }

    private static long hashValues(long... values) {
        return LongStream.of(values).reduce(0, (hash, value) -> new SplittableRandom(hash + value).nextLong());
    }

    private static long hashFill(StatementRow row, long orderId) {
        return hashValues(
                hashOrder(row, orderId),
                InboundMessage.toExecutionId(row.executionId()),
                row.symbol().hashCode(),
                row.side() == Side.BUY ? 1 : 0,
                row.quantity().unscaledValue().longValue(),
                row.price().unscaledValue().longValue());
    }
}
