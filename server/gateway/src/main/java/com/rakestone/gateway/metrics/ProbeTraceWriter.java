package com.rakestone.gateway.metrics;

import com.rakestone.protocol.timing.Probe;
import com.rakestone.protocol.timing.ProbeTimes;
import com.rakestone.protocol.timing.ProbeTrace;
import com.rakestone.protocol.timing.ProbedThread;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** Writes the {@link ProbeTrace}, or discards the records if none is enabled. */
final class ProbeTraceWriter implements Closeable {
    private static final Probe[] PROBES = Probe.values();

    private final long interval = Math.max(1, Long.getLong(ProbeTrace.INTERVAL_PROPERTY, 1));
    private final DataOutputStream output;

    ProbeTraceWriter() throws IOException {
        String prefix = System.getProperty(ProbeTrace.PREFIX_PROPERTY);
        output = new DataOutputStream(
                prefix == null
                        ? OutputStream.nullOutputStream()
                        : new BufferedOutputStream(new FileOutputStream(
                                prefix + ProcessHandle.current().pid())));
    }

    void writeEntry(ProbeTimes times, long index) throws IOException {
        if (index % interval == 0) {
            output.writeByte(ProbeTrace.ENTRY_TAG);
            output.writeLong(index);
            for (Probe probe : PROBES) {
                output.writeLong(times.getTimeNs(probe, index));
            }
        }
    }

    void writeThreadsAndFlush() throws IOException {
        long nowNs = System.nanoTime();
        for (ProbedThread thread : ProbedThread.getRunningThreads()) {
            output.writeByte(ProbeTrace.THREAD_TAG);
            output.writeLong(nowNs);
            output.writeUTF(thread.getName());
            output.writeLong(thread.getWorkingTimeNs());
        }
        output.flush();
    }

    @Override
    public void close() throws IOException {
        output.close();
    }
}
