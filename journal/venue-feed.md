# The venue feed

## Problem

At saturation, 12.5% of the primary's engine thread passed FIX requests to the venue threads, and more with 512 sessions.
Each message was an object with an array of its own, in a ring of 1,024 for each session, so writing one took two dependent cache misses.
Each visit of a session also compared all of its rarely changing state, and at a throttled session scanned the ring for requests to withhold.

## Decision

- A first transmission with only numbers is a `SlotRecord`. A run of them is written to one private array and copied in bulk. Every other message stays an object, so a new kind of message needs no encoding.
- An entry that only adds a request, gives it a slot or answers it marks its session as *advanced*. Such a visit copies the new slots and the confirmed slot, and nothing else.
- A cancel of an order with an unanswered request marks the session as changed, which is the only case in which a throttled session's ring must be scanned.
- A throttled session's ring has 128 entries.

| Rejected | Reason |
|---|---|
| Make `OutboundMessage` a view of the ring | The extra fields and the venue's OrderID have variable lengths, and the venue thread modifies the message. |
| Write the record when its slot is assigned | The standbys would pay for it, and a full ring needs the present path anyway. |
