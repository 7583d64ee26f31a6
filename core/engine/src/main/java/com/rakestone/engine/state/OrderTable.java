package com.rakestone.engine.state;

import static com.rakestone.engine.state.Strides.ORDERS;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OrderType;
import com.rakestone.protocol.OrderTypeFields;
import com.rakestone.protocol.PegType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;

/**
 * Orders, one cache line each, keyed by (strategy ID, order ID). A finished order keeps its row until all its requests
 * are answered. Only OrderLifecycle changes an order.
 */
public final class OrderTable extends KeyedTable {
    private static final RowLayout LAYOUT = createKeyedLayout().padToCacheLine();
    public static final Column STRATEGY_ID = OWNER;
    public static final Column ORDER_ID = KEY;
    public static final Column SESSION_ID = LAYOUT.addBits("session_id", Short.SIZE);
    public static final Column IS_OPEN = LAYOUT.addFlag("is_open");

    /** The order was proven never to have reached the venue, so its queued requests are dropped. */
    public static final Column IS_ENDED_UNSENT = LAYOUT.addFlag("is_ended_unsent");

    public static final Column HAS_EXTENSION = LAYOUT.addFlag("has_extension");

    /** Rows of the {@link RequestTable}: at most the new order, the pending replaces and one cancel. */
    public static final Column UNANSWERED_COUNT = LAYOUT.addBits("unanswered_count", Short.SIZE);

    /** The {@link OrderTerms} of the new order, or of the last replace that the venue confirmed. */
    public static final Column QUANTITY = LAYOUT.addLong("quantity");

    public static final Column PRICE = LAYOUT.addLong("price");
    public static final Column ATTRIBUTES = LAYOUT.addLong("attributes");

    /** The order's share of its account's working notional is that of RESERVED_QUANTITY at VALUATION_PRICE. */
    public static final Column RESERVED_QUANTITY = LAYOUT.addLong("reserved_quantity");

    public static final Column VALUATION_PRICE = LAYOUT.addLong("valuation_price");
    public static final Column POSITION = LAYOUT.addRowNumber("position");
    public static final Column ACCOUNT_ID = LAYOUT.addRowNumber("account_id");

    /** The code of the {@link Reason} for the pending cancel; 0 if no cancel is pending. */
    public static final Column CANCEL_REASON = LAYOUT.addBits("cancel_reason", Byte.SIZE);

    public final OrderExtensionTable extensions;
    public final OrderInstructionTable instructions;
    public final ExtraFieldTable extraFields = new ExtraFieldTable();

    OrderTable(int initialCapacity) {
        super(LAYOUT, initialCapacity);
        extensions = new OrderExtensionTable(initialCapacity);
        instructions = new OrderInstructionTable(initialCapacity);
    }

    /** Adds an open order that reserves its whole quantity and has one unanswered request, and returns its row. */
    public int insertOrder(long orderId, Candidate order) {
        int row = reserveIndexedRow(order.strategyId, orderId);
        extensions.ensureRow(row);
        preserveRow(row);
        long offset = ORDERS.getOffset(row);
        long[] words = getWords();
        STRATEGY_ID.setWord(
                words,
                offset,
                IS_ALLOCATED.toBits(1)
                        | IS_OPEN.toBits(1)
                        | UNANSWERED_COUNT.toBits(1)
                        | STRATEGY_ID.toBits(order.strategyId)
                        | SESSION_ID.toBits(order.sessionId));
        ORDER_ID.setWord(words, offset, orderId);
        QUANTITY.setWord(words, offset, order.quantity);
        PRICE.setWord(words, offset, order.price);
        ATTRIBUTES.setWord(words, offset, order.attributes);
        RESERVED_QUANTITY.setWord(words, offset, order.quantity);
        VALUATION_PRICE.setWord(words, offset, order.valuationPrice);
        POSITION.setWord(words, offset, POSITION.toBits(order.position) | ACCOUNT_ID.toBits(order.accountId));
        endWrite(row, sumDigestTerms(words, offset));
        if (OrderTerms.hasInstructions(order.attributes)) {
            instructions.setInstructions(row, order.instructions);
            if (!order.extraFields.isEmpty()) {
                extraFields.putFields(row, order.extraFields);
            }
        }
        return row;
    }

    /** The order must have no pending replace. */
    public void deleteOrder(int order) {
        if (hasExtension(order)) {
            extensions.clearExtension(order);
        }
        if (OrderTerms.hasInstructions(getAttributes(order))) {
            instructions.clearRow(order);
            extraFields.removeBytes(order);
        }
        releaseIndexedRow(order);
        preserveRow(order);
        long offset = ORDERS.getOffset(order);
        long[] words = getWords();
        endWrite(order, -sumDigestTerms(words, offset));
        STRATEGY_ID.setWord(words, offset, 0);
        ORDER_ID.setWord(words, offset, 0);
        QUANTITY.setWord(words, offset, 0);
        PRICE.setWord(words, offset, 0);
        ATTRIBUTES.setWord(words, offset, 0);
        RESERVED_QUANTITY.setWord(words, offset, 0);
        VALUATION_PRICE.setWord(words, offset, 0);
        POSITION.setWord(words, offset, 0);
    }

    public void setReservation(int order, long quantity, long valuationPrice) {
        preserveRow(order);
        long offset = ORDERS.getOffset(order);
        long[] words = getWords();
        endWrite(
                order,
                RESERVED_QUANTITY.set(words, offset, quantity) + VALUATION_PRICE.set(words, offset, valuationPrice));
    }

    /** Marks an open order as finished, with no reservation. */
    public void closeOrder(int order) {
        preserveRow(order);
        long offset = ORDERS.getOffset(order);
        long[] words = getWords();
        endWrite(
                order,
                RESERVED_QUANTITY.set(words, offset, 0)
                        + VALUATION_PRICE.set(words, offset, 0)
                        + IS_OPEN.add(words, offset, -1));
    }

    /** Returns whether the order still needs its row. */
    public boolean removeUnansweredRequest(int order) {
        preserveRow(order);
        long offset = ORDERS.getOffset(order);
        long[] words = getWords();
        endWrite(order, UNANSWERED_COUNT.add(words, offset, -1));
        return IS_OPEN.isSet(words, offset) || UNANSWERED_COUNT.isSet(words, offset);
    }

    /** The order must be cancelable. */
    public void addPendingCancel(int order, int reasonCode) {
        preserveRow(order);
        long offset = ORDERS.getOffset(order);
        long[] words = getWords();
        endWrite(order, CANCEL_REASON.add(words, offset, reasonCode) + UNANSWERED_COUNT.add(words, offset, 1));
    }

    /** The order must have an extension. */
    public void setVersion(int order, long clientOrderId, long quantity, long price) {
        extensions.set(order, OrderExtensionTable.CURRENT_ID, clientOrderId);
        preserveRow(order);
        long offset = ORDERS.getOffset(order);
        long[] words = getWords();
        endWrite(order, QUANTITY.set(words, offset, quantity) + PRICE.set(words, offset, price));
    }

    public void setFilledQuantity(int order, long quantity) {
        addExtension(order);
        extensions.set(order, OrderExtensionTable.FILLED_QUANTITY, quantity);
    }

    /** Derives an upper bound from the valuation price if the top exceeds its column. */
    public long getHighestBandTop(int order, SymbolTable symbols) {
        long bandTop = extensions.get(getExtension(order), OrderExtensionTable.HIGHEST_BAND_TOP);
        if (bandTop == OrderExtensionTable.HIGHEST_BAND_TOP.mask()) {
            return symbols.findHighestPrice(OrderTerms.getSymbolId(getAttributes(order)), get(order, VALUATION_PRICE));
        }
        return bandTop != 0 ? bandTop : get(order, VALUATION_PRICE);
    }

    /** Follows each change of a sell's valuation price. A symbol without a multiplier or a currency needs no extension. */
    public void setHighestBandTop(int order, long bandTop) {
        Column column = OrderExtensionTable.HIGHEST_BAND_TOP;
        long value = bandTop == get(order, VALUATION_PRICE) ? 0 : Math.min(bandTop, column.mask());
        if (value != extensions.get(getExtension(order), column)) {
            addExtension(order);
            extensions.set(order, column, value);
        }
    }

    public void setFirstBulkCancelNumber(int order, long number) {
        addExtension(order);
        extensions.set(order, OrderExtensionTable.FIRST_BULK_CANCEL_NUMBER, number);
    }

    public long getFirstBulkCancelNumber(int order) {
        return extensions.get(getExtension(order), OrderExtensionTable.FIRST_BULK_CANCEL_NUMBER);
    }

    /** Must precede the first write to the order's row of {@link #extensions}. */
    public void addExtension(int order) {
        setFlag(order, HAS_EXTENSION, true);
    }

    /** Returns whether the order has had a fill or a replace. If not, its extension is zero and need not be read. */
    public boolean hasExtension(int order) {
        return isSet(order, HAS_EXTENSION);
    }

    /** Returns the order's row of {@link #extensions}, or {@code NO_ROW} if it has none, without a branch. */
    public int getExtension(int order) {
        return order & -getInt(order, HAS_EXTENSION);
    }

    /** Returns the ID of the new order, or of the last replace that the venue confirmed. */
    public long getCurrentId(int order) {
        long replaceId = hasExtension(order) ? extensions.get(order, OrderExtensionTable.CURRENT_ID) : 0;
        return replaceId != 0 ? replaceId : get(order, ORDER_ID);
    }

    public long getFilledQuantity(int order) {
        return hasExtension(order) ? extensions.get(order, OrderExtensionTable.FILLED_QUANTITY) : 0;
    }

    public int getPendingReplaceCount(int order) {
        return extensions.getInt(getExtension(order), OrderExtensionTable.PENDING_REPLACE_COUNT);
    }

    public boolean isCancelable(int order) {
        return isSet(order, IS_OPEN) && !isSet(order, CANCEL_REASON);
    }

    public boolean isDisputed(int order) {
        return extensions.isSet(getExtension(order), OrderExtensionTable.IS_DISPUTED);
    }

    public long getOpenQuantity(int order) {
        return Math.max(0, get(order, QUANTITY) - getFilledQuantity(order));
    }

    /** See {@link OrderTerms}. */
    public long getAttributes(int order) {
        return get(order, ATTRIBUTES);
    }

    public boolean isSell(int order) {
        return OrderTerms.isSell(getAttributes(order));
    }

    public OrderType getOrderType(int order) {
        return OrderTerms.hasInstructions(getAttributes(order))
                ? OrderTypeFields.getOrderType(instructions.loadInstructions(order))
                : OrderType.LIMIT;
    }

    public boolean isPegged(int order) {
        return OrderTerms.hasInstructions(getAttributes(order))
                && OrderTypeFields.getPegType(instructions.loadInstructions(order)) != PegType.NONE;
    }

    /** Returns whether the venue has the order without its {@link #PRICE}. */
    public boolean isUnprotected(int order) {
        return OrderTerms.hasInstructions(getAttributes(order))
                && OrderTypeFields.isUnprotected(instructions.loadInstructions(order));
    }

    public Side getSide(int order) {
        return OrderTerms.getSide(getAttributes(order));
    }

    public Reason getCancelReason(int order) {
        return Reason.get((short) get(order, CANCEL_REASON));
    }

    /** Must have a term for every column. A loop over the columns would not be compiled to constant offsets. */
    private static long sumDigestTerms(long[] words, long offset) {
        return IS_ALLOCATED.getDigestTerm(words, offset)
                + STRATEGY_ID.getDigestTerm(words, offset)
                + SESSION_ID.getDigestTerm(words, offset)
                + IS_OPEN.getDigestTerm(words, offset)
                + IS_ENDED_UNSENT.getDigestTerm(words, offset)
                + HAS_EXTENSION.getDigestTerm(words, offset)
                + UNANSWERED_COUNT.getDigestTerm(words, offset)
                + POSITION.getDigestTerm(words, offset)
                + ACCOUNT_ID.getDigestTerm(words, offset)
                + CANCEL_REASON.getDigestTerm(words, offset)
                + ORDER_ID.getDigestTerm(words, offset)
                + QUANTITY.getDigestTerm(words, offset)
                + PRICE.getDigestTerm(words, offset)
                + ATTRIBUTES.getDigestTerm(words, offset)
                + RESERVED_QUANTITY.getDigestTerm(words, offset)
                + VALUATION_PRICE.getDigestTerm(words, offset);
    }
}
