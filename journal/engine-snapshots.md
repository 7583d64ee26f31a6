# Engine snapshots by copy-on-write

## Problem

A snapshot is the state at one index, while entries keep arriving. Encoding one million orders in one go takes about
80 ms (790 reads of 64 KiB at about 100 µs each), and the disk accepts the bytes more slowly than that.

## Options

| Option | Why not, or result |
|---|---|
| Stop and copy the arrays | Copies over 100 MiB on the order path. Not built. |
| Copy-on-write chunks | Cancels hit random rows, so nearly every chunk is copied early on, and every access pays an indirection. Not built. |
| Copy-on-write rows | Chosen. A row is encoded when the scan reaches it or just before its first change, and one bit per row records that. The encoded row is the copy, so the extra memory is the unread part of the snapshot. |

Measured with one million orders on a shared machine (load average near 20), three processes with three snapshots each:

| | First snapshot of a process | Later ones |
|---|---|---|
| Entry time meanwhile (396 to 492 ns before) | 910 to 1,399 ns | 534 to 809 ns |
| One 64 KiB read: mean, worst | 127 to 180 µs, 8.9 ms | 86 to 103 µs, 3.7 ms |

The snapshot has 49 MiB: zero rows are omitted and words lose their leading zero bytes. It loads in 300 to 489 ms. The
first one is probably slower because the JIT compiler had removed the copy-on-write branch as never taken and must
recompile; entries also stay 14 to 18% slower afterwards. That cause was not confirmed.

## What makes it equal to a replay

- **All state is rows**, including halts, staged command rows and the limit history. No feature has snapshot code that
  could miss a field.
- **The lowest free row is allocated**, from a bitmap. A free list's order would have to be saved, and its length follows
  the day's peak instead of the open orders.
- **The digest is a weighted sum of the words**, updated at each write (small tables compute it on demand).
  It depends only on content, so a
  load recomputes it and compares it with the stored one. A hash of the emitted events is one of the words.

Each block has a CRC32C, verified before it is parsed. 478,807 fuzzed snapshots with repaired checksums raised nothing
but `IOException`. Neither check is cryptographic, and references between rows are not validated at load.
