# A reboot of a moved replica's old process excluded its replacement

**Found by.** A review of a simulator seed.

**Symptom.** Without `move-replica`, the old process took a new generation while the replacement was paused. The replacement then stopped until it was rebuilt.

**Cause.** A recovering process with an old generation always counted as a disk that had been rolled back.

**Fix.** If a later generation has voted at another address, and no `move-replica` decides between the two, the old process excludes itself.

**Rejected.** Accepting a replica only at its first address: every change of a host name would need `move-replica`.

**Cost.** None beyond [the voter addresses](second-quorum.md).

**Test.** `ReplacementTest.rebootOfTheOldProcessDoesNotExcludeTheReplacement`.
