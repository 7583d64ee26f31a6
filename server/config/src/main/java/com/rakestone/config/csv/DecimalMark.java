package com.rakestone.config.csv;

import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The two conventions for writing a decimal. Each uses the other's mark to group thousands. */
enum DecimalMark {
    POINT('.', ','),
    COMMA(',', '.');

    private final char mark;
    private final Pattern groupSeparator;
    private final Pattern syntax;

    DecimalMark(char mark, char groupMark) {
        this.mark = mark;
        groupSeparator = Pattern.compile("[" + groupMark + " '\u2009\u2019\u202F]");
        // One number has one group separator, so the comma of "25 000,500" is a decimal mark.
        syntax = Pattern.compile("[-+]?(\\d{0,30}|[1-9]\\d{0,2}(?<group>" + groupSeparator
                + ")\\d{3}(\\k<group>\\d{3}){0,5})([" + mark + "]\\d{0,30})?([eE][-+]?\\d{1,2})?");
    }

    /** Returns the conventions under which {@code text} is a number. */
    static List<DecimalMark> findMatching(String text) {
        return Stream.of(values())
                .filter(convention -> convention.syntax.matcher(text).matches())
                .toList();
    }

    BigDecimal parseDecimal(String text) {
        return new BigDecimal(groupSeparator.matcher(text).replaceAll("").replace(mark, '.'));
    }
}
