package com.rakestone.config.csv;

import java.util.regex.Pattern;

/** What a column measures, and so which unit symbol a spreadsheet's cell format may add to its numbers. */
enum NumberUnit {
    NONE("(?!)"),
    CURRENCY("\\p{Sc}"),
    PERCENT("%");

    private static final Pattern ACCOUNTING_NEGATIVE = Pattern.compile("^\\( *(.+?) *\\)$");
    private static final Pattern TRAILING_MINUS = Pattern.compile("^(.+?) ?-$");

    private final Pattern symbol;

    NumberUnit(String symbolPattern) {
        symbol = Pattern.compile("^([-+(]?)" + symbolPattern + " *|[ \u202F]?" + symbolPattern + "([-)]?)$");
    }

    /** Removes one unit symbol before or after the number, and converts each notation of a negative to a leading minus. */
    String normalizeNumber(String cell) {
        String number = symbol.matcher(cell.replace('\u2212', '-')).replaceFirst("$1$2");
        return TRAILING_MINUS
                .matcher(ACCOUNTING_NEGATIVE.matcher(number).replaceFirst("-$1"))
                .replaceFirst("-$1");
    }
}
