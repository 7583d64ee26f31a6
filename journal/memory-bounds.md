# Keeping a gateway inside its heap

## Capacities

Capacities are journaled and may be as high as 16 million, but the heap is local and fixed. An accepted capacity could
therefore end every replica with an out-of-memory error at the same entry, and again at each restart.

| Option | Assessment |
|---|---|
| The state machine refuses | It cannot: its results must not depend on the local heap. |
| Refuse anything above the start-up configuration | Simple, but a restart would be needed to add a few strategies. |
| **Estimate the peak from the row sizes; check at start and on the primary's admin thread** | Chosen. A standby with a smaller heap can only raise an alarm. |

The estimate is the full tables, half as much again for one that must grow, the largest table once more, and 288 MiB for
the rest. With the defaults, 719 MiB were live after the start.

## State images

An image takes 96 bytes per order. It was held in two buffers that grew by doubling, one of which never shrank, and each of
a strategy's 16 connections could hold its own. By calculation, one image of 2 million orders needed more than the 560 MiB
that the tables leave. Both buffers are now lists of blocks, and a strategy has one image in memory at a time.

Streaming an image over many duty cycles would also remove the engine's pause, but it needs a copy-on-write view per logon.
It was not built. On a loaded machine, two simultaneous images that covered 954,000 orders, and then a kill of all of them,
caused no failover, and left each gateway with 1,584 to 1,612 MiB of anonymous memory.

**A failure.** The first blocks were Agrona `ExpandableRingBuffer`s at their maximum capacity. The unit test passed, but
under overload `append` threw `IndexOutOfBoundsException` for a record at the end of a nearly full ring and stopped a
primary. The blocks no longer wrap around.

## Collections

The tables keep the heap above G1's default marking threshold of 45%, so every array of 512 KiB or more started a
collection: six pauses of 20 to 41 ms in one restart on a loaded machine. With the threshold at 80% there were none. A
snapshot installation replaces the event store's 145 MiB; the next collection went from 930 to 728 MiB, its usual level.

## Not changed

- The event store's capture pauses the engine for about 0.5 ms per snapshot. That is 0.01% of the time, so it cannot move
  the p99.
- There is no background scan for damage. Segments are read by the archiver soon after they are sealed, event pages are
  verified at every read and while they are sent to a peer, and a scan would compete with the journal for the disk.

## The ten-times runs

Both had 360 million requests in 1,800 s, on 24 cores of a shared machine, and no takeover.

| Commit | Anonymous MiB, first to last tenth | Longest wait | Violations |
|---|---|---|---|
| aa7c661 | 1,650 to 1,686 | About 6 s, once; otherwise 179 ms | 1,053,290, all `WAIT` |
| 7d646b5 | 1,600 to 1,666 | 106 ms | 0 |

The stall began 199 s into the first run, while the host withheld 4.4 to 6.7 cores. The venues' ledgers and the generator's spool shared the
gateways' disk. Its cause is not proven, and the second run does not cancel it. Gateways have logged slow journal writes since.
