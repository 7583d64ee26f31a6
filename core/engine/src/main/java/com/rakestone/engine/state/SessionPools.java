package com.rakestone.engine.state;

import static com.rakestone.engine.state.SessionTable.POOL_ID;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.engine.table.SmallTable;
import java.util.stream.IntStream;

/**
 * Selects the session of a new order among the members of its pool, in amortized constant time. Each member that takes
 * orders is in the circular list of one tier. Rows are session IDs, and a pool's own columns are in the row of the session
 * that its routes name. Admission checks the selected session itself. See journal/session-pools.md.
 */
public final class SessionPools extends SmallTable {
    // The tiers, in order of preference.
    private static final int NO_TIER = 0;
    private static final int IDLE = 1;

    /** Open, with a queue of over {@link #MAX_IDLE_WAIT_MS} at the member's last selection. */
    private static final int BUSY = 2;

    private static final int OPEN_STANDBY = 3;

    /** Not open and not yet down, as during a takeover. */
    private static final int CONNECTING = 4;

    private static final long MAX_IDLE_WAIT_MS = 20;
    private static final long MILLISECONDS_PER_SECOND = 1000;

    /** The rate from which the wait at a session without a throttle is estimated. */
    private static final long UNTHROTTLED_REQUESTS_PER_SECOND = 50_000;

    /** A member takes up to 4 ms of its throttle in a row, so that orders share a write and their answers an entry. */
    private static final long RUNS_PER_SECOND = 250;

    private static final long MAX_RUN_LENGTH = 16;

    private static final RowLayout LAYOUT = new RowLayout();

    // A member.
    private static final Column TIER = LAYOUT.addBits("tier", Byte.SIZE);
    private static final Column NEXT_IN_TIER = LAYOUT.addBits("next_in_tier", Short.SIZE);
    private static final Column PREVIOUS_IN_TIER = LAYOUT.addBits("previous_in_tier", Short.SIZE);
    private static final Column NEXT_MEMBER_ID = LAYOUT.addBits("next_member_id", Short.SIZE);

    // A pool.
    private static final Column REMAINING_RUN_LENGTH = LAYOUT.addBits("remaining_run_length", Byte.SIZE);
    private static final Column FIRST_MEMBER_ID = LAYOUT.addBits("first_member_id", Short.SIZE);

    /** The active member whose state denies an order while every tier is empty. */
    private static final Column DEFAULT_MEMBER_ID = LAYOUT.addBits("default_member_id", Short.SIZE);

    private static final Column IDLE_CURSOR = LAYOUT.addBits("idle_cursor", Short.SIZE);
    private static final Column[] CURSORS = {
        IDLE_CURSOR,
        LAYOUT.addBits("busy_cursor", Short.SIZE),
        LAYOUT.addBits("standby_cursor", Short.SIZE),
        LAYOUT.addBits("connecting_cursor", Short.SIZE)
    };

    private final SessionTable sessions;
    private final SessionLayers layers;
    private final GroupTable group;

    SessionPools(SessionTable sessions, SessionLayers layers, GroupTable group) {
        super(LAYOUT, 0);
        this.sessions = sessions;
        this.layers = layers;
        this.group = group;
    }

    /** Follows a change of any session's {@link SessionTable#POOL_ID}, or of its role in the pool. */
    public void rebuildPools() {
        for (int sessionId = 1; sessionId < getRowLimit(); sessionId++) {
            if (!isRowZero(sessionId)) {
                clearRow(sessionId);
            }
        }
        int[] memberIds = sessions.streamIds()
                .filter(sessionId -> sessions.isSet(sessionId, POOL_ID))
                .toArray();
        IntStream.of(memberIds).filter(id -> !isStandby(id)).forEach(this::addMember);
        IntStream.of(memberIds).filter(this::isStandby).forEach(this::addMember);
    }

    private void addMember(int sessionId) {
        int poolId = sessions.getInt(sessionId, POOL_ID);
        ensureRow(Math.max(sessionId, poolId));
        set(sessionId, NEXT_MEMBER_ID, get(poolId, FIRST_MEMBER_ID));
        set(poolId, FIRST_MEMBER_ID, sessionId);
        if (!isSet(poolId, DEFAULT_MEMBER_ID) && isActive(sessionId)) {
            set(poolId, DEFAULT_MEMBER_ID, sessionId);
        }
        updateMember(sessionId);
    }

    /** Returns the first member of the pool of {@code sessionId}, or that session if it has no pool. Standbys come first. */
    public int getFirstMemberId(int sessionId) {
        return sessions.isSet(sessionId, POOL_ID)
                ? getInt(sessions.getInt(sessionId, POOL_ID), FIRST_MEMBER_ID)
                : sessionId;
    }

    /** Returns 0 after the last member. */
    public int getNextMemberId(int memberId) {
        return sessions.isSet(memberId, POOL_ID) ? getInt(memberId, NEXT_MEMBER_ID) : 0;
    }

    /** Returns the members in the order of {@link #getFirstMemberId}. */
    public IntStream streamMemberIds(int sessionId) {
        return IntStream.iterate(getFirstMemberId(sessionId), memberId -> memberId != 0, this::getNextMemberId);
    }

    /** Returns whether the topology lets the member take orders while another one can. */
    public boolean isActive(int sessionId) {
        return !isStandby(sessionId) && !isLeaving(sessionId);
    }

    public boolean isStandby(int sessionId) {
        return sessions.isSet(sessionId, SessionTable.IS_STANDBY);
    }

    /** Returns whether the member takes new orders, and can send them now. */
    public boolean isOpenMember(int sessionId) {
        int tier = getInt(sessionId, TIER);
        return tier != NO_TIER && tier != CONNECTING;
    }

    /** Returns whether no member takes new orders. */
    public boolean isPoolDown(int poolId) {
        return IntStream.rangeClosed(IDLE, CONNECTING).allMatch(tier -> getCursor(poolId, tier) == 0);
    }

    public boolean hasOpenMember(int poolId) {
        return (getCursor(poolId, IDLE) | getCursor(poolId, BUSY) | getCursor(poolId, OPEN_STANDBY)) != 0;
    }

    /** Follows each change of a session's connection, outage or break. Returns whether a member has changed its tier. */
    public boolean updateMember(int sessionId) {
        if (!sessions.isSet(sessionId, POOL_ID)) {
            return false;
        }
        int oldTier = getInt(sessionId, TIER);
        int tier = computeTier(sessionId);
        if (tier == oldTier || (tier == IDLE && oldTier == BUSY)) {
            return false;
        }
        setTier(sessionId, tier);
        return true;
    }

    private int computeTier(int sessionId) {
        SessionLayer layer = layers.getSessionLayer(sessionId);
        if (isLeaving(sessionId)
                || sessions.isSet(sessionId, SessionTable.IS_DOWN)
                || sessions.isSet(sessionId, SessionTable.HAS_BREAK)
                || layer.hasSearchBacklog(sessionId)) {
            return NO_TIER;
        }
        boolean isOpen = layer == SessionLayer.FENCED
                ? sessions.isSet(sessionId, SessionTable.RECONCILED_EPOCH)
                : layer.isOpen(sessionId);
        if (isStandby(sessionId)) {
            return isOpen ? OPEN_STANDBY : NO_TIER;
        }
        return isOpen ? IDLE : CONNECTING;
    }

    private boolean isLeaving(int sessionId) {
        return sessions.isSet(sessionId, SessionTable.IS_DRAINING) || sessions.isRetired(sessionId);
    }

    /** Returns the member for a new order. If none can take it, admission denies it for that member's state. */
    public int selectSession(int poolId) {
        long[] words = getWords();
        long pool = getOffset(poolId);
        int sessionId = IDLE_CURSOR.getInt(words, pool);
        if (REMAINING_RUN_LENGTH.isSet(words, pool) && sessionId != 0 && !isBusy(sessionId)) {
            REMAINING_RUN_LENGTH.add(words, pool, -1);
            return sessionId;
        }
        return startRun(poolId);
    }

    /** Returns an open member with room for an order that waits at another one, or 0. */
    public int findOpenSession(int poolId) {
        int sessionId = selectSession(poolId);
        return isOpenMember(sessionId) && !isFull(sessionId) ? sessionId : 0;
    }

    /** Each run checks one busy member, so that no answer has to update a tier. */
    private int startRun(int poolId) {
        int busyId = advanceCursor(poolId, BUSY);
        if (busyId != 0 && !isBusy(busyId)) {
            setTier(busyId, IDLE);
        }
        for (int sessionId = advanceCursor(poolId, IDLE); sessionId != 0; sessionId = getCursor(poolId, IDLE)) {
            if (!isBusy(sessionId)) {
                long runLength = Math.max(1, Math.min(MAX_RUN_LENGTH, getRate(sessionId) / RUNS_PER_SECOND));
                set(poolId, REMAINING_RUN_LENGTH, runLength - 1);
                return sessionId;
            }
            setTier(sessionId, BUSY);
        }
        set(poolId, REMAINING_RUN_LENGTH, 0);
        int fullId = 0;
        for (int tier = BUSY; tier <= CONNECTING; tier++) {
            int firstId = tier == BUSY ? getCursor(poolId, tier) : advanceCursor(poolId, tier);
            if (firstId != 0) {
                int sessionId = selectShorterWait(firstId, getInt(firstId, NEXT_IN_TIER));
                if (!isFull(sessionId)) {
                    return sessionId;
                }
                fullId = fullId == 0 ? sessionId : fullId;
            }
        }
        return fullId != 0 ? fullId : getInt(poolId, DEFAULT_MEMBER_ID);
    }

    private int selectShorterWait(int firstId, int secondId) {
        return computeWaitMs(secondId) < computeWaitMs(firstId) ? secondId : firstId;
    }

    /** The unanswered requests are an upper bound of the queue, and need no call of the layer. */
    private boolean isBusy(int sessionId) {
        long maxLength = getRate(sessionId) * MAX_IDLE_WAIT_MS / MILLISECONDS_PER_SECOND;
        return sessions.isSet(sessionId, SessionTable.IS_CLOSING)
                || sessions.isSet(sessionId, SessionTable.BACKLOG_COUNT)
                || (sessions.get(sessionId, SessionTable.UNANSWERED_COUNT) > maxLength
                        && layers.countQueuedRequests(sessionId) > maxLength);
    }

    /** From seven eighths of the longest wait, admission denies the strategies that have most of the queue. */
    private boolean isFull(int sessionId) {
        return computeWaitMs(sessionId) > group.get(GroupTable.MAX_THROTTLE_WAIT_MS) * 7 / 8;
    }

    /** In a reopened day, a session takes no order until its venue has answered the close. */
    private long computeWaitMs(int sessionId) {
        return sessions.isSet(sessionId, SessionTable.IS_CLOSING)
                ? Long.MAX_VALUE
                : (layers.countQueuedRequests(sessionId) + sessions.get(sessionId, SessionTable.BACKLOG_COUNT))
                        * MILLISECONDS_PER_SECOND
                        / getRate(sessionId);
    }

    private long getRate(int sessionId) {
        long requestsPerSecond = sessions.get(sessionId, SessionTable.MAX_REQUESTS_PER_SECOND);
        return requestsPerSecond == 0 ? UNTHROTTLED_REQUESTS_PER_SECOND : requestsPerSecond;
    }

    private int getCursor(int poolId, int tier) {
        return getInt(poolId, CURSORS[tier - IDLE]);
    }

    /** Returns the member at the new cursor, or 0 if the tier is empty. */
    private int advanceCursor(int poolId, int tier) {
        int sessionId = getInt(getCursor(poolId, tier), NEXT_IN_TIER);
        set(poolId, CURSORS[tier - IDLE], sessionId);
        return sessionId;
    }

    private void setTier(int sessionId, int tier) {
        int poolId = sessions.getInt(sessionId, POOL_ID);
        int oldTier = getInt(sessionId, TIER);
        if (oldTier != NO_TIER) {
            int nextId = getInt(sessionId, NEXT_IN_TIER);
            linkMembers(getInt(sessionId, PREVIOUS_IN_TIER), nextId);
            if (getCursor(poolId, oldTier) == sessionId) {
                set(poolId, CURSORS[oldTier - IDLE], nextId == sessionId ? 0 : nextId);
            }
        }
        set(sessionId, TIER, tier);
        if (tier == NO_TIER) {
            return;
        }
        int cursorId = getCursor(poolId, tier);
        if (cursorId == 0) {
            linkMembers(sessionId, sessionId);
            set(poolId, CURSORS[tier - IDLE], sessionId);
        } else {
            linkMembers(getInt(cursorId, PREVIOUS_IN_TIER), sessionId);
            linkMembers(sessionId, cursorId);
        }
    }

    private void linkMembers(int previousId, int nextId) {
        set(previousId, NEXT_IN_TIER, nextId);
        set(nextId, PREVIOUS_IN_TIER, previousId);
    }
}
