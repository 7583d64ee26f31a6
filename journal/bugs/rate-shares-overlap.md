# During a change of rate shares, each group could apply its larger share

**Found by.** A review of the journal. It was not reproduced on a cluster.

**Symptom.** From weights of 3 and 1 to 1 and 3, two groups could together admit one and a half times the limit in one second.

**Cause.** The rising share applied while the other group's window still held the orders of its old share.

**Fix.** If `limits set` lowers one group's share of a rate and raises another's, it first applies the falling shares, and waits for one second.

**Cost.** That second, a query of each group, and a further row in `limits history`. A command with `--command-id` omits the step.

**Test.** `PartialCommandScenarioTest.fallingRateShareIsAppliedBeforeARisingOne` covers the first step, not the wait.
