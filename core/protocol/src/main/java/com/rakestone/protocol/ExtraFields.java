package com.rakestone.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The FIX fields that a strategy adds to one order, in their order on the wire. They follow its {@link OrderInstructions} to
 * the end of the message or entry. An instance is a reusable buffer, and no method but {@link #toString} allocates for valid input.
 *
 * <pre>
 * each field  uint16 tag, uint8 length, that many ASCII characters
 * </pre>
 */
public final class ExtraFields {
    public static final int MAX_LENGTH = 256;
    public static final int WORD_COUNT = MAX_LENGTH / Long.BYTES;
    public static final int MAX_TAG = 0xFFFF;
    public static final int MIN_USER_DEFINED_TAG = 5000;
    public static final int NO_PARTY_IDS = 453;

    private static final int HEADER_LENGTH = Short.BYTES + Byte.BYTES;
    private static final int MAX_COUNT_LENGTH = 2;

    /** It separates the fields in {@link #toString}. */
    private static final char FORBIDDEN_CHARACTER = '|';

    /** A repeating group, whose entries each start with {@code firstTag}. */
    private record Group(int countTag, int firstTag, BitSet memberTags) {
        Group(int countTag, int... memberTags) {
            this(countTag, memberTags[0], toSet(IntStream.of(memberTags)));
        }
    }

    private static final Group PARTIES = new Group(NO_PARTY_IDS, 448, 447, 452, 2376, 802, 523, 803);

    /** Parties, party sub-IDs, trading sessions, strategy parameters and order attributes. */
    private static final Group[] GROUPS = {
        PARTIES,
        new Group(802, 523, 803),
        new Group(386, 336, 625),
        new Group(957, 958, 959, 960),
        new Group(2593, 2594, 2595)
    };

    /** None of these, and no tag of the {@link #GROUPS}, states an account, an instrument, a side, a quantity, a price or a lifetime. */
    private static final BitSet SINGLE_TAGS = toSet(IntStream.of(
            47, 58, 76, 77, 100, 109, 110, 114, 204, 376, 377, 439, 526, 528, 529, 581, 582, 583, 775, 847, 848, 849,
            1028, 1031, 1724, 1815, 2362, 2404, 2964));

    /** Zero after {@link #length}. */
    private final byte[] bytes = new byte[MAX_LENGTH];

    private int length;

    /** Returns whether an operator may permit {@code tag}. */
    public static boolean isPermissibleTag(int tag) {
        return (tag >= MIN_USER_DEFINED_TAG && tag <= MAX_TAG)
                || (tag > 0
                        && (SINGLE_TAGS.get(tag)
                                || Arrays.stream(GROUPS)
                                        .anyMatch(group -> group.countTag == tag || group.memberTags.get(tag))));
    }

    public static List<Integer> listPermissibleStandardTags() {
        return IntStream.range(1, MIN_USER_DEFINED_TAG)
                .filter(ExtraFields::isPermissibleTag)
                .boxed()
                .toList();
    }

    /** Returns whether {@code tag} is the count or a member of the Parties group. */
    public static boolean isPartyTag(int tag) {
        return tag == NO_PARTY_IDS || PARTIES.memberTags.get(tag);
    }

    public int getLength() {
        return length;
    }

    public boolean isEmpty() {
        return length == 0;
    }

    /** Returns {@link #MAX_LENGTH} bytes, which the caller must not modify. */
    public byte[] getBytes() {
        return bytes;
    }

    public void clear() {
        Arrays.fill(bytes, 0, length, (byte) 0);
        length = 0;
    }

    /** Takes any bytes, up to {@link #MAX_LENGTH}. */
    public ExtraFields setBytes(byte[] source, int offset, int sourceLength) {
        clear();
        System.arraycopy(source, offset, bytes, 0, sourceLength);
        length = sourceLength;
        return this;
    }

    public ExtraFields setBytes(DirectBuffer source, int offset, int sourceLength) {
        clear();
        source.getBytes(offset, bytes, 0, sourceLength);
        length = sourceLength;
        return this;
    }

    public ExtraFields copyFrom(ExtraFields source) {
        return setBytes(source.bytes, 0, source.length);
    }

    /** Takes the {@link #getBytes bytes} of valid fields. No value has a zero byte, so the last byte of the fields is not zero. */
    public void setPaddedBytes(byte[] source) {
        int sourceLength = MAX_LENGTH;
        while (sourceLength > 0 && source[sourceLength - 1] == 0) {
            sourceLength--;
        }
        setBytes(source, 0, sourceLength);
    }

    /** Throws {@link IllegalArgumentException}, and changes nothing, if the field is invalid or does not fit. */
    public ExtraFields addField(int tag, CharSequence value) {
        if (tag < 1 || tag > MAX_TAG) {
            throw new IllegalArgumentException("tag " + tag + " must be from 1 to " + MAX_TAG);
        }
        boolean isValid = !value.isEmpty();
        for (int index = 0; index < value.length(); index++) {
            isValid &= isValidCharacter(value.charAt(index));
        }
        if (!isValid) {
            throw new IllegalArgumentException("the value '" + value + "' of tag " + tag
                    + " must have one or more printable ASCII characters other than " + FORBIDDEN_CHARACTER);
        }
        int endOffset = length + HEADER_LENGTH + value.length();
        if (endOffset > MAX_LENGTH) {
            throw new IllegalArgumentException("with tag " + tag + ", the extra fields take " + endOffset
                    + " bytes; the maximum is " + MAX_LENGTH + ", of which each tag takes " + HEADER_LENGTH);
        }
        LittleEndian.putShort(bytes, length, tag);
        bytes[length + Short.BYTES] = (byte) value.length();
        for (int index = 0; index < value.length(); index++) {
            bytes[getValueOffset(length) + index] = (byte) value.charAt(index);
        }
        length = endOffset;
        return this;
    }

    /** The first field has the offset 0, and {@link #getNextOffset} gives the others, up to {@link #getLength}. */
    public int getTag(int offset) {
        return LittleEndian.getUnsignedShort(bytes, offset);
    }

    public int getValueOffset(int offset) {
        return offset + HEADER_LENGTH;
    }

    public int getNextOffset(int offset) {
        return getValueOffset(offset) + Byte.toUnsignedInt(bytes[offset + Short.BYTES]);
    }

    /** Returns the entries of the Parties group of valid fields. */
    public int countParties() {
        int count = 0;
        for (int offset = 0; offset < length; offset = getNextOffset(offset)) {
            count += getTag(offset) == PARTIES.firstTag ? 1 : 0;
        }
        return count;
    }

    /**
     * Returns why the fields would make a FIX message invalid, or null. A venue may take such a message for garbled, and
     * request it again for ever, which would stop its session.
     */
    public @Nullable String findProblem() {
        if (getValidLength() != length) {
            return "an extra field is malformed";
        }
        for (Group group : GROUPS) {
            if (!isValidGroup(group)) {
                return "a repeating group of the extra fields must have its count, and then that many entries, each"
                        + " from the group's first tag";
            }
        }
        return hasRepeatedTag() ? "an extra field outside a repeating group is repeated" : null;
    }

    /** Returns the length of the leading fields that are well-formed. */
    private int getValidLength() {
        int offset = 0;
        while (getValueOffset(offset) < length && getNextOffset(offset) <= length && isValidField(offset)) {
            offset = getNextOffset(offset);
        }
        return offset;
    }

    private boolean isValidField(int offset) {
        boolean isValid = getTag(offset) != 0 && getNextOffset(offset) > getValueOffset(offset);
        for (int index = getValueOffset(offset); index < getNextOffset(offset); index++) {
            isValid &= isValidCharacter((char) bytes[index]);
        }
        return isValid;
    }

    private boolean isValidGroup(Group group) {
        int missingCount = 0;
        boolean isInEntry = false;
        for (int offset = 0; offset < length; offset = getNextOffset(offset)) {
            int tag = getTag(offset);
            if (group.memberTags.get(tag)) {
                isInEntry |= tag == group.firstTag;
                missingCount -= tag == group.firstTag ? 1 : 0;
                if (!isInEntry || missingCount < 0) {
                    return false;
                }
            } else if (missingCount != 0 || (tag == group.countTag && parseCount(offset) < 1)) {
                return false;
            } else {
                isInEntry = false;
                missingCount = tag == group.countTag ? parseCount(offset) : 0;
            }
        }
        return missingCount == 0;
    }

    /** Returns 0 unless the value is a short decimal. */
    private int parseCount(int offset) {
        int count = 0;
        for (int index = getValueOffset(offset); index < getNextOffset(offset); index++) {
            if (bytes[index] < '0' || bytes[index] > '9' || index >= getValueOffset(offset) + MAX_COUNT_LENGTH) {
                return 0;
            }
            count = 10 * count + bytes[index] - '0';
        }
        return count;
    }

    /** A venue's own tags may form groups of its own, so they can repeat. */
    private boolean hasRepeatedTag() {
        for (int offset = 0; offset < length; offset = getNextOffset(offset)) {
            int tag = getTag(offset);
            boolean mayRepeat = tag >= MIN_USER_DEFINED_TAG;
            for (Group group : GROUPS) {
                mayRepeat |= group.memberTags.get(tag);
            }
            for (int other = 0; other < offset && !mayRepeat; other = getNextOffset(other)) {
                if (getTag(other) == tag) {
                    return true;
                }
            }
        }
        return false;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ExtraFields fields && length == fields.length && Arrays.equals(bytes, fields.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    /** Returns text such as {@code 453=1|448=ANA}. A question mark stands for a malformed rest. */
    @Override
    public String toString() {
        StringJoiner fields = new StringJoiner(String.valueOf(FORBIDDEN_CHARACTER));
        int validLength = getValidLength();
        for (int offset = 0; offset < validLength; offset = getNextOffset(offset)) {
            int valueLength = getNextOffset(offset) - getValueOffset(offset);
            fields.add(getTag(offset) + "="
                    + new String(bytes, getValueOffset(offset), valueLength, StandardCharsets.US_ASCII));
        }
        return (validLength < length ? fields.add("?") : fields).toString();
    }

    private static boolean isValidCharacter(char character) {
        return character >= ' ' && character <= '~' && character != FORBIDDEN_CHARACTER;
    }

    private static BitSet toSet(IntStream tags) {
        return tags.collect(BitSet::new, BitSet::set, BitSet::or);
    }
}
