package com.rakestone.protocol;

import static com.rakestone.protocol.LittleEndian.putInt;
import static com.rakestone.protocol.LittleEndian.putLong;
import static com.rakestone.protocol.LittleEndian.putShort;

import com.rakestone.protocol.sbe.VenueCancelOrderEncoder;
import com.rakestone.protocol.sbe.VenueEndOfDayEncoder;
import com.rakestone.protocol.sbe.VenueNewOrderEncoder;
import com.rakestone.protocol.sbe.VenueReplaceOrderEncoder;

/** Encodes a {@link RequestRecord} as a frame of the simulated venue's protocol. */
public final class VenueRequestCodec {
    /** Of a new order without instructions. */
    public static final int ORDER_FRAME_LENGTH = Frame.HEADER_LENGTH + VenueNewOrderEncoder.BLOCK_LENGTH;

    public static final int MAX_FRAME_LENGTH = ORDER_FRAME_LENGTH + OrderInstructions.LENGTH;

    private final NameTable accounts;
    private final NameTable symbols;

    public VenueRequestCodec(NameTable accounts, NameTable symbols) {
        this.accounts = accounts;
        this.symbols = symbols;
    }

    /** Encodes the record at offset {@code record} of {@code words}, and returns the frame length. */
    public int encodeFrame(long[] words, int record, byte[] bytes, int frameOffset) {
        int offset = frameOffset + Frame.HEADER_LENGTH;
        return switch (RequestRecord.getKind(words, record)) {
            case RequestRecord.NEW -> encodeNewOrder(words, record, bytes, offset);
            case RequestRecord.CANCEL -> encodeCancel(words, record, bytes, offset);
            case RequestRecord.REPLACE -> encodeReplace(words, record, bytes, offset);
            default -> encodeEndOfDay(words, record, bytes, offset);
        };
    }

    private int encodeNewOrder(long[] words, int record, byte[] bytes, int offset) {
        long attributes = OrderTerms.removeInstructionsFlag(RequestRecord.getAttributes(words, record));
        putLong(
                bytes,
                offset + VenueNewOrderEncoder.requestNumberEncodingOffset(),
                RequestRecord.getNumber(words, record));
        putLong(
                bytes,
                offset + VenueNewOrderEncoder.clientOrderIdEncodingOffset(),
                RequestRecord.getClientOrderId(words, record));
        putLong(
                bytes,
                offset + VenueNewOrderEncoder.quantityEncodingOffset(),
                RequestRecord.getQuantity(words, record));
        putLong(bytes, offset + VenueNewOrderEncoder.priceEncodingOffset(), RequestRecord.getPrice(words, record));
        putInt(
                bytes,
                offset + VenueNewOrderEncoder.tradingDayEncodingOffset(),
                RequestRecord.getTradingDay(words, record));
        putShort(
                bytes,
                offset + VenueNewOrderEncoder.strategyIdEncodingOffset(),
                RequestRecord.getStrategyId(words, record));

        accounts.putName(
                RequestRecord.getAccountId(words, record),
                bytes,
                offset + VenueNewOrderEncoder.accountEncodingOffset());
        symbols.putName(
                OrderTerms.getSymbolId(attributes), bytes, offset + VenueNewOrderEncoder.symbolEncodingOffset());
        bytes[offset + VenueNewOrderEncoder.sideEncodingOffset()] = (byte) OrderTerms.getSideCode(attributes);
        bytes[offset + VenueNewOrderEncoder.timeInForceEncodingOffset()] =
                (byte) OrderTerms.getTimeInForceCode(attributes);
        int instructionsLength =
                RequestRecord.copyInstructions(words, record, bytes, offset + VenueNewOrderEncoder.BLOCK_LENGTH);
        return putHeader(
                bytes,
                offset,
                VenueNewOrderEncoder.TEMPLATE_ID,
                VenueNewOrderEncoder.BLOCK_LENGTH + instructionsLength);
    }

    private static int encodeCancel(long[] words, int record, byte[] bytes, int offset) {
        putLong(
                bytes,
                offset + VenueCancelOrderEncoder.requestNumberEncodingOffset(),
                RequestRecord.getNumber(words, record));
        putLong(
                bytes,
                offset + VenueCancelOrderEncoder.clientOrderIdEncodingOffset(),
                RequestRecord.getClientOrderId(words, record));
        putLong(
                bytes,
                offset + VenueCancelOrderEncoder.orderIdEncodingOffset(),
                RequestRecord.getOrderId(words, record));
        putInt(
                bytes,
                offset + VenueCancelOrderEncoder.tradingDayEncodingOffset(),
                RequestRecord.getTradingDay(words, record));
        putShort(
                bytes,
                offset + VenueCancelOrderEncoder.strategyIdEncodingOffset(),
                RequestRecord.getStrategyId(words, record));
        return putHeader(bytes, offset, VenueCancelOrderEncoder.TEMPLATE_ID, VenueCancelOrderEncoder.BLOCK_LENGTH);
    }

    private static int encodeReplace(long[] words, int record, byte[] bytes, int offset) {
        putLong(
                bytes,
                offset + VenueReplaceOrderEncoder.requestNumberEncodingOffset(),
                RequestRecord.getNumber(words, record));
        putLong(
                bytes,
                offset + VenueReplaceOrderEncoder.clientOrderIdEncodingOffset(),
                RequestRecord.getClientOrderId(words, record));
        putLong(
                bytes,
                offset + VenueReplaceOrderEncoder.orderIdEncodingOffset(),
                RequestRecord.getOrderId(words, record));
        putLong(
                bytes,
                offset + VenueReplaceOrderEncoder.quantityEncodingOffset(),
                RequestRecord.getQuantity(words, record));
        putLong(bytes, offset + VenueReplaceOrderEncoder.priceEncodingOffset(), RequestRecord.getPrice(words, record));
        putInt(
                bytes,
                offset + VenueReplaceOrderEncoder.tradingDayEncodingOffset(),
                RequestRecord.getTradingDay(words, record));
        putShort(
                bytes,
                offset + VenueReplaceOrderEncoder.strategyIdEncodingOffset(),
                RequestRecord.getStrategyId(words, record));
        return putHeader(bytes, offset, VenueReplaceOrderEncoder.TEMPLATE_ID, VenueReplaceOrderEncoder.BLOCK_LENGTH);
    }

    private static int encodeEndOfDay(long[] words, int record, byte[] bytes, int offset) {
        putLong(
                bytes,
                offset + VenueEndOfDayEncoder.requestNumberEncodingOffset(),
                RequestRecord.getNumber(words, record));
        putInt(
                bytes,
                offset + VenueEndOfDayEncoder.tradingDayEncodingOffset(),
                RequestRecord.getTradingDay(words, record));
        return putHeader(bytes, offset, VenueEndOfDayEncoder.TEMPLATE_ID, VenueEndOfDayEncoder.BLOCK_LENGTH);
    }

    private static int putHeader(byte[] bytes, int bodyOffset, int type, int bodyLength) {
        Frame.putHeader(bytes, bodyOffset - Frame.HEADER_LENGTH, type, bodyLength);
        return Frame.HEADER_LENGTH + bodyLength;
    }
}
