package com.rakestone.engine;

import com.rakestone.protocol.sbe.Side;

/** The fields of a new order. By default it is for account MAIN and symbol XYZ, at venue 1. */
record TestOrder(
        int strategyId, long id, Side side, long quantity, long price, String account, String symbol, int venueId) {
    static TestOrder buy(long id, long quantity, long price) {
        return new TestOrder(1, id, Side.BUY, quantity, price, "MAIN", "XYZ", 1);
    }

    static TestOrder sell(long id, long quantity, long price) {
        return new TestOrder(1, id, Side.SELL, quantity, price, "MAIN", "XYZ", 1);
    }

    TestOrder withVenue(int otherVenueId) {
        return new TestOrder(strategyId, id, side, quantity, price, account, symbol, otherVenueId);
    }

    TestOrder withStrategy(int otherStrategyId) {
        return new TestOrder(otherStrategyId, id, side, quantity, price, account, symbol, venueId);
    }

    TestOrder withNames(String otherAccount, String otherSymbol) {
        return new TestOrder(strategyId, id, side, quantity, price, otherAccount, otherSymbol, venueId);
    }
}
