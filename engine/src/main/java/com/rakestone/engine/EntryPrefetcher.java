package com.rakestone.engine;

import static com.rakestone.protocol.LittleEndian.getInt;
import static com.rakestone.protocol.LittleEndian.getLong;
import static com.rakestone.protocol.LittleEndian.getUnsignedByte;
import static com.rakestone.protocol.LittleEndian.getUnsignedShort;

import com.rakestone.engine.state.AliasTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.table.LookupBatch;
import com.rakestone.protocol.EventHistory;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.CancelEntryDecoder;
import com.rakestone.protocol.sbe.DeadlineOrderEntryDecoder;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.ExecutionReportEntryDecoder;
import com.rakestone.protocol.sbe.NewOrderEntryDecoder;
import com.rakestone.protocol.sbe.OrderReportEntryDecoder;
import com.rakestone.protocol.sbe.ReplaceEntryDecoder;

/**
 * Loads the rows that the next entries will need into the cache. It changes no state, so the entries may be
 * uncommitted. With a million working orders most of an entry's time is otherwise spent on dependent cache misses
 * (journal/engine-table-layout.md).
 */
public final class EntryPrefetcher {
    /** Enough to keep the memory system busy, and few enough that the rows stay in the L2 cache. */
    private static final int WINDOW_ENTRY_COUNT = 128;

    private final State state;
    private final EventHistory history;

    /** Every request's own ID. Only the history looks these up. */
    private final LookupBatch requestIds;

    private final LookupBatch newOrders;
    private final LookupBatch newAliases;

    private final LookupBatch acceptedOrders;
    private final LookupBatch cancelTargets;

    /** Orders that may finish or change their reservation. */
    private final LookupBatch changingOrders;

    /** The cancel targets that are not order IDs. */
    private final LookupBatch aliases;

    private final LookupBatch positions;

    private final LookupBatch[] batches;

    private int entryCount;

    EntryPrefetcher(State state, EventHistory history) {
        this.history = history;
        this.state = state;
        requestIds = new LookupBatch(state.orders, WINDOW_ENTRY_COUNT);
        newOrders = new LookupBatch(state.orders, WINDOW_ENTRY_COUNT);
        newAliases = new LookupBatch(state.aliases, WINDOW_ENTRY_COUNT);
        acceptedOrders = new LookupBatch(state.orders, WINDOW_ENTRY_COUNT);
        cancelTargets = new LookupBatch(state.orders, WINDOW_ENTRY_COUNT);
        changingOrders = new LookupBatch(state.orders, WINDOW_ENTRY_COUNT);
        aliases = new LookupBatch(state.aliases, WINDOW_ENTRY_COUNT);
        positions = new LookupBatch(state.positions, WINDOW_ENTRY_COUNT);

        batches = new LookupBatch[] {
            newOrders, newAliases, acceptedOrders, cancelTargets, changingOrders, aliases, positions
        };
    }

    /** Adds the complete frames in {@code length} bytes. Their rows are loaded at the latest by {@link #loadRows}. */
    public void addEntries(byte[] bytes, int firstFrameOffset, int length) {
        int offset = firstFrameOffset;
        while (offset < firstFrameOffset + length) {
            int bodyLength = Frame.getBodyLength(bytes, offset);
            collectKeys(Frame.getType(bytes, offset), bytes, offset + Frame.HEADER_LENGTH, bodyLength);
            offset += Frame.HEADER_LENGTH + bodyLength;
            if (++entryCount == WINDOW_ENTRY_COUNT) {
                loadRows();
            }
        }
    }

    /** Loads the rows of the entries added since the last call. */
    public void loadRows() {
        if (entryCount == 0) {
            return;
        }
        for (LookupBatch batch : batches) {
            batch.prefetchBuckets();
        }
        requestIds.prefetchOutcomes(history);
        prefetchRows();
        prefetchReferences();
        for (LookupBatch batch : batches) {
            batch.clear();
        }
        requestIds.clear();
        entryCount = 0;
    }

    private void prefetchRows() {
        changingOrders.prefetchRows();
        cancelTargets.prefetchRows();
        positions.prefetchRows();
        acceptedOrders.prefetchRows();
        positions.prefetchRowsByKey(state.symbols);
        changingOrders.resolveRows();
        cancelTargets.resolveRows();
        positions.resolveRows();
    }

    private void prefetchReferences() {
        changingOrders.prefetchReferences(OrderTable.SETTLED_ALIASES, state.aliases);
        cancelTargets.copyUnresolvedKeys(aliases);
        aliases.prefetchBuckets();
        changingOrders.prefetchReferences(OrderTable.POSITION, state.positions);
        aliases.prefetchRows();
        state.orderScopes.prefetchRemovals(changingOrders);
        changingOrders.prefetchReferencedBuckets(OrderTable.SETTLED_ALIASES, state.aliases);
        aliases.prefetchReferences(AliasTable.ORDER, state.orders);
    }

    private void collectKeys(int type, byte[] bytes, int offset, int length) {
        boolean isNewOrder = type == NewOrderEntryDecoder.TEMPLATE_ID || type == DeadlineOrderEntryDecoder.TEMPLATE_ID;
        if (type == OrderReportEntryDecoder.TEMPLATE_ID && length >= OrderReportEntryDecoder.BLOCK_LENGTH) {
            collectReportKeys(bytes, offset);
        } else if (isNewOrder && length >= NewOrderEntryDecoder.BLOCK_LENGTH) {
            collectOwnId(bytes, offset, newOrders);
            collectOwnId(bytes, offset, requestIds);
            positions.addKey(
                    getInt(bytes, offset + NewOrderEntryDecoder.accountIdEncodingOffset()),
                    getInt(bytes, offset + NewOrderEntryDecoder.symbolIdEncodingOffset()));
        } else if (type == CancelEntryDecoder.TEMPLATE_ID && length >= CancelEntryDecoder.BLOCK_LENGTH) {
            collectOwnId(bytes, offset, requestIds);
            collectTargetId(bytes, offset, cancelTargets);
        } else if (type == ReplaceEntryDecoder.TEMPLATE_ID && length >= ReplaceEntryDecoder.BLOCK_LENGTH) {
            collectOwnId(bytes, offset, requestIds);
            collectOwnId(bytes, offset, newAliases);
            collectTargetId(bytes, offset, changingOrders);
        } else if (type == ExecutionReportEntryDecoder.TEMPLATE_ID
                && length >= ExecutionReportEntryDecoder.BLOCK_LENGTH) {
            changingOrders.addKey(
                    getUnsignedShort(bytes, offset + ExecutionReportEntryDecoder.strategyIdEncodingOffset()),
                    getLong(bytes, offset + ExecutionReportEntryDecoder.orderIdEncodingOffset()));
        }
    }

    private void collectReportKeys(byte[] bytes, int offset) {

        boolean isAccepted = getUnsignedByte(bytes, offset + OrderReportEntryDecoder.typeEncodingOffset())
                == EventType.ACCEPTED.value();
        (isAccepted ? acceptedOrders : changingOrders)
                .addKey(
                        getUnsignedShort(bytes, offset + OrderReportEntryDecoder.strategyIdEncodingOffset()),
                        getLong(bytes, offset + OrderReportEntryDecoder.orderIdEncodingOffset()));
    }

    private static void collectOwnId(byte[] bytes, int offset, LookupBatch batch) {
        batch.addKey(
                getUnsignedShort(bytes, offset + CancelEntryDecoder.strategyIdEncodingOffset()),
                getLong(bytes, offset + CancelEntryDecoder.clientOrderIdEncodingOffset()));
    }

    /** A replace starts with the fields of a cancel. */
    private static void collectTargetId(byte[] bytes, int offset, LookupBatch batch) {
        batch.addKey(
                getUnsignedShort(bytes, offset + CancelEntryDecoder.strategyIdEncodingOffset()),
                getLong(bytes, offset + CancelEntryDecoder.origClientOrderIdEncodingOffset()));
    }
}
