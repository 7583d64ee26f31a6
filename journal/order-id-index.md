# Finding a request's outcome by client order ID

## Problem

Every request needs an exact answer to "was this ID used today?", on the engine thread, within a budget of 5 µs. The answer
is nearly always no. A disk read takes 100 µs or more, and IDs may be random 63-bit numbers.

## Increasing IDs

The strategy's high-water mark never decreases, so it is a second key of the event tree: 8 B per page and no other index.

Indexing every ID that raises the mark this way fails for random IDs. Their first few maxima span almost the whole range,
so each later ID would decode an event page. The tree is therefore relied on only after 12 consecutive maxima, and it is
searched only within the range of such IDs. A strategy that sends an increasing series and later fills its gaps still pays
one page search per request, from disk if the page is old.

## Other IDs

Only the last option was built. The others' figures are calculations for 250 million IDs.

| Option | Assessment |
|---|---|
| A hash table in memory | 4 GB or more. |
| A mapped hash table on disk | Each insert dirties a random page: up to 800 MB/s of writeback. It is not append-only, so a snapshot must copy it. |
| Sorted runs with 10-bit Bloom filters | 1% false positives in each of 14 runs is 28,000 disk reads a second. |
| **Sorted runs with 32-bit blocked filters** | About 2 false positives in 100,000 probes: 50 searches a second. 1 GB of page cache. |

Entries are sorted by hash, not by ID. The memtable is then almost sorted already, a filter can be written as a stream, and
an interpolation search replaces a page index. Six runs of a tier merge into one, so an entry (12 B and 4 B of filter) is
written three times in 250 million requests.

A flipped filter bit would turn a retry into a second order, and the kernel may reload a mapped page at any time. So each
cache line carries a check word that every probe verifies.

## Measurements

`EventStoreBenchmark`, random IDs, on a shared machine; one run each.

| Requests so far | 50 M | 100 M | 150 M | 200 M | 250 M |
|---|---|---|---|---|---|
| Engine thread, ns per request | 1,438 | 1,816 | 2,124 | 1,968 | 2,066 |
| Anonymous memory, MiB | 232 | 234 | 236 | 238 | 239 |
| File-backed memory, MiB | 208 | 400 | 592 | 778 | 970 |

**Wrong guess: the processor overlaps the probes by itself.** Each run added about 250 ns, a whole cache and TLB miss. A
separate loop that loads one byte of each block first changed the time per request from 1,243, 1,522 and 1,761 ns to 884,
1,069 and 1,226 ns (at 6, 8 and 10 million requests). With two runs or fewer it gained nothing: 571 and 933 became 632 and
965 ns.

**Wrong guess: touching a mapping 64 KiB at a time paces its reads.** The disk's read-ahead was 8 MiB. A separate script
loaded a cold 32 MiB range in 64 KiB steps, three times each way, and recorded the bytes that the kernel read per step:

| Method | Largest read in one step |
|---|---|
| Page faults | 8,192 KiB |
| Buffered reads, ascending | 8,192 KiB |
| Buffered reads, descending | 64 KiB |

Filters are now loaded with descending reads. The 250-million run predates this change, and its effect on journal latency
has not been measured.

## Prefetching for a whole batch

In a cluster at 200,000 requests/s with random IDs and a million working orders, on a loaded machine, the engine thread took
2 µs per entry and fell behind. A quarter of that was the lookup, mostly its cache misses, and 6% was reading the order of
each venue report. The engine now passes a batch's IDs to the store first. The measured version also loaded the
bucket of each new order and the orders of reports, which [the engine's prefetcher](engine-table-layout.md) now covers.

| Engine thread's CPU time to replay 3.7 million entries, alternating, load average near 20 | Runs |
|---|---|
| Before | 5.48, 5.11, 5.69 s |
| With the three prefetches, which were not measured separately | 5.10, 5.01, 4.12 s |

Batches of about seven entries leave few misses to overlap. A backlog makes them longer.

## One filter before the runs

Over 44 million entries with random IDs, loading the runs' filter blocks took 18% of the engine thread and the lookups another 15%.
The mapped files have 4 KiB pages, so each probe is a TLB miss too.

A 32 MiB Bloom filter on the heap now holds every ID added since the store was opened. A new ID that it rules out needs no memtable
search, no run and no atomic operation. By calculation it passes 1.4% of new IDs at 25 million IDs, and nearly all at 250 million,
where lookups cost one more miss than before. It is not saved: runs restored from a snapshot, and runs merged from them, are always probed.

| `EngineStageBenchmark`, a million working orders, simultaneous runs on shared cores | ns per entry | Last tenth |
|---|---|---|
| Without the filter | 968, 1,082, 1,022 | 779, 1,070, 1,067 |
| With it, and a memtable slot's next cache line prefetched | 669, 802, 739 | 680, 783, 819 |
