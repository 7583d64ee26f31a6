# Prefetching the rows of venue reports

## Problem

In a saturated cluster, booking the venues' answers took 30% of the engine thread. An answer follows its request by thousands of entries, so its
order has left the L2 cache, and the prefetcher did not read [report runs](report-runs.md). The synthetic journal hid this: it has about 20 unanswered
requests, and a busy cluster has thousands.

## Changes

| Commit | Change |
|---|---|
| d48a8336 | `EntryPrefetcher` decodes each run, and loads the answered requests, their orders, and what an order's end or fill modifies. |
| f876af40 | `copyRequest` checks each row's bounds once. |

`bench --rate 1500000` on an otherwise idle 32-vCPU machine, alternately, with the engine thread 99% busy. The two changes were not measured apart.

| Build | Acked requests/s |
|---|---|
| Before | 813,000; 781,000; 789,000 |
| Both changes | 1,080,000; 1,024,000; 845,000 |

[engine-thread-cost.md](engine-thread-cost.md) has the profile afterwards.
