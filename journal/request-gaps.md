# Gaps in a session's request numbers

## Problem

`RequestTable` found the next or previous unanswered request by testing each number. With one old request unanswered, every later
answer scanned back over all numbers since, which is quadratic. It was found by reading the code; ordered answers leave no such gap.

## Options

| Option | Result |
|---|---|
| Skip absent pages of 16 numbers | Not built: still quadratic. |
| A sorted map of pages | Not built: it allocates on the order path. |
| Links in the pages' rows | Not built: new columns change the digest, so they need a rule and a migration. |
| Links in derived arrays | Chosen. Adding or deleting a page writes two or three integers, once in 16 requests. That cost was not measured. |

A cursor can point into a deleted page, which has no links. The search then runs forward through the keys and backward through the
pages in turns, and costs the smaller distance. `RequestTableTest` compares the table with a sorted set, with gaps of 2^50.
