# The boundary between the state machine and FIX

## Problem

The FIX session layer is [in the state machine](fix-sessions.md), so that every primary gives a message the same number. In release 0.4.0 its classes and tables shared packages with the order and risk code,
which tested "is this session sequenced?" wherever the protocols differ. A second replicated protocol would have added a third case to each test.

## Options

| Option | Result |
|---|---|
| Move the session layer into the adapter | Not built, for the reasons in [its own entry](fix-sessions.md) |
| One interface, `SessionLayer`, whose defaults describe a venue that fences by epoch | Chosen. `engine/fix` owns its tables, and `ArchitectureTest` checks the dependencies. |

The interface has over twenty methods. They are the questions that the order code really asked. Most concern restores, detached orders and resyncs, and few the usual path.

## Folding the rules first

The live engine had 150 `Rule` constants, each a behaviour that some version had introduced. Once [the frozen engine](engine-freeze.md) replayed the old entries, all were always true.
A script replaced them and simplified the expressions on the syntax tree, which was safer than 150 edits by hand. It still made one mistake, by matching a method by its name alone.
Reading the diff found that. The oracle then passed on the golden journals and on 357 fresh ones.

## Not done

The order's row has no columns yet for further order types, price scales or session pools. Each will need a conversion step.
