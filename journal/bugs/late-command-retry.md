# A retry after 4,096 further commands was applied again

**Found by.** A review of the manual.

**Symptom.** A late `resume --command-id` ended a later kill.

**Cause.** A group forgot a command's ID together with its result.

**Fix.** From version 4, it keeps the IDs of the 524,288 commands before those 4,096, and refuses them. An execution's transfer is answered as a retry
instead, so that `config apply` can end it.

**Rejected, on reading.** A Bloom filter never forgets, but in the end refuses new commands, including kills. IDs that contain a time would exclude the
operator's own IDs and those of released commands.

**Cost.** Up to 4 MiB, which each new change scans. The memory is still finite: at one change per second it covers six days.

**Test.** `Version4LimitRulesTest.lateRetryOfAResumeDoesNotEndALaterKill` and `lateRetryOfATransferIsBookedOnce`.

**Beyond that bound.** Only the command line knows whether an ID is new or a retry. With `--command-id`, it first asks each group for the ID, and sends nothing to one that lacks it and has forgotten any. A generated ID is never refused.
A flag in the request would need no round trip, but would change the journal's entry and four versions of the JSON. A `halt` or `kill` skips the query, which waits for every group. Earlier releases' commands make no check.
`AdminClientTest.retryIsNotSentToAGroupThatMayHaveForgottenIt` has the cases.
