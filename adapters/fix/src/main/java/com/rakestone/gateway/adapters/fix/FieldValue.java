package com.rakestone.gateway.adapters.fix;

import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** A view of one value of {@link ReceivedFields}. Moving it stores no reference, so it needs no write barrier. */
final class FieldValue implements CharSequence {
    private final byte[] bytes;
    private int offset;
    private int length;

    FieldValue(byte[] bytes) {
        this.bytes = bytes;
    }

    void setRange(int offset, int length) {
        this.offset = offset;
        this.length = length;
    }

    void copyTo(byte[] target) {
        System.arraycopy(bytes, offset, target, 0, length);
    }

    boolean contentEquals(CharSequence other) {
        return length == other.length() && CharSequence.compare(this, other) == 0;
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
