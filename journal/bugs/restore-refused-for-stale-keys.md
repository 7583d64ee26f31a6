# `confirm-restore` was refused for stale keys that the primary was about to replace

**Found by.** One run of a restore on a loaded machine. The two causes are from reading; which one that run met is unknown.

**Cause.** The command could precede the primary's own `ApplyKeys`. And a primary that was elected again between two polls of its admin thread lost that command, and never repeated it.

**Fix.** The refusal is temporary, so the client repeats the command. The primary submits its keys again after an unknown outcome.

**Cost.** If the file's keys are refused, `confirm-restore` reports that after its timeout, with an unknown outcome.

**Test.** `LostHistoryTest.confirmationBeforeTheKeysAreJournaledIsRepeated` and `GroupBootstrapTest.keysAfterARestoreAreSubmittedAgainIfTheSameReplicaIsReelected`.
