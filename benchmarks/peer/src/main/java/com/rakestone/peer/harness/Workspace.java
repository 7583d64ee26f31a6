package com.rakestone.peer.harness;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.agrona.IoUtil;

/** The child processes and temporary directories of one run. They end with it, on Ctrl-C and on a timeout too. */
public final class Workspace implements AutoCloseable {
    private static final int STARTUP_AND_DRAIN_TIMEOUT_SECONDS = 240;
    private static final List<String> JVM_OPTIONS = List.of(
            "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
            "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
            "--add-opens=java.base/java.util.zip=ALL-UNNAMED",
            "--enable-native-access=ALL-UNNAMED",
            "-Xms512m",
            "-Xmx512m",
            "-Xmn384m",
            "-XX:+UseParallelGC",
            "-XX:-UsePerfData",
            "-XX:MetaspaceSize=128m",
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:GuaranteedSafepointInterval=300000",
            "-Xlog:disable",
            "-Xlog:all=warning:stderr",
            "-Djava.net.preferIPv4Stack=true",
            "-Dagrona.disable.bounds.checks=true");

    private final CpuPlan cpus;
    private final Path dataDirectory;
    private final Path memoryDirectory;
    private final List<Process> processes = new ArrayList<>();
    private final List<Path> directories = new ArrayList<>();
    private boolean isClosed;

    Workspace(LoadSettings load, Path parentDirectory) throws IOException {
        cpus = load.cpus();
        dataDirectory = createDirectory(parentDirectory);
        memoryDirectory = cpus.threading() == Threading.SHARED ? dataDirectory : createDirectory(Path.of("/dev/shm"));
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
        int timeoutSeconds = load.warmupSeconds() + load.durationSeconds() + STARTUP_AND_DRAIN_TIMEOUT_SECONDS;
        CompletableFuture.delayedExecutor(timeoutSeconds, TimeUnit.SECONDS).execute(this::close);
    }

    /** Returns the run's directory on the measured disk. */
    public Path getDataDirectory() {
        return dataDirectory;
    }

    /** Returns the run's directory for memory-mapped files. */
    public Path getMemoryDirectory() {
        return memoryDirectory;
    }

    private Path createDirectory(Path parent) throws IOException {
        Path directory = Files.createTempDirectory(parent, "peer-benchmark-");
        directories.add(directory);
        return directory;
    }

    /** Starts a JVM whose main method passes its arguments to {@link ChildProcess#initializeChild}. */
    public ChildProcess startProcess(Class<?> mainClass, Object settings, List<String> jvmOptions) throws IOException {
        return startProcess(mainClass, settings, jvmOptions, getDefaultCpus());
    }

    /** Restricts the process to {@code allowedCpus}, unless that list is empty. */
    public synchronized ChildProcess startProcess(
            Class<?> mainClass, Object settings, List<String> jvmOptions, List<Integer> allowedCpus)
            throws IOException {
        if (isClosed) {
            throw new IOException("the run ended before " + mainClass.getSimpleName() + " started");
        }
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        if (!allowedCpus.isEmpty()) {
            String cpuList = allowedCpus.stream().map(String::valueOf).collect(Collectors.joining(","));
            command.addAll(0, List.of("taskset", "--cpu-list", cpuList));
        }
        if (cpus.threading() != Threading.SHARED) {
            command.addAll(List.of("-XX:+AlwaysPreTouch", "-XX:+UseTransparentHugePages"));
        }
        command.addAll(JVM_OPTIONS);
        command.addAll(jvmOptions);
        command.addAll(
                List.of("-cp", System.getProperty("java.class.path"), mainClass.getName(), Json.formatValue(settings)));
        Process process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        processes.add(process);
        return new ChildProcess(mainClass.getSimpleName(), process);
    }

    /** Returns the CPUs of a process's unpinned threads, or an empty list if they are unrestricted. */
    public List<Integer> getDefaultCpus() {
        return cpus.threading() == Threading.PINNED ? cpus.unreservedCpus() : List.of();
    }

    public synchronized void stopProcesses() {
        isClosed = true;
        // A process connects only to earlier ones, so in reverse order none writes to a dead peer.
        Collections.reverse(processes);
        processes.forEach(Process::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
    }

    @Override
    public synchronized void close() {
        stopProcesses();
        directories.forEach(directory -> IoUtil.delete(directory.toFile(), true));
    }
}
