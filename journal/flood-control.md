# Keeping a flood out of the journal

## Problem

Each strategy could have 4,096 unanswered requests. When one flooded at 500,000/s beside 200,000/s from the others, the engine stage
saturated, and every other request waited behind those 4,096 and their venue reports. The others' p50 / p99 were 18.7 / 27.0 ms.

A low fixed limit is no answer. At a round trip of 3 ms between machines, a strategy needs 600 in flight for 200,000/s.

## Choice

`InFlightLimit` lowers the limit by an eighth after each millisecond in which the engine stage never caught up and answers took over 4 ms, down to 128, and otherwise raises
it by a quarter. The engine's backlog is a necessary condition, so a slow disk or network alone does not lower the limit.
The first run gave the others 0.85 / 3.2 ms, on a shared machine where a run without a flood had about the same p99.

## Wrong guess: equal shares after a takeover

After a takeover, a strategy that logged on late waited behind the whole backlog of the earlier ones. The first version therefore
restarted at a limit of 32, which was also its minimum. It made the longest wait after a freeze worse: 136 and 142 ms against 110.

A timeline of venue arrivals showed why. While the engine is saturated, equal limits are equal shares, and the busiest strategy's
share is below its rate. Its wait grew for 60 ms after the others had begun to catch up. The limit now starts at 32 but only grows
for the first 200 ms. The next run waited 85 ms, with a failure timeout 15 ms shorter and a faster engine; the three were not
measured apart.
