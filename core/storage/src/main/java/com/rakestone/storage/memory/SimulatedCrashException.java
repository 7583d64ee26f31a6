package com.rakestone.storage.memory;

/** The process that uses a {@link MemoryDisk} has crashed. Only a test or the simulator catches this. */
public final class SimulatedCrashException extends RuntimeException {
    private static final long serialVersionUID = 1;

    SimulatedCrashException() {
        super("Simulated process crash");
    }
}
