package com.rakestone.legacy.v4.engine.state;

import static com.rakestone.legacy.v4.engine.table.SlotTable.NO_ROW;

import com.rakestone.legacy.v4.engine.table.Column;
import com.rakestone.legacy.v4.engine.table.RowLayout;
import com.rakestone.legacy.v4.engine.table.RowTable;

/**
 * Pairing heaps of orders, with the highest priority at the root. A row has the number of its order's row. See
 * journal/self-trade-prevention.md.
 */
public final class RestingOrderTable extends RowTable {
    private static final RowLayout LAYOUT = new RowLayout();

    /** 0 for an order that is in no heap. */
    private static final Column PRIORITY = LAYOUT.addLong("priority");

    private static final Column FIRST_CHILD = LAYOUT.addRowNumber("first_child");
    private static final Column NEXT_SIBLING = LAYOUT.addRowNumber("next_sibling");

    /** The previous sibling, or the parent of a first child. */
    private static final Column PREVIOUS = LAYOUT.addRowNumber("previous");

    RestingOrderTable(int initialCapacity) {
        super(LAYOUT, initialCapacity + 1);
    }

    /** Returns 0 for an order that is in no heap, and for {@code NO_ROW}. */
    long getPriority(int order) {
        return order < getRowLimit() ? get(order, PRIORITY) : 0;
    }

    /** Returns the new root. {@code root} is {@code NO_ROW} for an empty heap. */
    int insertOrder(int root, int order, long priority) {
        ensureRow(order);
        set(order, PRIORITY, priority);
        return meldHeaps(root, order);
    }

    /** Returns the new root. */
    int removeOrder(int root, int order) {
        int children = meldSiblings(getInt(order, FIRST_CHILD));
        if (order != root) {
            int previous = getInt(order, PREVIOUS);
            int next = getInt(order, NEXT_SIBLING);
            set(previous, getInt(previous, FIRST_CHILD) == order ? FIRST_CHILD : NEXT_SIBLING, next);
            if (next != NO_ROW) {
                set(next, PREVIOUS, previous);
            }
        }
        clearRow(order);
        return order == root ? children : meldHeaps(root, children);
    }

    /** Melds pairs from the left, and then their results from the right. */
    private int meldSiblings(int firstSibling) {
        int pairs = NO_ROW;
        for (int left = firstSibling; left != NO_ROW; ) {
            int right = detachOrder(left);
            int next = right == NO_ROW ? NO_ROW : detachOrder(right);
            int pair = meldHeaps(left, right);
            set(pair, NEXT_SIBLING, pairs);
            pairs = pair;
            left = next;
        }
        int root = NO_ROW;
        while (pairs != NO_ROW) {
            int pair = pairs;
            pairs = detachOrder(pair);
            root = meldHeaps(root, pair);
        }
        return root;
    }

    /** Returns the order's former next sibling. */
    private int detachOrder(int order) {
        int next = getInt(order, NEXT_SIBLING);
        set(order, NEXT_SIBLING, NO_ROW);
        set(order, PREVIOUS, NO_ROW);
        return next;
    }

    private int meldHeaps(int left, int right) {
        if (left == NO_ROW || right == NO_ROW) {
            return left == NO_ROW ? right : left;
        }
        int parent = get(left, PRIORITY) >= get(right, PRIORITY) ? left : right;
        int child = parent == left ? right : left;
        int sibling = getInt(parent, FIRST_CHILD);
        if (sibling != NO_ROW) {
            set(sibling, PREVIOUS, child);
        }
        set(child, NEXT_SIBLING, sibling);
        set(child, PREVIOUS, parent);
        set(parent, FIRST_CHILD, child);
        return parent;
    }
}
