# A power loss after `keys issue` lost a private key

**Found by:** independent testing of durability.

**Symptom:** A server had its new certificate and its old key, so it did not start, and the rebooted group could not recover.

**Cause:** The directory was not synced after the rename. Neither were new directories, the exports of `audit` and `export-ledger`, or
generated limits and symbols files.

**Fix:** `DurableFiles` syncs each of them. Backups and restores already did.

**Cost:** Two syncs for each file.

**Test:** `DurableFilesTest`, which records the syncs with the flight recorder.
