package com.rakestone.checker;

import com.rakestone.checker.result.Check;
import com.rakestone.checker.result.CheckResult;
import com.rakestone.checker.result.Violation;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Counts violations and retains those with the lowest strategy and ID for each check, so the result does not depend on
 * thread timing. Thread-safe.
 */
final class ViolationLog {
    private static final Comparator<Violation> ORDER = Comparator.comparingInt(Violation::strategyId)
            .thenComparingLong(Violation::clientOrderId)
            .thenComparing(Violation::evidence);

    private final Map<Check, NavigableSet<Violation>> retained = new EnumMap<>(Check.class);
    private final Map<Check, Long> counts = new EnumMap<>(Check.class);

    synchronized void addViolation(Check check, int strategyId, long clientOrderId, String evidence) {
        counts.merge(check, 1L, Long::sum);
        NavigableSet<Violation> violations = retained.computeIfAbsent(check, key -> new TreeSet<>(ORDER));
        violations.add(new Violation(check, strategyId, clientOrderId, evidence));
        if (violations.size() > CheckResult.MAX_VIOLATIONS_PER_CHECK) {
            violations.pollLast();
        }
    }

    synchronized void removeViolations(Set<Check> checks) {
        retained.keySet().removeAll(checks);
        counts.keySet().removeAll(checks);
    }

    synchronized List<Violation> getViolations() {
        return retained.values().stream().flatMap(Set::stream).toList();
    }

    synchronized Map<Check, Long> getCounts() {
        return new EnumMap<>(counts);
    }
}
