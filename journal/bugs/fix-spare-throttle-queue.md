# Admission measured the main session while its spare sent

**Found by:** independent testing of the FIX session layer.

**Symptom:** Acked orders waited over 1 s without `VENUE_THROTTLE`, and cancels that waited for the main session denied orders for an idle spare.

**Cause:** The throttle and capacity checks read the routed session.

**Fix:** They read the spare while new orders move to it.

**Cost:** One branch for each order. Needs version 4.

**Test:** `SessionAvailabilityTest.ordersOfTheSpareAreThrottledByItsOwnQueue`.
