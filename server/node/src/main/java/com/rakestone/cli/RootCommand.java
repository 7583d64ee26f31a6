package com.rakestone.cli;

import com.rakestone.admin.status.BuildInfo;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The options, parser settings and error handling that every subcommand shares. */
@Command(
        name = "rakestone",
        description = "A replicated order gateway.",
        scope = CommandLine.ScopeType.INHERIT,
        sortOptions = false,
        abbreviateSynopsis = true,
        usageHelpWidth = 100)
final class RootCommand {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = CommandLine.ScopeType.INHERIT,
            description = "Print this help.")
    boolean isHelpRequested;

    @Option(names = "--version", versionHelp = true, description = "Print the version.")
    boolean isVersionRequested;

    /** Runs one of {@code subcommands} on the standard streams, and returns its exit code. */
    static int execute(List<Class<?>> subcommands, String[] arguments) {
        // Unlike picocli's default, this writer reports a closed pipe through checkError.
        PrintWriter output = new PrintWriter(System.out, true, StandardCharsets.UTF_8);
        return execute(subcommands, arguments, output, new PrintWriter(System.err, true, StandardCharsets.UTF_8));
    }

    static int execute(List<Class<?>> subcommands, String[] arguments, PrintWriter output, PrintWriter errors) {
        CommandLine commandLine = new CommandLine(new RootCommand());
        subcommands.forEach(commandLine::addSubcommand);
        commandLine
                .setOut(output)
                .setErr(errors)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setParameterExceptionHandler((error, parsedArguments) -> ErrorReporter.reportUsageError(error))
                .setExecutionExceptionHandler(
                        (failure, command, parseResult) -> ErrorReporter.reportFailure(failure, command.getErr()));
        commandLine.getCommandSpec().version("rakestone " + BuildInfo.DESCRIPTION);
        Converters.registerAll(commandLine);
        int exitCode = commandLine.execute(arguments);
        output.flush();
        return exitCode;
    }
}
