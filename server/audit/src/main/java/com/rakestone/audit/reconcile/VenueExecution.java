package com.rakestone.audit.reconcile;

import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.InboundMessage;
import org.jspecify.annotations.Nullable;

/**
 * A fill or bust in a FIX venue's record. A field that the record omits is 0, empty or null, and is not compared.
 *
 * @param location where the record has it, such as {@code line 12}
 * @param executionId of the fill, also in its bust
 * @param symbol the venue's name
 * @param executionIdText the text of {@code executionId} if that is a hash, and otherwise empty
 */
record VenueExecution(
        String location,
        boolean isBust,
        long executionId,
        int sessionId,
        @Nullable OrderKey order,
        String account,
        String symbol,
        boolean isBuy,
        VenueAmounts amounts,
        String executionIdText,
        long venueTimeNs) {
    /** @param clientOrderId any ID of the order's chain */
    record OrderKey(int tradingDay, int strategyId, long clientOrderId) {
        /** Returns null for an ID that no gateway made, such as that of a manual trade. */
        static @Nullable OrderKey parseClOrdId(String text) {
            FixOrderId id = new FixOrderId();
            return id.tryParse(text)
                    ? new OrderKey(id.getTradingDay(), id.getStrategyId(), id.getClientOrderId())
                    : null;
        }

        /** The ID of the gateway's own cancel identifies only the trading day. */
        boolean isGatewayCancel() {
            return strategyId == FixOrderId.GATEWAY_STRATEGY_ID;
        }
    }

    /** Returns the fields that an operator needs to correct a position. */
    static String describeTerms(String account, String symbol, boolean isBuy, String amounts) {
        return (account.isEmpty() ? "" : "account " + account + ", ") + "symbol " + symbol + ", side "
                + formatSide(isBuy) + ", " + amounts;
    }

    /** A statement can have millions of rows, so the text of a decimal ID is not kept. */
    static String selectIdText(String text) {
        return text.equals(Long.toString(InboundMessage.toExecutionId(text))) ? "" : text;
    }

    String formatExecutionId() {
        return executionIdText.isEmpty() ? Long.toString(executionId) : executionIdText;
    }

    static String formatSide(boolean isBuy) {
        return isBuy ? "BUY" : "SELL";
    }
}
