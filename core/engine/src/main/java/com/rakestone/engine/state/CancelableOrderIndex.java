package com.rakestone.engine.state;

import com.rakestone.protocol.sbe.HaltScope;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;

/**
 * Finds a strategy's cancelable orders without a list, whose neighbors would cost two cache misses at each order's end.
 * A strategy has one bit for each block of 64 order rows, which is set if the block may have such an order. Only a
 * search clears bits, so it visits at most one block for each order added since the previous search. The index is
 * derived from the tables and is not in snapshots.
 */
public final class CancelableOrderIndex {
    private final OrderScopeIndex orderScopes;
    private final int initialBlockCount;
    private BitSet[] blocksByStrategy = {};

    CancelableOrderIndex(OrderScopeIndex orderScopes, int initialOrderCapacity) {
        this.orderScopes = orderScopes;
        initialBlockCount = initialOrderCapacity / Long.SIZE + 1;
    }

    static long getBytesPerStrategy(int orderCapacity) {
        return orderCapacity / Long.SIZE / Byte.SIZE;
    }

    /** Must be called whenever an order becomes cancelable. */
    public void addOrder(int strategyId, int order) {
        if (!hasBlocks(strategyId)) {
            blocksByStrategy = Arrays.copyOf(blocksByStrategy, Math.max(blocksByStrategy.length, strategyId + 1));
            blocksByStrategy[strategyId] = new BitSet(initialBlockCount);
        }
        blocksByStrategy[strategyId].set(order / Long.SIZE);
    }

    /**
     * Passes the cancelable orders, and some other open ones, in row order, until {@code cancelAction} has returned true
     * {@code maxCount} times. Returns that count.
     */
    public int drainOrders(int strategyId, int maxCount, IntPredicate cancelAction) {
        if (!hasBlocks(strategyId)) {
            return 0;
        }
        int count = 0;
        BitSet blocks = blocksByStrategy[strategyId];
        for (int block = blocks.nextSetBit(0); block >= 0; block = blocks.nextSetBit(block + 1)) {
            int firstRow = block * Long.SIZE;
            for (long bits = orderScopes.matchOrders(HaltScope.STRATEGY, strategyId, firstRow);
                    bits != 0;
                    bits &= bits - 1) {
                if (count == maxCount) {
                    return count;
                }
                count += cancelAction.test(firstRow + Long.numberOfTrailingZeros(bits)) ? 1 : 0;
            }
            blocks.clear(block);
        }
        return count;
    }

    private boolean hasBlocks(int strategyId) {
        return strategyId < blocksByStrategy.length && blocksByStrategy[strategyId] != null;
    }
}
