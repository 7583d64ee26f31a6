package com.rakestone.bench.report;

import java.util.List;

/** The overall result of a run, for the exit code, the terminal, report.json and report.html. */
record Verdict(Result result, String explanation) {
    enum Result {
        PASSED,

        /** No check failed, but most requests were denied, so the run measured denials instead of trading. */
        INCONCLUSIVE,

        FAILED
    }

    /** {@code arePromisesChecked} is false for a run on an existing cluster. */
    static Verdict evaluate(List<String> violations, long ackedCount, long deniedCount, boolean arePromisesChecked) {
        if (!violations.isEmpty()) {
            String others = violations.size() == 1 ? "" : " (and " + (violations.size() - 1) + " more)";
            return new Verdict(Result.FAILED, violations.get(0) + others);
        }
        String counts =
                NumberFormatter.format(ackedCount) + " acked, " + NumberFormatter.format(deniedCount) + " denied";
        if (ackedCount == 0) {
            return new Verdict(Result.FAILED, "no request was acked (" + counts + ")");
        }
        if (deniedCount > ackedCount) {
            return new Verdict(Result.INCONCLUSIVE, "most requests were denied (" + counts + ")");
        }
        return new Verdict(
                Result.PASSED,
                arePromisesChecked
                        ? "no check found a violation (" + counts + ")"
                        : "every request was answered (" + counts + "); only 'verify' checks the promises");
    }

    String formatLine() {
        return result + ": " + explanation;
    }
}
