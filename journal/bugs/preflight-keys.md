# `preflight` passed while the file's key changes were not applied

**Found by.** Independent testing of keys and of the operator's tools.

**Symptom.** A key that the file omitted or revoked still worked.

**Cause.** It compared no keys.

**Fix.** A group's state lists its keys, and `preflight` fails for each key that `config apply` would add, rename or revoke.

**Test.** `Version4CommandRulesTest.keysThatDifferFromTheJournalAreListed` and `GroupOutageCommandsTest`.
