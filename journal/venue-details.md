# A FIX venue's IDs, time and text in events

## Problem

The journal and the audit trail had a report's OrderID, ExecID, TransactTime and Text. A strategy had none of them, because an event has a fixed
length between the gateway's stages and on the wire, and only integers in the event store.

## Options

Only the last was built. The others were rejected from their layouts, without a measurement.

| Option | Result |
|---|---|
| Read the journal entry when the event is sent | The entry can be archived long before the day's events are released. |
| A further event with its own sequence | Released clients treat an unknown event type, and a gap, as fatal. |
| A wider event record | Every event of a simulated venue would take 416 bytes between the stages instead of 72. |
| A frame of its own before the event | Each client would keep state between two frames, and discard it at a failover. |
| Store the values, and read each live report back, as for named acks | Each read copies and decodes a page. That would be the normal path of every FIX strategy. |
| One encoding of 11 to 339 bytes, copied with the event | Chosen. It precedes the event in the output queue and in the page, and follows it in the frame. |

A client of protocol 1 or 2 gets such an event from the store, without the values. So it pays for the page read, and no code shortens a frame.

The limits are the journal's: 64 characters for an ID, and 200 for the text. The event hash covers the values, so replicas that disagree get different digests.

The page version stays 2. The marker is the escape for large type codes, followed by the unused code 0, so other events decode with the same branches.
Only FIX sessions write it, and they need version 3 active, after which 0.2.0 refuses the snapshot.

An event gets the values by the audit trail's rule: it has the type of the report being booked. An `ACCEPTED` that a first fill implies therefore has the
fill's ExecID. Without the values, it would not tell the strategy the venue's OrderID.

## A replay's size

A replay read as many events as the send space held at 114 bytes each. Raising that constant to 453 would have cut every read to a quarter, also for
simulated venues. The count is unchanged, and the read now ends at the first event that exceeds the space.

## Cost

By calculation, a FIX report stores 13 bytes more, plus its three texts, and takes one more record in the output queue for each 56 bytes.
The throughput of FIX sessions was not compared.

An event of a simulated venue keeps its bytes, and gains one comparison each in the engine, the store, the notifier and the strategy stage. The builds alternated on a
shared machine, at a load average of 16 to 45 on 32 cores, so the runs cannot resolve a change below about 20%.

| Benchmark | Before | After |
|---|---|---|
| `EngineBenchmark.applyBatch`, ns for each entry, first four pairs | 292, 278, 334, 365 | 355, 318, 422, 298 |
| Ten more pairs, because those looked slower | 245 to 378, mean 315 | 257 to 369, mean 312 |
| `EventStoreBenchmark.applyRequest`, ns | 127, 140, 128, 141 | 147, 133, 141, 134 |

The simulator's pages have 256 bytes, which hold its venues' texts but not the longest ones. `EventAgentTest` and `EventStreamTest` cover those.
