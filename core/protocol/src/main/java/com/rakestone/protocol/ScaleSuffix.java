package com.rakestone.protocol;

import org.agrona.DirectBuffer;

/** The byte with the code of a {@link Scale}, which follows the fields of some messages unless the scale is the default. */
public final class ScaleSuffix {
    private ScaleSuffix() {}

    public static int getLength(int scaleCode) {
        return scaleCode == Scale.DEFAULT_CODE ? 0 : Byte.BYTES;
    }

    /** Writes {@link #getLength} bytes. */
    public static void putCode(byte[] bytes, int suffixOffset, int scaleCode) {
        if (scaleCode != Scale.DEFAULT_CODE) {
            bytes[suffixOffset] = (byte) scaleCode;
        }
    }

    public static int getCode(byte[] bytes, int bodyOffset, int bodyLength, int blockLength) {
        return bodyLength > blockLength ? Byte.toUnsignedInt(bytes[bodyOffset + blockLength]) : Scale.DEFAULT_CODE;
    }

    public static int getCode(DirectBuffer buffer, int bodyOffset, int bodyLength, int blockLength) {
        return bodyLength > blockLength
                ? Byte.toUnsignedInt(buffer.getByte(bodyOffset + blockLength))
                : Scale.DEFAULT_CODE;
    }
}
