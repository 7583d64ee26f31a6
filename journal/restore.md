# A restored group knows that it has lost history

This is the design of versions 3 and 4. [Version 5](restore-contract.md) keeps its generations, keys and archives, and replaces how it finds the day and the lost orders.

## Problem

Four scripts showed wrong results after a restore by the documented procedure of [0.2.0](backup.md):

- The group showed `TRADING`, having reverted a kill, a limit cut and a strategy key's revocation.
- It reused event sequences, so an observer that resumed missed a fill.
- It needed tomorrow's date, which renewed the notional limit: 20,000 filled against 11,000.
- The archives ended before the backup's index, so every later audit failed. Where they extended past it, the audit exited with 0 and
  followed the lost history.

The `per-venue` layout had no restore at all.

## Options

Decided by reasoning; only the chosen options were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a generation is | The Unix time of `restore` in seconds, in the upper bits of every later epoch. Batches carry it without a format change, and venues fence every earlier primary. | A counter: two restores of one backup would get the same value. A value that the operator carries from host to host: one more step to get wrong. |
| How the group learns of the restore | The cold start epoch, which depends only on the backup, is in a later generation than the last one journaled. The primary then journals a `RestoreEntry`. | `restore` writes the entry into the new journal: one replica restored by mistake would win the election, and truncate a healthy group's journal. `restore` edits the snapshot: a replay would differ. |
| The halt | A flag of its own, which only `confirm-restore` clears. Strategies may log on once the venues have answered, and get `HALTED`. | A firm-wide halt: `resume --firm` for another reason would end it. |
| Working orders | Every session is reset, which cancels them. | Keeping them if the venue has no later request: two procedures instead of one. |
| The trading day | The first report of an order of [the next day](bugs/restore-opens-mistyped-date.md) opens that day, so its fills count against that day's limit and are in its events. | Opening it after the replay: the fills would be in the previous day's events and audit. |
| Used IDs | Each strategy's IDs up to the highest that a venue has received get `ID_CONFLICT`, unless the backup has their outcome. The venue is asked (venue protocol 3). | Only the IDs in its reports: they lack those of cancels and replaces, and the simulator finds the duplicate. A margin above them: no proof, and it refuses a strategy's next IDs. |
| Clients | A `JournalGeneration` frame before `Logon` and `LogonAccepted`. On a day that the lost history may have touched, a resume point without the generation is refused. | A field in `LogonAccepted`: the released Python client fails on a longer body. A jump in the sequence: a replay from 0 would have a gap. |
| Keys | The primary applies those of its `cluster.toml` once, before any logon. | Leaving it to the operator: a revoked key would read events until then. |
| Archives | The name has the generation, and a reader ends older files where a later generation begins. A backup holds the journal since the oldest segment. | Requiring empty archive directories: the copies off the host are mixed anyway. |
| A backup of 0.2.0, which has no journal | `restore` puts the state beside the archives, and an audit of a later day starts there. | Skipping the gap: the audit would exit with 0 and lack entries. |

Old copies of all three disks take the same path from version 3, as soon as a venue or another group proves the loss.

## Shared limits

The restored group is silent until its venues' fills are counted. It then discards its allocations and announces its generation, which
starts a new numbering of the messages in both directions. Each side repeats what it has: the home group its grants, a member its holdings
and any usage above them. So the healthy side's books do not change, and two restored sides start from their usage alone. A restored home
group grants nothing until the confirmation, because its limits may be outdated; the members trade within what they hold.
A restored member gives nothing back until then. At first it did as soon as its replay had ended, when it still lacks the statement's fills and its
lost working orders. A procedure run with OUCH venues showed the home group spending that allocation a second time.

A new division of the limit among all groups was rejected: it freezes the healthy ones, for as long as any group is down.

## Results

`RestoreRun` follows one seed in twelve. Run for every seed, 560 seeds passed in each layout. The five `restore-*` mutations are detected.

Wrong guesses:

- A generation could come from the epoch alone. But one replica that is restored later raises the epoch again, and the next reboot then
  looked like a restore. The primary now journals a cold start whenever the epoch enters a later generation.
- `reconcile` of a day that a report had opened exited with 0: it began to compare at the next entry, after the lost fills.

## Not covered

- Lost commands are listed by kind, not one by one: nothing that survives records them.
- An ID whose denial was lost, and that is above every ID at a venue, can be used again. Its client is refused first, and so is told.
- The repetition of balances is one entry, whose work grows with the allocation rows. It was not measured.
- A restored group that shares limits waits for every peer group and every venue.
- The restored day cannot be audited across the gap before a backup of 0.2.0. The command names the missing index.
