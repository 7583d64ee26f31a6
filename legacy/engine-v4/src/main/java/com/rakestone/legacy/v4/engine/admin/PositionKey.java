package com.rakestone.legacy.v4.engine.admin;

import com.rakestone.legacy.v4.engine.state.PositionTable;
import com.rakestone.legacy.v4.engine.state.State;

/** An account and a symbol, by name. The symbol of an account's own limits is {@link LimitValues#ALL_SYMBOLS}. */
record PositionKey(String account, String symbol) {
    static PositionKey ofPosition(State state, int position) {
        return new PositionKey(
                state.accounts.getName(state.positions.getInt(position, PositionTable.ACCOUNT_ID)),
                state.symbols.getName(state.positions.getInt(position, PositionTable.SYMBOL_ID)));
    }

    CommandRefusal createRefusal(String problem) {
        return new CommandRefusal("account '" + account + "', symbol '" + symbol + "': " + problem);
    }
}
