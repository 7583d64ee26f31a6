package com.rakestone.admin;

import com.rakestone.config.InvalidInputException;
import com.rakestone.engine.api.Attribution;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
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

    /** Returns the origin of one part of a command that is sent in parts. A retry gets the same IDs, and part 0 has this one's. */
    public CommandOrigin derivePart(int partIndex) {
        return partIndex == 0
                ? this
                : new CommandOrigin(
                        1
                                + Math.floorMod(
                                        new SplittableRandom(commandId)
                                                .longs()
                                                .skip(partIndex)
                                                .findFirst()
                                                .orElseThrow(),
                                        GENERATED_ID_BOUND - 1),
                        author,
                        reason);
    }

    private static void requireSingleLine(String fieldName, String text, int maxByteCount) {
        if (text.getBytes(StandardCharsets.UTF_8).length > maxByteCount
                || text.chars().anyMatch(Character::isISOControl)) {
            throw new InvalidInputException(
                    fieldName + " must have at most " + maxByteCount + " bytes and no control character");
        }
    }
}
