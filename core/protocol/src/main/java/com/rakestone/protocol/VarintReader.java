package com.rakestone.protocol;

/** A cursor over bytes and signed {@link Varints}. The caller ensures that each value that it reads is complete. */
public final class VarintReader {
    private final byte[] bytes;
    private int offset;

    public VarintReader(byte[] bytes) {
        this.bytes = bytes;
    }

    public int getOffset() {
        return offset;
    }

    public void setOffset(int offset) {
        this.offset = offset;
    }

    public int readUnsignedByte() {
        return Byte.toUnsignedInt(bytes[offset++]);
    }

    public long readSigned() {
        long bits = 0;
        int position = offset;
        int shift = 0;
        byte next;
        do {
            next = bytes[position++];
            bits |= (next & 0x7FL) << shift;
            shift += 7;
        } while (next < 0);
        offset = position;
        return Varints.decodeZigzag(bits);
    }
}
