package com.rakestone.audit.reconcile;

/**
 * An order that a FIX venue's record names.
 *
 * @param sessionId 0 if the record omits it
 * @param venueOrderId the OrderID of its latest acceptance, or empty
 * @param acceptanceCount how many orders the venue opened under this ClOrdID, before the comparison began
 */
record VenueOrder(int sessionId, String venueOrderId, int acceptanceCount) {
    static final VenueOrder WITHOUT_ACCEPTANCE = new VenueOrder(0, "", 0);
}
