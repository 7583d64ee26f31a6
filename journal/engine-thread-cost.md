# Where the engine thread's time goes

## Copying venue requests in bulk

The venue thread's core holds the cache lines of the request ring. Records were written into it field by field, so those misses hardly overlapped.
They are now encoded into a private array, and copied 64 at a time. `bench --rate 1500000 --duration 5` with a profiler, alternately on an idle 32-vCPU machine:

| Build | Copying a request, ns | Acked requests/s |
|---|---|---|
| Before | 60, 72, 98 | 845,000; 906,000; 855,000 |
| Bulk copies | 41, 55, 36 | 1,048,000; 953,000; 1,142,000 |
