# `limits history` omitted all but 1,024 changes of one file

**Found by.** Independent testing of the operator's tools.

**Symptom.** A file with 3,000 changes left 1,024 in a history that holds 4,096, and none of its second account's.

**Cause.** The history got the list that was truncated for the command's answer.

**Fix.** From version 4 the history gets up to its capacity, and only the answer is truncated. The command's last step then handles up to 4,096
changes instead of 1,024; that was not timed.

**Test.** `Version4CommandRulesTest.historyHasEveryChangeOfAFileThatItCanHold`.
