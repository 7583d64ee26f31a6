# Busts after a session's removal

A venue reports a bust only to the session of the fill. After `config apply` removed that session, the position stayed wrong and nothing said so.

| Option | Assessment |
|---|---|
| Refuse to remove a session that has traded | Blocks every change of venue for a day, and a session cannot exist without routes. |
| Raise an alarm at each removal | A warning without a correction, and almost always false. |
| Keep the session logged on, without routes | Chosen. Reports, failovers and breaks use the existing code. |

A retired session is absent from the topology, gets no `VenueEndOfDay`, and takes no part in the cold-start check. Otherwise a venue that was switched off would
block the next close, or every strategy after a restart. If it is down, its alarm stays until `clear-breaks`, which also ends the session.

The simulator's first 300 seeds failed once: the checker reset the report sequences of only the configured sessions after a ledger loss. Random seeds have
no busts, so `TopologyRemovalTest` and `TopologyRemovalScenarioTest` cover the bust itself.

At first the session expired after the next trading day, so a later bust was silent. The expiry is gone: only `clear-breaks` ends the session, after
its alarm. A bust after that, or after the whole group has been stopped, has no connection to arrive on, and appears only in `reconcile`.

Seed 575 of `shared` at commit a90b6923 ended with a break that no command could end. A ledger loss had reset a retired session's report sequence to 0.
The next `config apply` took it for a session without reports, and removed it with its alarm still active. A retired session now stays retired.

About 1 seed in 2,000 ended with a retired session down, because its venue's address had changed. Copying the address from another session of that venue
fails in `per-venue`, where the group may have none. So `config apply` sends the address and key generation with the topology.
