package com.rakestone.supervisor;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A child process that ends with this JVM. Any thread may call its methods.
 *
 * <p>A shutdown hook kills the child on a normal exit or Ctrl-C. If this JVM gets SIGKILL, a watchdog shell sees its
 * standard input close and kills the child, even a stopped one. The shell also sends SIGSTOP and SIGCONT, for which
 * Java has no API.
 */
public final class ChildProcess implements AutoCloseable {
    private static final String WATCHDOG_SCRIPT = """
            trap '' HUP INT TERM PIPE
            while read -r signal; do kill -s "$signal" "$1"; echo; done
            kill -s KILL "$1"
            """;
    private static final Set<ChildProcess> CHILDREN = ConcurrentHashMap.newKeySet();

    static {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> CHILDREN.forEach(ChildProcess::kill), "kill-children"));
    }

    private final Process process;
    private final Process watchdog;

    private ChildProcess(Process process) throws IOException {
        this.process = process;
        try {
            watchdog = new ProcessBuilder(
                            "sh", "-c", WATCHDOG_SCRIPT, "rakestone-watchdog", Long.toString(process.pid()))
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
        } catch (IOException cause) {
            process.destroyForcibly();
            throw cause;
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // detach does not throw.
    public static ChildProcess start(ProcessBuilder builder) {
        try {
            ChildProcess child = new ChildProcess(builder.start());
            CHILDREN.add(child);
            // The watchdog must not signal another process that later gets the same ID.
            child.process.onExit().thenRun(child::detach);
            return child;
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot start " + builder.command().get(0), cause);
        }
    }

    public Process getProcess() {
        return process;
    }

    /** Sends SIGSTOP. */
    public void pause() {
        sendSignal("STOP");
    }

    /** Sends SIGCONT. */
    public void resume() {
        sendSignal("CONT");
    }

    /** Sends SIGTERM and returns without waiting. */
    public void terminate() {
        process.toHandle().destroy();
    }

    /** Sends SIGKILL and waits for the exit. */
    public void kill() {
        process.destroyForcibly().onExit().join();
        detach();
    }

    @Override
    public void close() {
        kill();
    }

    /** Lets the process outlive this JVM. */
    void detach() {
        watchdog.destroyForcibly();
        CHILDREN.remove(this);
    }

    private synchronized void sendSignal(String signalName) {
        try {
            watchdog.getOutputStream().write((signalName + "\n").getBytes(StandardCharsets.US_ASCII));
            watchdog.getOutputStream().flush();
            watchdog.getInputStream().read();
        } catch (IOException cause) {
            if (process.isAlive()) {
                throw new UncheckedIOException("cannot send SIG" + signalName + " to process " + process.pid(), cause);
            }
        }
    }
}
