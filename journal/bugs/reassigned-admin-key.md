# An omitted admin key stayed valid under a new name

**Found by.** Independent testing of keys and bad input.

**Symptom.** The file replaced alice with bob under one ID. Her key still changed limits, and was journaled as his.

**Cause.** A key's secret depends on its role, ID and generation, and the change compared only the first two.

**Fix.** Another name needs a generation that was never in use, which revokes the earlier ones. `config apply` checks that, and from version 4 the
state machine. A mere rename therefore needs a new key.

**Test.** `Version4CommandRulesTest.adminKeyChangesItsNameOnlyWithAnUnusedGeneration`.
