package com.rakestone.fixvenue;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.LittleEndian;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.Scale;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import quickfix.FieldMap;
import quickfix.field.CheckSum;

/** Writes {@code tag=value} fields, without allocating. A tag has at most three digits. A write may change bytes after its field. */
final class FieldWriter {
    static final byte SEPARATOR = 1;

    private static final long EIGHT_DIGIT_LIMIT = 100_000_000;
    private static final long ZERO_CHARACTERS = 0x3030303030303030L;

    /** By tag: its digits and the equals sign, as little-endian bytes. */
    private static final int[] TAG_PREFIXES = IntStream.range(0, 1000)
            .map(tag -> LittleEndian.getInt((tag + "=  ").getBytes(ISO_8859_1), 0))
            .toArray();

    final byte[] bytes;
    int length;

    private final UnsafeBuffer buffer;
    private final Timestamps timestamps = new Timestamps();

    FieldWriter(int capacity) {
        bytes = new byte[capacity];
        buffer = new UnsafeBuffer(bytes);
    }

    FieldWriter clear() {
        length = 0;
        return this;
    }

    FieldWriter putChar(int tag, char value) {
        return beginField(tag).appendChar(value).endField();
    }

    FieldWriter putLong(int tag, long value) {
        return beginField(tag).appendLong(value).endField();
    }

    FieldWriter putString(int tag, String value) {
        beginField(tag);
        for (int index = 0; index < value.length(); index++) {
            appendChar(value.charAt(index));
        }
        return endField();
    }

    FieldWriter putBytes(int tag, byte[] value) {
        beginField(tag);
        int lastOffset = value.length - Long.BYTES;
        if (lastOffset < Long.BYTES || lastOffset > 2 * Long.BYTES) {
            return appendBytes(value, 0, value.length).endField();
        }
        // An ID or a timestamp is three overlapping words, which cost less than a call of arraycopy.
        LittleEndian.putLong(bytes, length, LittleEndian.getLong(value, 0));
        LittleEndian.putLong(bytes, length + Long.BYTES, LittleEndian.getLong(value, Long.BYTES));
        LittleEndian.putLong(bytes, length + lastOffset, LittleEndian.getLong(value, lastOffset));
        length += value.length;
        return endField();
    }

    /** {@code name} is encoded as in {@link Names}. */
    FieldWriter putName(int tag, byte[] name) {
        beginField(tag);
        int nameLength = 0;
        for (int offset = 0; offset < Names.LENGTH; offset += Long.BYTES) {
            long word = LittleEndian.getLong(name, offset);
            LittleEndian.putLong(bytes, length + offset, word);
            nameLength += Long.BYTES - Long.numberOfLeadingZeros(word) / Byte.SIZE;
        }
        length += nameLength;
        return endField();
    }

    FieldWriter putOrderId(int tag, int tradingDay, int strategyId, long clientOrderId) {
        beginField(tag);
        FixOrderId.encode(bytes, length, tradingDay, strategyId, clientOrderId);
        length += FixOrderId.LENGTH;
        return endField();
    }

    /** Writes what {@link Prices#format} returns. */
    FieldWriter putPrice(int tag, long price) {
        beginField(tag);
        if (price < 0) {
            appendChar('-');
        }
        appendLong(Math.abs(price / Prices.SCALE));
        long fraction = Math.abs(price % Prices.SCALE);
        if (fraction != 0) {
            appendChar('.');
        }
        for (; fraction != 0; fraction = fraction * 10 % Prices.SCALE) {
            appendChar((char) ('0' + fraction * 10 / Prices.SCALE));
        }
        return endField();
    }

    FieldWriter putPrice(int tag, long price, Scale scale) {
        return scale.isDefault() ? putPrice(tag, price) : putString(tag, scale.formatPrice(price));
    }

    FieldWriter putQuantity(int tag, long quantity, Scale scale) {
        return scale.isDefault() ? putLong(tag, quantity) : putString(tag, scale.formatQuantity(quantity));
    }

    FieldWriter putTimestamp(int tag, long unixTimeMs) {
        return putBytes(tag, timestamps.formatTime(unixTimeMs));
    }

    /** Ends the message that starts at {@code startOffset}. */
    FieldWriter putChecksum(int startOffset) {
        int checksum = Checksums.computeChecksum(bytes, startOffset, length);
        beginField(CheckSum.FIELD);
        Timestamps.putDigits(bytes, length, Checksums.DIGIT_COUNT, checksum);
        length += Checksums.DIGIT_COUNT;
        return endField();
    }

    FieldWriter beginField(int tag) {
        LittleEndian.putInt(bytes, length, TAG_PREFIXES[tag]);
        length += tag < 10 ? 2 : tag < 100 ? 3 : 4;
        return this;
    }

    FieldWriter appendChar(char value) {
        bytes[length++] = (byte) value;
        return this;
    }

    FieldWriter appendLong(long value) {
        if (value < 0 || value >= EIGHT_DIGIT_LIMIT) {
            length += buffer.putLongAscii(length, value);
            return this;
        }
        // Splits the value into two groups, four pairs and eight digits. The first digit is the lowest byte.
        long groups = value / 10_000 | (value % 10_000) << Integer.SIZE;
        long hundreds = ((groups * 10_486) >>> 20) & 0x0000007F0000007FL;
        long pairs = hundreds | (groups - hundreds * 100) << Short.SIZE;
        long tens = ((pairs * 103) >>> 10) & 0x000F000F000F000FL;
        long digits = tens | (pairs - tens * 10) << Byte.SIZE;
        int zeroCount = Math.min(Long.BYTES - 1, Long.numberOfTrailingZeros(digits) / Byte.SIZE);
        LittleEndian.putLong(bytes, length, (digits | ZERO_CHARACTERS) >>> (Byte.SIZE * zeroCount));
        length += Long.BYTES - zeroCount;
        return this;
    }

    FieldWriter appendBytes(byte[] source, int offset, int byteCount) {
        System.arraycopy(source, offset, bytes, length, byteCount);
        length += byteCount;
        return this;
    }

    FieldWriter endField() {
        bytes[length++] = SEPARATOR;
        return this;
    }

    /** Sets each written field in {@code target}. Allocates. */
    void copyFieldsTo(FieldMap target) {
        String text = new String(bytes, 0, length, ISO_8859_1);
        for (int offset = 0; offset < length; ) {
            int equalsOffset = text.indexOf('=', offset);
            int endOffset = text.indexOf(SEPARATOR, equalsOffset);
            target.setString(
                    Integer.parseInt(text, offset, equalsOffset, 10), text.substring(equalsOffset + 1, endOffset));
            offset = endOffset + 1;
        }
    }
}
