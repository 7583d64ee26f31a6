# The lean FIX acceptor

## Problem

The QuickFIX/J venue takes about 50 µs and 14 KB for a request ([fix-venue.md](fix-venue.md)). At 200,000 requests/s the four venues need ten cores, and
2,000,000/s would need a hundred. No measurement over FIX on one host could separate the gateway's cost from theirs.

## Options

| Option | Decision |
|---|---|
| More QuickFIX/J sessions and hosts | It scales by cores only, and its pauses stay in every latency. |
| A fast path around QuickFIX/J's own `Session` | Equivalent by construction, but a recovery would run at its speed: queued requests, resends and GapFills are the traffic of a takeover, and its GapFill loops over every lower number. |
| The gateway's codec | The venue would share the mistakes that it must find. |
| **An own session layer, with QuickFIX/J's parser for everything unusual** | Chosen. |

The in-place parser only ever says "plain and valid". It never names an error: any doubt sends the message to QuickFIX/J's parser and dictionary, so reject
reasons, texts and their precedence needed no second implementation. Its tables are compiled from that dictionary at the start.

The market (`RequestProcessor`), the report encoder and the store's ring are shared. The QuickFIX/J venue now converts the encoded body into a `Message`.

## What the differential test found

Both acceptors run on one simulated clock, so their output can be compared byte for byte. The session rules were written from QuickFIX/J's source, and
still differed in these cases:

| Case | Outcome |
|---|---|
| A gap after a reset within a logon: the old ResendRequest suppressed the new one, and the session hung | Fixed |
| After the Logout timeout, QuickFIX/J uses a number for a Heartbeat that it never sends | Copied |
| A Logon within a logon releases queued requests before its own ledger row | Copied |
| Integers such as `+1`, and the order of the checks of an invalid Logon | Copied |
| QuickFIX/J remembers the ResetSeqNumFlag of a rejected Logon, and resets at the next one | Not copied; listed in the README with the other differences |

The simulator's `run_hash` over 20 FIX seeds is the same before and after the QuickFIX/J venue moved to the shared classes.

## Cost

`FixAcceptorBenchmark` sends `bench`'s requests of 600 strategies, with 500,000 working orders, over eight loopback sessions. The figures are the CPU time of
all the venue's threads for a request, with JDK 25. **The 32-vCPU Xeon was overloaded**, and the same build varied by half with the load, so compare only within a row.

| Change | Load average | Before, ns | After, ns |
|---|---|---|---|
| Batches of 32 requests with prefetching; one flat directory instead of a map of maps; IDs parsed in words | 31 | 2,973 | 2,228 |
| Numbers, names, frame bytes and repeated timestamps in words; no second encoding for the simulated protocol's replay | About 30 | 2,275 | 1,665 |
| Both, in three alternating runs | 83 to 129 | 3,037; 3,141; 3,243 | 2,178; 2,514; 2,433 |

The first two rows are one pair of runs each. With 128 sessions and eight requests for each write, the last build took 2,886 ns at a load average of 109. The simulated
protocol's venue took about 800 ns on this machine, on its own benchmark's traffic.

A message allocates nothing. The 15 bytes for a request are the growth of the directory, which keeps every ClOrdID, as the QuickFIX/J venue does.

**The aim of 1 µs is not shown.** The profile is flat: the market and the ledger take about 35%, framing, validation and decoding 30%, reports 25%, and system calls 5%.
With four venues, `bench` sends 48% of the requests to the first, so 2,000,000/s leaves its thread 1.04 µs. With 16 venues it has 1.7 µs. If a quiet host
needs more, move decoding to a second thread: `RequestBatch` is the boundary.

## Wrong guesses

- "Parsing is the cost." In the first profile it was 28%, and the market with its directory 37%.
- The store first had 64 MiB for each session, as before. With 512 sessions that is 32 GiB, so the sessions of a venue now share 512 MiB. One ring for all of them
  would use it better, but the busy sessions would overwrite the reports of a session that is down.
- Writing numbers as whole words broke every frame at first: the store for BodyLength ran into the MsgType behind it.

## As the default of `demo`

One run each on two cores of a shared host with a load average of about 40, at 500 requests/s:

| Venues | Duration | Result |
|---|---|---|
| The simulated protocol | 43 s | Passed; the longest wait was 277 ms |
| **The lean acceptor** | 40 s | Passed; 347 ms |
| QuickFIX/J | 38 s | Ten requests of the first 1.1 s waited up to 1,249 ms |
