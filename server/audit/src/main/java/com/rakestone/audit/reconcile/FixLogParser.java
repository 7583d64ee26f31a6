package com.rakestone.audit.reconcile;

import com.rakestone.config.InvalidInputException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Splits the lines of a log into messages, and ignores other text, such as timestamps. A value can contain line breaks,
 * the separator and a whole message. Logs change the separator, so neither lengths nor checksums are used.
 */
final class FixLogParser {
    private static final String BEGIN_STRING = "8=FIX(?:\\.4\\.\\d|T\\.1\\.1)";
    private static final Pattern START = Pattern.compile(BEGIN_STRING + "(\u0001|\\||\\^A)");
    private static final Pattern TRAILING_START = Pattern.compile(BEGIN_STRING + "$");
    private static final Pattern TAG = Pattern.compile("(\\d+)=");
    private static final String CHECKSUM_PREFIX = "10=";

    /** Text, RawData, XmlData and EncodedText. */
    private static final Set<String> EMBEDDING_TAGS = Set.of("58", "96", "213", "355");

    private final Path file;
    private final Consumer<FixLogMessage> consumer;
    private Map<String, String> fields = new HashMap<>();
    private long lineNumber;
    private long startLineNumber;
    private String separator = "";
    private String lastTag = "";

    /** 0 between messages, and above 1 in an embedded one. */
    private int depth;

    /** Whether the previous line ended inside a value. */
    private boolean isValueContinued;

    FixLogParser(Path file, Consumer<FixLogMessage> consumer) {
        this.file = file;
        this.consumer = consumer;
    }

    void parseLine(String line) {
        lineNumber++;
        Matcher start = START.matcher(line);
        int offset = 0;
        while (offset < line.length() && (depth > 0 || start.find(offset))) {
            if (depth == 0) {
                startMessage(start.group(1));
                offset = start.end();
            } else if (!isValueContinued && line.startsWith(CHECKSUM_PREFIX, offset)) {
                offset += CHECKSUM_PREFIX.length();
                if (--depth == 0) {
                    consumer.accept(new FixLogMessage(file, startLineNumber, fields));
                }
            } else {
                int separatorOffset = line.indexOf(separator, offset);
                int endOffset = separatorOffset < 0 ? line.length() : separatorOffset;
                parseField(line.substring(offset, endOffset), separatorOffset >= 0);
                offset = endOffset + separator.length();
            }
        }
    }

    void finishFile() {
        if (depth > 0) {
            throw createIncompleteError();
        }
        if (startLineNumber == 0) {
            throw new InvalidInputException(
                    file,
                    1,
                    "no FIX message; expected lines with 8=FIX.4.2, 8=FIX.4.4 or 8=FIXT.1.1, separated by SOH, | or ^A");
        }
    }

    private void startMessage(String messageSeparator) {
        separator = messageSeparator;
        fields = new HashMap<>();
        startLineNumber = lineNumber;
        lastTag = "";
        depth = 1;
    }

    /** A piece without a tag is the rest of a value that contains the separator. */
    private void parseField(String piece, boolean endsWithSeparator) {
        Matcher tag = TAG.matcher(piece);
        if (depth == 1 && !isValueContinued && tag.lookingAt()) {
            lastTag = tag.group(1);
            fields.putIfAbsent(lastTag, piece.substring(tag.end()));
        }
        isValueContinued = !endsWithSeparator;
        if (endsWithSeparator && TRAILING_START.matcher(piece).find()) {
            if (!EMBEDDING_TAGS.contains(lastTag)) {
                throw createIncompleteError();
            }
            depth++;
        }
    }

    private InvalidInputException createIncompleteError() {
        return new InvalidInputException(file, startLineNumber, "the message is incomplete: tag 10 is missing");
    }
}
