package com.rakestone.cli.admin;

import com.rakestone.config.InvalidInputException;
import com.rakestone.config.csv.Timestamps;
import org.jspecify.annotations.Nullable;

/** Parses {@code --as-of}. */
final class CutoffOptions {
    private CutoffOptions() {}

    /** Returns 0 for null. */
    static long parseCutoffNs(@Nullable String text) {
        try {
            return text == null ? 0 : Timestamps.parseTimeNs(text);
        } catch (IllegalArgumentException error) {
            throw new InvalidInputException("--as-of " + error.getMessage());
        }
    }
}
