package com.rakestone.cli;

import com.rakestone.admin.AdminException;
import com.rakestone.engine.api.UnsupportedJournalException;
import com.rakestone.storage.disk.StorageException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.OptionalInt;
import picocli.CommandLine;

/** Prints an expected failure as one line, and a defect with its stack trace. Each method returns the exit code. */
public final class ErrorReporter {
    private ErrorReporter() {}

    static int reportUsageError(CommandLine.ParameterException error) {
        CommandLine command = error.getCommandLine();
        printMessage(
                command.getErr(),
                error.getMessage() + " (see '" + command.getCommandSpec().qualifiedName() + " --help')");
        return ExitCodes.BAD_INPUT;
    }

    public static int reportFailure(Exception failure, PrintWriter errors) {
        OptionalInt exitCode = findExitCode(failure);
        if (exitCode.isEmpty()) {
            failure.printStackTrace(errors);
        } else if (failure instanceof UncheckedIOException && failure.getCause() instanceof FileSystemException cause) {
            printMessage(
                    errors, failure.getMessage() + ": " + cause.getClass().getSimpleName() + " " + cause.getMessage());
        } else {
            printMessage(errors, String.valueOf(failure.getMessage()));
        }
        errors.flush();
        return exitCode.orElse(ExitCodes.UNKNOWN_OUTCOME);
    }

    private static OptionalInt findExitCode(Exception failure) {
        if (failure instanceof AdminException adminFailure) {
            return OptionalInt.of(ExitCodes.fromOutcome(adminFailure.getOutcome()));
        }
        boolean isBadInput = failure instanceof IllegalArgumentException
                || failure instanceof UncheckedIOException
                || failure instanceof UnsupportedJournalException
                || failure instanceof StorageException;
        return isBadInput ? OptionalInt.of(ExitCodes.BAD_INPUT) : OptionalInt.empty();
    }

    private static void printMessage(PrintWriter errors, String message) {
        errors.println("rakestone: " + Table.toSingleLine(message));
    }
}
