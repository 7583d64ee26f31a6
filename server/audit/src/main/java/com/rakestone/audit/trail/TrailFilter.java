package com.rakestone.audit.trail;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Selects records. The time range applies to every record, and the other conditions only to requests and events.
 *
 * @param accounts empty for all, as are {@code symbols}
 * @param fromNs the first Unix time that is selected
 * @param toNs the first one after the range
 */
public record TrailFilter(int strategyId, Set<String> accounts, Set<String> symbols, long fromNs, long toNs) {
    public static final int ALL_STRATEGIES = 0;
    public static final TrailFilter ALL = ofStrategy(ALL_STRATEGIES);

    public static TrailFilter ofStrategy(int strategyId) {
        return new TrailFilter(strategyId, Set.of(), Set.of(), Long.MIN_VALUE, Long.MAX_VALUE);
    }

    boolean selectsEveryOrder() {
        return strategyId == ALL_STRATEGIES && accounts.isEmpty() && symbols.isEmpty();
    }

    boolean matchesRecord(TrailRecord record) {
        return record.wallClockNs >= fromNs
                && record.wallClockNs < toNs
                && (!record.isOfStrategy() || matchesOrder(record));
    }

    String describeOrders() {
        return Stream.of(
                        strategyId == ALL_STRATEGIES ? "" : "strategy " + strategyId,
                        accounts.isEmpty() ? "" : "the accounts " + accounts,
                        symbols.isEmpty() ? "" : "the symbols " + symbols)
                .filter(part -> !part.isEmpty())
                .collect(Collectors.joining(" and "));
    }

    private boolean matchesOrder(TrailRecord record) {
        return (strategyId == ALL_STRATEGIES || strategyId == record.strategyId)
                && (accounts.isEmpty() || accounts.contains(record.account))
                && (symbols.isEmpty() || symbols.contains(record.symbol));
    }
}
