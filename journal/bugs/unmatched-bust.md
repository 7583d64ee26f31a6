# A bust that matches no fill is booked silently

Found by independent testing of the FIX connector.

**Symptom.** A bust preceded its fill. The position became -40, and the fill was discarded as a repetition.

**Cause.** Any bust without a recent fill was taken for one of an evicted fill, and booked from its own fields.

**Fix.** If the order's executions are all known, the bust is a venue break and changes nothing. It is remembered, so a fill with that ExecID is booked and busted in one entry.
Three tests of the daily reset busted fills that had never happened; they now fill the order first.

**Cost.** None measured. **Test.** `ExecutionByOrderTest.bustBeforeItsFillIsBreakAndTakesEffectWithTheFill`.
