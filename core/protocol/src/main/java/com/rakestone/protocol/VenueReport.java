package com.rakestone.protocol;

import static com.rakestone.protocol.LittleEndian.getInt;
import static com.rakestone.protocol.LittleEndian.getLong;
import static com.rakestone.protocol.LittleEndian.getUnsignedByte;
import static com.rakestone.protocol.LittleEndian.getUnsignedShort;

import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.ExecutionReportEntryDecoder;
import com.rakestone.protocol.sbe.OrderReportEntryDecoder;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A venue's report in no venue's encoding. It names its order by (trading day, strategy ID, order ID). One instance is
 * reused; enums stay codes, because a reference store is slow.
 */
public final class VenueReport {
    /** The {@link #price} of a bust that states none, and whose fill is unknown. */
    public static final long NO_PRICE = Long.MIN_VALUE;

    private static final int FILLED_CODE = EventType.FILLED.value();
    private static final int BUSTED_CODE = EventType.BUSTED.value();

    public int sessionId;

    /** Consecutive in each session. The state machine deduplicates reports by it. */
    public long sequence;

    public int tradingDay;
    public int strategyId;
    public long orderId;
    public int typeCode;

    /** Selects which of the two groups of fields below is valid. */
    public boolean isExecution;

    /** The answered request; 0 if the report is unsolicited or the venue does not echo request numbers. */
    public long requestNumber;

    public int reasonCode;

    /** Whether the venue promises exactly one answer to each request, with its number and in request order. */
    public boolean hasOrderedAnswers;

    /** The order's current ID. This is the first field of an execution. */
    public long clientOrderId;

    public long executionId;
    public long quantity;

    /** May be zero or negative, as for a spread. Notional counts its absolute value. */
    public long price;

    public int sideCode;

    /** Negative for a name that the journal lacks, as is {@link #symbolId}. */
    public int accountId;

    public int symbolId;

    /** Valid if {@link #accountId} is negative. */
    public String unknownAccount = "";

    /** Valid if {@link #symbolId} is negative. */
    public String unknownSymbol = "";

    /** A fill that replaces a busted one. It does not count toward its order again. */
    public boolean isCorrection;

    /** An execution from a statement, which no session has reported. */
    public boolean isImported;

    /** In the bust and in the fill of a correction: the quantity of that bust. Otherwise 0. */
    public long correctedQuantity;

    /** For a bust that only reverses provisional quantity, the time of that quantity's booking; otherwise 0. */
    public long provisionalTimeNs;

    /** The message of a sequenced session that the report is made from, with the venue's IDs, time and text. */
    public @Nullable InboundMessage message;

    public static boolean isExecutionType(int typeCode) {
        return typeCode == FILLED_CODE || typeCode == BUSTED_CODE;
    }

    /** Decodes the fields with which both an OrderReportEntry and a VenueOrderReport start. */
    public void decodeOrderReport(byte[] bytes, int offset) {
        isExecution = false;
        hasOrderedAnswers = true;
        sequence = getLong(bytes, offset + OrderReportEntryDecoder.sequenceEncodingOffset());
        requestNumber = getLong(bytes, offset + OrderReportEntryDecoder.requestNumberEncodingOffset());
        orderId = getLong(bytes, offset + OrderReportEntryDecoder.orderIdEncodingOffset());
        tradingDay = getInt(bytes, offset + OrderReportEntryDecoder.tradingDayEncodingOffset());
        strategyId = getUnsignedShort(bytes, offset + OrderReportEntryDecoder.strategyIdEncodingOffset());
        typeCode = getUnsignedByte(bytes, offset + OrderReportEntryDecoder.typeEncodingOffset());
        reasonCode = getUnsignedByte(bytes, offset + OrderReportEntryDecoder.reasonEncodingOffset());
    }

    /** Decodes the fields with which both an ExecutionReportEntry and a VenueExecutionReport start, except the names. */
    public void decodeExecution(byte[] bytes, int offset) {
        isExecution = true;
        sequence = getLong(bytes, offset + ExecutionReportEntryDecoder.sequenceEncodingOffset());
        orderId = getLong(bytes, offset + ExecutionReportEntryDecoder.orderIdEncodingOffset());
        clientOrderId = getLong(bytes, offset + ExecutionReportEntryDecoder.clientOrderIdEncodingOffset());
        executionId = getLong(bytes, offset + ExecutionReportEntryDecoder.executionIdEncodingOffset());
        quantity = getLong(bytes, offset + ExecutionReportEntryDecoder.quantityEncodingOffset());
        price = getLong(bytes, offset + ExecutionReportEntryDecoder.priceEncodingOffset());
        tradingDay = getInt(bytes, offset + ExecutionReportEntryDecoder.tradingDayEncodingOffset());
        strategyId = getUnsignedShort(bytes, offset + ExecutionReportEntryDecoder.strategyIdEncodingOffset());
        typeCode = getUnsignedByte(bytes, offset + ExecutionReportEntryDecoder.typeEncodingOffset());
        sideCode = getUnsignedByte(bytes, offset + ExecutionReportEntryDecoder.sideEncodingOffset());
    }

    /** Returns the Unix time by which the execution counts toward a position's cutoff, or 0 if it has none. */
    public long getVenueTimeNs() {
        if (provisionalTimeNs != 0) {
            return provisionalTimeNs;
        }
        return message == null ? 0 : Math.max(0, message.transactTimeNs);
    }

    public EventType getType() {
        return EventType.get((short) typeCode);
    }

    /** An unknown reason code does not keep a venue's fact from being booked. */
    public Reason getReason() {
        Reason reason = Reason.get((short) reasonCode);
        return reason == Reason.SBE_UNKNOWN || reason == Reason.NULL_VAL ? Reason.NONE : reason;
    }

    public Side getSide() {
        return Side.get((short) sideCode);
    }

    Map<String, Object> describeFields() {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("sequence", sequence);
        fields.put("type", getType());
        fields.put("strategyId", strategyId);
        fields.put("orderId", orderId);
        if (isExecution) {
            fields.put("clientOrderId", clientOrderId);
            fields.put("executionId", executionId);
            fields.put("quantity", quantity);
            fields.put("price", price);
            fields.put("side", getSide());
            fields.put("accountId", accountId);
            fields.put("symbolId", symbolId);
        } else {
            fields.put("requestNumber", requestNumber);
            fields.put("reason", getReason());
        }
        return fields;
    }

    public String getAccount(NameTable accounts) {
        return accountId < 0 ? unknownAccount : accounts.getNameOrEmpty(accountId);
    }

    public String getSymbol(NameTable symbols) {
        return symbolId < 0 ? unknownSymbol : symbols.getNameOrEmpty(symbolId);
    }
}
