# A fill that is repeated under the order's newer ClOrdID is booked twice

Found by independent testing of the FIX connector.

**Symptom.** An order fills 40 and is replaced. The venue repeats the fill with PossResend, its ExecID and the new ClOrdID. The position became 80, with no alarm.

**Cause.** `SequencedExecutions` compared the ClOrdID that each message named, not the order behind it.

**Fix.** With `Rule.EXECUTIONS_BY_ORDER`, a row of `RecentExecutionTable` has its order. If a venue reuses an ExecID for another order, the second row's key includes that order,
so a bust takes the terms of its own order's fill. Keying every row by order was rejected: a bust could then no longer be matched once its order was unknown.

**Cost.** 8 bytes for each recent execution. **Test.** `ExecutionByOrderTest.repetitionUnderNewerIdIsIgnored` and `executionIdThatTwoOrdersShareKeepsTheTermsOfEach`.
