package com.rakestone.admin;

import com.rakestone.config.InvalidInputException;
import com.rakestone.engine.api.Attribution;
import java.nio.charset.StandardCharsets;
import java.util.random.RandomGenerator;

/**
 * Identifies a command, and records who gave it and why.
 *
 * @param commandId a positive number; a group applies each ID at most once, so a retry reuses it
 */
public record CommandOrigin(long commandId, String author, String reason) {
    /** JSON parsers that use doubles keep integers below this bound exact. */
    private static final long GENERATED_ID_BOUND = 1L << 53;

    public CommandOrigin {
        if (commandId <= 0) {
            throw new InvalidInputException("command ID " + commandId + " is not positive");
        }
        requireSingleLine("author", author, Attribution.MAX_AUTHOR_BYTES);
        requireSingleLine("reason", reason, Attribution.MAX_REASON_BYTES);
    }

    public static CommandOrigin generate(RandomGenerator random, String author, String reason) {
        return new CommandOrigin(random.nextLong(1, GENERATED_ID_BOUND), author, reason);
    }

    private static void requireSingleLine(String fieldName, String text, int maxByteCount) {
        if (text.getBytes(StandardCharsets.UTF_8).length > maxByteCount
                || text.chars().anyMatch(Character::isISOControl)) {
            throw new InvalidInputException(
                    fieldName + " must have at most " + maxByteCount + " bytes and no control character");
        }
    }
}
