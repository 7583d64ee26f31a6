package com.rakestone.bench.report;

import com.rakestone.checker.result.Check;
import com.rakestone.checker.result.CheckResult;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;

/** Formats the result of each promise as text. */
public final class PromiseSummary {
    private static final List<String> PROMISES = List.of(
            "Acknowledged orders and fills are never lost",
            "Each client order ID reaches its venue at most once",
            "Exposure never exceeds a risk limit",
            "Each strategy sees its events in journal order, without gaps",
            "No request waits over one second; a retry returns the original outcome");

    private PromiseSummary() {}

    /** Returns one line for each promise, followed by {@code violations}. */
    public static String format(CheckResult result, List<?> violations) {
        StringJoiner lines = new StringJoiner("\n");
        for (int promise = 1; promise <= PROMISES.size(); promise++) {
            lines.add(formatPromise(promise, result));
        }
        violations.forEach(violation -> lines.add("VIOLATION " + violation));
        return lines.toString();
    }

    private static String formatPromise(int promise, CheckResult result) {
        long violationCount = result.countViolations(promise);
        List<Check> checks = Stream.of(Check.values())
                .filter(check -> check.getPromise() == promise)
                .toList();
        List<Check> skipped =
                checks.stream().filter(result.skippedChecks()::contains).toList();
        String subject = promise + ". " + PROMISES.get(promise - 1);
        if (violationCount > 0) {
            return "BROKEN    " + subject + " (" + violationCount + " violations)";
        }
        if (skipped.equals(checks)) {
            return "UNCHECKED " + subject;
        }
        return "HELD      " + subject + (skipped.isEmpty() ? "" : "; skipped " + skipped);
    }
}
