package com.rakestone.engine.upgrade;

import com.rakestone.engine.api.VenueQueue;
import com.rakestone.legacy.v4.FrozenRequest;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;

/** A session's unanswered requests in the frozen engine, which an audit compares with the venue's ledger. */
record FrozenVenueQueue(com.rakestone.legacy.v4.engine.api.VenueQueue queue) implements VenueQueue {
    /** The record has no send deadline and is not marked as withheld, because nothing sends it. */
    @Override
    public void copyRequest(long requestNumber, long[] words, int offset) {
        FrozenRequest request = FrozenRequest.readRequest(queue, requestNumber);
        long attributes = OrderTerms.createAttributes(
                request.symbolId(), request.venueId(), Side.get((short) request.sideCode()), TimeInForce.get((short)
                        request.timeInForceCode()));
        if (!request.instructionWords().isEmpty()) {
            attributes = OrderTerms.addInstructionsFlag(attributes);
        }
        RequestRecord.putHeader(words, offset, requestNumber, request.kind(), request.strategyId(), 0);
        RequestRecord.putIds(
                words, offset, request.orderId(), request.clientOrderId(), request.accountId(), request.tradingDay());
        RequestRecord.putTerms(words, offset, request.quantity(), request.price(), attributes);
        RequestRecord.putSendDeadline(words, offset, 0);
        for (int index = 0; index < request.instructionWords().size(); index++) {
            words[RequestRecord.getInstructionsOffset(words, offset) + index] =
                    request.instructionWords().get(index);
        }
    }

    @Override
    public long findNextRequestNumber(long requestNumber) {
        return queue.findNextRequestNumber(requestNumber);
    }

    @Override
    public long getClientOrderId(long requestNumber) {
        return queue.getClientOrderId(requestNumber);
    }

    @Override
    public int getStrategyId(long requestNumber) {
        return queue.getStrategyId(requestNumber);
    }

    @Override
    public boolean isWithheld(long requestNumber, long wallClockNs) {
        return queue.isWithheld(requestNumber, wallClockNs);
    }

    @Override
    public long getWithholdingVersion() {
        return queue.getWithholdingVersion();
    }

    @Override
    public int getUnansweredCount() {
        return queue.getUnansweredCount();
    }

    @Override
    public long getLastRequestNumber() {
        return queue.getLastRequestNumber();
    }

    @Override
    public long getLastReportSequence() {
        return queue.getLastReportSequence();
    }

    @Override
    public boolean isDown() {
        return queue.isDown();
    }

    @Override
    public boolean hasBreak() {
        return queue.hasBreak();
    }

    @Override
    public boolean isResetDue() {
        return queue.isResetDue();
    }

    @Override
    public long getIncarnation() {
        return queue.getIncarnation();
    }

    @Override
    public long getDirectCancelCount() {
        return queue.getDirectCancelCount();
    }

    @Override
    public boolean isAddressChanged() {
        return queue.isAddressChanged();
    }
}
