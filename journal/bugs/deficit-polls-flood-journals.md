# Reduce-only accounts flooded every journal in `per-venue`

**Found by:** independent testing of limits and allocations.

**Symptom:** With 180,000 reduce-only positions and no client, the journal grew by 82,000 to 102,000 entries a second.

**Cause:** Every position was a lasting deficit, and each recalled from every member once a second.

**Fix:** With version 4, a home group polls about 256 deficits a second, each in its own phase. An order's demand still starts a recall at
once.

**Cost:** With many deficits, the end of one that no order touches is noticed later: after up to 17 minutes with 180,000.

**Test:** `SharedMemoryBoundsTest.lastingDeficitsArePolledAtABoundedRate`.
