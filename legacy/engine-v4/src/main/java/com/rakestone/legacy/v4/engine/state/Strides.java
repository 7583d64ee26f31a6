package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.table.RowStride;

/** Constant strides for the order path. They do not check a row's bounds, so an ID from an entry is validated first. */
public final class Strides {
    public static final RowStride STRATEGIES = HeapEstimate.SAMPLE.strategies.getStride();
    public static final RowStride SESSIONS = HeapEstimate.SAMPLE.sessions.getStride();
    public static final RowStride ACCOUNTS = HeapEstimate.SAMPLE.accounts.getStride();
    public static final RowStride SYMBOLS = HeapEstimate.SAMPLE.symbols.getStride();
    public static final RowStride POSITIONS = HeapEstimate.SAMPLE.positions.getStride();
    public static final RowStride ORDERS = HeapEstimate.SAMPLE.orders.getStride();
    public static final RowStride REQUESTS = HeapEstimate.SAMPLE.requests.getStride();

    private Strides() {}
}
