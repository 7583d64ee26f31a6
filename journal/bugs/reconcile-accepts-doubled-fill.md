# `reconcile` accepts a fill that was booked under two ClOrdIDs

Found by independent testing of the FIX connector.

**Symptom.** A venue repeated a fill under its order's newer ClOrdID. The gateway booked it twice, and `reconcile` exited with 0.

**Cause.** `FixLogReader` identified a repetition by its ClOrdID, as the engine did.

**Fix.** It identifies the order by its first ClOrdID, through OrigClOrdID, or by its OrderID. As in the engine, an unflagged fill that advances CumQty is new.

**Cost.** Memory for the ID of each cancel and replace in the log.

**Test.** `FixLogReconciliationTest.fillRepeatedUnderNewerClOrdIdIsOneExecution`.
