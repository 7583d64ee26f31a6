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
