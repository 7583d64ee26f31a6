package com.rakestone.audit.reconcile;

import org.jspecify.annotations.Nullable;

/** An order that a FIX venue's record names. */
final class VenueOrder {
    /** In the order of precedence, because a record can repeat an earlier message after a later one. */
    enum State {
        NOT_REPORTED,
        WORKING,
        /** The venue has denied that the order works without reporting its end, or has reported that just now. */
        UNCERTAIN,
        ENDED
    }

    /** 0 if the record omits it. */
    int sessionId;

    /** The OrderID of its latest acceptance, or empty. */
    String venueOrderId = "";

    /** How many orders the venue opened under this ClOrdID, before the comparison began. */
    int acceptanceCount;

    /** Those of its first acceptance. */
    @Nullable
    VenueTerms terms;

    State state = State.NOT_REPORTED;

    /** Venues differ in whether a replace's OrderQty includes a busted quantity. */
    boolean hasBust;

    /** An acceptance that repeats the previous {@code venueOrderId} counts once. */
    void addAcceptance(int sessionId, String venueOrderId, VenueTerms terms) {
        if (acceptanceCount == 0) {
            this.terms = terms;
        } else if (this.venueOrderId.equals(venueOrderId)) {
            return;
        }
        this.sessionId = sessionId;
        this.venueOrderId = venueOrderId;
        acceptanceCount++;
    }

    void raiseState(State reportedState) {
        if (reportedState.compareTo(state) > 0) {
            state = reportedState;
        }
    }
}
