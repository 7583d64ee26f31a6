# A partitioned or rebuilding replica gave the group's state to a revoked key

**Found by.** A review of key revocation.

**Cause.** Such a replica cannot know of the revocation, and its status had the halts, alarms and account names.

**Fix.** On the admin port, only a primary or a caught-up replica includes them. No command showed them from another replica. Its role and indexes stay visible, since `force-join`
needs them, and the HTTP port shows them without a key.

**Cost.** None found.

**Test.** `AdminKeyTest.replicaThatMayLackARevocationWithholdsTheGroupsState`.
