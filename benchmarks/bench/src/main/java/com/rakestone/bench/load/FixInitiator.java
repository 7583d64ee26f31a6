package com.rakestone.bench.load;

import com.rakestone.checker.history.TraceRow;

/** The client's end of one FIX session. One thread calls it. */
interface FixInitiator {
    /** A retry has PossResend. */
    void sendRequest(TraceRow request, boolean isRetry);

    /** Follows the requests that are due together. */
    default void pollSocket() {}

    /** Follows the run, and records the reports that were only counted. */
    default void finishReports() {}
}
