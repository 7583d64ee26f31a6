# Loading positions, and correcting a day

## Positions

In `per-venue`, every group got the firm-wide file: the home group booked it, and the members zeroed their parts. With the home group paused, a member
freed allocation that nobody else counted, so a position could reach twice its limit.

| Option | Assessment |
|---|---|
| Members transfer positions and allocation to the home group at each day roll | Not built: a message and two allocation rows for every position, daily. |
| The command reads the members' parts, and only the home group books the rest | Chosen. A member's opening part changes only with the day or a late execution, and the load names its day and day state. It needs every group, and a member's part can stay non-zero for a flat firm-wide position. |

The command also turns omitted positions into explicit zero rows, so no entry scans the position table. A retry therefore has other rows than the original,
and is not sent to a group that already has every value. A late execution of an earlier day now changes the opening quantity too; otherwise a file that
includes it counts it twice.

## Dates

Increasing dates were what kept IDs unique. A set of used dates does that now, so a date can go back. Three other places assumed the order: the validity of a
late execution, the audit replay's end of day, and allocation messages, where one queued under a mistyped date would have blocked its link for good.

## The previous day

The event store keeps the event trees of one more day, but not its ID index, so event files need twice the disk. A logon for that day uses the existing
messages. A day without trading does not displace it, since a correction rolls twice. The order commands find a repeated ID by replaying that day, which is slow
for a busy strategy; `--day` with the current day avoids it. IDs that contain the date were rejected: they would put a strategy's own IDs below its highest one.

## Correcting a current position

The runbooks corrected a position with `positions load --partial`, which on an open day adds the day's fills: an agreed 100 became 200.

| Option | Assessment |
|---|---|
| A journaled command that sets the net quantity | Needs version 3, and erases a fill that is booked while the command travels. In `per-venue` it would still have to read the members' parts. |
| The command reads the day's fills, and loads the opening quantity that gives the requested position | Chosen. It works under version 2, and a concurrent fill stays on top. |

A note in the output still left that load doubling the position. No check of the numbers can tell the two kinds of file apart, so a load over the
day's fills is refused unless `--opening` states what the file has.

`--dry-run` validates with a preview of position limits for the same rows, which has the same checks of symbols and capacity, so it needs no new command either.

## An execution of an earlier day

Its event had the order's ID, which an order of the current day can have too. An ID of 0 would lose the attribution, and a new event type or a longer frame is
fatal to released clients. Valid IDs are positive, so the event has the negated ID from version 3, for every client.

A restarted strategy does not know that order, so strategy protocol 3 adds its account, symbol and side. Three names in every event record would have
slowed the order path. Their IDs use the record's fingerprint word and a detail field of the event page, both of which an execution left empty. The live frame
is encoded before its connection is known, so this one event is always sent from the store.
