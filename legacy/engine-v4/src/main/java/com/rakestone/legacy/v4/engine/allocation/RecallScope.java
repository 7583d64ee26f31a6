package com.rakestone.legacy.v4.engine.allocation;

/** The amount of a RECALL_ALL: which other position allocations the member returns before it answers. */
final class RecallScope {
    static final int ROW = 0;
    static final int ACCOUNT = 1;
    static final int FIRM = 2;

    private RecallScope() {}
}
