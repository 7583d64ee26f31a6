package com.rakestone.protocol;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A spreadsheet reads an ID of digits as a number, and saves it without leading zeros and with 15 significant digits. */
public final class SpreadsheetIds {
    private static final int PRECISION = 15;
    private static final Pattern DIGITS = Pattern.compile("\\d+");
    private static final Pattern REFORMATTED_NUMBER = Pattern.compile("\\d+[.,]0+");

    private SpreadsheetIds() {}

    /** Returns whether {@code id} has the format of a decimal number. */
    public static boolean isReformatted(String id) {
        return REFORMATTED_NUMBER.matcher(id).matches();
    }

    /** Returns whether {@code id} proves that no spreadsheet has rounded its file. */
    public static boolean exceedsPrecision(String id) {
        return isNumber(id) && new BigDecimal(id).stripTrailingZeros().precision() > PRECISION;
    }

    /** Returns whether the two IDs differ only in their leading zeros. */
    public static boolean differInZeros(String id, String savedId) {
        return isNumber(id)
                && isNumber(savedId)
                && !id.equals(savedId)
                && new BigDecimal(id).compareTo(new BigDecimal(savedId)) == 0;
    }

    /** Some spreadsheets truncate the digits, and others round them. */
    public static boolean roundsTo(String id, String savedId) {
        return exceedsPrecision(id)
                && isNumber(savedId)
                && Stream.of(RoundingMode.DOWN, RoundingMode.UP)
                        .map(mode -> new BigDecimal(id, new MathContext(PRECISION, mode)))
                        .anyMatch(number -> number.compareTo(new BigDecimal(savedId)) == 0);
    }

    private static boolean isNumber(String id) {
        return DIGITS.matcher(id).matches();
    }
}
