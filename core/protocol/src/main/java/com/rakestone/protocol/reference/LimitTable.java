package com.rakestone.protocol.reference;

import java.util.List;

/** The limits of a set of accounts, with their per-symbol overrides. */
public record LimitTable(List<AccountLimits> accounts, List<SymbolLimits> overrides) {
    public LimitTable {
        accounts = List.copyOf(accounts);
        overrides = List.copyOf(overrides);
    }
}
