package com.rakestone.bench.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The resource counters of one process. Memory and disk figures come from Linux's /proc, and are 0 elsewhere. */
record ProcessSample(long pid, long cpuTimeNs, long writtenBytes, long anonymousKib, long peakRssKib) {
    static final ProcessSample NONE = new ProcessSample(0, 0, 0, 0, 0);

    static ProcessSample read(ProcessHandle process) {
        String status = readProcFile(process, "status");
        return new ProcessSample(
                process.pid(),
                process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos(),
                findField(readProcFile(process, "io"), "write_bytes"),
                findField(status, "RssAnon"),
                findField(status, "VmHWM"));
    }

    private static String readProcFile(ProcessHandle process, String name) {
        try {
            return Files.readString(Path.of("/proc", Long.toString(process.pid()), name));
        } catch (IOException exitedOrNotLinux) {
            return "";
        }
    }

    private static long findField(String text, String name) {
        Matcher field =
                Pattern.compile("^" + name + ":\\s*(\\d+)", Pattern.MULTILINE).matcher(text);
        return field.find() ? Long.parseLong(field.group(1)) : 0;
    }
}
