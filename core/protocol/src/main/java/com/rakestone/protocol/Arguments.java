package com.rakestone.protocol;

import org.agrona.BitUtil;

/** Checks of numeric arguments. Each throws an {@link IllegalArgumentException} with the name and the value. */
public final class Arguments {
    private Arguments() {}

    public static void requireRange(String name, long value, long min, long max) {
        if (value < min || value > max) {
            throw createError(name, value, min + " to " + max);
        }
    }

    public static void requireAtLeast(String name, long value, long min) {
        if (value < min) {
            throw createError(name, value, "at least " + min);
        }
    }

    public static void requirePositive(String name, long value) {
        requireAtLeast(name, value, 1);
    }

    public static void requirePowerOfTwo(String name, int value) {
        if (!BitUtil.isPowerOfTwo(value)) {
            throw createError(name, value, "a power of two");
        }
    }

    private static IllegalArgumentException createError(String name, long value, String expected) {
        return new IllegalArgumentException(name + " is " + value + "; expected " + expected);
    }
}
