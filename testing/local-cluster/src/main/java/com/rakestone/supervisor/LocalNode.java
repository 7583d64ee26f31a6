package com.rakestone.supervisor;

import com.rakestone.config.TextFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One gateway or venue of a {@link LocalCluster}. It can be started again after it exits. */
public final class LocalNode {
    private final String name;
    private final Path clusterDirectory;
    private final Path dataDirectory;
    private final List<String> arguments;
    private final List<String> jvmOptions = new ArrayList<>();

    /** Identifies the process in its command line, because the ID in a stale PID file may have been reused. */
    private final String markerOption;

    private volatile Path configurationFile;
    private volatile @Nullable ChildProcess child;

    LocalNode(String name, long clusterId, Path configurationFile, Path dataDirectory, List<String> arguments) {
        this.name = name;
        this.configurationFile = configurationFile;
        this.dataDirectory = dataDirectory;
        this.arguments = arguments;
        clusterDirectory = configurationFile.resolveSibling("");
        markerOption = "-Drakestone.node=" + name + "@" + clusterId;
        jvmOptions.add(markerOption);
    }

    public String getName() {
        return name;
    }

    public Path getDataDirectory() {
        return dataDirectory;
    }

    /** Returns the file to which every start of the node appends its output. */
    public Path getLogFile() {
        return clusterDirectory.resolve("logs/" + name + ".log");
    }

    /** Makes later starts use another configuration file. */
    public void setConfigurationFile(Path configurationFile) {
        this.configurationFile = configurationFile;
    }

    public void addJvmOptions(List<String> options) {
        jvmOptions.addAll(options);
    }

    /** Starts the node, with whatever its data directory holds, and returns without waiting. */
    public void start() {
        start(List.of());
    }

    /** Returns the process of the latest {@link #start}, which can be paused, resumed, terminated or killed. */
    public ChildProcess getChild() {
        return Objects.requireNonNull(child, () -> name + " was not started by this process");
    }

    public long getPid() {
        return getChild().getProcess().pid();
    }

    public boolean isRunning() {
        return findProcess().isPresent();
    }

    /** Returns the running process, whether this JVM or an earlier command started it. */
    public Optional<ProcessHandle> findProcess() {
        if (child != null) {
            return Optional.of(getChild().getProcess()).filter(Process::isAlive).map(Process::toHandle);
        }
        return Optional.of(getPidFile())
                .filter(Files::exists)
                .map(file -> TextFiles.read(file).strip())
                .filter(pid -> pid.matches("\\d{1,18}"))
                .flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)))
                .filter(process -> process.info().commandLine().orElse("").contains(markerOption));
    }

    void start(List<String> commandPrefix) {
        if (isRunning()) {
            throw new IllegalStateException(name + " is already running");
        }
        List<String> command = new ArrayList<>(commandPrefix);
        command.addAll(JavaCommand.buildRakestone(jvmOptions, arguments));
        command.add("--config=" + configurationFile);
        if (child == null) {
            // A restart rejoins at once instead, since its group has one replica fewer until then.
            command.add("--warm-up-first");
        }
        FileTrees.createDirectories(getLogFile().resolveSibling(""));
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()));
        builder.environment()
                .putIfAbsent("GLIBC_TUNABLES", String.join(":", JavaCommand.readOptions("node.glibc.tunables")));
        child = ChildProcess.start(builder);
        TextFiles.write(getPidFile(), getPid() + "\n");
    }

    public String describeExit() {
        String lastMessage = TextFiles.read(getLogFile())
                .lines()
                .filter(line -> !line.startsWith("\t"))
                .reduce("", (previous, line) -> line);
        return name + " exited: " + lastMessage + " (see " + getLogFile() + ")";
    }

    private Path getPidFile() {
        return clusterDirectory.resolve("run/" + name + ".pid");
    }
}
