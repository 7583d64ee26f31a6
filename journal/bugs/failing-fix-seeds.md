# Seven of 10,000 FIX seeds fail

**Open.** No fix was attempted.

**Found by:** 5,000 fresh simulator seeds each of `shared` and `per-account` with FIX venues, at commit 1b0e91f0.

| Seeds | Check | What the traces show |
|---|---|---|
| `shared` 301421 | `NOTIONAL_MISMATCH` | The lost history has a date correction and a roll. After the restore, the day's filled notional is 28,498.52 instead of 4,898.53. |
| `shared` 302179; `per-account` 306945 and 306979 | `NO_PROGRESS` | The session of a detached order that it "could not cancel" raises `REPORTS_UNAVAILABLE`, and the simulator's operator does not resync. Seed 306979 fails at 143e6e72 too. |
| `shared` 304277 and 304433 | `NO_PROGRESS` | The strategy of a bulk cancel is still catching up. In the first, it receives about 1,000 of its 18,000 events each simulated second, without a stall. The simulator's small buffers may be the limit, which was not confirmed. |
| `per-account` 305497 | `EXPOSURE_MISMATCH` | After a load and a set, an execution of 92 is put in doubt, for which the checker's bound is 0. |

Seed 305497 was not run at 143e6e72, and the other five pass there. That neither shows nor excludes a regression, because a changed message changes a seed's whole run.

**Reproduction:** the first seed of each row, and seed 53117 of `per-account` (the wait of `LostReplaceTest`), fail at commit df62cb3f, which is release 0.4.0:
`bin/rakestone simulate --seed N --venue-protocol fix --layout LAYOUT`. They pass in later builds because their runs have changed. That fixed none of the faults.

**Tests:** `OpenSeedsTest` keeps those seeds as ordinary runs. They no longer reach the faults.
