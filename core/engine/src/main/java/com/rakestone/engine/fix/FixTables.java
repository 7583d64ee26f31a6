package com.rakestone.engine.fix;

import com.rakestone.engine.ledger.LedgerTables;
import com.rakestone.engine.ledger.RecentExecutionTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;

/** The tables of the FIX layer. */
class FixTables {
    /** For the fill adjustments, the absent orders and the deferred ends together. */
    private static final int MAX_RARE_ROW_COUNT = 1 << 17;

    final State state;
    final SequencedSessionTable sequencedSessions = new SequencedSessionTable();
    final OutboundSlotTable outboundSlots = new OutboundSlotTable(sequencedSessions);
    final ResendRangeTable resendRanges = new ResendRangeTable();
    final VenueOrderIdTable openOrderIds = new VenueOrderIdTable();
    final VenueOrderIdTable detachedOrderIds = new VenueOrderIdTable();
    final SentRequestTable sentRequests;
    final FillAdjustmentTable fillAdjustments;
    final AbsentOrderTable absentOrders;
    final DeferredEndTable deferredEnds;
    final OrderIdentityTable orderIdentities;
    final RecentExecutionTable recentExecutions;
    final HeldExecutionTable heldExecutions;
    final SessionAccountTable sessionAccounts;

    /** Adds the tables to the state's digest and snapshots. */
    FixTables(State state, LedgerTables ledger) {
        this.state = state;
        sentRequests = new SentRequestTable(this);
        fillAdjustments = new FillAdjustmentTable(state.orders, this::hasRoomForRareRow);
        absentOrders = new AbsentOrderTable(state.orders, this::hasRoomForRareRow);
        deferredEnds = new DeferredEndTable(state.orders, this::hasRoomForRareRow);
        orderIdentities = new OrderIdentityTable(this);
        recentExecutions = ledger.recentExecutions;
        heldExecutions = new HeldExecutionTable(state.group);
        sessionAccounts = new SessionAccountTable(state.group, state.sessions);
        state.tables
                .addTable("sequenced_sessions", sequencedSessions)
                .addTable("resend_ranges", resendRanges)
                .addTable("open_order_ids", openOrderIds)
                .addTable("detached_order_ids", detachedOrderIds)
                .addTable("slots", outboundSlots)
                .addTable("slot_pages", outboundSlots.pages)
                .addTable("slotted_requests", sentRequests)
                .addTable("latest_replaces", sentRequests.latestReplaces)
                .addTable("fill_adjustments", fillAdjustments)
                .addTable("absent_orders", absentOrders)
                .addTable("deferred_ends", deferredEnds)
                .addTable("identity_ring", orderIdentities)
                .addTable("identity_ring_instructions", orderIdentities.instructions)
                .addTable("held_executions", heldExecutions)
                .addTable("held_orders", heldExecutions.orders)
                .addTable("session_accounts", sessionAccounts);
    }

    final boolean isFixSession(int sessionId) {
        return state.sessions.isConfigured(sessionId)
                && state.sessions.get(sessionId, SessionTable.LAYER_ID) == FixLayer.ID;
    }

    /** The tables are not preallocated. Each session counts with a full window of unanswered requests. */
    final long estimateHeapBytes(int sessionCount) {
        long slotCount = (long) sessionCount * OutboundSlotTable.MAX_UNCONFIRMED_COUNT;
        long boundedSize = HeldExecutionTable.MAX_CAPACITY
                        * (heldExecutions.getBytesPerRow() + heldExecutions.orders.getBytesPerRow())
                + OrderIdentityTable.MAX_ROW_COUNT
                        * (orderIdentities.getBytesPerRow() + orderIdentities.instructions.getBytesPerRow())
                + SessionAccountTable.MAX_ROW_COUNT * sessionAccounts.getBytesPerRow();
        long growingSize = slotCount * outboundSlots.getBytesPerRow()
                + slotCount * (sentRequests.getBytesPerRow() + sentRequests.latestReplaces.getBytesPerRow())
                + MAX_RARE_ROW_COUNT * fillAdjustments.getBytesPerRow();
        return boundedSize + growingSize * 3 / 2;
    }

    private boolean hasRoomForRareRow() {
        return fillAdjustments.size() + absentOrders.size() + deferredEnds.size() < MAX_RARE_ROW_COUNT;
    }
}
