package com.rakestone.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/** A reusable view of text in an array. At least eight more bytes follow the text, so that it can be read in words. */
public final class TextView implements CharSequence {
    public static final int PADDING_LENGTH = Long.BYTES;

    private byte[] bytes = new byte[PADDING_LENGTH];
    private int offset;
    private int length;

    /** Returns a view of a padded copy of {@code text}, in ISO 8859-1. */
    public static TextView copyOf(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.ISO_8859_1);
        return new TextView().wrap(Arrays.copyOf(bytes, bytes.length + PADDING_LENGTH), 0, bytes.length);
    }

    public TextView wrap(byte[] bytes, int offset, int length) {
        // G1's write barrier puts a memory fence after the store of a reference.
        if (this.bytes != bytes) {
            this.bytes = bytes;
        }
        this.offset = offset;
        this.length = length;
        return this;
    }

    /** Returns eight bytes from {@code index}, which is in the text or at its end. Those after the end are undefined. */
    public long getWord(int index) {
        return LittleEndian.getLong(bytes, offset + index);
    }

    public void copyTo(byte[] target, int targetOffset) {
        System.arraycopy(bytes, offset, target, targetOffset, length);
    }

    public boolean contentEquals(TextView other) {
        if (length != other.length) {
            return false;
        }
        long differences = 0;
        for (int index = 0; index < length; index += Long.BYTES) {
            differences |= (getWord(index) ^ other.getWord(index))
                    & AsciiWords.createMask(Math.min(Long.BYTES, length - index));
        }
        return differences == 0;
    }

    @Override
    public int length() {
        return length;
    }

    /** Extends the sign of a byte that is not ASCII. Journals have hashes of such ExecIDs, so this must not change. */
    @Override
    public char charAt(int index) {
        return (char) bytes[offset + Objects.checkIndex(index, length)];
    }

    @Override
    public CharSequence subSequence(int start, int end) {
        return toString().substring(start, end);
    }

    @Override
    public String toString() {
        return new String(bytes, offset, length, StandardCharsets.US_ASCII);
    }
}
