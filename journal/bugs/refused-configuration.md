# A refused `config apply` granted permissions

**Found by.** Independent testing of keys and bad input.

**Symptom.** The command printed `REFUSED` for a revoked key, and a strategy could trade another account.

**Cause.** It applied the topology before the state machine checked the keys.

**Fix.** The command runs the state machine's own checks of the keys, `KeyChange`, before its first change. If the keys still fail, as in an outage,
it says what was applied and exits with 3.

**Test.** `PartialCommandScenarioTest.keysThatWouldBeRefusedRefuseTheWholeConfiguration`.
