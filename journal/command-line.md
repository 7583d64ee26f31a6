# The command line: start-up time, child processes and input files

All times are from a 32-core machine that other builds were using (load average 12 to 60), on JDK 25.

## Start-up time

`status` must answer within 2 s with a frozen replica, which costs its whole 0.7 s timeout. The first version took 0.76 s merely to report a
missing configuration file, so the JVM's start was the problem.

| Step | `status` on a healthy cluster |
|---|---|
| Serial collector, C1 only, picocli model of the named subcommand only | 1.21, 2.45, 1.35 s |
| With a class data archive (alternating with the runs above) | 1.10, 1.02, 1.10 s |
| Also parsing each TOML default once; measured later, pinned to two cores | 0.56, 0.60, 0.68 s |
| The same with one replica stopped by SIGSTOP | 1.48, 1.33, 1.33 s |

The third row changed the pinning and the machine's load as well, so it does not show what the cache gained by itself. The parts of the first
row were not measured separately.

The archive gained less than expected. A class loading log showed that 147 picocli classes still came from their jar, and that the rest of the
time was spread over reflection and method handle set-up, with no gap above about 20 ms.

`-XX:+AutoCreateSharedArchive` was not tried: the product also runs on JDK 17, and the archive would hold the classes of whichever command
ran first. The launcher runs a fixed training class once per build instead.

## Children must end with their parent

A benchmark stops gateways with SIGSTOP and may itself get SIGKILL. The first three options were rejected on paper.

| Option | Gap |
|---|---|
| Shutdown hook alone | Does not run on SIGKILL. |
| The child exits when its standard input closes | A stopped child reads nothing. |
| Parent-death signal | Linux only, and needs native code or another program. |
| A watchdog shell per child, plus the hook (chosen) | Fails only if the watchdog gets SIGKILL too. |

The shell also sends SIGSTOP and SIGCONT, so injecting a fault starts no process. `ChildProcessTest` covers a stopped child whose parent is
killed.

## Input files

Jackson parses the TOML, but a small binder builds the records, so that a setting and its default are one line and an error names the key.
The tree has no line numbers; a binary search for the shortest prefix of the document that contains the key supplies them.

Jackson databind was tried in place of the binder, and rejected. With the defaults inserted into the tree first, it built the same records.

| | The binder | Databind |
|---|---|---|
| Lines | 169 | 93, without numeric ranges, required keys and the defaults that the formatter needs |
| First read of a file with 60 strategies, in ms: median and range of 7 alternating JVMs, each with a class archive, on a busy machine | 276 (250 to 363) | 449 (392 to 538) |
| `id = 1.5` | `1.5 is not an integer from 1 to 65534` | ``Cannot coerce Floating-point value (1.5) to `int` value (but could if coercion was enabled ...`` |
| A group without `id` | `line 12: groups[0].id: required key is missing` | It becomes 0, and the error names line 1 and a session |

Both refuse a misspelt key. The missing checks and readable messages would bring back most of the binder, and every command would pay the slower start.

The CSV readers were run on 190 generated variants of three sample files. 100 gave the clean file's result, 84 were refused with the line and
cause, and 5 differed as the variant intended. One was misread: a totals row in a symbols file became a symbol called `Total`. A last row
with such a name is now refused. Three other findings changed the code:

- Refusing every `250,000` and `12.125` as ambiguous refused ordinary files. The other cells now decide the decimal mark.
- A column of remarks was refused. A fixed list of such names is now ignored. Ignoring every unknown column was rejected, since a column such
  as `max_daily_loss` would then look enforced.
- A limits file with only a header was valid, and would have removed every limit. `limits apply` now refuses it.

The TOML reader was run on 29 variants of a generated `cluster.toml`. 12 gave the clean file's result, 3 changed a path as intended, and 14
were refused with their line: names outside ASCII, a missing or mistyped value, and text that is not TOML. None was misread.
