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
