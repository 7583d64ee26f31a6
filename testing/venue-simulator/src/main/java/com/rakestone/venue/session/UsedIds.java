package com.rakestone.venue.session;

import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.VenueUsedIdReplyEncoder;
import com.rakestone.transport.Connection;
import com.rakestone.venue.ledger.LedgerRow;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Each strategy's highest client order ID on the trading day of a session's latest request. */
public final class UsedIds {
    private long[] highestIdsByStrategy = new long[0];
    private int tradingDay;

    void addRequest(LedgerRow row) {
        int strategyId = row.getStrategyId();
        if (row.getTradingDay() != tradingDay) {
            tradingDay = row.getTradingDay();
            Arrays.fill(highestIdsByStrategy, 0);
        }
        if (strategyId >= highestIdsByStrategy.length) {
            highestIdsByStrategy = Arrays.copyOf(highestIdsByStrategy, 2 * strategyId + 1);
        }
        highestIdsByStrategy[strategyId] = Math.max(highestIdsByStrategy[strategyId], row.getClientOrderId());
    }

    /** Returns false if the reply does not fit the connection's send buffer. */
    public boolean answerQuery(int previousStrategyId, Connection connection) {
        if (connection.getSendSpace() < Frame.HEADER_LENGTH + VenueUsedIdReplyEncoder.BLOCK_LENGTH) {
            return false;
        }
        int strategyId = IntStream.range(previousStrategyId + 1, highestIdsByStrategy.length)
                .filter(id -> highestIdsByStrategy[id] > 0)
                .findFirst()
                .orElse(0);
        connection
                .claimMessage(new VenueUsedIdReplyEncoder())
                .clientOrderId(strategyId == 0 ? 0 : highestIdsByStrategy[strategyId])
                .tradingDay(tradingDay)
                .strategyId(strategyId);
        return true;
    }
}
