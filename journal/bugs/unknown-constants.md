# Commands of release 0.2.0 failed on newer enum constants

**Found by.** Independent testing of upgrades.

**Symptom.** `kill` failed after one `REDUCE_ONLY` denial, and an applied `limits apply` reported `REFUSED`.

**Cause.** Replies to an older client omitted new keys, but not new denial reasons, limit types or alarm kinds.

**Fix.** `version-N-values.txt` lists what each released protocol knows. Other denial counts and limit changes are omitted, and another alarm is sent
as `MALFORMED_ENTRY` with its detail.

**Test.** `VersionedJsonTest.version2IsSentOnlyTheConstantsThatItKnows`.
