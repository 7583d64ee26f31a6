package com.rakestone.client;

import static com.rakestone.protocol.LittleEndian.putLong;
import static com.rakestone.protocol.LittleEndian.putShort;

import com.rakestone.protocol.ExtraFields;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderInstructions.Field;
import com.rakestone.protocol.OrderState;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OrderType;
import com.rakestone.protocol.OrderTypeFields;
import com.rakestone.protocol.PegType;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.sbe.NewOrderEncoder;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import org.jspecify.annotations.Nullable;

/** The fields of a new order. {@link GatewayClient#submitOrder} copies them, so one instance serves every order. */
public final class NewOrder {
    private long clientOrderId;
    private String venue = "";
    private String account = "";
    private String symbol = "";
    private Side side = Side.NULL_VAL;
    private long quantity;
    private long price;
    private TimeInForce timeInForce = TimeInForce.DAY;
    private long sendDeadlineNs;
    private long creationTimeNs;
    private final byte[] instructions = new byte[OrderInstructions.LENGTH];
    private final ExtraFields extraFields = new ExtraFields();
    private boolean hasInstructions;

    public NewOrder setClientOrderId(long clientOrderId) {
        this.clientOrderId = clientOrderId;
        return this;
    }

    public NewOrder setVenue(String venue) {
        this.venue = venue;
        return this;
    }

    public NewOrder setAccount(String account) {
        this.account = account;
        return this;
    }

    public NewOrder setSymbol(String symbol) {
        this.symbol = symbol;
        return this;
    }

    public NewOrder setSide(Side side) {
        this.side = side;
        return this;
    }

    public NewOrder setQuantity(long quantity) {
        this.quantity = quantity;
        return this;
    }

    /**
     * States the scale of the order's quantities and prices, which must be its symbol's; see {@link GatewayClient#queryRules}.
     * Like every field, it stays set for the next order.
     */
    public NewOrder setScale(Scale scale) {
        instructions[OrderInstructions.SCALE_OFFSET] = (byte) scale.getCode();
        return updateInstructionsFlag();
    }

    /** Sets the limit price, in units of 0.0001 unless the order has {@link #setScale another scale}. A market or stop order needs 0. */
    public NewOrder setPrice(long price) {
        this.price = price;
        return this;
    }

    /** The default is {@code DAY}. */
    public NewOrder setTimeInForce(TimeInForce timeInForce) {
        this.timeInForce = timeInForce;
        return this;
    }

    /**
     * Sets a Unix time in nanoseconds; 0, the default, for the strategy's deadline, and {@link Long#MAX_VALUE} for none. An order that a failover or a venue outage delays past
     * it ends with CANCELED instead of being sent late.
     */
    public NewOrder setSendDeadlineNs(long sendDeadlineNs) {
        this.sendDeadlineNs = sendDeadlineNs;
        return this;
    }

    /**
     * Sets the {@link System#nanoTime} from which the gateway measures the order's age; 0, the default, for the time of
     * {@link GatewayClient#submitOrder}. Like every field, it stays set for the next order.
     */
    public NewOrder setCreationTimeNs(long creationTimeNs) {
        this.creationTimeNs = creationTimeNs;
        return this;
    }

    /** A tag has up to 16 printable ASCII characters, and reaches the venue and the audit trail. Empty means none. */
    public NewOrder setTraderTag(CharSequence tag) {
        return setInstruction(Field.TRADER_TAG, tag);
    }

    /** See {@link #setTraderTag}. */
    public NewOrder setAlgorithmTag(CharSequence tag) {
        return setInstruction(Field.ALGORITHM_TAG, tag);
    }

    /** See {@link #setTraderTag}. */
    public NewOrder setUserTag(CharSequence tag) {
        return setInstruction(Field.USER_TAG, tag);
    }

    /** The venue rejects a post-only order, or its replace, that would execute on arrival. */
    public NewOrder setPostOnly(boolean isPostOnly) {
        Field.POST_ONLY.putFlag(instructions, isPostOnly);
        return updateInstructionsFlag();
    }

    /** The default is {@code LIMIT}. A type clears the stop price and the unprotected flag if it cannot have them. */
    public NewOrder setOrderType(OrderType orderType) {
        OrderTypeFields.putOrderType(instructions, orderType);
        return updateInstructionsFlag();
    }

    /** Sets the price that triggers a {@code STOP} or {@code STOP_LIMIT} order. */
    public NewOrder setStopPrice(long stopPrice) {
        OrderTypeFields.putStopPrice(instructions, stopPrice);
        return updateInstructionsFlag();
    }

    /** Sends a {@code MARKET} or {@code STOP} order without its protection price, if the operator allows that at the venue. */
    public NewOrder setUnprotected(boolean isUnprotected) {
        OrderTypeFields.putUnprotected(instructions, isUnprotected);
        return updateInstructionsFlag();
    }

    /** A pegged limit order follows a quote, but never beyond its price. {@code NONE} also clears the offset. */
    public NewOrder setPeg(PegType pegType) {
        OrderTypeFields.putPegType(instructions, pegType);
        return updateInstructionsFlag();
    }

    /** Sets the signed amount that the venue adds to the quote of the peg. It replaces any stop price. */
    public NewOrder setPegOffset(long pegOffset) {
        OrderTypeFields.putPegOffset(instructions, pegOffset);
        return updateInstructionsFlag();
    }

    /** The venue shows at most this much of the order at a time; 0, the default, shows all of it. */
    public NewOrder setDisplayQuantity(long displayQuantity) {
        OrderTypeFields.putDisplayQuantity(instructions, displayQuantity);
        return updateInstructionsFlag();
    }

    /**
     * Appends a FIX field, whose tag must be in the venue's {@code extra_tags}. Like every field, it stays set for the next
     * order. Throws {@link IllegalArgumentException} if it is invalid or does not fit.
     */
    public NewOrder addExtraField(int tag, CharSequence value) {
        extraFields.addField(tag, value);
        return updateInstructionsFlag();
    }

    public NewOrder clearExtraFields() {
        extraFields.clear();
        return updateInstructionsFlag();
    }

    /** Sets the scale and every optional term, for example to those of a cached order or to {@link OrderInstructions#NONE}. */
    public NewOrder setInstructions(OrderInstructions source) {
        source.copyTo(instructions, 0);
        source.copyExtraFields(extraFields);
        return updateInstructionsFlag();
    }

    private NewOrder setInstruction(Field field, CharSequence text) {
        field.putText(instructions, text);
        return updateInstructionsFlag();
    }

    private NewOrder updateInstructionsFlag() {
        hasInstructions = !OrderInstructions.isDefault(instructions) || !extraFields.isEmpty();
        return this;
    }

    int getBodyLength() {
        return hasInstructions
                ? NewOrderEncoder.BLOCK_LENGTH + extraFields.getLength()
                : NewOrderEncoder.instructionsEncodingOffset();
    }

    long getCreationTimeNs() {
        return creationTimeNs;
    }

    long getClientOrderId() {
        return clientOrderId;
    }

    String getVenue() {
        return venue;
    }

    OrderState toPendingState() {
        return new OrderState(
                clientOrderId,
                clientOrderId,
                venue,
                account,
                symbol,
                side,
                timeInForce,
                hasInstructions
                        ? OrderInstructions.copyOf(instructions, 0).withExtraFields(extraFields)
                        : OrderInstructions.NONE,
                quantity,
                price,
                0,
                OrderState.Status.PENDING,
                0);
    }

    /** Throws {@link IllegalArgumentException} if a field cannot be sent, or two conflict. The gateway checks the values. */
    public void requireEncodable() {
        Names.requireValid("account", account);
        Names.requireValid("symbol", symbol);
        if (side == null || side.value() > OrderTerms.SIDES.size()) {
            throw new IllegalArgumentException("side " + side + " must be one of " + OrderTerms.SIDES);
        }
        if (timeInForce == null || timeInForce.value() > OrderTerms.TIMES_IN_FORCE.size()) {
            throw new IllegalArgumentException(
                    "timeInForce " + timeInForce + " must be one of " + OrderTerms.TIMES_IN_FORCE);
        }
        if (hasInstructions) {
            requireNoProblem(OrderTypeFields.findConflict(instructions, timeInForce, quantity, price));
            requireNoProblem(extraFields.findProblem());
        }
    }

    private static void requireNoProblem(@Nullable String problem) {
        if (problem != null) {
            throw new IllegalArgumentException(problem);
        }
    }

    /** Writes every field except the client order ID and the creation time into the body at {@code offset}. */
    void encodeFields(byte[] bytes, int offset, int venueId) {
        putLong(bytes, offset + NewOrderEncoder.quantityEncodingOffset(), quantity);
        putLong(bytes, offset + NewOrderEncoder.priceEncodingOffset(), price);
        putLong(bytes, offset + NewOrderEncoder.sendDeadlineNsEncodingOffset(), sendDeadlineNs);
        Names.putName(bytes, offset + NewOrderEncoder.accountEncodingOffset(), account);
        Names.putName(bytes, offset + NewOrderEncoder.symbolEncodingOffset(), symbol);
        putShort(bytes, offset + NewOrderEncoder.venueIdEncodingOffset(), venueId);
        bytes[offset + NewOrderEncoder.sideEncodingOffset()] = (byte) side.value();
        bytes[offset + NewOrderEncoder.timeInForceEncodingOffset()] = (byte) timeInForce.value();
        if (hasInstructions) {
            bytes[offset + NewOrderEncoder.timeInForceEncodingOffset()] |= (byte) OrderTerms.INSTRUCTIONS_FLAG;
            System.arraycopy(
                    instructions, 0, bytes, offset + NewOrderEncoder.instructionsEncodingOffset(), instructions.length);
            System.arraycopy(
                    extraFields.getBytes(), 0, bytes, offset + NewOrderEncoder.BLOCK_LENGTH, extraFields.getLength());
        }
    }
}
