# The FIX session layer against the specification and venues' rules

## Problem

The session layer had been tested against QuickFIX/J and QuickFIX C++ only. Scripted venues that follow other published rules showed nine faults, so the
whole layer was compared with the FIX session test cases. Only the logon cases of that text were at hand; the other rows are from memory.

## Cases

| The specification | The gateway |
|---|---|
| A session ends with a Logout, and its sender waits for the answer | Yes, at a [planned stop or handover](bugs/fix-planned-stop-sends-no-logout.md), and for a spare. It waits a second, or until the handover. |
| Silence gets a TestRequest before the disconnect | [Yes](bugs/fix-venue-heartbeat-interval-ignored.md) |
| A resend ends at EndSeqNo | [Yes](fix-resend-requests.md) |
| A missing or invalid field gets a Reject | Yes, with RefSeqNum and Text, for the fields that the gateway reads. A report of a foreign order is valid FIX, and gets none. |
| A TestRequest gets its TestReqID back; a low PossDup is ignored; a gap is requested | As before |

These deviations remain:

| The specification | The gateway | Why |
|---|---|---|
| A low number, a wrong CompID or an invalid Logon gets a Logout with the reason | Disconnects | The numbers are then in doubt. A further message under one of them would change the evidence from which a reset is recognized. |
| A garbled message is ignored | Reconnects, and requests it | After a wrong BodyLength, the start of the next message is a guess. |
| An inaccurate SendingTime or OrigSendingTime gets a Reject | Checks neither | Safety depends on no clock, and a rejected fill has still happened. |
| An unsupported MsgType gets a BusinessMessageReject | Consumes its number | Venues send news and status messages unasked. |
| A GapFill that does not raise the number gets a Reject | Consumes its number | It loses nothing. |
| A Logout above a gap is answered after the resend | Answers at once | The next logon requests the gap. If the venue resets first, that raises an alarm. |
| A ResendRequest that follows a Logout is served | Ignores it | The venue repeats it at the next logon, and a handover must not wait. |

## Trading hours

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who reads the clock | The adapter, whose timer entries say that the venue is closed | The state machine. Its result would depend on each replica's time zone database. |
| An open connection at the closing time | It stays until the venue ends it | A Logout. The day's expiries and late busts follow the close, and wrong hours would block every cancel. |
| Open orders at `day close` | The command detaches the venue | Ending them, because silence frees no exposure. Detaching in the state machine, which would skip the check that each replica's heap can hold the orders. |
| Reachability while closed | Every replica counts the venue as reachable | As unreachable. The primary's clock may close it first, which would look like a reason for a handover. |

## Numbers set by an operator

A lower outbound number makes slots valid again that an earlier connection may still deliver, so a cancel could get a lower number than its order. The command therefore
skips the unconfirmed slots that hold orders, as a reset does (`OperatorNumbersTest.cancelAfterALowerNumberStillFollowsTheSlotOfItsUnconfirmedOrder`).

## Backup addresses

Each refused connection used to count as a crash of the venue, and at first also ended the [logon backoff](bugs/fix-refused-logons-flood.md). A closed backup would then have
canceled an order after each refused logon, and restored the flood. Only the address of the latest logon now suggests a crash, and only a failure of every address ends the backoff.
