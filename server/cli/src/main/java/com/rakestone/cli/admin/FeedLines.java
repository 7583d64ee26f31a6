package com.rakestone.cli.admin;

import java.io.BufferedReader;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Splits a feed into lines of bounded length, and tells a complete line from one that its producer did not finish. */
final class FeedLines {
    static final int MAX_LENGTH = 256;

    /** {@code text} has at most {@link #MAX_LENGTH} characters of the line. */
    record Line(String text, boolean isTooLong, boolean isTerminated) {}

    private final BufferedReader input;
    private int lastCharacter;

    FeedLines(BufferedReader input) {
        this.input = input;
    }

    /** Returns null at the end of the input. A line ends with LF, CR or both. */
    @Nullable
    Line readLine() throws IOException {
        StringBuilder text = new StringBuilder();
        boolean isTooLong = false;
        while (true) {
            boolean followsCarriageReturn = lastCharacter == '\r';
            lastCharacter = input.read();
            if (lastCharacter < 0) {
                return text.isEmpty() ? null : new Line(text.toString(), isTooLong, false);
            } else if (lastCharacter == '\r' || (lastCharacter == '\n' && !followsCarriageReturn)) {
                return new Line(text.toString(), isTooLong, true);
            } else if (text.length() == MAX_LENGTH) {
                isTooLong = true;
            } else if (lastCharacter != '\n') {
                text.append((char) lastCharacter);
            }
        }
    }
}
