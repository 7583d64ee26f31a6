# The duration of `mvn verify`

## Problem

The target is ten minutes on two cores. A fresh clone took 12:29, of which 7:18 were the `cli` module's tests with real processes.

## Options

Each row is one run on two vCPUs of a busy 32-vCPU virtual machine, with temporary files on tmpfs. The Maven cache was empty, or held only
what `demo` had fetched. Equal tests varied widely: `SimulatorTest` took 15 s in the second run and 41 s in the third.

| Changes, cumulative | Elapsed | CPU time |
|---|---|---|
| None | 12:29 | 22:05 |
| A larger code cache for Maven; C1 and the serial collector in test JVMs; no bytecode verification in test nodes; a linear text assertion | 9:37 | 16:03 |
| The same JVM options for the remaining test processes | 10:06 | 14:41 |
| `format` in the calling JVM; 100 symbols in test clusters; a 128 MiB young generation in test JVMs (chosen) | 8:05 | 12:48 |

| Measured by itself | Result |
|---|---|
| AssertJ's `containsSubsequence` on one audit export | It is quadratic, and its test took 50 and 68 s. |
| `SimulatorTest` with C1 only, and with C2 | 20 s and 33 s |
| A gateway's start with and without bytecode verification | 2.5 s and 2.0 s of user time |
| A JVM for `format` | About 1.8 s for each cluster |

With C1 only, the code cache is 48 MiB. Maven filled it, which disabled the JIT compiler for the last modules.

## What failed

- Compilation and the static checks alone take 146 s. Huge pages with more metaspace gave 148 s, and higher compile thresholds 140 s.
- Smaller journal segments, and a smaller young generation in the nodes, did not shorten an 18 s `bench` run.
- The slow audit test looked like a slow replay. Thread dumps showed that it was in the assertion.

Parallel `cli` test classes were not tried, because their clusters would compete for the cores while checking the one-second limit.

## Release 0.3.0

One run with `-T1` on two vCPUs of a busy machine took 12:29, and 998 s of CPU time. The CPU times include child processes.

| Test class | CPU time |
|---|---|
| `BenchEndToEndTest` | 193 s |
| `MaintenanceTest` | 63 s |
| `SimulatorTest` | 57 s |
| `ClusterCommandTest` | 50 s |
| `GoldenClusterTest` | 48 s |
| `MonitoringTest` | 45 s |

FIX venues and TLS then added tests and modules. A cluster costs about 20 s of CPU time before its first order, and no option changed that much.
So the tests that repeat a feature's longest scenarios have the tag `slow`. `.ci/run` runs them, and `mvn verify` keeps one real-process run of each feature.

The figures below are from a saturated machine (a load average of 50 to 160 on 32 vCPUs). There, the unchanged `MonitoringTest` took 93 s of CPU time instead of 45 s,
and compilation took 376 s, so they do not compare with those above.

| Change | CPU time | Kept |
|---|---|---|
| A snapshot's loader no longer builds the map of target columns again for each column | `SnapshotTest`: 28 s before, 9 s after | Yes |
| `EqualDigests` computes each digest once instead of twice | It had 36% of `SimulatorTest`'s samples. Not measured alone. | Yes |
| A class data archive, the serial collector, or smaller tables and segments in test gateways | 5.6 to 6.7 s for a start, against 6.2 to 7.0 s | No |
| No bytecode verification in Maven | Compilation: 407 s before, 395 s after | No |
| Error Prone loaded once for all test sources, with `plexus-compiler-javac-errorprone` 2.13.0 | Compilation up to `gateway`: 191 s before, 162 s after | No |

A processor path makes javac load Error Prone again for every compilation. The Plexus compiler avoids that, but it cannot load NullAway,
and Maven 3.8.7 could not instantiate its last version, 2.16.2.

On two vCPUs of that machine, `mvn verify` took 1,613 s of CPU time with the first tags, and 1,427 s with all of them. The second run took 16:21.
The ten minutes remain to be confirmed on an idle machine.

A fresh clone of a8e1941d took **11:56**, and 997 s of user time, on two vCPUs of a machine that was running CI beside it. The target is missed; an idle machine was not measured.
