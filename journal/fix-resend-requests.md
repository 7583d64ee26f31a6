# The ranges and the timing of ResendRequests

## Problem

The state machine requested a whole gap at once, and repeated the request after each second without progress. Three kinds of venue broke that:

| Venue | Result |
|---|---|
| QuickFIX/J with 1,000,000 fills to resend | It reads the whole range into memory before it writes a byte. That silence ended the connection, and the next one asked again: about 70 Logons in 120 s. |
| A limit of 2,500 messages for each request | Every request was rejected. No fill was booked, and no cancel was sent. |
| A resend that starts after 4 s | The venue served the gap four times. |

## Design

The state machine sends the first request for a gap, and another at each `RESEND_DUE` entry if the gap is still open. `ResendRequests`, in the adapter, selects
each range and journals that entry. A ResendRequest is gap-filled in every resend, so no later primary needs to know its range.

- A range has at most `max_resend_messages`, 10,000 by default, and the next one follows when it is complete.
- A Reject, a Logout or a timeout divides the range by four, which makes 2,500 the second attempt. After 16 complete ranges it grows again.
- A resend that has not started times out after 5 s, and each failure doubles that, up to a minute. One that pauses is continued after a second.
- After eight failures, the last for a single message, the session has a venue break. The requests continue, and only `session resync` skips the gap.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who times the requests | The adapter | The state machine. It needs four more columns and a new settings entry, and it knows neither the kept messages nor whether the gateway itself has paused its input. |
| The default range | 10,000 | 2,500, a common limit. A venue that takes 4 s to start each resend then needs 21 s for 10,000 messages instead of 9 s (computed). A venue with that limit costs one Reject instead. |
| Several requests in flight | No | It hides the round trips, but some venues reject a request while they serve another. |
| Evidence that a request was lost | A timeout, shorter if the gateway has gap-filled the request itself | The answer to a later TestRequest. A venue that resends from an archive answers that first. |
| A range that is always refused | A break, and the operator's resync | Skipping it at once, as for a SequenceReset. A rate limit looks the same, and the skipped fills would be lost for good. |

A wrong first guess: the learned range was reset when its gap closed. One failed request for three messages, in the middle of a long gap, would then have
fetched the rest one message at a time.

## The other direction

A resend ignored EndSeqNo, so a venue that requested 3,000 messages in 31 ranges got about 30,000. It now ends there. A venue may request its next range before the previous one
is written, and the adapter's cursor sees only the latest request, so a request that continues an unconfirmed range extends it instead of replacing it.

## Measurements

Real processes on three CPUs of a busy machine, in one run before and two after. The first row includes a Python strategy that reads every fill, and its times vary with the other load.

| Venue | Before | After |
|---|---|---|
| QuickFIX/J, 1,000,000 fills | 64 s and 53 Logons | 43 s and 75 s, each with one Logon and 100 requests |
| Rejects over 2,500; a gap of 3,000 | No fill | Every fill, after 5 requests |
| Starts after 4 s; a gap of 10,000 | Four resends | One |
