package com.rakestone.engine.order;

import static com.rakestone.protocol.LittleEndian.getInt;
import static com.rakestone.protocol.LittleEndian.getLong;

import com.rakestone.engine.state.EntryContext;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.HeldRequestTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.sbe.CancelEntryDecoder;
import com.rakestone.protocol.sbe.DeadlineOrderEntryDecoder;
import com.rakestone.protocol.sbe.NewOrderEntryDecoder;

/** Offers each request to the {@link FastPath} of its type. A method that returns false has had no effect. */
public final class FastPaths {
    private static final int TYPE_SHIFT = 24;
    private static final int NEW_ORDER_HEADER =
            NewOrderEntryDecoder.TEMPLATE_ID << TYPE_SHIFT | NewOrderEntryDecoder.BLOCK_LENGTH;
    private static final int DEADLINE_ORDER_HEADER =
            DeadlineOrderEntryDecoder.TEMPLATE_ID << TYPE_SHIFT | DeadlineOrderEntryDecoder.BLOCK_LENGTH;
    private static final int CANCEL_HEADER =
            CancelEntryDecoder.TEMPLATE_ID << TYPE_SHIFT | CancelEntryDecoder.BLOCK_LENGTH;

    private final GroupTable group;
    private final HeldRequestTable heldRequests;
    private final StateImages images;
    private final EntryContext context;
    private final NewOrderPath newOrders;
    private final CancelPath cancels;

    public FastPaths(State state, EventPublisher events, StateImages images, EntryContext context) {
        this.images = images;
        this.context = context;
        group = state.group;
        heldRequests = state.heldRequests;
        newOrders = new NewOrderPath(state, events, context);
        cancels = new CancelPath(state, events);
    }

    /** Returns whether the other methods may be called. They do not change the answer. */
    public boolean isApplicable() {
        long timerNs = group.get(GroupTable.NEXT_TIMER_NS);
        return !context.areFastPathsDisabled
                && group.isVersionActive(Versions.V2)
                && !group.isSet(GroupTable.HAS_SHARED_ACCOUNTS)
                && !group.isSet(GroupTable.BULK_CANCEL_COUNT)
                && heldRequests.size() == 0
                && (timerNs == 0 || timerNs > context.journalTimeNs)
                && !images.hasImages();
    }

    /** {@code header} is the frame header that precedes the body at {@code offset}. */
    public boolean tryApplyEntry(int header, byte[] bytes, int offset) {

        if (header == CANCEL_HEADER) {
            return cancels.tryCancelOrder(
                    getLong(bytes, offset + CancelEntryDecoder.clientOrderIdEncodingOffset()),
                    getInt(bytes, offset + CancelEntryDecoder.strategyIdEncodingOffset()),
                    getLong(bytes, offset + CancelEntryDecoder.origClientOrderIdEncodingOffset()));
        }
        return (header == NEW_ORDER_HEADER || header == DEADLINE_ORDER_HEADER)
                && newOrders.tryAdmitOrder(
                        getLong(bytes, offset + NewOrderEntryDecoder.clientOrderIdEncodingOffset()),
                        getLong(bytes, offset + NewOrderEntryDecoder.strategyIdEncodingOffset()),
                        getLong(bytes, offset + NewOrderEntryDecoder.quantityEncodingOffset()),
                        getLong(bytes, offset + NewOrderEntryDecoder.priceEncodingOffset()),
                        getLong(bytes, offset + NewOrderEntryDecoder.symbolIdEncodingOffset()),
                        header == NEW_ORDER_HEADER
                                ? 0
                                : getLong(bytes, offset + DeadlineOrderEntryDecoder.sendDeadlineNsEncodingOffset()));
    }
}
