package com.rakestone.engine.api;

import java.util.List;

/**
 * Accounts, each with the positions that use the most of their limits.
 *
 * @param accountCount the number of accounts in the group, which a shortened {@code accounts} does not show
 * @param maxOmittedRatio the most that an omitted position of a shared account can add to, or subtract from, the
 *     firm-wide use of its limit
 */
public record ExposureReport(
        List<ResultData.AccountExposure> accounts,
        int accountCount,
        double maxOmittedRatio,
        List<ResultData.ScopeLimits> scopeLimits) {
    /** Returns 1 at the limit. A limit that is zero or not set admits nothing, so any positive amount exhausts it. */
    public static double computeRatio(double amount, long limit) {
        return limit > 0 ? amount / limit : Math.max(0, Math.signum(amount));
    }
}
