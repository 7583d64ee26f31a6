package com.rakestone.fixvenue;

import org.jspecify.annotations.Nullable;
import quickfix.DataDictionary;
import quickfix.FieldType;

/**
 * The plain fields of one message type, compiled from QuickFIX/J's dictionary into arrays by tag. A message that satisfies
 * these rules is valid. One that does not may be valid too, with a repeating group for example.
 */
final class FieldRules {
    /** Above every tag of FIX 4.4. */
    static final int TAG_LIMIT = 1000;

    private static final int CHARACTER_LIMIT = 128;

    enum Format {
        TEXT,
        CHARACTER,
        INTEGER,
        DECIMAL,
        TIMESTAMP
    }

    /** @param allowedCharacters by character, for the format CHARACTER */
    @SuppressWarnings("ArrayRecordComponent")
    record Rule(Format format, boolean isHeader, boolean isRequired, boolean[] allowedCharacters) {}

    private final @Nullable Rule[] rules = new Rule[TAG_LIMIT];
    private int requiredCount;

    FieldRules(DataDictionary dictionary, String messageType) {
        for (int tag = 1; tag < TAG_LIMIT; tag++) {
            boolean isHeader = dictionary.isHeaderField(tag);
            boolean isRequired = dictionary.isRequiredHeaderField(tag) || dictionary.isRequiredField(messageType, tag);
            boolean isGroup = dictionary.isHeaderGroup(tag) || dictionary.isGroup(messageType, tag);
            Format format = isHeader || dictionary.isMsgField(messageType, tag) ? findFormat(dictionary, tag) : null;
            if (format != null && !isGroup) {
                rules[tag] = new Rule(format, isHeader, isRequired, listAllowedCharacters(dictionary, tag));
            }
            requiredCount += isRequired ? 1 : 0;
        }
    }

    /** Returns null unless {@code tag} is a plain field of the header or of this message type. */
    @Nullable
    Rule findRule(int tag) {
        return tag < TAG_LIMIT ? rules[tag] : null;
    }

    /** Includes the header, but not the CheckSum. */
    int getRequiredCount() {
        return requiredCount;
    }

    private static @Nullable Format findFormat(DataDictionary dictionary, int tag) {
        Format format = switch (dictionary.getFieldType(tag)) {
            case STRING, MULTIPLEVALUESTRING, EXCHANGE, CURRENCY, COUNTRY, LOCALMKTDATE, MONTHYEAR -> Format.TEXT;
            case CHAR, BOOLEAN -> Format.CHARACTER;
            case INT, SEQNUM, LENGTH -> Format.INTEGER;
            case PRICE, QTY, AMT, FLOAT, PRICEOFFSET, PERCENTAGE -> Format.DECIMAL;
            case UTCTIMESTAMP -> Format.TIMESTAMP;
            default -> null;
        };
        return format != null && dictionary.hasFieldValue(tag) ? Format.CHARACTER : format;
    }

    private static boolean[] listAllowedCharacters(DataDictionary dictionary, int tag) {
        FieldType type = dictionary.getFieldType(tag);
        boolean[] allowed = new boolean[CHARACTER_LIMIT];
        for (char character = '!'; character <= '~'; character++) {
            boolean fitsType = type == FieldType.BOOLEAN
                    ? character == 'Y' || character == 'N'
                    : type != FieldType.INT || Character.isDigit(character);
            allowed[character] = fitsType
                    && (!dictionary.hasFieldValue(tag) || dictionary.isFieldValue(tag, String.valueOf(character)));
        }
        return allowed;
    }
}
