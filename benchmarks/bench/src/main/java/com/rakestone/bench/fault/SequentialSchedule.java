package com.rakestone.bench.fault;

import java.util.ArrayList;
import java.util.List;

/** Injects each fault at its time or, if that is later, when the previous fault's targets have rejoined. */
public record SequentialSchedule(List<Fault> faults) implements FaultSchedule {
    @Override
    public List<Fault> getPossibleFaults() {
        return faults;
    }

    @Override
    public List<FaultRecord> runFaults(FaultRunner runner) {
        List<FaultRecord> records = new ArrayList<>();
        for (Fault fault : faults) {
            runner.sleepUntil(fault.timeUs());
            records.add(runner.runFault(fault));
        }
        return records;
    }
}
