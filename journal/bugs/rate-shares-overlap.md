# During a change of rate shares, each group could apply its larger share

**Found by.** A review of the journal. It was not reproduced on a cluster.

**Symptom.** From weights of 3 and 1 to 1 and 3, two groups could together admit one and a half times the limit in one second.

**Cause.** The rising share applied while the other group's window still held the orders of its old share.

**Fix.** `limits set` reads the shares, sends its command to the groups whose share does not rise, waits for one second, and then sends it to the others.
They get nothing if one of the first has failed, or if a group that cannot be read may hold a share that they would take.

**Failed attempt.** The first fix lowered the falling shares with commands of their own. A retry could then undo a later change, so `--command-id` skipped that
step, and a group that was down did not stop the rise.

**Cost.** That second, and a query of each group. A group that is left out also misses the command's other limits until it is repeated.

**Test.** `LimitShareScenarioTest`.
