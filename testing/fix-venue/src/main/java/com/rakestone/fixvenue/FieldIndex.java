package com.rakestone.fixvenue;

import com.rakestone.fixvenue.FieldRules.Rule;
import com.rakestone.protocol.LittleEndian;
import org.jspecify.annotations.Nullable;
import quickfix.DataDictionary;
import quickfix.field.BeginString;
import quickfix.field.BodyLength;

/** Finds and validates the fields of a plain message in one pass, without allocating. */
final class FieldIndex {
    /** A message's array must have this many bytes after its end. */
    static final int PADDING = Long.BYTES;

    /** The session messages, the three requests and the OrderStatusRequest. */
    private static final String PLAIN_TYPES = "012345ADFGH";

    private static final int MIN_USER_TAG = 5000;
    private static final int MAX_DIGIT_COUNT = 9;
    private static final long SEPARATORS = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;

    private final @Nullable FieldRules[] rulesByType = new FieldRules[1 << Byte.SIZE];
    private final Timestamps timestamps = new Timestamps();

    /** By tag: the generation in which it last appeared, so that no array needs clearing. */
    private final long[] generations = new long[FieldRules.TAG_LIMIT];

    private final int[] offsets = new int[FieldRules.TAG_LIMIT];
    private final int[] lengths = new int[FieldRules.TAG_LIMIT];
    private final int[] userTags = new int[32];
    private int userTagCount;
    private long generation;

    FieldIndex(DataDictionary dictionary) {
        PLAIN_TYPES.chars().forEach(type -> rulesByType[type] = new FieldRules(dictionary, Character.toString(type)));
    }

    /** Indexes the fields from MsgType to before the CheckSum. Returns false unless the message is plain and valid. */
    boolean tryIndexFields(byte[] bytes, int bodyOffset, int checksumOffset) {
        clear();
        FieldRules rules = rulesByType[bytes[bodyOffset + "35=".length()] & 0xFF];
        if (rules == null || bytes[bodyOffset] != '3' || bytes[bodyOffset + 1] != '5' || bytes[bodyOffset + 2] != '=') {
            return false;
        }
        addField(BeginString.FIELD, 0, 0);
        addField(BodyLength.FIELD, 0, 0);
        int missingCount = rules.getRequiredCount() - 2;
        boolean isInHeader = true;
        for (int offset = bodyOffset; offset < checksumOffset; ) {
            int tag = 0;
            int valueOffset = offset;
            for (int digit = bytes[offset] - '0'; digit >= 0 && digit <= 9; digit = bytes[++valueOffset] - '0') {
                tag = tag * 10 + digit;
            }
            if (valueOffset - offset > MAX_DIGIT_COUNT || bytes[valueOffset++] != '=') {
                return false;
            }
            int length = findSeparator(bytes, valueOffset) - valueOffset;
            if (length == 0 || hasField(tag)) {
                return false;
            }
            Rule rule = rules.findRule(tag);
            if (rule != null && (isInHeader || !rule.isHeader()) && matchesRule(rule, bytes, valueOffset, length)) {
                addField(tag, valueOffset, length);
                missingCount -= rule.isRequired() ? 1 : 0;
                isInHeader = rule.isHeader();
            } else if (tag >= MIN_USER_TAG && userTagCount < userTags.length) {
                userTags[userTagCount++] = tag;
                isInHeader = false;
            } else {
                return false;
            }
            offset = valueOffset + length + 1;
        }
        return missingCount == 0;
    }

    void clear() {
        generation++;
        userTagCount = 0;
    }

    /** {@code tag} is below {@link FieldRules#TAG_LIMIT}. */
    void addField(int tag, int valueOffset, int length) {
        generations[tag] = generation;
        offsets[tag] = valueOffset;
        lengths[tag] = length;
    }

    boolean hasField(int tag) {
        if (tag < FieldRules.TAG_LIMIT) {
            return generations[tag] == generation;
        }
        for (int index = 0; index < userTagCount; index++) {
            if (userTags[index] == tag) {
                return true;
            }
        }
        return false;
    }

    int getOffset(int tag) {
        return offsets[tag];
    }

    /** Returns 0 for an absent field. */
    int getLength(int tag) {
        return generations[tag] == generation ? lengths[tag] : 0;
    }

    /** See {@link Timestamps#parseTimeNs}. */
    long parseTimeNs(byte[] bytes, int tag) {
        return timestamps.parseTimeNs(bytes, getOffset(tag), getLength(tag));
    }

    /** Returns -1 unless the value has one to nine digits and nothing else. */
    static int parseInteger(byte[] bytes, int offset, int length) {
        return length > 0 && length <= MAX_DIGIT_COUNT ? Timestamps.parseDigits(bytes, offset, length) : -1;
    }

    private boolean matchesRule(Rule rule, byte[] bytes, int offset, int length) {
        return switch (rule.format()) {
            case TEXT -> true;
            case CHARACTER -> length == 1 && bytes[offset] >= 0 && rule.allowedCharacters()[bytes[offset]];
            case INTEGER -> parseInteger(bytes, offset, length) >= 0;
            case DECIMAL -> isUnsignedDecimal(bytes, offset, length);
            case TIMESTAMP -> timestamps.parseTimeNs(bytes, offset, length) != Timestamps.UNPARSED;
        };
    }

    private static boolean isUnsignedDecimal(byte[] bytes, int offset, int length) {
        int pointCount = 0;
        int digitCount = 0;
        for (int index = offset; index < offset + length; index++) {
            pointCount += bytes[index] == '.' ? 1 : 0;
            digitCount += (char) (bytes[index] - '0') <= 9 ? 1 : 0;
        }
        return digitCount > 0 && pointCount <= 1 && digitCount + pointCount == length;
    }

    /** The separator before the CheckSum ends the search. */
    private static int findSeparator(byte[] bytes, int startOffset) {
        for (int offset = startOffset; ; offset += Long.BYTES) {
            long word = LittleEndian.getLong(bytes, offset) ^ SEPARATORS;
            long zeroBytes = (word - SEPARATORS) & ~word & HIGH_BITS;
            if (zeroBytes != 0) {
                return offset + Long.numberOfTrailingZeros(zeroBytes) / Byte.SIZE;
            }
        }
    }
}
