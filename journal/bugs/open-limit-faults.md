# Faults of the limits that remain open

Reviews of the journal and independent testing of the limits found them. Each was assessed by reading; no fix was built. [Open faults](../open-faults.md) names their tests.

| Fault | Cause | Why it remains |
|---|---|---|
| A sell fills above its band | A sell has no highest price. | No finite reservation covers it, and a fill cannot be refused. |
| A venue receives a backlog above the rate limit | The limit applies at admission. | A session sends in one order, so pacing one account would delay every other account's cancels. Counting an order until its answer would deny orders for over a second after a failover. |
| A sell is valued too high after an abandoned band rise | The orders are revalued before the band is stored. | Reverting needs the same column. Repeating the command ends the error. |
| The breaker halts a strategy that alternates between venues | A group sees only its own orders. | Taking a gap in the IDs for another group's order would disable the breaker for every strategy whose IDs are not consecutive. |
| A slow transfer denies an order | An order waits at most 200 ms. | Admitting it can exceed the limit, and any longer wait has the same end. |
| Retries across the upgrades from 0.1.0 and 0.2.0 | A released build has stored or compares the fingerprint. | Version 1 did not store the missing bits, and a primary of 0.2.0 gives the answer. Neither sends an order twice. |
