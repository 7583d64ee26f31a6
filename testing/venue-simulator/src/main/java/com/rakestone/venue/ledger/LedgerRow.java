package com.rakestone.venue.ledger;

import com.rakestone.protocol.ExtraFields;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;

/**
 * One row of a ledger. Writers and readers reuse an instance. A getter returns 0 for a column that is empty in the row.
 *
 * <p>A stored row costs bytes only for the fields that differ from the previous row. So the writer leaves a stale value
 * in a field that the row's type does not use, and the getter hides it.
 */
public final class LedgerRow {
    /** The account ID or symbol ID of a row without that column. */
    public static final int NO_NAME = -1;

    final long[] fields = new long[LedgerField.COUNT];

    private OrderInstructions instructions = OrderInstructions.NONE;

    /** Sets the field with a {@link LedgerField} index. */
    public LedgerRow setField(int fieldIndex, long value) {
        fields[fieldIndex] = value;
        return this;
    }

    public LedgerRow setType(LedgerRowType type, Reason reason) {
        return setField(LedgerField.TYPE, type.code).setField(LedgerField.REASON, reason.value());
    }

    public LedgerRow setInstructions(OrderInstructions instructions) {
        this.instructions = instructions;
        return this;
    }

    void addExtraFields(ExtraFields extraFields) {
        instructions = instructions.withExtraFields(extraFields);
    }

    /** Only a NEW row has any. */
    public OrderInstructions getInstructions() {
        return getType() == LedgerRowType.NEW ? instructions : OrderInstructions.NONE;
    }

    /** Valid only in the NEW row of a conditional order. */
    public TimeInForce getTimeInForce() {
        short code = (short) fields[LedgerField.TIME_IN_FORCE];
        return code == 0 ? TimeInForce.DAY : TimeInForce.get(code);
    }

    public LedgerRow copyFrom(LedgerRow source) {
        instructions = source.instructions;
        System.arraycopy(source.fields, 0, fields, 0, LedgerField.COUNT);
        return this;
    }

    /** Checks the fields that a reader uses as indexes. */
    boolean hasValidCodes(LedgerNames names) {
        return isInRange(LedgerField.TYPE, 1, LedgerRowType.getMaxCode())
                && isInRange(LedgerField.SESSION_ID, 0, Character.MAX_VALUE)
                && isInRange(LedgerField.ACCOUNT_ID, NO_NAME, names.accounts().size() - 1)
                && isInRange(LedgerField.SYMBOL_ID, NO_NAME, names.symbols().size() - 1);
    }

    private boolean isInRange(int fieldIndex, int min, int max) {
        return fields[fieldIndex] >= min && fields[fieldIndex] <= max;
    }

    public LedgerRowType getType() {
        return LedgerRowType.fromCode((int) fields[LedgerField.TYPE]);
    }

    public Reason getReason() {
        return Reason.get((short) fields[LedgerField.REASON]);
    }

    /** Returns whether the row is a bust whose quantity works again. */
    public boolean restoresQuantity() {
        return getType() == LedgerRowType.BUSTED && getReason() == Reason.VENUE_UNSOLICITED;
    }

    /** Returns the venue's {@link System#nanoTime} when it read the message that caused this row. */
    public long getTimeNs() {
        return fields[LedgerField.TIME_NS];
    }

    public int getSessionId() {
        return (int) fields[LedgerField.SESSION_ID];
    }

    /** Returns the epoch of the message's connection or, in a report, the session's highest epoch. */
    public long getEpoch() {
        return fields[LedgerField.EPOCH];
    }

    public long getLogonNumber() {
        return getType() == LedgerRowType.LOGON ? fields[LedgerField.LOGON_NUMBER] : 0;
    }

    public long getIncarnation() {
        return getType() == LedgerRowType.STARTED ? fields[LedgerField.INCARNATION] : 0;
    }

    /** Returns the number of the request that this row records or answers. */
    public long getRequestNumber() {
        return fields[LedgerField.REQUEST_NUMBER];
    }

    /** Returns a report's sequence in its session. */
    public long getSequence() {
        return getType().isReport() ? fields[LedgerField.SEQUENCE] : 0;
    }

    public int getTradingDay() {
        return (int) fields[LedgerField.TRADING_DAY];
    }

    public int getStrategyId() {
        return (int) fields[LedgerField.STRATEGY_ID];
    }

    /** Returns the order's current ID in ACCEPTED, REJECTED, FILLED, CANCELED and BUSTED, otherwise the request's. */
    public long getClientOrderId() {
        return fields[LedgerField.CLIENT_ORDER_ID];
    }

    /** Returns the order's previous ID in REPLACED, and {@link #getOrderId} in other rows of a cancel or replace. */
    public long getOrigClientOrderId() {
        return switch (getType()) {
            case REPLACED -> fields[LedgerField.PREVIOUS_CLIENT_ORDER_ID];
            case CANCEL, REPLACE, CANCEL_REJECTED, REPLACE_REJECTED -> getOrderId();
            default -> 0;
        };
    }

    /** Returns the client order ID of the order's NEW request. */
    public long getOrderId() {
        return fields[LedgerField.ORDER_ID];
    }

    public int getOrderIndex() {
        return (int) fields[LedgerField.ORDER_INDEX];
    }

    /** Returns an ID in {@link LedgerNames#accounts}, or {@link #NO_NAME}. */
    public int getAccountId() {
        return (int) fields[LedgerField.ACCOUNT_ID];
    }

    /** Returns an ID in {@link LedgerNames#symbols}, or {@link #NO_NAME}. */
    public int getSymbolId() {
        return (int) fields[LedgerField.SYMBOL_ID];
    }

    /** Returns the order's side, or {@code NULL_VAL} if the row refers to no open order. */
    public Side getSide() {
        short code = (short) fields[LedgerField.SIDE];
        return code == 0 ? Side.NULL_VAL : Side.get(code);
    }

    /** Returns the executed quantity in FILLED and BUSTED, the open quantity in CANCELED, otherwise the total. */
    public long getQuantity() {
        return fields[LedgerField.QUANTITY];
    }

    /** Returns the execution price in FILLED and BUSTED, otherwise the limit price, in units of 0.0001. */
    public long getPrice() {
        return fields[LedgerField.PRICE];
    }

    public long getExecutionId() {
        return getType().isExecution() ? fields[LedgerField.EXECUTION_ID] : 0;
    }
}
