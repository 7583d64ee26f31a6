# Splitting the flat packages, and sharing the harnesses' code

## Packages

Four packages had 31 to 43 files. A split costs encapsulation, so each candidate was rated by the package-private members that the
compiled classes use across the new boundary.

| Package | Candidate | Members to expose | Result |
|---|---|---|---|
| `cli.admin`, 41 files | Replica commands; configuration commands | 5, and 4 inherited ones | Split into `cli.replica` and `cli.configuration` |
| `gateway.monitoring`, 31 | Samples and their metrics | 8 | Split into `gateway.metrics` |
| | The page's views, and all metrics | 18 | Rejected: the packages would form cycles |
| `eventstore`, 42 | The ID index | 57 | Rejected: the index and the event tree share pages, files and reclamation |
| `storage.journal`, 43 | Archives; offline readers; prefetching | 29; 20; 26 | Rejected: each needs the segment reader, and two need the ring |

The package-private classes of at most 22 lines, outside the engine, the checker, the clients and the strategy stage, are six. Each has a job, such
as a process's entry point or a padded counter, so none was merged.

## Fault harnesses

The guess was that `check-upgrade`, `multi-host` and `promise-check` repeat one cluster driver. They do not: the first runs two builds and fails on
any unexpected exit code, the second owns its processes on separate hosts, and the third retries commands whose outcome is unknown.
What they repeated is the knowledge of a cluster's files: PID files, the configuration, the disk wipe and the sync marker names. That is `tools/cluster_control.py`.
