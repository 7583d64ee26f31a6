# After a change of a scale, the previous day was read in the new one

**Found by:** an independent script against real processes.

**Symptom:** An observer saw the previous day's order of 100 as 0.1. That day's true statement was refused. Its missing fill was reported as booked, changed nothing, and caused a venue break.

**Cause:** A stored ack has no scale, because its symbol implies it. The event stream and the import took the symbol's current one.

| Option | Assessment |
|---|---|
| Store the scale in each ack | Its header has the venue there, so every plain order would need more bytes |
| Refuse a change while the previous day has an order | The symbol would need a day without trading |
| Keep the former scale beside the day of the change | Chosen. A change needs a day without an order, and the history has only one earlier day, so one former scale suffices. |

An import rejects a new row of that day, because its order's events would have two scales. `positions set` corrects the position.

**Test:** `SymbolScaleTest.previousDayKeepsItsScaleForReadersAndImports`.
