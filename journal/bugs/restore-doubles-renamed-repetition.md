# A restore doubled a fill that was repeated under a later ClOrdID

**Found by** the simulator's procedure runs, once the FIX venue repeated executions under their order's newer ClOrdID.

**How it showed.** After a restore, a position differed from the venue's by one fill, without an alarm.

**Cause.** The restored group knows no ID of a lost order. For such an order, a fill counted as a repetition only if it had the same ClOrdID as the first report.
The repetition had that of the order's cancel.

**Fix.** A fill with PossResend repeats the stored one that has its ExecID, date, side, symbol, strategy, quantity and price, whatever its ClOrdID is.
This is part of `Rule.EXECUTIONS_BY_ORDER`. An unflagged fill under another ClOrdID is still booked, because a venue may reuse an ExecID.

**Test.** `LostFixOrderTest.flaggedRepetitionUnderALostCancelsIdIsBookedOnce`.
