package com.rakestone.ouchvenue;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;

/** An outbound message, read with the offsets of the specification's tables. */
record Report(ByteBuffer bytes) {
    char getType() {
        return getChar(0);
    }

    char getChar(int offset) {
        return (char) bytes.get(offset);
    }

    long getInt(int offset) {
        return Integer.toUnsignedLong(bytes.getInt(offset));
    }

    String formatHex() {
        byte[] copy = new byte[bytes.limit()];
        bytes.get(0, copy);
        return HexFormat.of().formatHex(copy);
    }

    /** Returns the type, then the UserRefNums, the quantity, and the state or reason. */
    @Override
    public String toString() {
        List<Object> fields = switch (getType()) {
            case 'S' -> List.of(getChar(9));
            case 'A' -> List.of(getInt(9), getInt(14), getChar(47));
            case 'U' -> List.of(getInt(9), getInt(13), getInt(18), getChar(51));
            case 'C', 'D' -> List.of(getInt(9), getInt(13), getChar(17));
            case 'E' -> List.of(getInt(9), getInt(13), getChar(25));
            case 'J' -> List.of(getInt(9), "0x%02X".formatted(bytes.getShort(13)));
            case 'M' -> List.of(getInt(9), getChar(13), getInt(14));
            default -> List.of(getInt(9));
        };
        return fields.stream().map(field -> " " + field).collect(Collectors.joining("", String.valueOf(getType()), ""));
    }
}
