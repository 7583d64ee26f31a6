package com.rakestone.checker;

import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** Rows that the join of one strategy produced for a check that spans strategies. */
record StrategyStream(int strategyId, PackedRows rows) {
    /**
     * Passes the rows of {@code streams}, each with its strategy ID, in the order of {@code keyColumn}. The rows of a
     * stream keep their order, and equal keys are taken in the order of {@code streams}.
     */
    static void mergeRows(List<StrategyStream> streams, int keyColumn, ObjIntConsumer<PackedRows.Cursor> consumer) {
        PackedRows.Cursor[] cursors = new PackedRows.Cursor[streams.size()];
        long[] keys = new long[cursors.length];
        IntHeapPriorityQueue queue = new IntHeapPriorityQueue(
                (left, right) -> keys[left] == keys[right] ? left - right : Long.compare(keys[left], keys[right]));
        for (int index = 0; index < cursors.length; index++) {
            cursors[index] = streams.get(index).rows().openCursor();
            if (cursors[index].advanceRow()) {
                keys[index] = cursors[index].getValue(keyColumn);
                queue.enqueue(index);
            }
        }
        while (!queue.isEmpty()) {
            int index = queue.firstInt();
            consumer.accept(cursors[index], streams.get(index).strategyId());
            if (cursors[index].advanceRow()) {
                keys[index] = cursors[index].getValue(keyColumn);
                queue.changed();
            } else {
                queue.dequeueInt();
            }
        }
    }
}
