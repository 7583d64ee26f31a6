# A FIX restore recovers no fill from before the venue's last sequence reset

**Found by.** A review of FIX restores. **It is open.**

**Cause.** The reset has discarded those messages at the venue, and the journal that had them is lost.

**Why no complete fix is possible.** An order that ended before the reset has no later report, and its ClOrdID is unknown, so no session message can ask for it.
A query of all trades is optional in FIX, and specific to the venue.

**Rejected, by reading.** Booking the difference to CumQty for an order that continues after the reset. A restore has no record of a lost order's booked quantity once it has
ended, so a late or resent fill would book the earlier ones twice. It would also leave the ended orders missing.

**What helps.** A backup after each close, and the comparison of the positions before `confirm-restore`.

**Test.** `LostFixOrderTest.fillBeforeTheVenuesLastResetIsRecovered`, which is expected to fail.
