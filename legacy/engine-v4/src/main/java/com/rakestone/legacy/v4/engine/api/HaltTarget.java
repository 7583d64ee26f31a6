package com.rakestone.legacy.v4.engine.api;

import com.rakestone.legacy.v4.protocol.sbe.HaltScope;

/**
 * The orders that a halt, kill or query covers.
 *
 * @param id the strategy or venue ID; otherwise 0
 * @param name the account or symbol; otherwise empty
 */
public record HaltTarget(HaltScope scope, int id, String name) {
    public static final HaltTarget FIRM = new HaltTarget(HaltScope.FIRM, 0, "");

    public static HaltTarget ofAccount(String account) {
        return new HaltTarget(HaltScope.ACCOUNT, 0, account);
    }

    public static HaltTarget ofSymbol(String symbol) {
        return new HaltTarget(HaltScope.SYMBOL, 0, symbol);
    }
}
