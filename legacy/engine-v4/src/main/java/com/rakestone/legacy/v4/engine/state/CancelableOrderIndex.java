package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.protocol.sbe.HaltScope;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;

/**
 * Finds a strategy's cancelable orders without a list, whose neighbors would cost two cache misses at each order's end.
 * A strategy has one bit for each block of 64 order rows, which is set if the block may have such an order. Only a
 * search clears bits, so it visits at most one block for each order added since the previous search. The index is
 * derived from the tables and is not in snapshots.
 */
public final class CancelableOrderIndex {
    /** The result of a cancel action for an order that stays cancelable. */
    public static final int SKIPPED = -1;

    private final OrderScopeIndex orderScopes;
    private final int initialBlockCount;
    private BitSet[] blocksByStrategy = {};

    /** The searched blocks that have a skipped order. Later steps of the same bulk cancel do not search them again. */
    private BitSet[] skippedBlocksByStrategy = {};

    CancelableOrderIndex(OrderScopeIndex orderScopes, int initialOrderCapacity) {
        this.orderScopes = orderScopes;
        initialBlockCount = initialOrderCapacity / Long.SIZE + 1;
    }

    /** Must be called whenever an order becomes cancelable. */
    public void addOrder(int strategyId, int order) {
        if (!hasBlocks(strategyId)) {
            blocksByStrategy = Arrays.copyOf(blocksByStrategy, Math.max(blocksByStrategy.length, strategyId + 1));
            blocksByStrategy[strategyId] = new BitSet(initialBlockCount);
            skippedBlocksByStrategy = Arrays.copyOf(skippedBlocksByStrategy, blocksByStrategy.length);
            skippedBlocksByStrategy[strategyId] = new BitSet();
        }
        blocksByStrategy[strategyId].set(order / Long.SIZE);
    }

    /** Includes the skipped orders in the next search. */
    public void restoreSkippedOrders(int strategyId) {
        if (hasBlocks(strategyId)) {
            blocksByStrategy[strategyId].or(skippedBlocksByStrategy[strategyId]);
            skippedBlocksByStrategy[strategyId].clear();
        }
    }

    /**
     * Passes the cancelable orders, and some other open ones, in row order, until the costs that {@code cancelAction}
     * returns reach {@code budget}. Returns their sum.
     */
    public int drainOrders(int strategyId, int budget, IntUnaryOperator cancelAction) {
        if (!hasBlocks(strategyId)) {
            return 0;
        }
        int totalCost = 0;
        BitSet blocks = blocksByStrategy[strategyId];
        for (int block = blocks.nextSetBit(0); block >= 0; block = blocks.nextSetBit(block + 1)) {
            int firstRow = block * Long.SIZE;
            for (long bits = orderScopes.matchOrders(HaltScope.STRATEGY, strategyId, firstRow);
                    bits != 0;
                    bits &= bits - 1) {
                if (totalCost >= budget) {
                    return totalCost;
                }
                int cost = cancelAction.applyAsInt(firstRow + Long.numberOfTrailingZeros(bits));
                if (cost == SKIPPED) {
                    skippedBlocksByStrategy[strategyId].set(block);
                } else {
                    totalCost += cost;
                }
            }
            blocks.clear(block);
        }
        return totalCost;
    }

    private boolean hasBlocks(int strategyId) {
        return strategyId < blocksByStrategy.length && blocksByStrategy[strategyId] != null;
    }
}
