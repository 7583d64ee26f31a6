package com.rakestone.gateway.adapters.ouch;

import static java.nio.ByteOrder.BIG_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/** The data types of both protocols, in byte arrays. */
final class Wire {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, BIG_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, BIG_ENDIAN);
    private static final VarHandle CHARS = MethodHandles.byteArrayViewVarHandle(char[].class, BIG_ENDIAN);

    private Wire() {}

    static long getLong(byte[] bytes, int offset) {
        return (long) LONGS.get(bytes, offset);
    }

    static long getUnsignedInt(byte[] bytes, int offset) {
        return Integer.toUnsignedLong((int) INTS.get(bytes, offset));
    }

    static int getUnsignedShort(byte[] bytes, int offset) {
        return (char) CHARS.get(bytes, offset);
    }

    static void putLong(byte[] bytes, int offset, long value) {
        LONGS.set(bytes, offset, value);
    }

    static void putInt(byte[] bytes, int offset, long value) {
        INTS.set(bytes, offset, (int) value);
    }

    static void putShort(byte[] bytes, int offset, int value) {
        CHARS.set(bytes, offset, (char) value);
    }

    /** Returns {@code text}, which must fit, padded on the right with spaces. */
    static byte[] encodeAlpha(String text, int length) {
        return (text + " ".repeat(length - text.length())).getBytes(US_ASCII);
    }
}
