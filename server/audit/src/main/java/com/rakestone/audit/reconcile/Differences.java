package com.rakestone.audit.reconcile;

import com.rakestone.protocol.Scale;
import com.rakestone.venue.ledger.LedgerRow;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;

/** Collects the fields in which the journal and a venue differ. */
final class Differences {
    private final List<String> descriptions = new ArrayList<>();

    void compareAmounts(long journalQuantity, long journalPrice, Scale scale, LedgerRow row) {
        if (journalQuantity != row.getQuantity() || journalPrice != row.getPrice()) {
            compareAmounts(journalQuantity, journalPrice, scale, VenueAmounts.ofLedgerRow(row));
        }
    }

    void compareAmounts(long journalQuantity, long journalPrice, Scale scale, VenueAmounts amounts) {
        compareQuantity(journalQuantity, scale, amounts);
        comparePrice(journalPrice, scale, amounts);
    }

    void compareQuantity(long journalQuantity, Scale scale, VenueAmounts amounts) {
        compareDecimal(
                "quantity", BigDecimal.valueOf(journalQuantity, scale.quantityDecimals()), amounts.getQuantity(scale));
    }

    /** Rounds the venue's price as the gateway does when it books a fill. */
    void comparePrice(long journalPrice, Scale scale, VenueAmounts amounts) {
        int decimals = scale.priceDecimals();
        compareDecimal(
                "price",
                BigDecimal.valueOf(journalPrice, decimals),
                amounts.getPrice(scale).setScale(decimals, RoundingMode.HALF_UP));
    }

    private void compareDecimal(String fieldName, BigDecimal journalValue, BigDecimal venueValue) {
        if (journalValue.compareTo(venueValue) != 0) {
            addDifference(fieldName, VenueAmounts.formatDecimal(journalValue), VenueAmounts.formatDecimal(venueValue));
        }
    }

    void compareNumber(String fieldName, long journalValue, long venueValue) {
        if (journalValue != venueValue) {
            addDifference(fieldName, journalValue, venueValue);
        }
    }

    void compareValue(String fieldName, Object journalValue, Object venueValue) {
        if (!journalValue.equals(venueValue)) {
            addDifference(fieldName, journalValue, venueValue);
        }
    }

    int getCount() {
        return descriptions.size();
    }

    /** Returns the differences, or an empty string, and forgets them. */
    String takeDescription() {
        if (descriptions.isEmpty()) {
            return "";
        }
        String text = String.join("; ", descriptions);
        descriptions.clear();
        return text;
    }

    private void addDifference(String fieldName, Object journalValue, Object venueValue) {
        descriptions.add(fieldName + " is " + journalValue + " in the journal and " + venueValue + " at the venue");
    }
}
