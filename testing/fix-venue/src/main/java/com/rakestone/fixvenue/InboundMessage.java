package com.rakestone.fixvenue;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.rakestone.config.InvalidInputException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quickfix.ConfigError;
import quickfix.DataDictionary;
import quickfix.FieldConvertError;
import quickfix.FieldException;
import quickfix.FieldMap;
import quickfix.FieldNotFound;
import quickfix.FixVersions;
import quickfix.IncorrectDataFormat;
import quickfix.IncorrectTagValue;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.field.MsgType;
import quickfix.field.SessionRejectReason;
import quickfix.field.converter.IntConverter;
import quickfix.field.converter.UtcTimestampConverter;

/**
 * The message that the lean acceptor is processing. {@link FieldIndex} accepts a plain, valid message. Any other goes to
 * QuickFIX/J's parser and dictionary, which take about 20 times as long, so both acceptors find the same errors.
 */
final class InboundMessage {
    /** The result of {@link #getChar} for a value that is absent or has another length than 1. */
    static final char NO_CHARACTER = 0;

    private static final long MAX_UNIX_TIME_SECONDS = 9_000_000_000L;

    private final DataDictionary dictionary;
    private final byte[] expectedPrefix;
    private final FieldIndex index;
    private byte[] frame = new byte[0];
    private int startOffset;
    private int endOffset;

    /** The array that {@link #index} refers to: {@link #frame} if the message is plain. */
    private byte[] values = frame;

    private @Nullable Message parsed;
    private boolean isPlain;

    InboundMessage(String beginString) {
        if (!List.of(FixVersions.BEGINSTRING_FIX42, FixVersions.BEGINSTRING_FIX44)
                .contains(beginString)) {
            throw new InvalidInputException("the lean acceptor supports FIX.4.2 and FIX.4.4, but not " + beginString);
        }
        try {
            dictionary = new DataDictionary(beginString.replace(".", "") + ".xml");
        } catch (ConfigError cause) {
            throw new IllegalStateException("cannot load QuickFIX/J's dictionary of " + beginString, cause);
        }
        dictionary.setCheckUserDefinedFields(false);
        expectedPrefix = ("8=" + beginString).getBytes(ISO_8859_1);
        index = new FieldIndex(dictionary);
    }

    /** Takes a message that {@link MessageFramer} has found. Returns false if it is garbled. */
    boolean tryWrap(byte[] bytes, int messageOffset, int messageEndOffset) {
        frame = bytes;
        values = bytes;
        startOffset = messageOffset;
        endOffset = messageEndOffset;
        parsed = null;
        int checksumOffset = endOffset - Checksums.FIELD_LENGTH;
        int checksum = Timestamps.parseDigits(bytes, checksumOffset + "10=".length(), Checksums.DIGIT_COUNT);
        isPlain = checksum == Checksums.computeChecksum(bytes, startOffset, checksumOffset)
                && index.tryIndexFields(bytes, MessageFramer.findBodyOffset(bytes, startOffset), checksumOffset);
        return isPlain || tryParse();
    }

    boolean isPlain() {
        return isPlain;
    }

    boolean hasExpectedVersion() {
        int length = expectedPrefix.length;
        return Arrays.equals(frame, startOffset, startOffset + length, expectedPrefix, 0, length);
    }

    String getVersion() {
        return new String(frame, startOffset + "8=".length(), expectedPrefix.length - "8=".length(), ISO_8859_1);
    }

    /** Throws what QuickFIX/J's session would for a message that violates the dictionary. */
    void validate() throws FieldNotFound, IncorrectTagValue, IncorrectDataFormat {
        if (!isPlain) {
            dictionary.validate(getParsedMessage());
        }
    }

    /** Allocates. */
    Message getParsedMessage() {
        try {
            return parsed == null ? parseFrame() : parsed;
        } catch (InvalidMessage cause) {
            throw new IllegalStateException("QuickFIX/J cannot parse a message that FieldIndex accepted", cause);
        }
    }

    /** Returns the message's bytes, followed by {@link FieldIndex#PADDING}. */
    byte[] copyFrame() {
        return Arrays.copyOfRange(frame, startOffset, endOffset + FieldIndex.PADDING);
    }

    char getType() {
        return getChar(MsgType.FIELD);
    }

    boolean hasField(int tag) {
        return index.hasField(tag);
    }

    byte[] getValueBytes() {
        return values;
    }

    int getOffset(int tag) {
        return index.getOffset(tag);
    }

    /** Returns 0 for an absent field. */
    int getLength(int tag) {
        return index.getLength(tag);
    }

    char getChar(int tag) {
        return getLength(tag) == 1 ? (char) values[getOffset(tag)] : NO_CHARACTER;
    }

    boolean hasFlag(int tag) {
        return getChar(tag) == 'Y';
    }

    boolean hasValue(int tag, byte[] expected) {
        return getLength(tag) == expected.length
                && Arrays.equals(
                        values, getOffset(tag), getOffset(tag) + expected.length, expected, 0, expected.length);
    }

    /** Returns an empty string for an absent field. */
    String getString(int tag) {
        return hasField(tag) ? new String(values, getOffset(tag), getLength(tag), ISO_8859_1) : "";
    }

    /** Throws {@link FieldException} unless the field is an integer. */
    int getInteger(int tag) {
        int value = FieldIndex.parseInteger(values, getOffset(tag), getLength(tag));
        try {
            return value >= 0 ? value : IntConverter.convert(getString(tag));
        } catch (FieldConvertError cause) {
            throw new FieldException(SessionRejectReason.INCORRECT_DATA_FORMAT_FOR_VALUE, cause.getMessage(), tag);
        }
    }

    /** Returns a validated timestamp in nanoseconds since 1970, limited to the range of a non-negative long. */
    long getTimeNs(int tag) {
        long timeNs = index.parseTimeNs(values, tag);
        if (timeNs != Timestamps.UNPARSED) {
            return timeNs;
        }
        try {
            Instant time =
                    UtcTimestampConverter.convertToLocalDateTime(getString(tag)).toInstant(ZoneOffset.UTC);
            long seconds = Math.max(0, Math.min(time.getEpochSecond(), MAX_UNIX_TIME_SECONDS));
            return TimeUnit.SECONDS.toNanos(seconds) + time.getNano();
        } catch (FieldConvertError cause) {
            throw new IllegalStateException("the validated tag " + tag + " is not a timestamp", cause);
        }
    }

    /** Indexes the fields that QuickFIX/J finds outside repeating groups. */
    private boolean tryParse() {
        Message message;
        try {
            message = parseFrame();
        } catch (InvalidMessage garbled) {
            return false;
        }
        index.clear();
        StringBuilder text = new StringBuilder();
        for (FieldMap fields : List.of(message.getHeader(), message)) {
            fields.iterator().forEachRemaining(field -> {
                if (field.getTag() >= 0 && field.getTag() < FieldRules.TAG_LIMIT) {
                    String value = field.getObject().toString();
                    index.addField(field.getTag(), text.length(), value.length());
                    text.append(value);
                }
            });
        }
        values = text.toString().getBytes(ISO_8859_1);
        return true;
    }

    private Message parseFrame() throws InvalidMessage {
        parsed = new Message(new String(frame, startOffset, endOffset - startOffset, ISO_8859_1), dictionary, true);
        return parsed;
    }
}
