package com.rakestone.config;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** A file or an argument is invalid. The message is complete, so commands print it without a stack trace. */
public final class InvalidInputException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    public InvalidInputException(String message) {
        super(message);
    }

    public InvalidInputException(Path file, long lineNumber, String problem) {
        super(file + ": line " + lineNumber + ": " + problem);
    }

    /** Reports that {@code file} cannot be read. */
    public InvalidInputException(Path file, IOException cause) {
        super(file + ": " + describeFailure(cause), cause);
    }

    private static String describeFailure(IOException cause) {
        if (cause instanceof NoSuchFileException) {
            return "no such file";
        }
        return cause instanceof AccessDeniedException ? "permission denied" : "cannot read: " + cause.getMessage();
    }
}
