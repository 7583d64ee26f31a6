package com.rakestone.checker.result;

/**
 * The new orders that were denied although the firm-wide exposure plus the order was under 90% of every limit. They
 * break no promise.
 *
 * @param orderCount all new orders, retries excluded
 * @param falseCount 0 without a common clock, since the strategies' events then have no common order
 */
public record FalseDenials(long orderCount, long falseCount) {}
