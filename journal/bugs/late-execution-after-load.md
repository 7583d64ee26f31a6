# A late execution that a loaded position included was counted twice

**Found by.** A review of the runbooks.

**Symptom.** A buy of 10 filled, the next day's file said 6, and the venue then reported a bust of 4. The position became 2.

**Cause.** A file does not say which executions it includes, and every execution was added to the position.

**Fix.** From version 4, a group records the change that the latest load has made to each position. When the late executions of the days that the file
covers sum to exactly that change, they explain it, and the change is reverted. `PREVIOUS_DAY_EXECUTION` says so. A load that changes nothing includes no
unreported execution, so a late one is added as before. If the account has moved since the load, the former group transfers the reversal together with the execution,
which the first version omitted, as independent testing showed.

**What remains.** No rule can be exact. A file of 6 and a bust of 4 are the same inputs if the file has the bust, which makes the position 6, and if it has a
sale of 4 outside the gateway, which makes it 2. The rule selects the first, and is wrong in the second, which was right before. It does not find a bust
beside another change, or one that reaches a `per-venue` member, whose home group has booked the load. A group records 16,384 changes.

**Rejected, on reading.** Absorbing every execution up to the size of the change skips busts at a firm whose files always differ. Refusing a load while a
session is down leaves the other venues trading on old positions. The execution's time does not show whether the file's author knew of it.

**Test.** `LateExecutionTest`.
