package com.rakestone.audit.trail;

import java.math.BigDecimal;
import java.util.Optional;

/**
 * One limit that applies to an order, and how much of it this group was using.
 *
 * @param allocation this group's part of the limit, if other groups have parts too
 * @param used empty for a limit on a single order
 */
public record LimitUsage(
        String name, Optional<BigDecimal> limit, Optional<BigDecimal> allocation, Optional<BigDecimal> used) {}
