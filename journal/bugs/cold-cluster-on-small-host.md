# The first orders of a cold cluster wait for seconds on a small host

**Open.**

**Found by:** repeating an [earlier unexplained wait](../scale.md) on a quiet host. Independent testing of the core saw the same in four of five runs of `tools/promise-check` on 8 CPUs.

**Symptom:** `taskset -c 0-7 bin/rakestone bench --layout per-venue --rate 10000`, which puts twelve gateways, four venues and the load on 8 AMD EPYC vCPUs. The listed violations were all of requests from the first two seconds.

| `gateway.warm_up` | Build | Runs with a wait over one second | p50 to the venue, ms | Longest latency, ms |
|---|---|---|---|---|
| `auto`, 10 s | 0.3.0 | 3 of 3 | | At least 1,357 to 2,914 |
| `auto`, 10 s | 143e6e72 | 2 of 3 | | 879; at least 2,280 and 3,930 |
| `on`, 8 s | 0.3.0 | 0 of 3 | 6.1; 3.9; 4.2 | 142; 78; 85 |
| `on`, 8 s | 143e6e72 | 0 of 3 | 31; 18; 30 | 338; 237; 322 |

**Cause:** `auto` turns the [warm-up](../warm-up.md) off below two cores per gateway, so the orders compete with sixteen JIT compilers. Why 0.4.0's median is higher on this host was not investigated.

**Attempt:** The table's last rows. The default is unchanged, because a restarted replica's warm-up would then compete with trading on such a host, and that was not measured.

**Test:** `ColdClusterTest`, which is expected to fail. It depends on the host, so it runs only with `RAKESTONE_TEST_SMALL_HOST=1`, under `taskset -c 0-7`.
