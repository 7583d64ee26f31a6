# One definition of an order's optional terms

## The problem

Time in force appeared in about 41 files, because each layer named each field: the clients, four journal entries, the order table, the fingerprint,
state images, the venue request, the audit export and the checker. Six more terms were needed. The first three words of an order
(quantity, price and attributes) were already copied opaquely, but had no spare byte.

## Options

Only the last was built. The others were rejected from their layouts, without a measurement.

| Option | Result |
|---|---|
| One new entry type with every field | The four released types must stay readable, so it would be a fifth. A plain order would grow from 40 bytes to over 100. |
| More columns in the order table | A row is exactly one cache line, and full. |
| The high bits of the side and the time in force | Enough for flags, but not for tags. |
| A 64-byte composite that follows the existing message or entry, only if the order has one | Chosen. A plain order keeps its bytes in every format. |

`OrderInstructions` has 15 spare bytes, which must be zero, so that a later client's field is denied and not ignored. The engine keeps it in a table beside the orders.
In the request stream it lies in the second half of the array, so that plain requests stay dense.

The released fields were not moved into the composite: their layout is frozen in four entry types, and renaming their accessors would have changed no byte.

## Older builds

A gateway of 0.2.0 ignores bytes after a message, so it would have sent a post-only order as a plain one. Bit 7 of the time in force therefore announces the
instructions. Under version 2 that code is undefined, and every build denies the order, with no version check in either client. The same bit is the order table's flag.

Each combination was run once with the processes of 0.2.0:

| Old part | Result |
|---|---|
| Gateways | Post-only and `SELL_SHORT` were denied with `INVALID_ORDER`. After the upgrade and activation, a retry repeated the denial. |
| Simulated venue | Post-only and `FOK` were acked, withheld and canceled as `UNSENT`. A plain order traded. |
| Java and Python clients | A tagged short sale appeared in their state images as a plain `SELL`. |

## Files for each term

| Change | Source | Tests and benchmarks | Documents | Remark |
|---|---|---|---|---|
| The composite, with three tags | 70 | 22 | 12 | Includes the heap size |
| Post-only | 10 | 4 | 6 | None in the gateway, engine or audit. It also added the first flag and a reason. |
| `FOK` | 18 | 4 | 6 | 6 in the venue, 3 in the checker; it also replaced four lists of constants. |
| `SELL_SHORT` | 11 | 4 | 3 | Two change only a comment. |

The target was 10 files. A field of the composite meets it in source files, but not with tests and documents; a further tag would take 5 source files.
A new side or time in force misses it, because the venue, the checker and older clients each need behaviour for it. As flags of the composite they would have been
cheaper, but users expect them as values, as in FIX.

## Cost

Commit 84b2c0d0 alternated with itself plus these changes, on an otherwise idle machine with 32 cores. All orders were plain; the cost of one with
instructions was not measured. Each new median is inside the old range, and the runs cannot resolve a change below about 10%.

| Figure | Before | After |
|---|---|---|
| `EngineBenchmark.applyBatch`, `oldOrderPercent=10`, ns for each entry | 268, 266, 282 | 242, 297, 279 |
| The same on a shared machine at a load average of about 80 | 344, 283, 297, 308, 295, 255 | 269, 328, 271, 285, 242, 289 |
| `bench --rate 200000 --duration 6`, median to the venue, µs | 593, 477, 575 | 796, 496, 502 |
| Its 99th percentile, µs | 2,707, 929, 1,214 | 4,224, 1,034, 1,191 |

In the first pair of runs the virtual CPUs waited for the host for 22 and 11 s, against under 4 s in the others.

The table takes 122 MiB at the default 2,000,000 orders, whether or not any has instructions, so the default heap rose from 1,312 to 1,440 MiB. A capacity
of its own would have avoided that, and denied orders at a firm that tags every one.

## What went wrong

- `order show` serialized the image's record as JSON, and failed on the new component.
- With tags, a flood no longer fitted the simulator's backlog of 256-byte blocks, which its overload schedule assumes. A quiet strategy was then denied
  (seed 49 of `per-account`). The flooding strategy now sends no instructions. In production too, a tagged order takes 180 bytes of the backlog instead of 116.
- The changed workload reached a removed session whose venue had moved (seed 84 of `shared`). The simulated operator waited for it, instead of running `clear-breaks` as its alarm asks.

## Terms in acks

A drop copy sees no requests, so its acks and cancels named no order, and it could not tell which account they belong to.

| Option | Verdict |
|---|---|
| The order in every event | Not built. Each report would store about 13 more bytes. |
| Reading the request from the journal | Not built. The entry can be archived, and a request that waited has another index than its ack. |
| Storing the terms only once a drop copy has logged on | Not built. The first drop copy of a day would lack the morning's orders. |
| **The ack's three unused words** | A new order's ack stores its quantity, price and order key; that of a cancel or replace, the distance to the order's first ID. The observer's client derives the rest, as a cache does. |

By calculation, that adds 8 bytes per request to the event files, and 12 with random IDs. Only observer keys receive the terms, so released clients read the same acks.
The latency at 200,000 requests/s did not change measurably: see `plain` in [risk-desk.md](risk-desk.md#latency). A denial's words hold its amounts, so it has no terms.

The first version failed `FullBacklogScenarioTest`, in which a slow disk and pages of 256 bytes make the event files the bottleneck. An event with details
reserved its worst case of 121 bytes, so half of each page stayed empty. An ack now reserves only its own length. That burst still ends at 1,116 ms instead of 868.

Journal time omits an outage of the whole group, so one offset would misdate the events before it. The engine keeps the offsets of its last 64 epochs.
