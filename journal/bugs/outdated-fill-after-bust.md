# An overtaken report after a bust is a false contradiction

**Found by:** `BustOrderingTest`, which delivers an order's reports in every order.

**Symptom:** A fill's report arrives after those of a bust and of a later fill. Its LeavesQty is above the reservation, so the session gets a venue break and the order is canceled. No exposure is released.

**Cause:** A report counts as outdated only if its CumQty is below the order's fills net of busts.

**Not fixed, and not attempted in code:** A venue that has restored the busted quantity can send the same CumQty and LeavesQty as its current state, and ignoring that would leave it unreserved.
A status request could tell them apart.

**Test:** `CrossedBustTest.fillThatABustAndAFillHaveOvertakenIsNoContradiction` is expected to fail.
