package com.rakestone.engine.api;

import org.agrona.DirectBuffer;

/**
 * A read-only view of the allocation messages to other groups, for the engine thread between entries. Messages are
 * numbered from 1 for each receiver, and stay here until it confirms them.
 */
public interface AllocationOutbox {
    /** The other methods accept only a {@code groupId} for which this returns true. */
    boolean isPeer(int groupId);

    long getLastNumber(int groupId);

    long getConfirmedNumber(int groupId);

    /** Returns the number of the last message from the group that this group has applied. */
    long getReceivedNumber(int groupId);

    /** Returns what is added to each number on the wire. It rises with either group's restore. Accepts any group. */
    long getNumberBase(int groupId);

    /** Returns the journal generation to announce; 0 for none. */
    long getOwnGeneration();

    /** Returns whether a restore has not counted the venues' fills yet, so that the peers must hear nothing. */
    boolean isSuspended();

    /** Returns the AllocationEntry body of an unconfirmed message, at offset 0 of a buffer that is reused. */
    DirectBuffer getMessage(int groupId, long number);
}
