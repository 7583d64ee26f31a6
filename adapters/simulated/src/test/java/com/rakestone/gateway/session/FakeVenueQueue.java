package com.rakestone.gateway.session;

import com.rakestone.engine.api.VenueQueue;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Unanswered requests numbered from 1 to {@link #lastRequestNumber}. Each is a new order unless it is in {@link #kindsByNumber}. */
final class FakeVenueQueue implements VenueQueue {

    final Map<Long, Long> sendDeadlinesByNumber = new HashMap<>();
    final Map<Long, Integer> kindsByNumber = new HashMap<>();
    final Map<Long, Integer> orderHandlesByNumber = new HashMap<>();
    final Set<Long> withheldNumbers = new HashSet<>();
    long lastRequestNumber;
    long lastReportSequence;

    @Override
    public long findNextRequestNumber(long requestNumber) {
        return requestNumber < lastRequestNumber ? requestNumber + 1 : NO_REQUEST;
    }

    @Override
    public void copyRequest(long number, long[] words, int offset) {
        RequestRecord.putHeader(
                words,
                offset,
                number,
                kindsByNumber.getOrDefault(number, RequestRecord.NEW),
                1,
                orderHandlesByNumber.getOrDefault(number, (int) number));
        RequestRecord.putIds(words, offset, number, number, 0, 1);
        RequestRecord.putTerms(words, offset, 1, 1, OrderTerms.createAttributes(1, 1, Side.BUY, TimeInForce.DAY));
        RequestRecord.putSendDeadline(words, offset, sendDeadlinesByNumber.getOrDefault(number, 0L));
        if (withheldNumbers.contains(number)) {
            RequestRecord.markWithheld(words, offset);
        }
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
        return lastReportSequence;
    }

    @Override
    public boolean isWithheld(long requestNumber, long wallClockNs) {
        return withheldNumbers.contains(requestNumber)
                || wallClockNs > sendDeadlinesByNumber.getOrDefault(requestNumber, Long.MAX_VALUE);
    }

    @Override
    public long getWithholdingVersion() {
        return withheldNumbers.size();
    }

    @Override
    public boolean hasBreak() {
        return false;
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
