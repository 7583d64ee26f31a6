# Design decisions

Each entry gives the problem, the options with their measurements, and what failed. [Open faults](open-faults.md) lists what is still wrong,
[limits of the design](inherent-limits.md) what cannot be fixed, and [missed targets](missed-targets.md) what is slower than intended. `bugs/` has one file for each bug that was fixed. [Their cost](performance-0.4.0.md) is measured against 0.3.0.

## Replication and failover

- [Which layout is the default](topology.md)
- [Durability: how the journal is written](durability.md)
- [Elections and epochs](elections.md)
- [Failure detection and the choice of a successor](failure-detection.md)
- [Recovery](recovery.md)
- [Five voters](five-voters.md)
- [Changing the voters](voter-changes.md)
- [A planned reboot while a peer is down](planned-reboot.md)
- [Learners](learners.md)
- [Promoting a learner's site](promotion.md)
- [Comparing before a forced join](forced-join.md)
- [Backup, restore and old copies of all three disks](backup.md)
- [Keeping a replaced or diverged replica out](exclusion.md)
- [Measuring a replica's lag](lag.md)
- [Venue reconciliation](reconciliation.md)
- [The venue stage and report runs](report-runs.md)
- [FIX reports in runs, and the plain path](fix-report-runs.md)
- [Implied FIX requests, and the count of instructions](implied-requests.md)
- [The venue feed](venue-feed.md)
- [The highest rate](highest-rate.md)
- [Venue breaks and dead venues](venue-breaks.md)
- [Loading positions, and correcting a day](position-load.md)
- [Position rows of ended orders](position-rows.md)
- [The cutoff of a position](position-cutoffs.md)
- [Exposure that no source has settled](unsettled-exposure.md)
- [Moving accounts between groups](account-moves.md)
- [Orders that must not be sent any more](withheld-orders.md)
- [Failover time](failover-time.md)
- [Handovers in a busy group](handovers.md)
- [A slow primary](slow-primary.md)
- [Which replica becomes the primary](successor-choice.md)
- [Replication transport: TCP or Aeron UDP](replication-transport.md)
- [Pacing writes on a saturated network](write-pacing.md)
- [Two million requests a second in four groups](scale.md)
- [Packet loss, and the runs on separate machines](packet-loss.md)
- [The peak, five voters and a learner on separate machines](separate-machines.md)

## The state machine

- [Apply after commit](apply-after-commit.md)
- [Engine table layout](engine-table-layout.md)
- [One definition of an order's optional terms](order-terms.md)
- [What bounds a market or stop order](order-types.md)
- [Each symbol's own decimals](symbol-scales.md)
- [Open notional and the reduce-only mode](open-notional.md)
- [Limits of strategies and of the firm, and the breaker](strategy-limits.md)
- [Multipliers and exchange rates](valuations.md)
- [Self-trade prevention](self-trade-prevention.md)
- [The engine stage's instruction count](engine-instruction-count.md)
- [The state machine's order path](state-machine-order-path.md)
- [Engine snapshots by copy-on-write](engine-snapshots.md)
- [The order rate window](rate-window.md)
- [Replace chains and shared capacities](replace-chains.md)
- [Streaming state images](state-images.md)
- [Firm-wide limits across groups](allocations.md)
- [Gaps in a session's request numbers](request-gaps.md)
- [Busts after a session's removal](retired-sessions.md)
- [The ledger of executions](execution-ledger.md)
- [Freezing the engine of version 4](engine-freeze.md)
- [Rings instead of hash tables for requests, slots and identities](request-ring.md)
- [The boundary between the state machine and FIX](session-layer.md)

## Storage

- [Journal format: truncation, stale blocks and restart](journal-format.md)
- [Snapshot files: installing many files atomically](snapshot-files.md)
- [Retention: when and how segments are archived](retention.md)
- [Deleting files beside a synced journal](file-deletion.md)
- [Storing a day of events](event-store.md)
- [Finding a request's outcome by client order ID](order-id-index.md)
- [Answering retries without the state machine](retries.md)
- [Restarting under load](restart-time.md)
- [Catching up without copying the day](catch-up.md)
- [Keeping a gateway inside its heap](memory-bounds.md)

## Speed

- [The baseline](baseline.md)
- [Where the time goes in the main job at full size](where-time-goes.md)
- [Performance of release 0.1.0](performance-0.1.0.md)
- [Performance of release 0.3.0](performance-0.3.0.md)
- [Where an order's time goes](order-path-latency.md)
- [Which CPU runs the journal thread](journal-cpu.md)
- [Keeping a flood out of the journal](flood-control.md)
- [The strategy stage above a million requests a second](strategy-stage.md)
- [Denying old orders without a common clock](overload.md)
- [Thread layout](thread-layout.md)
- [Venue and strategy threads that follow the load](session-threads.md)
- [Idle strategy connections](idle-connections.md)
- [The FIX codec, and the dialects](fix-codec.md)
- [Reserving CPUs for the order path](cpu-placement.md)
- [The event stage, and applying before the commit](event-stage.md)
- [JIT warm-up](warm-up.md)
- [Throughput](throughput.md)
- [Where the engine thread's time goes](engine-thread-cost.md)
- [Prefetching the rows of venue reports](answer-prefetch.md)
- [The peer and floor benchmarks](peer-benchmark.md)
- [Performance of release 0.2.0](performance-0.2.0.md)
- [A full day on release 0.2.0](full-day.md)

## Testing

- [The history checker](checker.md)
- [Whole-cluster simulation](simulation.md)
- [The simulator's random operator](simulated-operator.md)
- [An independent check of the promises](promise-check.md)
- [Fuzzing through the simulator](fuzzing.md)
- [The simulated venue as a measuring instrument](simulated-venue.md)
- [The lean FIX acceptor](lean-fix-acceptor.md)
- [The OUCH test venue](ouch-venue.md)
- [The load generator](load-generator.md)
- [The duration of `mvn verify`](build-time.md)
- [Races in the tests](test-races.md)
- [A review of the checks that were eased for 0.5.0](eased-checks.md)

## Operation

- [The command line: start-up time, child processes and input files](command-line.md)
- [Monitoring and maintenance without slowing orders](monitoring.md)
- [One derivation of the state, and unknown as a value](monitoring-state.md)
- [An HTTP server that clients cannot block](http-server.md)
- [Large commands in bounded steps](bulk-commands.md)
- [Audit by replay](audit-replay.md)
- [Commands at 50 million requests](command-speed.md)
- [Revoking keys](key-revocation.md)
- [Issuing and rotating certificates](certificates.md)
- [TLS on every link](tls.md)
- [Containers](containers.md)
- [The FIX adapter: a socket and a codec](fix-adapter.md)
- [The OUCH session layer and adapter](ouch-adapter.md)
- [A FIX counterparty that we did not write](fix-venue.md)
- [A FIX venue's IDs, time and text in events](venue-details.md)
- [Bounds of the admin port](admin-port-bounds.md)
- [Closing, signals, forks and host names in the clients](client-lifecycle.md)
- [The clients' order and position cache](order-cache.md)
- [Denial causes, the price feed and the drop copy](risk-desk.md)
- [Versions, snapshot layouts and golden files](versions.md)
- [Stage timestamps](stage-timestamps.md)
- [The sequencer and the journal writer](commit-path.md)
- [Partial partitions and packet loss](partial-partitions.md)
- [Splitting the flat packages, and sharing the harnesses' code](package-splits.md)
- [Which groups a command reaches](command-scope.md)
- [Commands that left no way back to trading](operator-recovery.md)
- [A restored group knows that it has lost history](restore.md)
- [A restore infers nothing](restore-contract.md)
- [The FIX session layer in the state machine](fix-sessions.md)
- [Mass cancels](mass-cancel.md)
- [A venue's drop copy as a source of executions](venue-drop-copy.md)
- [Session pools](session-pools.md)
- [A session's throttle](session-throttle.md)
- [The FIX session layer against the specification and venues' rules](fix-conformance.md)
- [The ranges and the timing of ResendRequests](fix-resend-requests.md)
- [The raw FIX message log](fix-message-log.md)
- [FIX from strategies](inbound-fix.md)
