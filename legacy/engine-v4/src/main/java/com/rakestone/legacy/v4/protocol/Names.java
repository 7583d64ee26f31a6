package com.rakestone.legacy.v4.protocol;

/** The rule for account, symbol and venue names: 1 to 24 printable ASCII characters, compared exactly. */
public final class Names {
    /** The encoded length. Shorter names are padded with NUL. */
    public static final int LENGTH = 24;

    private Names() {}

    public static boolean isValid(CharSequence name) {
        int length = name.length();
        for (int index = 0; index < length; index++) {
            char character = name.charAt(index);
            if (character < ' ' || character > '~') {
                return false;
            }
        }
        return length > 0 && length <= LENGTH;
    }

    /** Throws {@link IllegalArgumentException}, naming {@code fieldName}, unless {@code name} is valid. */
    public static void requireValid(String fieldName, CharSequence name) {
        if (!isValid(name)) {
            throw new IllegalArgumentException(
                    fieldName + " '" + name + "' must have 1 to " + LENGTH + " printable ASCII characters");
        }
    }

    /** Writes the {@value #LENGTH} bytes of a valid {@code name} at {@code offset}. */
    public static void putName(byte[] bytes, int offset, String name) {
        LittleEndian.putLong(bytes, offset, 0);
        LittleEndian.putLong(bytes, offset + Long.BYTES, 0);
        LittleEndian.putLong(bytes, offset + 2 * Long.BYTES, 0);
        for (int index = 0; index < name.length(); index++) {
            bytes[offset + index] = (byte) name.charAt(index);
        }
    }
}
