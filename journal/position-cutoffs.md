# The cutoff of a position

## Problem

A loaded file did not say which executions it included. Version 4 therefore [reserved every late execution](bugs/late-execution-after-load.md) in both
directions until `clear-breaks`, and guessed the number to show from the change that the load had made. That took two tables, six columns and a flag in every order,
and left five known issues: a wrong number, an overflow beyond 8,192 positions, and three kinds of needless reservation. Two of the simulator's open failures were such reservations.
It also missed a case: a bust that was booked *before* the load and after the file's making was erased, without an alarm.

## Options

| The load states | Assessment |
|---|---|
| The last trading day that it includes | A bust belongs to its order's day, and happens on another. That is the ambiguous case itself. |
| The IDs of its executions | Exact, but no back office exports that with its positions. |
| A journal index | It says what the gateway had booked, which the file's author does not know. It is the meaning of a load without `--as-of`. |
| A time, compared with each execution's TransactTime | Chosen. A back office cuts its file by the venues' times too, so no clock of a gateway decides a position. |

The rule gives the same position for every order of reports, loads and rolls. `PositionCutoffTest` shuffles them.

**No clock can drop an ordinary fill.** A cutoff covers only the days that had closed at the load, and never an order that is working. For that reason `positions set` has no cutoff:
its time would be that of the command, and a venue that states whole seconds would lose the fills of that second. It is an adjustment, and is refused while its position has a working
quantity, which is when a report can be on its way. `executions import` has replaced its use for missing executions.

## The executions after the cutoff

A load must keep those that are already booked. A day can have hundreds of millions of fills, so the engine lists only busts, corrections and fills of closed days, in a ring of 4,096.
Every other execution, and each evicted one, raises the earliest cutoff that a load may state. An earlier cutoff is refused, so nothing is ever estimated. A fill costs one comparison and
one write in the group's row.

| Who adds them | Assessment |
|---|---|
| Each group, in the load's entry | A `per-venue` member's part would then change in its own entry, which [the first design of loads](position-load.md) showed to exceed a limit. |
| The client, from a query of every group | Chosen. Only the holder's quantity changes. A group refuses the load if it has booked a late execution since that query. |

An execution of a moved account reaches its former group. Carrying its time to the holder needed a second transfer message, and the holder lacks the cutoffs from before the move.
Instead every group gets the cutoff, and the group whose session reports an execution decides it. That is why such a load needs every group.

One row holds the cutoff of a complete load. A column in the position's row did not fit its cache line, and a flat position has no row, so partial loads use a keyed table.

## What remains

An execution without a time that arrives after the load counts as later, with an alarm. Reserving it would bring the deleted mechanism back for venues that omit TransactTime, and for the simulated protocol.
Before a load, it only forbids an earlier cutoff. An import refuses such a row, because the operator can supply the time.

The conversion turns the quantities in doubt into unreconciled exposure, which `clear-breaks` releases.
