package com.rakestone.legacy.v4.engine.risk;

import com.rakestone.legacy.v4.engine.state.Candidate;

/** Checks the limits that an account shares with other groups. */
@FunctionalInterface
public interface SharedLimitChecks {
    /** Returns false after denying or deferring {@code outcome}. */
    boolean checkCandidate(Candidate candidate, long addedQuantity, long addedNotional, Outcome outcome);
}
