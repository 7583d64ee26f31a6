package com.rakestone.legacy.v4.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Bounds-checked access to little-endian fields of a byte array. The engine stage uses it with the offsets of the
 * generated codecs, because their own accessors take three times the instructions (journal/engine-instruction-count.md).
 */
public final class LittleEndian {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);
    private static final VarHandle CHARS = MethodHandles.byteArrayViewVarHandle(char[].class, LITTLE_ENDIAN);

    private LittleEndian() {}

    public static long getLong(byte[] bytes, int offset) {
        return (long) LONGS.get(bytes, offset);
    }

    public static int getInt(byte[] bytes, int offset) {
        return (int) INTS.get(bytes, offset);
    }

    public static int getUnsignedShort(byte[] bytes, int offset) {
        return (char) CHARS.get(bytes, offset);
    }

    public static short getUnsignedByte(byte[] bytes, int offset) {
        return (short) (bytes[offset] & 0xFF);
    }

    public static void putLong(byte[] bytes, int offset, long value) {
        LONGS.set(bytes, offset, value);
    }

    public static void putInt(byte[] bytes, int offset, int value) {
        INTS.set(bytes, offset, value);
    }

    public static void putShort(byte[] bytes, int offset, int value) {
        CHARS.set(bytes, offset, (char) value);
    }
}
