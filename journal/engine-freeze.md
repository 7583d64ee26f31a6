# Freezing the engine of version 4

## Problem

The engine had 150 `Rule` constants, in 90 files. The lines were few, but every change had to reproduce the digests of four
versions, which depend on tables and row numbers. So no table could be split, merged or removed, and the order path could not be
rebuilt. Data of all four releases must still open in the middle of a day, also after a crash of every replica.

## Options

| Option | Result |
|---|---|
| Add a version 5 with more rules | The old tables and their code stay for good, beside the new ones. |
| Convert the data with an offline tool | A killed replica does not know its commit index, so the tool cannot tell which entries to apply. The audit also needs the old rules for old days. |
| Bundle the old binary, and let it serve until the activation | Permits a rolling upgrade, but needs two gateways in one process, with their adapters. |
| Keep a copy of the old engine that only replays, and convert at a journaled entry | Chosen. It costs 35,000 frozen lines, and one upgrade with the cluster stopped. |

Every primary already journaled `VersionEntry(MIN_ACTIVE)` before any input, so raising that constant to 5 makes the activation the
first input after the upgrade. A primary serves only once the live engine has the state. Without that condition it would read an
empty engine at its takeover, and take a group that was once restored for a newly restored one.

## What the copy shares

The plan was to share `engine.api` and the protocol module, "which only grow". They do not: order terms, request records and result
records all change with the new order path, and each of them decides stored values or digests. So the copy depends on Agrona alone,
and has its own journal schema and protocol classes. A checksum pins it.

The price is a bridge, `engine/upgrade`, which converts results for the audit and for `status`. Records are converted by component
name, through reflection, so a new component costs one line. Events pass as their nine words.

A script removed the classes and methods that nothing reaches from the copy's entry point: prefetchers, images, risk notices, the
outbound FIX queue, command encoders and heap estimates. We expected to remove the venue queue too, but `reconcile` compares it
with the venue's ledger.

## The conversion

The first design wrote a snapshot and loaded it. The conversion now reads the frozen tables' arrays directly, by table and column
name. A step can then read any old table in any order, which a stream does not permit, and no third copy of the state exists.

A value that no step consumes and no live column can store is an error. That error would come after the activation has committed,
on a user's data, so `StateConversionTest` also compares the two layouts: it fails for a column that *could* lose a value, even if
no golden file has one.

Each new group also starts with the frozen engine, for its first entry, because nothing says in advance that the second is the
activation. So every simulator seed converts an empty state. A replica that starts from a snapshot of format 10 never loads the copy.

## Heap and time

One process with the default capacities, G1, three CPUs of a busy machine. The default heap leaves the engine 1,340 MiB. The large
state has 1,745,000 orders, each with a replace and in the self-trade books, and 800,000 unanswered requests.

| | 1,000,000 orders | The large state |
|---|---|---|
| Both engines with their own memory | 1,009 MiB | 1,405 MiB: **out of memory** |
| The live tables lend their unused rows until the conversion | 240 MiB | 635 MiB |
| After the conversion | 807 MiB | 807 MiB |
| Loading the old snapshot, three runs | 0.53 to 0.60 s | 1.3 to 1.4 s |
| The conversion, three runs | 0.58 to 0.63 s | 1.3 to 1.5 s |

The first version, which simply kept both, passed with a million orders, on real processes too. Only a state near the capacities
showed the fault. Now each live table returns to its preallocation when its rows arrive, and the old table is freed after its copy
unless a step reads it. Both states then converted in a heap of 1,000 MiB.

A cluster of 0.4.0 that was killed under load with 976,000 open orders traded 11.6 s after `cluster start`, on idle time of a busy
machine; that was one run, before the change above. The primary changed four times meanwhile, because a replica hands over when its engine thread stalls. We left that: the
cluster is stopped anyway, and spreading the conversion over entries would need both engines at once.

## Golden files and the oracle

The generators of `tools/golden` reached 633 distinct columns, entry types, event reasons, alarms and slot types. 357 journals of the
release's own simulator, with detaches, restores and FIX order states, raised that to 809. The 13 of them that are kept were mostly chosen greedily, by new
features per byte. All 357 pass the oracle.

The oracle compares with the lines that the release recorded, not with the frozen engine's output, so it also covers the venue
requests that the copy no longer produces. Fresh seeds also come from the release's simulator, because this build's journals get
entries that version 4 does not know.

Two first failures were faults of the test. Results print an unmodifiable map, whose order differs between processes. And a
transcript that starts in the middle listed old allocation messages again when their group became a peer again.

## What the upgrade check found

A replica that its peers refused for its version logged nothing at all; only `status` had the cause, inside a long detail, with the
advice to wait. It now logs the refusal once, and `status` names the mixed releases.

Restores change too: the activation now precedes the `RestoreEntry`, so a backup of any release is restored under today's rules,
with the records that its version kept.
