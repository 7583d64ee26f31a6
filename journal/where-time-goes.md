# Where the time goes

## Short runs over FIX

60 strategy processes, a million working orders and the lean acceptors, all on one 32-vCPU AMD EPYC host. Each row is one run of 15 s.

| Requests/s | Build | Steal, ms/s | Engine's working time | p50 / p99 to the venue, ms | Refused |
|---|---|---|---|---|---|
| 200,000 | The warm-up misses the plain path | 209 | 80% | 1.4 / 23 | 0 |
| 200,000 | The warm-up takes it | 841 | 76% | 2.2 / 12 | 0 |
| 200,000 | Misses it, with the JVM's default trap limits | 9 | 68% | 1.4 / 41 | 12,038 |
| 200,000 | Takes it, with the default trap limits | 28 | 74% | 1.1 / 29 | 0 |
| 400,000 | Takes it | 182 | 99% | 22 / 489 | 1,107,415 |
| 400,000 | Misses it, with the default trap limits | 3 | 85% | 2.1 / 322 | 645,335 |

The guess was that the cold plain path explained why the engine needs over twice the microbenchmark's time. It explains little of that.

`PerMethodTrapLimit=0` costs more. With the default limits the engine keeps up with 400,000 requests/s once it has been compiled again, but its worst waits, of 0.3 to 1 s, are in the first seconds.
So the option stays until the warm-up takes every branch that real traffic takes.

The engine thread's profile at 400,000 requests/s:

| Work | Share |
|---|---|
| Reports | 31%, of which the plain path is 22 |
| New orders | 14% |
| Assigning slots | 12% |
| Copying messages for the venue threads | 9% |
| Prefetching | 8% |
