package com.rakestone.checker.result;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The result of checking a history.
 *
 * @param violations at most {@link #MAX_VIOLATIONS_PER_CHECK} for each check, in the order of {@link Check}
 * @param violationCounts the full count of each check that failed
 * @param skippedChecks the checks that need a common clock, ledgers or a gateway exposure that the history lacks
 */
public record CheckResult(
        List<Violation> violations,
        Map<Check, Long> violationCounts,
        Set<Check> skippedChecks,
        RequestCounts counts,
        SessionActivity sessions,
        FalseDenials falseDenials) {
    public static final int MAX_VIOLATIONS_PER_CHECK = 20;

    public boolean isPassed() {
        return violations.isEmpty();
    }

    /** Returns the number of violations of {@code promise}, from 1 to 5. */
    public long countViolations(int promise) {
        return violationCounts.entrySet().stream()
                .filter(entry -> entry.getKey().getPromise() == promise)
                .mapToLong(Map.Entry::getValue)
                .sum();
    }
}
