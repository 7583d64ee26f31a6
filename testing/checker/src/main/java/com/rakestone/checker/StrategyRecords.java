package com.rakestone.checker;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.EventRow;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.checker.history.VenueRow;
import com.rakestone.checker.history.VenueRowType;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.FixedPoint;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The trace rows, events and ledger rows of one strategy, compressed. */
@SuppressWarnings("EnumOrdinal") // The ordinals never leave this process.
final class StrategyRecords {
    private static final Action[] ACTIONS = Action.values();
    private static final Side[] SIDES = Side.values();
    private static final TimeInForce[] TIMES_IN_FORCE = TimeInForce.values();
    private static final EventType[] EVENT_TYPES = EventType.values();
    private static final Reason[] REASONS = Reason.values();
    private static final VenueRowType[] VENUE_ROW_TYPES = VenueRowType.values();

    private static final int UNRECORDED_INSTRUCTIONS = -2;
    private static final int NO_INSTRUCTIONS = -1;

    private record OrderId(int groupId, long clientOrderId) {}

    final int strategyId;
    private final Map<OrderId, ProtectionPrice> protectionPrices = new HashMap<>();
    private final NameDictionary names;
    private final PackedRows trace = new PackedRows(12);
    private final PackedRows events = new PackedRows(12);
    private final Map<String, PackedRows> ledgersByVenue = new HashMap<>();
    private final Set<String> venues = new HashSet<>();
    private final BitSet groupIds = new BitSet();

    StrategyRecords(int strategyId, NameDictionary names) {
        this.strategyId = strategyId;
        this.names = names;
    }

    int getRequestCount() {
        return Math.toIntExact(trace.getRowCount());
    }

    /** Returns the venues named in the trace or the ledgers, sorted. */
    Set<String> getVenues() {
        Set<String> sorted = new TreeSet<>(venues);
        sorted.addAll(ledgersByVenue.keySet());
        return sorted;
    }

    /** Returns the groups that sent an event, sorted. */
    int[] getGroupIds() {
        return groupIds.stream().toArray();
    }

    /** Appends the records that a later source holds for this strategy. */
    void addAll(StrategyRecords later) {
        trace.addAll(later.trace);
        events.addAll(later.events);
        later.ledgersByVenue.forEach((venue, rows) -> ledgersByVenue.merge(venue, rows, PackedRows::addAll));
        venues.addAll(later.venues);
        groupIds.or(later.groupIds);
        protectionPrices.putAll(later.protectionPrices);
    }

    /** Frees the rows during their next read. */
    void prepareLastRead() {
        trace.prepareLastRead();
        events.prepareLastRead();
        ledgersByVenue.values().forEach(PackedRows::prepareLastRead);
    }

    void addTraceRow(TraceRow row) {
        venues.add(row.venue);
        trace.addRow(
                row.timeUs,
                row.action.ordinal(),
                row.clientOrderId,
                row.origClientOrderId,
                names.internName(row.venue),
                names.internName(row.account),
                names.internName(row.symbol),
                row.side.ordinal(),
                row.quantity,
                row.price,
                row.timeInForce.ordinal(),
                packInstructions(row.instructions));
    }

    void forEachTraceRow(Consumer<TraceRow> consumer) {
        TraceRow row = new TraceRow();
        for (PackedRows.Cursor cursor = trace.openCursor(); cursor.advanceRow(); ) {
            row.timeUs = cursor.readLong();
            row.action = ACTIONS[cursor.readInt()];
            row.clientOrderId = cursor.readLong();
            row.origClientOrderId = cursor.readLong();
            row.venue = names.getName(cursor.readInt());
            row.account = names.getName(cursor.readInt());
            row.symbol = names.getName(cursor.readInt());
            row.side = SIDES[cursor.readInt()];
            row.quantity = cursor.readLong();
            row.price = cursor.readLong();
            row.timeInForce = TIMES_IN_FORCE[cursor.readInt()];
            row.instructions = unpackInstructions(cursor.readInt());
            consumer.accept(row);
        }
    }

    private record ProtectionPrice(long price, int priceDecimals) {}

    /** Returns the price in the order's ack, converted to {@code scale}, or 0. */
    long getProtectionPrice(int groupId, long orderId, Scale scale) {
        ProtectionPrice ack = protectionPrices.get(new OrderId(groupId, orderId));
        return ack == null ? 0 : FixedPoint.rescaleExactly(ack.price(), ack.priceDecimals(), scale.priceDecimals());
    }

    void addEventRow(EventRow row) {
        Event event = row.event;
        if (event.type == EventType.ACKED && event.price != 0) {
            protectionPrices.put(
                    new OrderId(row.groupId, event.clientOrderId),
                    new ProtectionPrice(event.price, event.getScale().priceDecimals()));
        }
        groupIds.set(row.groupId);
        events.addRow(
                row.receiveTimeNs,
                row.groupId,
                event.sequence,
                event.journalIndex,
                event.journalTimeNs,
                event.type.ordinal(),
                event.reason.ordinal(),
                event.clientOrderId,
                event.executionId,
                event.quantity,
                event.price,
                event.scaleCode);
    }

    void forEachEventRow(Consumer<EventRow> consumer) {
        EventRow row = new EventRow();
        for (PackedRows.Cursor cursor = events.openCursor(); cursor.advanceRow(); ) {
            row.receiveTimeNs = cursor.readLong();
            row.groupId = cursor.readInt();
            row.event.sequence = cursor.readLong();
            row.event.journalIndex = cursor.readLong();
            row.event.journalTimeNs = cursor.readLong();
            row.event.type = EVENT_TYPES[cursor.readInt()];
            row.event.reason = REASONS[cursor.readInt()];
            row.event.clientOrderId = cursor.readLong();
            row.event.executionId = cursor.readLong();
            row.event.quantity = cursor.readLong();
            row.event.price = cursor.readLong();
            row.event.scaleCode = cursor.readInt();
            consumer.accept(row);
        }
    }

    void addVenueRow(VenueRow row, long rowNumber) {
        // The join takes these fields of every other row from the order's request.
        boolean isNew = row.type == VenueRowType.NEW;
        boolean hasAmounts = isNew
                || row.type == VenueRowType.REPLACE
                || row.type == VenueRowType.REPLACED
                || Report.isExecution(row.type.getEventType());
        ledgersByVenue
                .computeIfAbsent(row.venue, venue -> new PackedRows(14))
                .addRow(
                        rowNumber,
                        row.timeNs,
                        row.sessionId,
                        row.epoch,
                        row.type.ordinal(),
                        row.clientOrderId,
                        row.origClientOrderId,
                        isNew ? names.internName(row.account) : 0,
                        isNew ? names.internName(row.symbol) : 0,
                        isNew ? row.side.ordinal() : 0,
                        hasAmounts ? row.quantity : 0,
                        hasAmounts ? row.price : 0,
                        row.executionId,
                        packInstructions(row.instructions));
    }

    LedgerCursor openLedger(String venue) {
        return new LedgerCursor(
                ledgersByVenue.getOrDefault(venue, new PackedRows(0)).openCursor());
    }

    private int packInstructions(@Nullable OrderInstructions instructions) {
        if (instructions == null) {
            return UNRECORDED_INSTRUCTIONS;
        }
        // A FIX message does not state the scale. An order in a wrong one is found by its amounts.
        OrderInstructions unscaled =
                instructions.getScale().isDefault() ? instructions : instructions.withScale(Scale.DEFAULT);
        return unscaled.isEmpty() ? NO_INSTRUCTIONS : names.internName(unscaled.formatHex());
    }

    private @Nullable OrderInstructions unpackInstructions(int code) {
        return switch (code) {
            case UNRECORDED_INSTRUCTIONS -> null;
            case NO_INSTRUCTIONS -> OrderInstructions.NONE;
            default -> OrderInstructions.parseHex(names.getName(code));
        };
    }

    /** Reads the strategy's arrivals and reports at one venue. */
    final class LedgerCursor {
        final VenueRow row = new VenueRow();
        private final PackedRows.Cursor cursor;

        /** The position of {@link #row} in the venue's whole ledger, from 1. */
        long rowNumber;

        private LedgerCursor(PackedRows.Cursor cursor) {
            this.cursor = cursor;
        }

        boolean advanceRow() {
            if (!cursor.advanceRow()) {
                return false;
            }
            rowNumber = cursor.readLong();
            row.timeNs = cursor.readLong();
            row.sessionId = cursor.readInt();
            row.epoch = cursor.readLong();
            row.type = VENUE_ROW_TYPES[cursor.readInt()];
            row.clientOrderId = cursor.readLong();
            row.origClientOrderId = cursor.readLong();
            row.account = names.getName(cursor.readInt());
            row.symbol = names.getName(cursor.readInt());
            row.side = SIDES[cursor.readInt()];
            row.quantity = cursor.readLong();
            row.price = cursor.readLong();
            row.executionId = cursor.readLong();
            row.instructions = unpackInstructions(cursor.readInt());
            return true;
        }
    }
}
