package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.table.Column;
import com.rakestone.legacy.v4.engine.table.RowLayout;
import java.util.stream.IntStream;

/** The groups with which this one exchanges allocation messages, by group ID. */
public final class PeerTable extends TopologyTable {
    private static final RowLayout LAYOUT = createTopologyLayout();

    /** The number of the last message to the peer. */
    public static final Column LAST_NUMBER = LAYOUT.addLong("last_number");

    /** The peer has applied the messages up to this number. */
    public static final Column CONFIRMED_NUMBER = LAYOUT.addLong("confirmed_number");

    /** The journal time since which a message has been unconfirmed and the peer has confirmed no other. */
    public static final Column UNCONFIRMED_SINCE_NS = LAYOUT.addLong("unconfirmed_since_ns");

    /** A limit cut is pending until the peer confirms this number. */
    public static final Column LAST_CUT_NUMBER = LAYOUT.addLong("last_cut_number");

    /** The number of the last message from the peer that was applied. */
    public static final Column RECEIVED_NUMBER = LAYOUT.addLong("received_number");

    /** The peer's journal generation. */
    public static final Column JOURNAL_GENERATION = LAYOUT.addLong("journal_generation");
    /** This group was restored, and the peer has not repeated all its balances. */
    public static final Column IS_AWAITING_BALANCES = LAYOUT.addFlag("is_awaiting_balances");

    /** The sum of {@link AccountTable#OVERDRAFT_COUNT} over the accounts whose home group is the peer. */
    public static final Column OVERDRAFT_COUNT = LAYOUT.addLong("overdraft_count");

    /** The allocations with {@link AllocationTable#HAS_UNREPORTED_OVERDRAFT} whose home group is the peer. */
    public static final Column UNREPORTED_OVERDRAFT_COUNT = LAYOUT.addLong("unreported_overdraft_count");

    PeerTable() {
        super(LAYOUT, 1);
    }

    public IntStream streamAwaitedIds() {
        return streamIds().filter(groupId -> isSet(groupId, IS_AWAITING_BALANCES));
    }
}
