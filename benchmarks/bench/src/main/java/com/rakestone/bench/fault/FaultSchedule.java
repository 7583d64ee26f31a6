package com.rakestone.bench.fault;

import java.util.List;

/** Decides which faults a run injects, and when. */
public interface FaultSchedule {
    /** Returns every action and target that may be injected, so that the run prepares only what they need. */
    List<Fault> getPossibleFaults();

    /** Runs the faults, and returns when each has been undone and its targets have rejoined or timed out. */
    List<FaultRecord> runFaults(FaultRunner runner);
}
