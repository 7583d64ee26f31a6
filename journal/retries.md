# Answering retries without the state machine

## Problem

Version 1 journaled every retry, and the state machine looked its ID up. An old ID costs about three disk reads. The primary
prefetched the pages, one lookup at a time on the history thread; standbys and replays read them on the engine thread. The same
history thread wrote the index, so its backlog could stop the engine too.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Prefetch on standbys and in replays too | Three replicas make every read, and each restart makes it again. An evicted page still blocks the engine. |
| Journal the found outcome with each retry | No repeated lookup, but a retry costs an entry, a commit and engine time on three replicas. |
| Journal "unused up to sequence N", with a table of recent outcomes in the engine | The engine decides, but pays a hash insert and an eviction per request, and snapshots the table. |
| **The strategy stage deduplicates, and journals only unused IDs** | The entry itself is the lookup's result. The engine only emits events. |

## Why the strategy stage can decide

One stage owns a strategy's connections, and the state machine ignores a request whose logon has ended, even one that waits for
an allocation. When a logon is accepted, every earlier request therefore has its outcome in the history or never gets one. That
covers earlier connections, earlier primaries and earlier days. `PendingIds` covers the logon's own requests. A deposed primary
finds only committed outcomes, and what it journals is never committed.

An ID leaves `PendingIds` when its outcome reaches the stage, because the engine has stored it by then. If event storage moves to
another thread, the release must wait for that thread.

The engine still refuses the ID of a live order or replace, which would be a duplicate key in its tables.

## Order

A filter match is no proof of a retry: about 2 in 100,000 new IDs match each run's filter. If later requests overtook it, an
order could overtake the cancel that frees its exposure, and be denied. So requests wait for the earlier lookups of their own logon,
which run concurrently. A duplicate of an unanswered request is certainly not new, so it waits outside that order.

## Threads

The strategy stage may share its thread with the engine, so it probes only the heap: a mapped filter can page-fault. A single
pool would queue a new random ID behind other strategies' disk reads, so filters and cached pages have a thread of their own.

The engine's prefetch no longer touches mapped filters. It also no longer stops when two memtables wait for their flush, which
happened whenever a snapshot closely followed a full memtable.

## Names

The fingerprint held 31 bits of each name's hash, and `SYM12443` collides with `SYM56112`. Name IDs would be exact, but a denied
order must still match after its symbol is added. Version 2 uses 64-bit hashes. For known names the engine has them in its name
table; an order with an unknown name is journaled with both names. A fingerprint in every entry would have cost 8 bytes per request.

## Cost to the audit trail

A retry or a conflict has no entry, so the trail has only counts, per logon and 100 ms. A crash loses the last counts. Journaling
each conflict would keep its fields, but would let a flood of conflicts reach the standbys again.
