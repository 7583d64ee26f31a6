package com.rakestone.config.csv;

/** Keeps a spreadsheet from evaluating a text cell as a formula, by a leading apostrophe that the reader removes. */
final class FormulaEscaping {
    private static final String ESCAPED_FIRST_CHARACTERS = "=+-@\t\r'";

    private FormulaEscaping() {}

    static String escape(String text) {
        return needsEscape(text, 0) ? "'" + text : text;
    }

    static String unescape(String cell) {
        return cell.startsWith("'") && needsEscape(cell, 1) ? cell.substring(1) : cell;
    }

    private static boolean needsEscape(String text, int index) {
        return index < text.length() && ESCAPED_FIRST_CHARACTERS.indexOf(text.charAt(index)) >= 0;
    }
}
