package com.rakestone.engine.api;

import java.util.List;

/** The limits that apply to an order, and their usage. Rows of other accounts, symbols and strategies may be included. */
public record OrderRisk(
        ResultData.AccountExposure exposure,
        LimitValues limits,
        List<ResultData.Allocation> allocations,
        List<ResultData.ScopeLimits> scopeLimits) {}
