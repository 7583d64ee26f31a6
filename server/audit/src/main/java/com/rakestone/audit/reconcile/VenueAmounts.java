package com.rakestone.audit.reconcile;

import com.rakestone.protocol.Scale;
import com.rakestone.venue.ledger.LedgerRow;
import java.math.BigDecimal;

/**
 * A quantity and a price in a venue's record, without trailing zeros. Both are 0 if the record omits them.
 *
 * @param isInSymbolScale whether they are the integers of a local venue's ledger, which lacks the scale
 */
record VenueAmounts(BigDecimal quantity, BigDecimal price, boolean isInSymbolScale) {
    static final VenueAmounts NONE = new VenueAmounts(BigDecimal.ZERO, BigDecimal.ZERO, false);

    static VenueAmounts ofLedgerRow(LedgerRow row) {
        return new VenueAmounts(BigDecimal.valueOf(row.getQuantity()), BigDecimal.valueOf(row.getPrice()), true);
    }

    BigDecimal getQuantity(Scale scale) {
        return isInSymbolScale ? quantity.movePointLeft(scale.quantityDecimals()) : quantity;
    }

    BigDecimal getPrice(Scale scale) {
        return isInSymbolScale ? price.movePointLeft(scale.priceDecimals()) : price;
    }

    String describeAmounts(Scale scale) {
        return "quantity " + formatDecimal(getQuantity(scale)) + ", price " + formatDecimal(getPrice(scale));
    }

    static String formatDecimal(BigDecimal value) {
        return value.stripTrailingZeros().toPlainString();
    }
}
