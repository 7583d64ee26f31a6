# The peer and floor benchmarks

## Problem

Absolute latencies move between machines, so the gateway's targets are ratios against Aeron Cluster and against a group
commit with no order logic, run on the same machine.

## Decisions

- The echo and the floor share one open-loop schedule and one recorder, so their figures have the same definition.
- Aeron gets dedicated, pinned, spinning threads, pre-touched terms and an 8 KiB MTU. Latency runs use its own timeouts and long
  terms; failover runs use a 100 ms timeout and short terms. No single configuration has to be best at both.
- `--purge-segments` deletes old archive segments so that the kernel reuses their pages. It is off by default because the log
  is then incomplete. Its gain has not been measured with this benchmark.
- The floor commits on any two of three replicas, has one write in flight for each, and syncs on a separate thread, as the
  gateway does. It has no checksums, framing or elections.

## Functional runs

Single short runs on a shared, busy 32-vCPU machine. They show that each mode works, and are not figures to compare against.

| Run | Result |
|---|---|
| Floor, disk, 20,000/s | p50 497 µs, p99 4,057 µs |
| Floor, memory, 5,000/s | p50 52 µs, p99 142 µs |
| Aeron, disk, 5,000/s | p50 1,457 µs, p99 6,861 µs |
| Aeron, memory, unpinned, 2,000/s, SIGKILL | outage 507 ms |
| Aeron, disk, unpinned, 2,000/s, SIGSTOP | outage 491 ms |

With the 100 ms timeout, both followers logged "failed to join live log" before the fault. The client saw one leader
change in each of those runs.

## The same job on Aeron

The echo has one connection, no state and no venue, so it understates what Aeron needs for the gateway's job.

- **The trace.** The peer links the `bench` module instead of exporting CSV files. That also gives it the strategies' placement,
  and costs a Maven profile. The warm-up is a second trace with its own accounts, so the measured one starts with unused limits.
- **Venues are cluster clients.** Their reports need a session anyway, and only the leader's egress is sent. Aeron loses ingress
  and egress at a failover, so each session sequences both directions, and every member keeps a replay buffer.
- **CPUs.** Spinning every thread of four media drivers, three members and four venues takes 25 CPUs, and 60 strategy processes
  leave 18 of 32. So conductors back off, the followers' services share a CPU, and so do the three smaller venues.
- **Tuning.** The driver settings follow the low-latency configuration of real-logic/benchmarks. The NAK timers follow
  aeron-tuning.com, a third-party guide: with the defaults, a lost log packet costs 10 to 20 ms. Their gain was not measured.
- **Streams.** Aeron's Best Practices Guide advises few channels and multiplexing. Sessions therefore share streams by default.

Single runs of 3 or 4 s with `--threading shared` in memory mode, on 16 vCPUs of a machine with a load average of 20 to 60.
They chose the defaults, and are no speed claims. `--spin-conductors` and `--shared-network-thread` have no measured gain.

| Streams at 100,000 requests/s | p50 / p99 to the venue, µs |
|---|---|
| Shared ingress, 4 egress streams | 898 / 1,817 |
| Shared ingress, 1 egress stream | 881 / 5,186 |
| One ingress and one egress stream per session | 1,132 / 5,710 |

Sixty polling processes can saturate their CPUs. In disk mode at 200,000 requests/s, two alternating runs each had a p50 of 6.3 and
7.5 ms with `--answer-poll-us 20`, and 4.7 and 3.6 ms with 100, which is now the default. With idle CPUs, a shorter park should
lower the latency to the ack.

The first failovers took 3.7 and 4.9 s. The guess was that 64 sessions reconnect one after another, but timestamps showed that
this takes about 0.3 s. Elections were timing out and repeating, and sparse terms that are not pre-touched ended that. The load of
the machine varied between these runs.

| Failover at 5,000 requests/s | Longest wait, ms | Leader changes |
|---|---|---|
| SIGSTOP, pre-touched terms | 4,603 | 3 |
| SIGSTOP, sparse terms | 1,042 and 567 | 1 |
| SIGKILL, sparse terms | 607 | 1 |
| The same with a 250 ms heartbeat timeout | 965 | 1 |

## The floor's stages

The floor moves an unframed byte stream, so its messages carry no timestamps. Each thread records when its position passed every
16th message in a memory-mapped file, and the files are joined after the run. That costs one clock read per stage and sample.

## Is the harness the limit at 500,000 requests/s?

The job saturated at that rate. A replay of its log through `OrderService` alone, without Aeron, took 550 to 690 ns for a request on an overloaded Xeon. Both followers'
services shared one CPU, and a follower's service holds back the flow control of the log. So the harness limited the job to 730,000 to 900,000 requests/s on that machine, less
Aeron's own cost of delivering two entries to each follower.

Each service now has its own CPU, unless the strategies run in many processes and need the nineteenth. [It still saturates](highest-rate.md#what-holds) at 500,000 requests/s, so this was one
limit, and not the one that was reached. Whether the remaining one is in Aeron or in the harness is not known.

A quarter of the service's profile was the hash set of used IDs. A bitmap of them took 509 to 700 ns against 556 to 686 in three alternating runs, so it was not kept.
