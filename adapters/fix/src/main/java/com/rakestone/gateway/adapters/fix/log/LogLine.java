package com.rakestone.gateway.adapters.fix.log;

import com.rakestone.fix.Framing;
import com.rakestone.fix.Timestamp;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A line of the log: its components, separated by spaces.
 *
 * @param time a UTCTimestamp with microseconds, so that times compare as text
 * @param text has {@code \xNN} for a backslash, and for each byte other than printable ASCII and the field separator
 */
public record LogLine(String time, int sessionId, LineType type, String text) {
    static final int MAX_PREFIX_LENGTH = 64;

    private static final Pattern PREFIX = Pattern.compile("(\\d{8}-[\\d:.]{15}) (\\d{1,9}) (IN|OUT|CONNECT|LOST) ");

    /** {@code time} must be in the range of Unix time in nanoseconds. */
    public static String formatTime(Instant time) {
        Timestamp timestamp = createTimestamp();
        timestamp.setTime(ChronoUnit.NANOS.between(Instant.EPOCH, time));
        return timestamp.toString();
    }

    static Timestamp createTimestamp() {
        return new Timestamp(Timestamp.MICROSECOND_DIGIT_COUNT);
    }

    /** Returns null for a line that is damaged. */
    static @Nullable LogLine parse(String line) {
        Matcher prefix = PREFIX.matcher(line);
        return prefix.lookingAt()
                ? new LogLine(
                        prefix.group(1),
                        Integer.parseInt(prefix.group(2)),
                        LineType.valueOf(prefix.group(3)),
                        line.substring(prefix.end()))
                : null;
    }

    /** Returns whether the message has {@code field}, which is in the format TAG=VALUE. */
    public boolean hasField(String field) {
        String terminatedField = field + (char) Framing.SEPARATOR;
        return text.startsWith(terminatedField) || text.contains((char) Framing.SEPARATOR + terminatedField);
    }

    /** Returns the first value of {@code tag} after BeginString, or an empty text. */
    public String findValue(int tag) {
        String prefix = (char) Framing.SEPARATOR + (tag + "=");
        int startIndex = text.indexOf(prefix);
        int endIndex = text.indexOf(Framing.SEPARATOR, startIndex + 1);
        return startIndex < 0 || endIndex < 0 ? "" : text.substring(startIndex + prefix.length(), endIndex);
    }

    @Override
    public String toString() {
        return time + " " + sessionId + " " + type + " " + text;
    }
}
