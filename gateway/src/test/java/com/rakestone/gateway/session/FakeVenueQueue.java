package com.rakestone.gateway.session;

import com.rakestone.engine.api.VenueQueue;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.VenueNewOrderEncoder;
import java.util.HashMap;
import java.util.Map;
import org.agrona.concurrent.UnsafeBuffer;

/** Unanswered requests numbered from 1 to {@link #lastRequestNumber}. A request's body is its number. */
final class FakeVenueQueue implements VenueQueue {
    static final int REQUEST_TYPE = VenueNewOrderEncoder.TEMPLATE_ID;

    final Map<Long, Long> sendDeadlinesByNumber = new HashMap<>();
    long lastRequestNumber;

    @Override
    public long findNextRequestNumber(long requestNumber) {
        return requestNumber < lastRequestNumber ? requestNumber + 1 : NO_REQUEST;
    }

    @Override
    public int encodeRequest(long requestNumber, byte[] frame) {
        UnsafeBuffer buffer = new UnsafeBuffer(frame);
        buffer.putLong(Frame.putHeader(buffer, 0, REQUEST_TYPE, Long.BYTES), requestNumber);
        return Frame.HEADER_LENGTH + Long.BYTES;
    }

    @Override
    public long getClientOrderId(long requestNumber) {
        return requestNumber;
    }

    @Override
    public int getStrategyId(long requestNumber) {
        return 1;
    }

    @Override
    public int getUnansweredCount() {
        return (int) lastRequestNumber;
    }

    @Override
    public long getLastRequestNumber() {
        return lastRequestNumber;
    }

    @Override
    public long getLastReportSequence() {
        return 0;
    }

    @Override
    public boolean isWithheld(long requestNumber, long wallClockNs) {
        return wallClockNs > sendDeadlinesByNumber.getOrDefault(requestNumber, Long.MAX_VALUE);
    }

    @Override
    public int getOrderHandle(long requestNumber) {
        return (int) requestNumber;
    }

    @Override
    public boolean isResetDue() {
        return false;
    }

    @Override
    public long getIncarnation() {
        return 0;
    }

    @Override
    public long getDirectCancelCount() {
        return 0;
    }

    @Override
    public boolean isAddressChanged() {
        return false;
    }

    @Override
    public boolean isDown() {
        return false;
    }
}
