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
    private boolean hasNewUnboundedRow;

    /** Counts the row's fill if the restore has booked it. */
    void addRow(StatementRow row, ImportOutcome outcome) {
        if (outcome.isRecovered()) {
            recoveredFills.add(hashFill(row, outcome.orderId()));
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

    int getRecoveredFillCount() {
        return recoveredFills.size();
    }

    /** No order quantity bounds such a row, so only the count of recovered fills detects other execution IDs. */
    boolean hasNewUnboundedRow() {
        return hasNewUnboundedRow;
    }

    private static long hashFill(StatementRow row, long orderId) {
        FixOrderId id = ImportCalls.parseOrderId(row);
        return LongStream.of(
                        id.getTradingDay(),
                        id.getStrategyId(),
                        orderId,
                        InboundMessage.toExecutionId(row.executionId()),
                        row.symbol().hashCode(),
                        row.side() == Side.BUY ? 1 : 0,
                        row.quantity().unscaledValue().longValue(),
                        row.price().unscaledValue().longValue())
                .reduce(0, (hash, value) -> new SplittableRandom(hash + value).nextLong());
    }
}
