package com.rakestone.engine.venue;

import static com.rakestone.protocol.LittleEndian.getInt;
import static com.rakestone.protocol.LittleEndian.getLong;
import static com.rakestone.protocol.LittleEndian.getUnsignedByte;
import static com.rakestone.protocol.LittleEndian.getUnsignedShort;

import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.OrderReportEntryDecoder;
import com.rakestone.protocol.sbe.Reason;

/** The fields of an OrderReportEntry. One instance is reused; enums stay codes, because a reference store is slow. */
public final class OrderReport {
    long sequence;
    long requestNumber;
    long orderId;
    int tradingDay;
    int strategyId;
    int sessionId;
    private short typeCode;
    private short reasonCode;

    public OrderReport decodeBody(byte[] bytes, int offset) {
        sequence = getLong(bytes, offset + OrderReportEntryDecoder.sequenceEncodingOffset());
        requestNumber = getLong(bytes, offset + OrderReportEntryDecoder.requestNumberEncodingOffset());
        orderId = getLong(bytes, offset + OrderReportEntryDecoder.orderIdEncodingOffset());
        tradingDay = getInt(bytes, offset + OrderReportEntryDecoder.tradingDayEncodingOffset());
        strategyId = getUnsignedShort(bytes, offset + OrderReportEntryDecoder.strategyIdEncodingOffset());
        typeCode = getUnsignedByte(bytes, offset + OrderReportEntryDecoder.typeEncodingOffset());
        reasonCode = getUnsignedByte(bytes, offset + OrderReportEntryDecoder.reasonEncodingOffset());
        sessionId = getUnsignedShort(bytes, offset + OrderReportEntryDecoder.sessionIdEncodingOffset());
        return this;
    }

    EventType getType() {
        return EventType.get(typeCode);
    }

    /** An unknown reason code does not keep a venue's fact from being booked. */
    Reason getReason() {
        Reason reason = Reason.get(reasonCode);
        return reason == Reason.SBE_UNKNOWN || reason == Reason.NULL_VAL ? Reason.NONE : reason;
    }
}
