package com.rakestone.legacy.v4.engine.allocation;

import static com.rakestone.legacy.v4.engine.table.SlotTable.NO_ROW;

import com.rakestone.legacy.v4.engine.table.KeyedTable;
import com.rakestone.legacy.v4.protocol.Frame;
import com.rakestone.legacy.v4.protocol.sbe.CancelAllEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.CancelEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.ExpiredReplaceEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.OvertakenRequestEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.OvertakenShedRunEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.ReplaceEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.ShedRunEntryDecoder;
import org.agrona.DirectBuffer;

/**
 * Decides which requests must stay behind a waiting one: those that name one of its IDs or its order, a cancel-all or
 * shed run of its strategy, and everything after one of these two. Unrelated requests proceed. The record of an overtaken
 * replace or cancel-all takes that request's position.
 */
final class RequestDependencies {
    // Markers in the set of blocked IDs. A valid client order ID is positive.
    private static final long ANY_REQUEST = Long.MIN_VALUE;
    private static final long BARRIER = Long.MIN_VALUE + 1;

    private final KeyedTable blockedIds;
    private final RequestProcessor processor;

    /** Every request starts with the first three fields of a cancel, and a replace with all four. */
    private final CancelEntryDecoder fields = new CancelEntryDecoder();

    private int type;

    RequestDependencies(KeyedTable blockedIds, RequestProcessor processor) {
        this.blockedIds = blockedIds;
        this.processor = processor;
    }

    /** Selects the request for the other methods, and returns its strategy ID. */
    int wrapRequest(DirectBuffer buffer, int frameOffset) {
        type = Frame.getType(buffer, frameOffset);
        return fields.wrap(buffer, frameOffset + Frame.HEADER_LENGTH, CancelEntryDecoder.BLOCK_LENGTH, 0)
                .strategyId();
    }

    int getStrategyId() {
        return fields.strategyId();
    }

    boolean dependsOnWaitingRequest() {
        if (!isBlocked(ANY_REQUEST)) {
            return false;
        }
        return isBarrier()
                || isBlocked(BARRIER)
                || isBlocked(fields.clientOrderId())
                || (hasTarget() && (isBlocked(fields.origClientOrderId()) || isBlocked(resolveOrderId())));
    }

    void blockDependents() {
        blockId(ANY_REQUEST);
        blockId(isBarrier() ? BARRIER : fields.clientOrderId());
        if (hasTarget()) {
            blockId(fields.origClientOrderId());
            blockId(resolveOrderId());
        }
    }

    void unblockAll() {
        blockedIds.deleteAllRows();
    }

    private boolean isBarrier() {
        return type == CancelAllEntryDecoder.TEMPLATE_ID
                || type == ShedRunEntryDecoder.TEMPLATE_ID
                || type == OvertakenShedRunEntryDecoder.TEMPLATE_ID
                || (type == OvertakenRequestEntryDecoder.TEMPLATE_ID
                        && fields.buffer()
                                        .getByte(fields.offset()
                                                + OvertakenRequestEntryDecoder.isCancelAllEncodingOffset())
                                != 0);
    }

    private boolean hasTarget() {
        return type == CancelEntryDecoder.TEMPLATE_ID
                || type == ReplaceEntryDecoder.TEMPLATE_ID
                || type == ExpiredReplaceEntryDecoder.TEMPLATE_ID
                || (type == OvertakenRequestEntryDecoder.TEMPLATE_ID && fields.origClientOrderId() != 0);
    }

    private long resolveOrderId() {
        return processor.resolveOrderId(fields.strategyId(), fields.origClientOrderId());
    }

    private boolean isBlocked(long id) {
        return blockedIds.findRow(fields.strategyId(), id) != NO_ROW;
    }

    private void blockId(long id) {
        blockedIds.findOrInsertRow(fields.strategyId(), id);
    }
}
