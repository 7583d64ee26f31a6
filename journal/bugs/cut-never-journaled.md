# A limit cut became `CONFIRMED` in a group that never journaled it

**Found by.** Independent testing of the risk rules.

**Symptom.** A cut during a group's outage printed `PENDING`. After the restart `limits show` printed `CONFIRMED`, `preflight` passed, and orders over
the limit were acked.

**Cause.** Both states described only unconfirmed allocation messages. Nothing compared the groups.

**Fix.** A command that a group has not answered prints `INCOMPLETE`. `GroupComparison` compares limits, valuations and holders for `limits show`,
`exposure`, `preflight` and `confirm-restore`. It ignores reference prices, which a feed changes in one group after another. The cost is that these
commands read every group's limits and symbols. `status` does not compare them, because it reads no tables.

**Test.** `PartialCommandScenarioTest.changeThatOneGroupLacksIsADifferenceUntilItIsRepeated`.
