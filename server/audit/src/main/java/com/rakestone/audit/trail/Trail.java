package com.rakestone.audit.trail;

import java.util.List;
import java.util.function.Consumer;

/** One group's audit trail of the selected trading days. */
public interface Trail {
    /** Passes the records that match {@code filter} to {@code consumer}, in journal order. */
    void readRecords(TrailFilter filter, Consumer<TrailRecord> consumer);

    /** Returns the history of each order, one per trading day at most, that has {@code clientOrderId} in its chain. */
    List<OrderHistory> findHistories(int strategyId, long clientOrderId);
}
