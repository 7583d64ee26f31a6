# A session's throttle

## Keeping every second within it

The sender paced requests evenly, at 97% of the throttle. The test venues have a token bucket of one second's allowance, which hid two faults. A check of a sliding second at the simulated venue showed them:

- Session messages and gap fills were not counted. A halt turned a quarter of a second's requests into gap fills, which left at once.
- Even sending is not even arrival. A path that stalls for 400 ms delivers the whole window of unconfirmed requests at once, and the following second then has about 125% of the throttle.

| Option | Outcome |
|---|---|
| A lower pace | Needs 75%, all the time. |
| **Count a message from its write until a second after its confirmation** | Chosen. Message k + N is written a second after k is known to have arrived, so no delay can bring them closer. It costs nothing while the round trip is within the pace's 3%. |
| Subtract the shortest round trip seen | Would recover the loss at distant venues. Not built. |

A Heartbeat is confirmed only by the answer to a later message, so at most three quarters of the window count as unconfirmed. The engine numbers 32 requests plus a quarter of the throttle, which fits from 64 a second.

A new primary lacks the confirmation times.

| Option | Outcome |
|---|---|
| Wait a second | Breaks the one-second limit. |
| Let each standby follow the confirmations | One that catches up sees them all as recent, and could not log on for a second. |
| Journal samples of the confirmed number | Exact to 200 ms, for six more columns. Not built. |
| **Assume the full, even rate, and take the unconfirmed messages from the journal** | Chosen. It misses only a burst that was confirmed in the second before the takeover. |
