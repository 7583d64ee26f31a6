# Separate machines

## The questions

Every figure of 0.5.0 so far comes from one 32-core host, on loopback and one disk.

| Question | Why one host cannot answer it |
|---|---|
| 1. Does the main job hold over FIX, with the lean acceptor and with QuickFIX/J? Where is the next limit? | The gateways, strategies and lean acceptors already use 30 of the 32 CPUs, and QuickFIX/J needs ten more. Three replicas share one disk queue. Loopback has no round trip, so it hides every window and every exchange of a takeover. Release 0.4.0 acked 205,000 requests/s on one host, and 130,000 on separate machines. |
| 2. Do five voters in three sites survive the power loss of any two, and the loss of each site, at 200,000 requests/s? What does the third site cost, and how long do cancels wait for a lost host's logons? | Five gateways at that rate need more CPUs than the host has. A killed process keeps its page cache, so only a machine's power loss tests the synced writes. |
| 3. What does a learner 30 ms away add to p99, how far does it lag, and how soon does its site trade after the voters' loss? | On one host the learner competes with the voters for the disk and the CPUs, which is the effect in question. |

The smallest clusters have one 8-core machine for each gateway, two for the strategies, and one for the lean acceptors or three for QuickFIX/J.
