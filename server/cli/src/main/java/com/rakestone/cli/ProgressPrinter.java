package com.rakestone.cli;

import java.io.PrintWriter;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Prints a line on the progress of long work every two seconds, so that short work prints none. */
public final class ProgressPrinter {
    private static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

    private final Supplier<PrintWriter> errors;
    private long lastPrintTimeNs = System.nanoTime();

    public ProgressPrinter(Supplier<PrintWriter> errors) {
        this.errors = errors;
    }

    public void printIfDue(Supplier<String> line) {
        long nowNs = System.nanoTime();
        if (nowNs - lastPrintTimeNs >= INTERVAL_NS) {
            lastPrintTimeNs = nowNs;
            errors.get().println(line.get());
        }
    }
}
