# A crash of a QuickFIX venue stopped the session

**Found by:** independent testing of the FIX session layer.

**Symptom:** After a SIGKILL of QuickFIX C++ under load, the session had `VENUE_STATE_LOST` and no logon. The remedy discarded fills.

**Cause:** QuickFIX stores a request's number after the application has answered, so it can request an answered number again. Any such request was a numbering break.
Two siblings were found by reading. A resend omitted a slot that a report confirmed meanwhile, for which the venue would wait. And if the crash also lost the answer, the resent order executed twice.

**Fix:** While the venue's own numbers continue, it gets gap fills, and the unanswered orders are canceled, never resent. More than one forgotten number is an ordinary break, which keeps
the logon. A request for 1 or 2 still means a reset. After a refused connection, the order in the first requested slot is canceled instead of resent.

**Failed attempts:** Canceling that first order after every lost connection failed `FixScenarioTest.delayedLogonOfADeposedPrimaryOnlyDelaysTheOrder`: a connection reset must not cost an order.

**Cost:** A venue's restart can cancel orders that it never received. A restart behind a proxy needs [other evidence](fix-resend-after-hidden-crash.md). Needs version 4.

**Test:** `SequenceRecoveryTest.requestForTheLastConfirmedSlotGetsGapFillsAndNoOrder`, `requestedSlotThatAReportConfirmsMeanwhileIsStillFilled` and `orderThatACrashedVenueMayHaveExecutedIsNotResent`.
