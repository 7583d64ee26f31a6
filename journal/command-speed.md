# Commands at 50 million requests

## Problem

A question about one order replayed or scanned the whole day. The aim is 2 s at 50 million requests, and exports whose time follows their output.
The order path must not get slower, and a replica must not write more bytes.

## One order's risk figures

`order explain` prints each limit's usage before and after an outcome. Only the engine's state at that entry has them. Only the last option was built; the others' figures are estimates.

| Option | Assessment |
|---|---|
| Store the usages in each ack | About 12 more bytes for each request, on every replica |
| Derive them from the event store | A second implementation of the risk rules, in the tool that audits the first |
| Keep every snapshot, and replay from the nearest | 100 MB or more for each 2 million entries, and still a load and a replay of seconds for each interval that the order touches |
| **An index of the trail, written by the audit command** | One replay, off the order path and off the replicas' disks. Later answers need no engine. |

The index stores the trail's records, with the usages of each new order and replace. A file has 262,144 records, sorted by strategy, account and symbol, in blocks of 128. A hash table
lists the blocks of each order ID, strategy, account and symbol. In journal order, a strategy with 0.35% of the requests would be in a third of those blocks.

An index is the cached result of one replay: one group and one `--day`. So the rules for reopened dates, restores and uncommitted entries exist only in `Replay`.
Where the index lacks a figure, the command replays, and so gives the same answer as without it.

## One order's events

`order show` replayed the strategy's day three times through the client. The ID index has an order's ack, but not its cancel. Indexing that too would add 16 bytes for each cancel.
So the gateway scans the strategy's pages from the ack on, and sends only the matches. It cannot stop at the order's end, because a bust can follow at any time.

## Measurements

Both data sets are from `cluster start --venue-protocol fix --fix-acceptor lean` and `load`, with 60 strategies. The busiest sends 21% of the requests. "Before" is e7a22159.
Each time is one run of the whole command, in seconds, and includes the JVM's start.

**10.5 million requests** (11.6 million entries), on three CPUs that the idle cluster and builds shared, with a load average of 12 to 30 on 32 CPUs:

| Command | Before | After |
|---|---|---|
| `order show`, busiest strategy | 12.4 | 1.5, 1.3 with the search; 1.4, 1.0, 0.8 once it decoded only matches and fetched the image meanwhile |
| `order explain` | 36.4 | From the index: 1.4, 1.2. With an update of the index: 1.9, with no working order. |
| `audit export --strategy`, 350,000 rows | 35.3 | From the index: 2.9 |
| `audit export --account`, 335,000 rows; `--symbol`, 30,000 rows | No such filter | From the index: 2.7; 1.6 |
| `audit index`, from the first entry | | 93, for 975 MB |
| `drop-copy`, 228,000 lines, alternating | 8.3, 8.0, 9.2 | 3.6, 3.8, 3.3 |
| `events`, 228,000 lines, alternating | 2.1, 2.2, 2.0 | 1.8, 1.9, 1.6 |
| `orders list`, 178,000 orders, alternating | 10.4, 8.9, 9.3 | 6.1, 6.5, 6.1 |
| `exposure --positions`, 51,000 rows; `limits show` | 3.4; 2.3 | 3.9; 2.8, before later pages omitted their probe |
| `status`; `exposure`; `symbols show`; `preflight` | 0.6; 0.8; 1.0; 2.7 | Not changed |
| `journal verify`; `snapshot verify` | 7.3; 13.1 | Not changed |

The outputs of `order show`, `events` and `drop-copy` were equal byte for byte. So were those of `order explain` and the export, up to the entries that the journal had gained meanwhile.

**50.4 million requests** (54.9 million entries, 920,000 working orders), on 32 AMD EPYC vCPUs, while the index was built and two replays ran:

| Command | Before | After the search, but before its two later changes |
|---|---|---|
| `order show`, busiest strategy, a scan of its whole day | 45.7 | **8.3** from the disk; then **2.5, 2.8, 2.4, 3.1** from the page cache |
| `order show`, the strategy with 1% of the requests | | 1.7, 1.1 |
| `orders list --account`, 10,400 orders | 1.8 | 1.8, 1.5 |
| `drop-copy`, 1.1 million lines | 38.7 | 14.6, 10.7 |
| `audit index` | | 49.2 million entries in about 300, when the run's time ended |

So **an answer from the index has not been timed at 50 million requests**. It reads a few hash buckets for each file, of which there are about 540 instead of 112. At 10 million, that search was 16% of the main thread's time,
and reading the configuration and finding the journals' ends was half.

**One client over FIX**, on seven CPUs with its whole cluster, at a load average of 47: `python/examples/benchmark.py` at an offered 80,000 requests/s reached 45,500, 48,200 and 43,400, and with its cache 27,900, 24,000 and 26,300.
One Java client of `load` at an offered 200,000 and 400,000 requests/s had 39% and 27% of them acked; the gateways shed most others. So that run does not show the Java client's limit.

## What stands in the way

- Without an index, `order explain` and `audit export` replay as before. The first answer of a day therefore takes as long as the index's build, unless a timer keeps the index current.
- The build's main thread spent 40% on the usages, a third of that in one stream that is now a loop. The gain was not measured.
- `order show` reads every page of its strategy after the ack. A filter of the older order IDs in each page would avoid that, for an estimated byte for each request.
- `drop-copy` filters in the client, because an event's order comes from the earlier acks.
- `symbols apply` of a million symbols stays at 24.5 s on those three CPUs. The command waits 17 s for the group's paced staging, and parses for 4 s.
  **Wrong guess:** its JVM's first compiler tier is the limit. With the optimizing compiler it took 23.9 s.
