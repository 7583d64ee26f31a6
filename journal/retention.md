# Retention: when and how segments are archived

Archives are the audit trail, and their I/O competes with the journal's.

## When

Archiving a segment when it is sealed would spread the work most evenly, but a sealed segment can still be truncated.
A segment is archived once both snapshots cover it, so an archive holds only committed entries and never changes. The
archiver reads at 1.5 times the journal's current write rate, and at least 16 MiB/s.

## From memory

A block trace at 200,000 requests/s, with three replicas on one disk, showed what reading the segments back cost. Each column is 4 s.

| Operation | Before: count, share of the disk's time | After |
|---|---|---|
| Segment reads of 256 KiB | 1,099, 8.6% | None |
| Archive writes of 256 KiB | 407, 3.6% | 481, 4.5% |
| Zeroing, in the first seconds of a run | 441, 3.2% | None |

Over half of the bytes read were padding. `StreamingArchiver` now compresses each batch as it is written, into a file with a temporary
name. Retention renames that file if it holds exactly the segment's committed range, and otherwise reads the segment as before. So the
rule above still decides what becomes an archive. The zeroing was a mistake: it started although twelve spare segments were ready.

## The length of background writes

Three synced C writers ran beside 42 MB/s of direct appends. Commit latency in µs, as medians of nine alternating 1 s runs:

| Append | None | 16 KiB | 32 KiB | 64 KiB | 128 KiB | 256 KiB | 1 MiB |
|---|---|---|---|---|---|---|---|
| p50 | 319 | 390 | 378 | 340 | 334 | 344 | 330 |
| p99 | 585 | 742 | 753 | 933 | 908 | 1,047 | 1,936 |

Short writes cost p50 and gain p99. Archives and event pages are therefore written about every 2 ms, which is about 32 KiB at the peak
rate and grows to 256 KiB under more load.

## Compression

64 MiB of synthetic batches (40-byte entries of small integers) in 64 KiB blocks; three alternating runs on a shared
machine. Real entries will have another ratio.

| Compressor | Ratio | MB/s | Garbage per byte |
|---|---|---|---|
| lz4-java, pure Java | 2.36 | 135, 226, 239 | 0.25 bytes |
| lz4-java, native (chosen where it loads) | 2.67 | 712, 718, 673 | none |

The first choice was pure Java, to avoid a native library. Its garbage would cause collections in a process whose order
path allocates nothing. Readers still use the bounds-checked Java decompressor, because their input may be damaged.

## Discarding archives

With three replicas writing 140 MB/s each to one shared disk, the archiver did not keep up: after 8 s, about 21 of
25 million entries were still in segments (15 to 16 million with a thread per agent). New segments then have to be
zeroed instead of recycled, which doubles the bytes written. With `archivesDiscarded`, about 3.5 million remained. The
switch is off by default because it loses the audit trail; use it for long benchmarks at such rates.
