/**
 * Divides the limits of an account that trades through several groups.
 *
 * <p>The account's <i>home group</i> owns each limit and grants parts of it to the <i>member groups</i>. Its own
 * allocation is the limit minus what it has granted and not got back, so transfers in flight count against it. A donor
 * lowers its allocation in a committed entry before the message leaves, and the receiver raises its own in the entry
 * that applies the message. Messages between two groups are applied once and in order.
 *
 * <p>A cut, a bust or an opening position can leave the home group with less than it uses: a <i>deficit</i>. It then
 * freezes the members' allocations, and recalls what they do not use, until the deficit has ended.
 *
 * <p>The open notional is not divided. The home group enforces it by lowering the position limits: see {@code PositionCaps}.
 */
package com.rakestone.engine.allocation;
