# Races in the tests

CI failed in a `BadInputTest` case that had always passed locally. The test connected with replica 2's identity, and the
real replica 2 reconnected and replaced that connection before the invalid frame was read. Replacing it is correct: a
restarted peer must displace its old connection.

## Method

Repetition alone found nothing: 39 runs of a `cli` class or benchmark test passed on 8 overloaded cores. The other races
were found by reading the tests, or by temporary random sleeps in every agent thread. All runs used tmpfs and the tuning
of a 32-core host (60 ms failure timeout), without spinning.

| Longest sleep | Runs | Failures |
|---|---|---|
| 40 ms | 21 | 0 |
| 150 ms | 27 | 0 |
| 300 ms, benchmark tests | 15 | 0 |
| 400 ms, other tests | 18 | 1 (`MonitoringTest`) |
| 400 ms, four classes after the fixes | 21 | 0 |

## Races

| Test | Cause | Reproduced by | Fix | Failed before | Failed after |
|---|---|---|---|---|---|
| `BadInputTest` | See above | 100 ms delay before the frame | Pause replica 2 | 3 of 3 cases | 0 of 18, with each replica as primary |
| `TradingCommandsTest` | A late venue gives each strategy session events, which shift its sequences | Venues 3 to 4 s late | Start a new day first | 4 of 4 | 0 of 3 |
| `TradingDayTest` | Such an event ended the wait for `SESSION_DOWN` | The same | Wait for a later event | 3 of 4 | 0 of 3 |
| `MonitoringTest` | After an unplanned takeover, the scrape was not of a primary | 400 ms sleeps | Assert on the scrape that the setup waited for | See above | See above |
| Python `SessionTest` | The scripted replicas only answer heartbeats, and the client suspends those after 150 ms of silence | 200 ms stalls of the test process | A stepped clock | 3 of 3 | 0 of 3 |
| `PeerBenchmarkTest` | An Aeron sending socket took an ephemeral port chosen for another member | An ephemeral range of 200 ports | Ports below that range | 3 of 8 | 0 of 16 |

Starting the venues before the gateways would fix both late-venue races too, but adds a JVM start to every class.

## Wrong guesses

- A snapshot or replay could be too short for the benchmark to report it. In four runs, each covered at least 167 requests.
- `interruptedStartLeavesNoProcess` could read an empty command line during `exec`. It passed 42 of 42 runs.
- Python's cluster tests could depend on timely polling. They passed 8 of 8 runs, with stalls of up to 1.2 s.
- Iteration order, locale, time zone or core count could change a result. The 18 other modules passed in six JVMs each,
  one with a German locale at UTC+14, one with 2 cores and one with 32.

## Further races

Only the last of these was observed.

- Three tests released an ephemeral port and bound it again, while other modules' tests ran: `TcpConnectionTest`,
  `VenueProcessTest` and `GatewayProcessTest`. Each now has a loopback address of its own.
- `transfer-primary` is rightly refused while the target's disk is stalled for 250 ms, and four tests expected a transfer. They now repeat the command after that refusal only.
- The invalid-frame test failed if its JVM stalled for the peer connection timeout, 600 ms, between handshake and frame. It now starts again if it got no refusal and has measured such a stall.
- `BenchEndToEndTest` four times found no request in doubt after `STALL_THEN_PAUSE`. **Wrong guess: an unplanned second takeover.** In one of ten repetitions, the gateway
  logged 282 in doubt and `bench` read 0. A status query in the duty cycle that reconciled the last session showed every session trading, but not yet the takeover's record.
  The query now completes the record first; ten more repetitions all read 279 to 295.

## A venue that starts late

The Python failover tests required their first event to have sequence 1, but logged on without a resume point. In a fresh cluster, the venue listens about 0.9 s after the first
primary, and above 1 s the strategies rightly get `SESSION_DOWN` and `SESSION_UP`. Three tests failed in one run, each starting at sequence 3. A replay from the start of the day
fixed that, but left no failover of a client that had started from a state image. They now start from the image, and an observer supplies the earlier events, which may only be those two.

## Digests at different indexes

`DivergenceScenarioTest` shows that two replicas' states are equal although their events differ. It compared the digests 50 ms after the snapshot command, and an unrelated
change left the standby at index 41 and the primary at 42. It now compares them directly after the injection, and asserts that the indexes are equal.

## A heap limit under G1

`StateImageHeapTest` ran out of its 93 MiB on an overloaded host. **Wrong guess:** that version 5's tables had grown. The live heap was the same as with
release 0.4.0: 69 MiB before the images and 84 MiB with them. Under G1, 93 MiB failed once and passed once, and release 0.4.0 failed with it too.
With the serial collector and a young generation of 4 MiB, both builds fail with 86 MiB and pass with 88. The test now uses that collector and 90 MiB,
which keeps the margin of 2 MiB that it was given under G1.

## A condition that holds too early

Each of these waited, but for a condition that could hold before the one that the next step needs.

| Test | It waited for | That also holds | Observed | Now |
|---|---|---|---|---|
| `GoldenClusterTest` | Every session of the primary to trade | While the primary converts an earlier version's state, and lists no session. `cluster start` had the same fault. | Yes | `isEveryNodeUp` requires the journaled sessions |
| `OuchClusterTest` | The end of `order submit --wait`, and then expected the fill | After the venue's first report, the acceptance | Yes | `awaitOrderEvent` |
| `BackupTest` | The same, and then counted the fills of an export | The same | No | `awaitOrderEvent` |
| `OuchClusterTest` | `allMatch(isTrading)` of a new primary's sessions | For an empty list, and before the journal has the session as up | No | `failOverPrimary` requires the state `UP` of each configured session |
| `OrderTypeClusterTest` | A primary without `SESSION_DOWN` | In the second before that alarm, and until the killed process has exited | No | `failOverPrimary` |

So wait for a positive statement about each expected item, never for `allMatch` of a reported list or for the absence of an alarm.

## A failure that depends on the Maven phase

`ArchitectureTest` passed with `mvn test` and failed with `mvn verify`. From the phase `package` on, another module's test classes come in a jar, and ArchUnit's
`DoNotIncludeTests` recognizes only their directory. The test now excludes those jars.
