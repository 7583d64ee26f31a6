# Colliding order IDs made other strategies wait 3 s

**Found by:** independent testing of replication and storage.

**Symptom:** A cancel-all of 80,000 orders whose IDs shared a bucket took over 12 s.

**Cause:** The tables' hash was one known multiplication, and each deletion walked the whole chain.

**Fix:** Each gateway process seeds the hash, which mixes the seed in two multiplications. The indexes are derived, so no result changes.

**Rejected:** A random multiplier alone: some of them cluster regularly spaced IDs.

**Cost:** One more multiplication for each lookup; not measured.

**Test:** `HashSeedTest`, which counts the links of the longest chain.
