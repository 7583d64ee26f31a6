package com.rakestone.admin.change;

import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.reference.OpeningPosition;

/** Identifies a position in every group. */
record PositionKey(String account, String symbol) {
    static PositionKey of(ResultData.BookedPosition row) {
        return new PositionKey(row.account(), row.symbol());
    }

    OpeningPosition toPosition(long quantity) {
        return new OpeningPosition(account, symbol, quantity);
    }
}
