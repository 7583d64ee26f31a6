# `status` and the metrics did not show a limit change that one group lacked

**Found by.** Independent testing of limits and allocations.

**Symptom.** After a `limits set` that missed a group, `status` printed `TRADING` while that group applied the old limit.

**Cause.** Only the commands that query every row compared the groups.

**Fix.** Each replica's status has a hash of the limits of the firm, of each strategy, and of the accounts of each set of groups. `status` reports a
difference as a critical problem. The metrics have keyed pseudonyms of the hashes, and `RakestoneLimitsDiffer` compares them.

**Cost.** The first status after a change visits every override. A status that is read between two groups' parts of a command shows the difference.

**Test.** `PartialCommandScenarioTest.statusShowsAChangeThatOneGroupLacks`, and `deploy/prometheus/alerts_test.yml`.
