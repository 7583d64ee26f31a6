package com.rakestone.bench.load;

import java.util.Locale;

/**
 * The totals of all strategies at the end of one second of a run.
 *
 * @param answerRate the requests answered in that second
 */
public record Progress(
        int second, long answerRate, long answeredCount, long pendingCount, long deniedCount, long fillCount) {
    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                "%4d s  %,9d requests/s  %,11d answered  %,7d pending  %,7d denied  %,8d fills",
                second,
                answerRate,
                answeredCount,
                pendingCount,
                deniedCount,
                fillCount);
    }
}
