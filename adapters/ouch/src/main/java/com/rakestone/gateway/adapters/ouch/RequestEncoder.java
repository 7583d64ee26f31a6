package com.rakestone.gateway.adapters.ouch;

import com.rakestone.config.OuchVenueSettings;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.OrderFeature;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OrderTypeFields;
import com.rakestone.protocol.OuchTerms;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.VenueFeatures;
import com.rakestone.protocol.sbe.TimeInForce;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Writes OUCH's inbound messages, each in an Unsequenced Data packet, at the specification's offsets. Each method returns
 * the offset after the packet.
 */
final class RequestEncoder {
    static final int MAX_PACKET_LENGTH = 128;

    private static final int ENTER_ORDER_LENGTH = 47;
    private static final int REPLACE_ORDER_LENGTH = 40;
    private static final int CANCEL_ORDER_LENGTH = 9;

    // The option tags.
    private static final int FIRM = 2;
    private static final int MIN_QUANTITY = 3;
    private static final int MAX_FLOOR = 5;
    private static final int PRICE_TYPE = 6;
    private static final int PEG_OFFSET = 7;
    private static final int POST_ONLY = 12;
    private static final int GROUP_ID = 24;

    private static final byte DAY = '0';
    private static final byte IMMEDIATE_OR_CANCEL = '3';
    private static final byte NOT_A_SWEEP = 'N';
    private static final byte CONTINUOUS_MARKET = 'N';

    /** Nasdaq's test symbol, and the lowest price that every tick size has. */
    private static final long VOID_SYMBOL = Wire.getLong(Wire.encodeAlpha("ZVZZT", OuchTerms.SYMBOL_LENGTH), 0);

    private static final long VOID_PRICE = 100;
    private static final long SPACES = 0x2020_2020_2020_2020L;

    private final byte display;
    private final byte capacity;

    /** 0 for none. */
    private final long firm;

    private final Map<String, Integer> groupIdsByName;
    private final byte[] name = new byte[Names.LENGTH];
    private final byte[] instructions = new byte[OrderInstructions.LENGTH];
    private ReferenceSnapshot referenceData = ReferenceSnapshot.EMPTY;
    private int[] groupIds = {};

    RequestEncoder(OuchVenueSettings settings) {
        display = switch (settings.display()) {
            case VISIBLE -> 'Y';
            case HIDDEN -> 'N';
            case ATTRIBUTABLE -> 'A';
        };
        capacity = switch (settings.capacity()) {
            case AGENCY -> 'A';
            case PRINCIPAL -> 'P';
            case RISKLESS -> 'R';
            case OTHER -> 'O';
        };
        firm = settings.firm()
                .map(text -> Wire.getUnsignedInt(Wire.encodeAlpha(text, Integer.BYTES), 0))
                .orElse(0L);
        groupIdsByName = settings.getGroupIdsByAccount();
    }

    /** A protected market order is a limit order at its protection price. OUCH has no stop order. */
    static VenueFeatures computeFeatures(OuchVenueSettings settings) {
        int missingMask = OrderFeature.STOP.getBit()
                | OrderFeature.STOP_LIMIT.getBit()
                | OrderFeature.toMask(settings.unsupportedFeatures());
        return new VenueFeatures(OrderFeature.STANDARD_MASK & ~missingMask);
    }

    @SuppressWarnings("ReferenceEquality") // Each change publishes a new instance.
    void setReferenceData(ReferenceSnapshot newData) {
        if (referenceData == newData) {
            return;
        }
        if (referenceData.accounts() != newData.accounts()) {
            groupIds = IntStream.range(
                            0, groupIdsByName.isEmpty() ? 0 : newData.accounts().size())
                    .map(accountId ->
                            groupIdsByName.getOrDefault(newData.accounts().getName(accountId), 0))
                    .toArray();
        }
        referenceData = newData;
    }

    /**
     * Writes a NEW or REPLACE {@link RequestRecord}. Returns {@code offset} if OUCH cannot express it, which admission misses
     * only before a session's first entry.
     */
    int putOrder(long[] words, int record, byte[] bytes, int offset) {
        long attributes = RequestRecord.getAttributes(words, record);
        int symbolId = OrderTerms.getSymbolId(attributes);
        Scale scale = referenceData.catalog().getScale(symbolId);
        long shares = OuchTerms.toShares(RequestRecord.getQuantity(words, record), scale);
        long price = OuchTerms.toWirePrice(RequestRecord.getPrice(words, record), scale);
        boolean hasInstructions = RequestRecord.copyInstructions(words, record, instructions, 0) > 0;
        referenceData.symbols().putName(symbolId, name, 0);
        if ((shares | price) < 0
                || name[OuchTerms.SYMBOL_LENGTH] != 0
                || (hasInstructions && !canExpressInstructions(scale))) {
            return offset;
        }
        int start = offset + SoupBinTcp.HEADER_LENGTH;
        TimeInForce timeInForce = OrderTerms.getTimeInForce(attributes);
        boolean isNew = RequestRecord.getKind(words, record) == RequestRecord.NEW;
        int optionsStart = start + (isNew ? ENTER_ORDER_LENGTH : REPLACE_ORDER_LENGTH);
        int end = optionsStart;
        if (isNew) {
            long userRefNum = RequestRecord.getVenueNumber(words, record);
            putEnterOrder(
                    bytes,
                    start,
                    userRefNum,
                    encodeSide(attributes),
                    shares,
                    padSymbol(Wire.getLong(name, 0)),
                    price,
                    timeInForce);
            end = firm == 0 ? end : putIntOption(bytes, end, FIRM, firm);
            end = timeInForce == TimeInForce.FOK ? putIntOption(bytes, end, MIN_QUANTITY, shares) : end;
        } else {
            putReplaceOrder(bytes, start, words, record, shares, price, timeInForce);
        }
        ClientOrderIds.encodeId(
                bytes,
                optionsStart - Short.BYTES - ClientOrderIds.LENGTH,
                RequestRecord.getStrategyId(words, record),
                RequestRecord.getClientOrderId(words, record));
        end = hasInstructions ? putInstructions(bytes, end, shares, scale) : end;
        end = putGroupId(bytes, end, RequestRecord.getAccountId(words, record));
        Wire.putShort(bytes, optionsStart - Short.BYTES, end - optionsStart);
        return SoupBinTcp.putHeader(bytes, offset, SoupBinTcp.UNSEQUENCED_DATA, end);
    }

    /** Writes an order for 0 shares, which the venue must reject, and which so consumes {@code userRefNum}. */
    int putVoidOrder(long userRefNum, byte[] bytes, int offset) {
        int start = offset + SoupBinTcp.HEADER_LENGTH;
        int end = start + ENTER_ORDER_LENGTH;
        putEnterOrder(bytes, start, userRefNum, (byte) 'B', 0, VOID_SYMBOL, VOID_PRICE, TimeInForce.IOC);
        System.arraycopy(ClientOrderIds.VOID_ID, 0, bytes, start + 31, ClientOrderIds.LENGTH);
        Wire.putShort(bytes, end - Short.BYTES, 0);
        return SoupBinTcp.putHeader(bytes, offset, SoupBinTcp.UNSEQUENCED_DATA, end);
    }

    /** The intended size is always 0, so a late or repeated copy can only end an order that was to end. */
    static int putCancel(long targetUserRefNum, byte[] bytes, int offset) {
        int start = offset + SoupBinTcp.HEADER_LENGTH;
        bytes[start] = 'X';
        Wire.putInt(bytes, start + 1, targetUserRefNum);
        Wire.putInt(bytes, start + 5, 0);
        return SoupBinTcp.putHeader(bytes, offset, SoupBinTcp.UNSEQUENCED_DATA, start + CANCEL_ORDER_LENGTH);
    }

    static int putAccountQuery(byte[] bytes, int offset) {
        bytes[offset + SoupBinTcp.HEADER_LENGTH] = 'Q';
        return SoupBinTcp.putHeader(bytes, offset, SoupBinTcp.UNSEQUENCED_DATA, offset + SoupBinTcp.HEADER_LENGTH + 1);
    }

    private void putEnterOrder(
            byte[] bytes,
            int start,
            long userRefNum,
            byte side,
            long shares,
            long symbol,
            long price,
            TimeInForce timeInForce) {
        bytes[start] = 'O';
        Wire.putInt(bytes, start + 1, userRefNum);
        bytes[start + 5] = side;
        Wire.putInt(bytes, start + 6, shares);
        Wire.putLong(bytes, start + 10, symbol);
        Wire.putLong(bytes, start + 18, price);
        bytes[start + 26] = encodeTimeInForce(timeInForce);
        bytes[start + 27] = display;
        bytes[start + 28] = capacity;
        bytes[start + 29] = NOT_A_SWEEP;
        bytes[start + 30] = switch (timeInForce) {
            case AT_THE_OPEN -> 'O';
            case AT_THE_CLOSE -> 'C';
            default -> CONTINUOUS_MARKET;
        };
    }

    private void putReplaceOrder(
            byte[] bytes, int start, long[] words, int record, long shares, long price, TimeInForce timeInForce) {
        bytes[start] = 'U';
        Wire.putInt(bytes, start + 1, RequestRecord.getTargetVenueNumber(words, record));
        Wire.putInt(bytes, start + 5, RequestRecord.getVenueNumber(words, record));
        Wire.putInt(bytes, start + 9, shares);
        Wire.putLong(bytes, start + 13, price);
        bytes[start + 21] = encodeTimeInForce(timeInForce);
        bytes[start + 22] = display;
        bytes[start + 23] = NOT_A_SWEEP;
    }

    private boolean canExpressInstructions(Scale scale) {
        return OuchTerms.findProblem(instructions, scale) == 0 && !OrderTypeFields.hasStopPrice(instructions);
    }

    private int putInstructions(byte[] bytes, int offset, long shares, Scale scale) {
        int end = offset;
        long displayQuantity = OrderTypeFields.getDisplayQuantity(instructions);
        if (displayQuantity != 0) {
            // A replace can lower the quantity below it.
            end = putIntOption(bytes, end, MAX_FLOOR, Math.min(shares, OuchTerms.toShares(displayQuantity, scale)));
        }
        end = switch (OrderTypeFields.getPegType(instructions)) {
            case NONE -> end;
            case PRIMARY -> putCodeOption(bytes, end, PRICE_TYPE, 'R');
            case MARKET -> putCodeOption(bytes, end, PRICE_TYPE, 'P');
            case MIDPOINT -> putCodeOption(bytes, end, PRICE_TYPE, 'M');
        };
        long pegOffset = OuchTerms.toWireOffset(OrderTypeFields.getPegOffset(instructions), scale);
        end = pegOffset == 0 ? end : putIntOption(bytes, end, PEG_OFFSET, pegOffset);
        return OrderInstructions.Field.POST_ONLY.isSet(instructions) ? putCodeOption(bytes, end, POST_ONLY, 'P') : end;
    }

    private int putGroupId(byte[] bytes, int offset, int accountId) {
        int groupId = accountId < groupIds.length ? groupIds[accountId] : 0;
        if (groupId == 0) {
            return offset;
        }
        Wire.putShort(bytes, offset + 2, groupId);
        return putOptionHeader(bytes, offset, GROUP_ID, Short.BYTES);
    }

    private static int putIntOption(byte[] bytes, int offset, int tag, long value) {
        Wire.putInt(bytes, offset + 2, value);
        return putOptionHeader(bytes, offset, tag, Integer.BYTES);
    }

    private static int putCodeOption(byte[] bytes, int offset, int tag, char code) {
        bytes[offset + 2] = (byte) code;
        return putOptionHeader(bytes, offset, tag, 1);
    }

    /** The length counts the tag and the value. */
    private static int putOptionHeader(byte[] bytes, int offset, int tag, int valueLength) {
        bytes[offset] = (byte) (1 + valueLength);
        bytes[offset + 1] = (byte) tag;
        return offset + 2 + valueLength;
    }

    /** Replaces the trailing NUL bytes with spaces. */
    private static long padSymbol(long symbol) {
        return symbol | (SPACES & ((1L << (Long.numberOfTrailingZeros(symbol) & -Byte.SIZE)) - 1));
    }

    private static byte encodeSide(long attributes) {
        return (byte)
                switch (OrderTerms.getSide(attributes)) {
                    case BUY -> 'B';
                    case SELL_SHORT -> 'T';
                    default -> 'S';
                };
    }

    /** With DAY, what a cross leaves of an auction's order would enter the continuous book. */
    private static byte encodeTimeInForce(TimeInForce timeInForce) {
        return timeInForce == TimeInForce.DAY ? DAY : IMMEDIATE_OR_CANCEL;
    }
}
