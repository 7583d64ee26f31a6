package com.rakestone.peer.harness;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** A child JVM. It receives its settings as a JSON argument, and sends JSON lines to its parent on standard output. */
public record ChildProcess(String name, Process process) {
    /** In the child: returns the settings, and halts the JVM on an uncaught exception or when the parent exits. */
    public static <T> T initializeChild(String[] arguments, Class<T> settingsType) {
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            failure.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
        new Thread(ChildProcess::haltAtEndOfInput, "parent-monitor").start();
        return Json.parseValue(arguments[0], settingsType);
    }

    /** In the child: sends a value to the parent's {@link #readMessage}. */
    public static void sendMessage(Object value) {
        System.out.println(Json.formatValue(value));
    }

    /** In the child: ends the parent's {@link #awaitReady}. */
    public static void reportReady() {
        sendMessage("ready");
    }

    public static void awaitReady(List<ChildProcess> children) throws IOException {
        for (ChildProcess child : children) {
            child.readMessage(String.class);
        }
    }

    public <T> T readMessage(Class<T> type) throws IOException {
        String line = process.inputReader().readLine();
        if (line == null) {
            throw new IOException(name + " exited or timed out before it sent its " + type.getSimpleName());
        }
        return Json.parseValue(line, type);
    }

    public void sendSignal(String signalName) throws IOException, InterruptedException {
        int exitCode = new ProcessBuilder("sh", "-c", "kill -s " + signalName + " " + process.pid())
                .start()
                .waitFor();
        if (exitCode != 0) {
            throw new IOException("cannot send SIG" + signalName + " to " + name + ": exit code " + exitCode);
        }
    }

    private static void haltAtEndOfInput() {
        try {
            System.in.readAllBytes();
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
        Runtime.getRuntime().halt(0);
    }
}
