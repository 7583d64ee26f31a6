# Faults of the limits that remain open

Reviews of the journal and independent testing of the limits found them. The table is from reading, and the [attempts](#attempts) were built and run. [Open faults](../open-faults.md) names their tests.

| Fault | Cause | Why it remains |
|---|---|---|
| A sell fills above its band | A sell has no highest price. | No finite reservation covers it, and a fill cannot be refused. |
| A venue receives a backlog above the rate limit | The limit applies at admission. | Only a venue's answer bounds an arrival, so an exact rule keeps each order in the window until a second after its answer. Denying by that window refuses orders within the limit until a second after the recovery, which breaks the one-second limit. Holding them back does not, but a session sends in journal order, so it would delay every later cancel and kill, of any account, by the length of the outage. A fix needs a queue for each account before the requests are numbered, and is not built. |
| A sell is valued too high after an abandoned band rise | With over 8,192 open orders, they are revalued in steps before the retry stores the band. | Reverting needs each order's earlier value, and a rule for when no retry will come. The command's outcome was `UNKNOWN`, and repeating it ends the error. |
| The breaker halts a strategy that alternates between venues | A group sees only its own orders. | It gets the same messages from a strategy that alternates as from one that loops with IDs 1, 3, 5, which it must halt. Only the client can tell them apart, so a fix needs a field in the protocol and in both clients. |
| A slow transfer denies an order | An order waits at most 200 ms. | Admitting it can exceed the limit, and any longer wait has the same end. |
| A broken link between two primaries denies orders | Allocation messages travel only from primary to primary, and that link is no part of a replica's reachability. | A relay needs a new kind of connection. A handover needs the standbys to probe the other groups, and a rule that keeps both groups from moving at once. Neither is built. |
| Retries across the upgrades from 0.1.0 and 0.2.0 | A released build has stored or compares the fingerprint. | Version 1 did not store the missing bits. The `ID_CONFLICT` is a defect of 0.2.0: in one run, three replicas of that release gave it for their own denial. Journaling the side as 0.2.0 decodes it would cover only the denials of a newer primary, and by reading would move the conflict to a primary of 0.3.0. Neither sends an order twice. |

## Attempts

None of these is in the code.

| Fault | Attempt | Result |
|---|---|---|
| An abandoned band rise | Revalue every order in the command's own entry, so that nothing precedes the rise. | With 200,000 working sells, each of eight rises took 37 to 43 ms of the engine thread's CPU time, on a loaded host. A price feed would cause that stall at every update, and the default capacity is ten times as large. The positions' revaluation would have to join that step. |
| A correction without `--correct-date` | Refuse a later date if the closed day has fills and is not past in UTC, unless an option says which it is. | Three tests of `DayRollScenarioTest` failed. An evening job's roll has the same commands and times as the correction, so the refusal stops the documented routine. |
| The breaker halts a strategy that alternates | In a group with shared accounts, count only orders with consecutive IDs. | Its test passed. A loop with the IDs 1, 3, 5 had all 50 identical orders acked under a limit of 1. |
| An isolated member denies reducing orders | Admit an order that reduces the member's own part of its only overdrawn position, which cannot raise the open notional beyond what the home group has counted. | Its test passed. `SharedLimitPropertyTest.memberCountsItsOwnBustsInTheOpenNotional` failed at seed 9: with the other groups' orders, such an order was not reducing, and was acked at 3,060 under a limit of 3,000. |
| A slow transfer | Wait 800 ms. | 100 `per-venue` seeds passed, but the simulator applies no wait limit to its random faults. It only moves the denial, and a takeover adds to the wait: [400 ms](../allocations.md#the-wait-limit) already exceeded the second in a real cluster. |
