package com.rakestone.legacy.v4.engine.allocation;

import com.rakestone.legacy.v4.protocol.sbe.AllocationEntryDecoder;

/** What a group does with an allocation, as the account's home group or as a member. */
interface GroupRole {
    /** Asks for an allocation of {@code target} in total. The answer appears in the {@link AnswerTable}. */
    void requestAllocation(int row, long target);

    /** Asks for more ahead of demand. */
    void requestRefill(int row);

    /** Reacts to usage that may have risen without an admission, or to a changed limit. */
    void reviewAllocation(int row);

    /** Returns false if this role does not accept the message. */
    boolean applyMessage(int row, AllocationEntryDecoder message);
}
