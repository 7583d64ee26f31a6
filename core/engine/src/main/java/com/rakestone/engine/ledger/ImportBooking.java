package com.rakestone.engine.ledger;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.ImportOutcome;
import com.rakestone.engine.api.ImportOutcome.Status;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.order.PositionCutoffs;
import com.rakestone.engine.state.DetachedOrderTable;
import com.rakestone.engine.state.DetachedOutcomeTable;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.ImportLookupEntryDecoder;
import com.rakestone.protocol.sbe.InboundType;

/** Decides a row of an import from the result of its lookup, and books it. */
public final class ImportBooking {
    private final VenueReport report = new VenueReport();
    private final EngineServices services;
    private final State state;
    private final ExecutionLedger ledger;
    private final ImportRowTable rows;
    private final PositionCutoffs cutoffs;
    private final ProvisionalFills provisionalFills;

    /** The history has no ack of the row's order, so the statement or the booked fill describes it. */
    private boolean isLostOrder;

    public ImportBooking(EngineServices services, ExecutionLedger ledger) {
        this.services = services;
        this.ledger = ledger;
        state = services.state();
        rows = ledger.tables.importRows;
        cutoffs = new PositionCutoffs(services);
        provisionalFills = new ProvisionalFills(ledger, report);
        report.isExecution = true;
        report.isImported = true;
    }

    /** A result that no row awaits is ignored. */
    public void applyLookup(ImportLookupEntryDecoder result) {
        int row = rows.findPendingRow(result.number());
        if (row == NO_ROW) {
            return;
        }
        InboundMessage message = rows.createMessage(row);
        if (message.quantity == 0) {
            // A drop copy's bust has no terms.
            message.quantity = result.quantity();
            message.price = result.price();
        }
        if (!tryPrepareReport(message, result, rows.getInt(row, ImportRowTable.STATED_VENUE_ID))) {
            rows.completeRow(row, Status.UNKNOWN_ORDER);
            return;
        }
        boolean isDryRun = ledger.tables.importStatus.isSet(ImportStatusTable.IS_DRY_RUN);
        boolean wasOrderKnown = rows.get(row, ImportRowTable.ORDER_ID) == report.orderId;
        rows.set(row, ImportRowTable.ORDER_ID, report.orderId);
        Status status = decideStatus(message, result);
        if (status == Status.NEW && !isDryRun && !wasOrderKnown) {
            // The row named a later ID, so the order's bookings during the lookup have not discarded this result.
            rows.repeatLookup(row, services.context().index);
            return;
        }
        rows.set(row, ImportRowTable.ORDER_KEY, OrderKeys.packKey(report.accountId, report.symbolId, report.getSide()));
        int venueId = state.sessions.getInt(report.sessionId, SessionTable.VENUE_ID);
        rows.set(row, ImportRowTable.VENUE_ID, venueId);
        rows.set(row, ImportRowTable.UNFILLED_QUANTITY, getUnfilledQuantity(result, venueId));
        rows.setFlag(row, ImportRowTable.IS_LOST_ORDER, isLostOrder);
        rows.setFlag(
                row,
                ImportRowTable.HAS_FILL_IN_BACKUP,
                state.importableDays.containsId(report.tradingDay)
                        && result.firstFillIndex() > 0
                        && result.firstFillIndex() < state.group.get(GroupTable.GENERATION_START_INDEX));
        rows.setFlag(row, ImportRowTable.IS_WORKING, findWorkingSession() != 0);
        rows.setFlag(row, ImportRowTable.MAY_HAVE_ROUNDED_ID, result.hasUnroundedId() != 0);
        if (status == Status.NEW && !isDryRun) {
            bookRow(message, result);
            status = Status.BOOKED;
        }
        boolean isRecovered = result.quantity() == 0
                ? status == Status.BOOKED
                : result.fillIndex() >= state.group.get(GroupTable.GENERATION_START_INDEX);
        rows.setFlag(
                row, ImportRowTable.IS_RECOVERED, isRecovered && state.importableDays.containsId(report.tradingDay));
        rows.completeRow(row, status);
    }

    /**
     * A replace that the unconfirmed restore has lost may have raised the order's quantity. An order that was completely filled
     * in the backup keeps its bound, which detects a statement with other execution IDs if the restore has no fill to count.
     */
    private long getUnfilledQuantity(ImportLookupEntryDecoder result, int venueId) {
        boolean mayHaveLostReplace = state.importableDays.containsId(report.tradingDay)
                && (result.unfilledQuantity() > 0
                        || state.recoveredCounts.getFillCount(venueId, report.tradingDay) > 0);
        return isLostOrder || mayHaveLostReplace ? ImportOutcome.UNKNOWN_QUANTITY : result.unfilledQuantity();
    }

    /** Returns false if the order is unknown, or its venue has no session that can repeat an execution. */
    private boolean tryPrepareReport(InboundMessage message, ImportLookupEntryDecoder result, int statedVenueId) {
        boolean isFound = result.orderId() > 0;
        isLostOrder = !isFound || result.lacksAck() != 0;
        long orderKey = isFound ? result.orderKey() : findLostOrderKey(message, statedVenueId);
        if (orderKey == OrderKeys.NONE || !Lookups.hasKnownNames(state, orderKey)) {
            return false;
        }
        report.message = message;
        report.tradingDay = message.tradingDay;
        report.strategyId = message.strategyId;
        report.orderId = isFound ? result.orderId() : message.clientOrderId;
        report.clientOrderId = isLostOrder ? report.orderId : findVersionId(message, result);
        report.accountId = OrderKeys.getAccountId(orderKey);
        report.symbolId = OrderKeys.getSymbolId(orderKey);
        report.sideCode = OrderKeys.getSide(orderKey).value();
        setTerms(message.executionId, message.quantity, message.price);
        int workingSessionId = findWorkingSession();
        // No record has the session of an ended order, and any session of its venue gives the same booking.
        report.sessionId = workingSessionId != 0
                ? workingSessionId
                : ledger.streamSessionIds(isLostOrder ? statedVenueId : result.venueId())
                        .findFirst()
                        .orElse(0);
        return report.sessionId != 0 && state.sessions.hasLayer(report.sessionId);
    }

    /** Returns {@code NONE} unless the unconfirmed restore may have lost the order that a statement describes. */
    private long findLostOrderKey(InboundMessage message, int venueId) {
        boolean mayBeLost = state.importableDays.containsId(message.tradingDay)
                && OrderTerms.SIDES.contains(message.side)
                && message.accountId >= 0
                && venueId != 0
                && state.routes.findSessionId(message.accountId, venueId) != 0;
        return mayBeLost ? OrderKeys.packKey(message.accountId, message.symbolId, message.side) : OrderKeys.NONE;
    }

    private Status decideStatus(InboundMessage message, ImportLookupEntryDecoder result) {
        boolean isFillBooked = result.quantity() != 0;
        if (isFillBooked && (result.quantity() != message.quantity || result.price() != message.price)) {
            return Status.OTHER_TERMS;
        } else if (isFillBooked && (message.type == InboundType.FILLED || result.isBusted() != 0)) {
            return Status.KNOWN;
        } else if (!isFillBooked && result.hasPaddedId() != 0) {
            return Status.CHANGED_ID;
        } else if (state.symbols.hasFormerScale(report.symbolId, report.tradingDay)) {
            return Status.FORMER_SCALE;
        } else if (!state.hasRoute(report.accountId) || state.accounts.hasLeftGroup(report.accountId)) {
            return Status.ACCOUNT_MOVED;
        } else if (!isFillBooked && findWorkingSession() != 0 && !isPlainFill(message, result)) {
            return Status.ORDER_WORKING;
        } else if (message.quantity == 0) {
            return Status.UNKNOWN_FILL;
        } else if (cutoffs.needsVenueTime(report) && lacksTime(message, isFillBooked)) {
            return Status.TIME_UNKNOWN;
        }
        return ledger.hasImportCapacity() ? Status.NEW : Status.CAPACITY;
    }

    /** A bust's row has only its own time. The client books the fills first, so a dry run cannot require that. */
    private boolean lacksTime(InboundMessage message, boolean isFillBooked) {
        return message.transactTimeNs <= 0
                || (message.type == InboundType.BUSTED
                        && !isFillBooked
                        && !ledger.tables.importStatus.isSet(ImportStatusTable.IS_DRY_RUN));
    }

    /**
     * Returns whether a new fill certainly lowers what its working order has left. A statement shows a correction as a bust
     * and an unrelated fill, and an unanswered request may change the order's quantity.
     */
    private boolean isPlainFill(InboundMessage message, ImportLookupEntryDecoder result) {
        int order = findLiveOrder();
        return message.type == InboundType.FILLED
                && result.hasBust() == 0
                && result.recoveredQuantity() == 0
                && (!state.orders.isSet(order, OrderTable.IS_OPEN)
                        || (!state.orders.isSet(order, OrderTable.UNANSWERED_COUNT)
                                && message.quantity <= state.orders.get(order, OrderTable.RESERVED_QUANTITY)));
    }

    /** A bust states its fill too, so the order of the two rows does not matter. A session may have reported it already. */
    private void bookRow(InboundMessage message, ImportLookupEntryDecoder result) {
        long releasedQuantity =
                ledger.tables.importedExecutions.getReleasedQuantity(ledger.findImportedRow(report, getKnownOrderId()));
        if (result.quantity() == 0) {
            bookFill(message, result, releasedQuantity);
        }
        // A restore's replay can have booked a bust whose fill it has skipped.
        if ((message.type == InboundType.BUSTED && result.isBusted() == 0) || releasedQuantity > 0) {
            setTerms(message.executionId, message.quantity, message.price);
            if (releasedQuantity > 0) {
                // The session's bust is booked with its own time, and this one stands for the provisional quantity.
                provisionalFills.runReversal(report.orderId, () -> bookExecution(EventType.BUSTED));
            } else {
                bookExecution(EventType.BUSTED);
            }
        }
        services.events().discardVenueDetails();
    }

    /** The fill replaces {@link ProvisionalFills}, of which a session has released {@code releasedQuantity} for it. */
    private void bookFill(InboundMessage message, ImportLookupEntryDecoder result, long releasedQuantity) {
        long newQuantity = Math.max(0, message.quantity - releasedQuantity);
        long correctedQuantity = Math.max(0, Math.min(newQuantity, result.recoveredQuantity()));
        if (findLiveOrder() == NO_ROW) {
            state.layers
                    .getSessionLayer(report.sessionId)
                    .addLateFill(report.strategyId, report.tradingDay, report.orderId, newQuantity - correctedQuantity);
        }
        report.correctedQuantity = correctedQuantity;
        if (correctedQuantity > 0) {
            provisionalFills.bookRelease(report.orderId, correctedQuantity, result.recoveredPrice());
            provisionalFills.putVenueQuantity(
                    result.venueId(), result.recoveredQuantity() - correctedQuantity, result.recoveredPrice());
        }
        report.isCorrection = correctedQuantity > 0 || releasedQuantity > 0;
        bookExecution(EventType.FILLED);
    }

    private void setTerms(long executionId, long quantity, long price) {
        report.executionId = executionId;
        report.quantity = quantity;
        report.price = price;
        report.isCorrection = false;
        report.correctedQuantity = 0;
    }

    private void bookExecution(EventType type) {
        report.typeCode = type.value();
        ledger.bookExecution(report, getKnownOrderId());
    }

    private long getKnownOrderId() {
        return isLostOrder ? 0 : report.orderId;
    }

    private long findVersionId(InboundMessage message, ImportLookupEntryDecoder result) {
        boolean isFillOfLiveOrder = message.type == InboundType.FILLED && findLiveOrder() != NO_ROW;
        return isFillOfLiveOrder ? state.orders.getCurrentId(findLiveOrder()) : result.versionId();
    }

    /** Returns the session on which the report's order has a reservation, or 0. */
    private int findWorkingSession() {
        if (state.orders.isSet(findLiveOrder(), OrderTable.IS_OPEN)) {
            return state.orders.getInt(findLiveOrder(), OrderTable.SESSION_ID);
        } else if (findDetachedOutcome() != NO_ROW) {
            return state.detachedOutcomes.getInt(findDetachedOutcome(), DetachedOutcomeTable.SESSION_ID);
        }
        int row = state.detachedOrders.findOrder(report.strategyId, report.tradingDay, report.clientOrderId);
        return state.detachedOrders.getInt(row, DetachedOrderTable.SESSION_ID);
    }

    private int findLiveOrder() {
        return report.tradingDay == state.group.getTradingDay()
                ? state.orders.findRow(report.strategyId, report.orderId)
                : NO_ROW;
    }

    private int findDetachedOutcome() {
        return state.detachedOutcomes.findOrder(report.strategyId, report.tradingDay, report.orderId);
    }
}
