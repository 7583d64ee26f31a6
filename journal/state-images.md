# Streaming state images

## The problem

A logon's entry wrote all positions of its strategy's accounts, on every replica, and the primary held the whole image in its heap.
Sixty strategies that share 180,000 positions need 650 MB. One image per strategy was allowed at a time, so an observer that sent
heartbeats without reading kept its strategy from logging on.

## Options

| Option | Assessment |
|---|---|
| A few permits for the whole gateway | Bounds the heap, but a slow reader then delays every strategy. Not built. |
| One shared copy of each account's positions | Each logon needs them at another journal index. Not built. |
| **The connection requests the image part by part** | Chosen. Only the primary does the work, between entries. |

A part has about 512 frames. An order or position that is about to change is sent early, outside flow control, so the backlogs
have a limit of their own. A command that changes positions in bulk would send everything early. It aborts the unfinished images instead, with
`NOT_PRIMARY`, after which a client of any version logs on again.

## Results

These are single runs on a shared, busy machine, with the default heap of 1,312 MiB.

- Sixty Java clients had their images of 180,000 positions after 3.8 s, including the start of their JVM, with no takeover.
- Twelve observers stalled in images of a million orders while their strategy canceled all of them. No replica stopped or took over.
- The longest step of an image of a million orders was 1.2 and 1.3 ms in two runs of `CommandBenchmark`. It had been 15 to 20 ms.
