package com.rakestone.engine.ouch;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.table.RowBatch;

/**
 * Loads the rows and the index words of OUCH orders, for the engine's prefetcher. Each pass makes independent loads, so
 * that their cache misses overlap. A method that returns a sum of loads needs its caller to store it.
 */
public final class OuchPrefetcher {
    private final OuchOrderTable orders;
    private final RowBatch targets;
    private final int[] reportedSessionIds;
    private final long[] reportedUserRefNums;
    private int reportCount;

    OuchPrefetcher(OuchOrderTable orders, int capacity) {
        this.orders = orders;
        targets = new RowBatch(capacity);
        reportedSessionIds = new int[capacity];
        reportedUserRefNums = new long[capacity];
    }

    /** Is false until the group's first OUCH order. */
    public boolean isEnabled() {
        return orders.getRowLimit() > NO_ROW + 1;
    }

    /** Adds the order of a cancel or a replace, which may be of any protocol. */
    public void addTarget(int order) {
        targets.addRowIfPresent(order < orders.getRowLimit() ? order : NO_ROW);
    }

    /** Adds a report that names its order only by {@code userRefNum}. */
    public void addReport(int sessionId, long userRefNum) {
        reportedSessionIds[reportCount] = sessionId;
        reportedUserRefNums[reportCount++] = userRefNum;
    }

    /** Adds the order of each report to {@code reportedOrders}, and empties this prefetcher. */
    public long loadRows(RowBatch reportedOrders) {
        long sum = targets.loadRows(orders);
        for (int index = 0; index < reportCount; index++) {
            sum += orders.getFirstOrder(reportedSessionIds[index], reportedUserRefNums[index]);
        }
        for (int index = 0; index < targets.size(); index++) {
            sum += orders.touchLinks(targets.getRow(index));
        }
        for (int index = 0; index < reportCount; index++) {
            int order = orders.getFirstOrder(reportedSessionIds[index], reportedUserRefNums[index]);
            sum += orders.touchRow(order) + orders.getNextOrder(order);
        }
        for (int index = 0; index < reportCount; index++) {
            reportedOrders.addRowIfPresent(orders.findOrder(reportedSessionIds[index], reportedUserRefNums[index]));
        }
        targets.clear();
        reportCount = 0;
        return sum;
    }
}
