package com.rakestone.protocol.reference;

import java.util.List;
import java.util.function.Predicate;

/** The limits of a set of accounts, with their per-symbol overrides. */
public record LimitTable(List<AccountLimits> accounts, List<SymbolLimits> overrides) {
    public LimitTable {
        accounts = List.copyOf(accounts);
        overrides = List.copyOf(overrides);
    }

    /** Returns the rows whose account matches {@code filter}. */
    public LimitTable selectAccounts(Predicate<String> filter) {
        return new LimitTable(
                accounts.stream().filter(row -> filter.test(row.account())).toList(),
                overrides.stream().filter(row -> filter.test(row.account())).toList());
    }

    public boolean hasOptionalLimit() {
        return accounts.stream().flatMap(row -> row.values().keySet().stream()).anyMatch(type -> !type.isRequired());
    }
}
