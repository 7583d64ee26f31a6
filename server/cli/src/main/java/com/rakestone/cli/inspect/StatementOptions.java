package com.rakestone.cli.inspect;

import com.rakestone.audit.reconcile.ExecutionStatement;
import com.rakestone.config.InvalidInputException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import picocli.CommandLine.Option;

/** The options of {@code reconcile} that name the records of FIX and OUCH venues. */
final class StatementOptions {
    @Option(names = "--fix-log", paramLabel = "VENUE=FILE", description = "A FIX venue's message log; repeatable.")
    List<String> fixLogs = new ArrayList<>();

    @Option(
            names = "--executions",
            paramLabel = "VENUE=FILE",
            description =
                    "A FIX or OUCH venue's executions as CSV; repeatable. Columns: execution_id, symbol, side, quantity,"
                            + " price and optionally type (FILLED or BUSTED), cl_ord_id and account.")
    List<String> csvFiles = new ArrayList<>();

    /** Returns the statements by venue. Each factory returns a venue's empty statement. */
    Map<String, ExecutionStatement> readStatements(
            Function<String, ExecutionStatement> logFactory, Function<String, ExecutionStatement> csvFactory) {
        Map<String, ExecutionStatement> statements = new TreeMap<>();
        groupFiles("--fix-log", fixLogs)
                .forEach((venue, files) ->
                        statements.put(venue, logFactory.apply(venue).addFixLogs(files)));
        groupFiles("--executions", csvFiles).forEach((venue, files) -> {
            ExecutionStatement statement = csvFactory.apply(venue);
            if (statements.put(venue, statement) != null) {
                throw new InvalidInputException(
                        "venue " + venue + " has both --fix-log and --executions; expected one");
            }
            files.forEach(statement::addCsvFile);
        });
        return statements;
    }

    private static Map<String, List<Path>> groupFiles(String optionName, List<String> arguments) {
        Map<String, List<Path>> filesByVenue = new TreeMap<>();
        for (String argument : arguments) {
            String[] parts = argument.split("=", 2);
            if (parts.length != 2 || parts[0].isEmpty() || parts[1].isEmpty()) {
                throw new InvalidInputException(optionName + " '" + argument + "' is not in the format VENUE=FILE");
            }
            filesByVenue.computeIfAbsent(parts[0], venue -> new ArrayList<>()).add(Path.of(parts[1]));
        }
        return filesByVenue;
    }
}
