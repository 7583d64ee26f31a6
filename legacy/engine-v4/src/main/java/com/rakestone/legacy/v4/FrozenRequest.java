package com.rakestone.legacy.v4;

import com.rakestone.legacy.v4.engine.api.VenueQueue;
import com.rakestone.legacy.v4.protocol.OrderInstructions;
import com.rakestone.legacy.v4.protocol.OrderTerms;
import com.rakestone.legacy.v4.protocol.RequestRecord;
import java.util.Arrays;
import java.util.List;

/**
 * An unanswered venue request, field by field.
 *
 * @param instructionWords the little-endian words of a new order's instructions; empty for none
 */
public record FrozenRequest(
        int kind,
        int tradingDay,
        int strategyId,
        long orderId,
        long clientOrderId,
        int accountId,
        int symbolId,
        int venueId,
        int sideCode,
        int timeInForceCode,
        long quantity,
        long price,
        List<Long> instructionWords) {
    public static FrozenRequest readRequest(VenueQueue queue, long requestNumber) {
        long[] words = RequestRecord.allocateRecords(1);
        queue.copyRequest(requestNumber, words, 0);
        long attributes = RequestRecord.getAttributes(words, 0);
        int instructionsOffset = RequestRecord.getInstructionsOffset(words, 0);
        boolean hasInstructions =
                RequestRecord.getKind(words, 0) == RequestRecord.NEW && OrderTerms.hasInstructions(attributes);
        return new FrozenRequest(
                RequestRecord.getKind(words, 0),
                RequestRecord.getTradingDay(words, 0),
                RequestRecord.getStrategyId(words, 0),
                RequestRecord.getOrderId(words, 0),
                RequestRecord.getClientOrderId(words, 0),
                RequestRecord.getAccountId(words, 0),
                OrderTerms.getSymbolId(attributes),
                OrderTerms.getVenueId(attributes),
                OrderTerms.getSideCode(attributes),
                OrderTerms.getTimeInForceCode(OrderTerms.removeInstructionsFlag(attributes)),
                RequestRecord.getQuantity(words, 0),
                RequestRecord.getPrice(words, 0),
                Arrays.stream(words, instructionsOffset, instructionsOffset + OrderInstructions.WORD_COUNT)
                        .limit(hasInstructions ? OrderInstructions.WORD_COUNT : 0)
                        .boxed()
                        .toList());
    }
}
