# During a change of rate shares, each group could apply its larger share

**Found by.** A review of the journal. It was not reproduced on a cluster.

**Symptom.** From weights of 3 and 1 to 1 and 3, two groups could together admit one and a half times the limit in one second.

**Cause.** The rising share applied while the other group's window still held the orders of its old share.

**Fix.** `limits set` reads the shares, sends its command to the groups whose share does not rise, waits for one second, and then sends it to the others.
They get nothing if one of the first has failed, if a group cannot be read, or if a later command has undone the cut that a retry repeats.

**Failed attempt.** The first fix lowered the falling shares with commands of their own. A retry could then undo a later change, so `--command-id` skipped that
step, and a group that was down did not stop the rise. The second allowed a rise that left room for an unread group under the others' old limit. Independent testing showed that
this group may have missed an earlier cut, and that the answer to a retry does not prove the share.

**Cost.** That second, and a query of each group. No rate can be raised while one of its groups is down. A group that is left out also misses the command's other limits until it is repeated.

**Test.** `LimitShareScenarioTest`.
