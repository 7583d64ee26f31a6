# `positions set` counted an unreported execution of the open day twice

**Found by.** A review of the [fix for late executions](late-execution-after-load.md).

**Symptom.** A venue filled a buy of 10, and the operator set the position to 10 while the report was delayed. The position became 20, without an alarm.

**Cause.** The client converts the number to an opening quantity, so a group could not tell `positions set` from a load of opening positions, which excludes the open day.

**Fix.** From version 4, its rows have their own type, and a `per-venue` member gets a row that changes nothing. Each group marks the position and its open orders. These executions are then
reserved like any other in doubt, with an alarm:

- The fills of the marked orders, and the position's busts, corrections and fills of finished orders. After the roll, the day counts as loaded.
- Those that were booked between the client's query and the command. The row has the filled quantity that the client read.
- Those that a restore recovers after an operator's load or `positions set`. A load that precedes the end of the replay may be of any lost day.

`positions load` needs no more: its file excludes the open day, and a closed day was already covered.

**Rejected, on reading.** Refusing the command while the position has working orders misses a bust that the operator has learned of before its report, and prevents a correction while a venue is down.
Omitting an execution that equals the change would show a wrong position for an unrelated change of the size of a working order.

**Failed attempt.** At first these executions could fill the table of positions in doubt, whose overflow halts an account. Independent testing set 18,000 positions with resting orders, and their ordinary
fills halted every account. They now use at most half of the table, and further ones only raise an alarm.

**Cost.** A working order's fill raises the alarm and stays reserved until `clear-breaks`, even if it came long after the command. A command whose positions have working orders visits every open order of the group once.
Each execution tests two flags in rows that it reads anyway.

**What remains.** The position that is shown adds the execution until the operator corrects it. Executions between the query and the command count by their sum.
A `positions set` from before the activation marks nothing, because its entry equals that of an opening load; `AssumedLoadTest` has that expected failure.

**Test.** `SetPositionTest`, and `PositionLoadScenarioTest` for the client in each layout.
