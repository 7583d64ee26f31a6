package com.rakestone.audit.reconcile;

import com.rakestone.protocol.Prices;
import java.util.ArrayList;
import java.util.List;

/** Collects the fields in which the journal and a venue differ. */
final class Differences {
    private final List<String> descriptions = new ArrayList<>();

    void compareAmounts(long journalQuantity, long journalPrice, long venueQuantity, long venuePrice) {
        compareNumber("quantity", journalQuantity, venueQuantity);
        if (journalPrice != venuePrice) {
            addDifference("price", Prices.format(journalPrice), Prices.format(venuePrice));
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
