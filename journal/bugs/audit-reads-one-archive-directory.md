# With equal data directory paths, audits read only the last replica's archives

Found by independent testing of the operator's tools.

**Symptom.** Replica 2 was down while the others archived to a shared volume. `reconcile` on replica 0's host exited with 2: "lacks index 1".

**Cause.** `DataOptions` kept one archive directory for each data directory path.

**Fix.** The one local copy is read with every replica's archives, which hold only committed entries. It still counts as one replica.

**Cost.** None measured.

**Test.** `DataOptionsTest`.
