package com.rakestone.gateway.adapters.ouch;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Writes bytes as hexadecimal numbers and quoted ASCII, such as {@code 0002 'UQ'}. */
public final class Packets {
    private static final String TIME = " 00001F1ACED9F000 ";
    private static final String ID = " '0090000000001d' ";

    /** One message of each type, field by field from the specification's tables. The time is 09:30. */
    public static final List<String> MESSAGES = List.of(
            "'A'" + TIME + "00000003 'B' 000001F4 'AAPL    ' 00000000000F7314 '0' 'Y' 000000000000004D 'P' 'N' 'N' 'L'"
                    + ID + "0003 02 12 'S'",
            "'U'" + TIME
                    + "00000003 80000005 'B' 00000190 'AAPL    ' 00000000000F7314 '0' 'Y' 000000000000004E 'P' 'N' 'N' 'D'"
                    + ID + "0000",
            "'C'" + TIME + "00000003 00000064 'U'",
            "'D'" + TIME + "00000003 00000064 'Q' 000000C8 00000000000F7314 'A' 'D'",
            "'E'" + TIME + "00000003 00000064 00000000000F7314 'R' 0000000100000002 0000",
            "'B'" + TIME + "00000003 0000000100000002 'E'" + ID,
            "'J'" + TIME + "00000003 0029 'VOID          '",
            "'P'" + TIME + "00000003",
            "'I'" + TIME + "00000003",
            "'T'" + TIME + "00000003 00000000000F7314 'Y' 000000000000004F",
            "'M'" + TIME + "00000003 'T' 00000064",
            "'R'" + TIME + "00000003 'R' 0006 05 16 00000064",
            "'S'" + TIME + "'E'",
            "'Q'" + TIME + "00000004");

    private Packets() {}

    public static String toHex(String fields) {
        return Pattern.compile("'([^']*)'")
                .matcher(fields)
                .replaceAll(match -> HexFormat.of().formatHex(match.group(1).getBytes(StandardCharsets.US_ASCII)))
                .replace(" ", "")
                .toLowerCase(Locale.ROOT);
    }

    public static byte[] toBytes(String fields) {
        return HexFormat.of().parseHex(toHex(fields));
    }
}
