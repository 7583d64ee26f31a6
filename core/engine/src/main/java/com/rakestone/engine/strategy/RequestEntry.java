package com.rakestone.engine.strategy;

import static com.rakestone.protocol.LittleEndian.getInt;
import static com.rakestone.protocol.LittleEndian.getLong;
import static com.rakestone.protocol.LittleEndian.getUnsignedShort;

import com.rakestone.protocol.ExtraFields;
import com.rakestone.protocol.NameTable;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OrderTypeFields;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.ScaleSuffix;
import com.rakestone.protocol.sbe.CancelAllEntryDecoder;
import com.rakestone.protocol.sbe.CancelEntryDecoder;
import com.rakestone.protocol.sbe.DeadlineOrderEntryDecoder;
import com.rakestone.protocol.sbe.ExpiredOrderEntryDecoder;
import com.rakestone.protocol.sbe.ExpiredReplaceEntryDecoder;
import com.rakestone.protocol.sbe.NewOrderEntryDecoder;
import com.rakestone.protocol.sbe.ReplaceEntryDecoder;
import com.rakestone.protocol.sbe.UnknownNameOrderEntryDecoder;
import org.agrona.DirectBuffer;

/** The fields of a strategy's request. One instance is reused, so a field that the entry's type lacks is stale. */
public final class RequestEntry {
    public long clientOrderId;
    public int strategyId;
    public int logonNumber;
    public long origClientOrderId;
    public long quantity;
    public long price;

    /** See {@link OrderTerms}. */
    public long attributes;

    /** Of a new order or a replace: the code of the scale that it states. */
    public int scaleCode;

    /** Whether the entry of a new order ends with {@link #instructions}. */
    boolean hasInstructions;

    final byte[] instructions = new byte[OrderInstructions.LENGTH];
    final ExtraFields extraFields = new ExtraFields();

    public int accountId;

    /** 0 for an order without a deadline. */
    public long sendDeadlineNs;

    /** Results of {@link NameTable#computeLongHash} in an UnknownNameOrderEntry; 0 in any other order. */
    long accountHash;

    long symbolHash;

    /** Set for a request that the primary found too old. The two ages are valid only then. */
    boolean isExpired;

    int ageMs;
    int maxAgeMs;

    /** Decodes the fields with which every request starts. A cancel-all has no others. */
    public RequestEntry decodeCommonFields(byte[] bytes, int offset) {
        clientOrderId = getLong(bytes, offset + CancelAllEntryDecoder.clientOrderIdEncodingOffset());
        strategyId = getUnsignedShort(bytes, offset + CancelAllEntryDecoder.strategyIdEncodingOffset());
        logonNumber = getUnsignedShort(bytes, offset + CancelAllEntryDecoder.logonNumberEncodingOffset());
        isExpired = false;
        return this;
    }

    public RequestEntry decodeNewOrder(byte[] bytes, int offset) {
        accountId = getInt(bytes, offset + NewOrderEntryDecoder.accountIdEncodingOffset());
        quantity = getLong(bytes, offset + NewOrderEntryDecoder.quantityEncodingOffset());
        price = getLong(bytes, offset + NewOrderEntryDecoder.priceEncodingOffset());
        attributes = getLong(bytes, offset + NewOrderEntryDecoder.symbolIdEncodingOffset());
        sendDeadlineNs = 0;
        hasInstructions = false;
        scaleCode = Scale.DEFAULT_CODE;
        accountHash = 0;
        symbolHash = 0;
        return decodeCommonFields(bytes, offset);
    }

    public RequestEntry decodeDeadlineOrder(byte[] bytes, int offset) {
        decodeNewOrder(bytes, offset);
        sendDeadlineNs = getLong(bytes, offset + DeadlineOrderEntryDecoder.sendDeadlineNsEncodingOffset());
        return this;
    }

    /** {@code body} must wrap a whole byte array. */
    public RequestEntry decodeUnknownNameOrder(DirectBuffer body) {
        decodeDeadlineOrder(body.byteArray(), 0);
        accountHash = NameTable.computeLongHash(body, UnknownNameOrderEntryDecoder.accountNameEncodingOffset());
        symbolHash = NameTable.computeLongHash(body, UnknownNameOrderEntryDecoder.symbolNameEncodingOffset());
        return this;
    }

    /** Follows the decoding of a new order's first {@code blockLength} bytes. */
    public RequestEntry decodeInstructions(byte[] bytes, int offset, int length, int blockLength) {
        if (length > blockLength) {
            hasInstructions = true;
            System.arraycopy(bytes, offset + blockLength, instructions, 0, OrderInstructions.LENGTH);
            int extraOffset = blockLength + OrderInstructions.LENGTH;
            extraFields.setBytes(bytes, offset + extraOffset, length - extraOffset);
            scaleCode = Byte.toUnsignedInt(instructions[OrderInstructions.SCALE_OFFSET]);
        }
        return this;
    }

    /** Follows the decoding of a replace's first {@code blockLength} bytes. */
    public RequestEntry decodeScale(byte[] bytes, int offset, int length, int blockLength) {
        scaleCode = ScaleSuffix.getCode(bytes, offset, length, blockLength);
        return this;
    }

    /** Returns whether a new order is a market or stop order. Once it is admitted, {@link #price} is its protection price. */
    boolean hasProtectionPrice() {
        return hasInstructions && !OrderTypeFields.getOrderType(instructions).hasLimitPrice();
    }

    public RequestEntry decodeCancel(byte[] bytes, int offset) {
        origClientOrderId = getLong(bytes, offset + CancelEntryDecoder.origClientOrderIdEncodingOffset());
        return decodeCommonFields(bytes, offset);
    }

    public RequestEntry decodeReplace(byte[] bytes, int offset) {
        origClientOrderId = getLong(bytes, offset + ReplaceEntryDecoder.origClientOrderIdEncodingOffset());
        quantity = getLong(bytes, offset + ReplaceEntryDecoder.quantityEncodingOffset());
        price = getLong(bytes, offset + ReplaceEntryDecoder.priceEncodingOffset());
        return decodeCommonFields(bytes, offset);
    }

    public RequestEntry decodeExpiredOrder(byte[] bytes, int offset) {
        return decodeDeadlineOrder(bytes, offset)
                .decodeAges(bytes, offset + ExpiredOrderEntryDecoder.ageMsEncodingOffset());
    }

    public RequestEntry decodeExpiredReplace(byte[] bytes, int offset) {
        return decodeReplace(bytes, offset)
                .decodeAges(bytes, offset + ExpiredReplaceEntryDecoder.ageMsEncodingOffset());
    }

    private RequestEntry decodeAges(byte[] bytes, int ageOffset) {
        isExpired = true;
        ageMs = getInt(bytes, ageOffset);
        maxAgeMs = getInt(bytes, ageOffset + Integer.BYTES);
        return this;
    }
}
