package com.rakestone.supervisor;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Builds the command line of a child JVM with this JVM's Java installation and, by default, its class path. */
public final class JavaCommand {
    private JavaCommand() {}

    /** Returns a command with the options of conf/node.jvm.options, followed by {@code jvmOptions}. */
    public static List<String> build(List<String> jvmOptions, String mainClass, List<String> arguments) {
        return build("rakestone.toolClassOptions", jvmOptions, mainClass, arguments);
    }

    /** bin/rakestone sets {@code classOptionsProperty} to the options that select a class path and its archive. */
    private static List<String> build(
            String classOptionsProperty, List<String> jvmOptions, String mainClass, List<String> arguments) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(readOptions("node.jvm.options"));
        command.addAll(jvmOptions);
        System.getProperty(classOptionsProperty, "-cp\n" + System.getProperty("java.class.path"))
                .lines()
                .forEach(command::add);
        command.add(mainClass);
        command.addAll(arguments);
        return command;
    }

    /** Returns a command that runs {@code rakestone} with {@code arguments}. The cli module must be on the class path. */
    public static List<String> buildRakestone(List<String> jvmOptions, List<String> arguments) {
        return arguments.get(0).equals("gateway")
                ? build("rakestone.gatewayClassOptions", jvmOptions, "com.rakestone.cli.GatewayMain", arguments)
                : build(jvmOptions, "com.rakestone.cli.Rakestone", arguments);
    }

    public static List<String> readOptions(String resourceName) {
        try (InputStream resource =
                Objects.requireNonNull(JavaCommand.class.getResourceAsStream(resourceName), resourceName)) {
            return new String(resource.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("#"))
                    .toList();
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot read " + resourceName, cause);
        }
    }
}
