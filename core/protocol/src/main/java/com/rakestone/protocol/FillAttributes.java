package com.rakestone.protocol;

import java.util.List;

/**
 * What a FIX venue states about an execution beyond its quantity and price, in the venue's own text. An absent value is
 * empty. No limit counts a commission.
 *
 * <p>The journal and {@link VenueDetails} keep the values at the end of the report's Text: {@link #TEXT_SEPARATOR}, then
 * the values with {@link #VALUE_SEPARATOR} between them. A Text has only printable characters there, so a report without
 * attributes has the bytes that it had in version 4.
 *
 * @param liquidity LastLiquidityInd (851), or the venue's own tag: in FIX, 1 added, 2 removed, 3 routed out, 4 auction
 * @param lastMarket LastMkt (30)
 * @param commission Commission (12), which is negative for a rebate
 * @param commissionType CommType (13): 1 for each unit, 2 a fraction, 3 an absolute amount
 * @param commissionCurrency CommCurrency (479)
 */
public record FillAttributes(
        String liquidity, String lastMarket, String commission, String commissionType, String commissionCurrency) {
    public static final FillAttributes NONE = new FillAttributes("", "", "", "", "");

    /** The names of the {@link #listValues values} in the audit export and in the output of commands. */
    public static final List<String> COLUMN_NAMES =
            List.of("liquidity", "last_market", "commission", "commission_type", "commission_currency");

    static final char TEXT_SEPARATOR = 0x1F;
    private static final char VALUE_SEPARATOR = '|';
    private static final int MAX_VALUE_LENGTH = 24;

    /** Of the encoded values. It fits the shortest Text of an entry. */
    static final int MAX_LENGTH = COLUMN_NAMES.size() * (MAX_VALUE_LENGTH + 1) - 1;

    /** Appends the value with {@code index} to those before it. Only its first 24 characters are kept. */
    public static void appendValue(StringBuilder encoded, int index, CharSequence value) {
        if (index > 0) {
            encoded.append(VALUE_SEPARATOR);
        }
        for (int offset = 0; offset < Math.min(MAX_VALUE_LENGTH, value.length()); offset++) {
            char character = value.charAt(offset);
            encoded.append(character >= ' ' && character <= '~' && character != VALUE_SEPARATOR ? character : '?');
        }
    }

    /** Takes any text: a missing value is empty. */
    public static FillAttributes parse(CharSequence encoded) {
        String[] values = (encoded + "||||").split("\\|", -1);
        return new FillAttributes(values[0], values[1], values[2], values[3], values[4]);
    }

    public List<String> listValues() {
        return List.of(liquidity, lastMarket, commission, commissionType, commissionCurrency);
    }
}
