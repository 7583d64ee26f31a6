package com.rakestone.legacy.v4.engine.state;

import static com.rakestone.legacy.v4.engine.state.GroupTable.ADMITTED_COUNT;
import static com.rakestone.legacy.v4.engine.state.GroupTable.EXPIRED_COUNT;
import static com.rakestone.legacy.v4.engine.state.GroupTable.LAST_ADMITTED_NS;
import static com.rakestone.legacy.v4.engine.state.GroupTable.LAST_EXPIRED_NS;
import static com.rakestone.legacy.v4.engine.state.GroupTable.NEWEST_ADMISSION_ROW;
import static com.rakestone.legacy.v4.engine.state.GroupTable.OLDEST_ADMISSION_ROW;

import com.rakestone.legacy.v4.engine.table.BytesColumn;
import com.rakestone.legacy.v4.engine.table.Column;
import com.rakestone.legacy.v4.engine.table.RowLayout;
import com.rakestone.legacy.v4.engine.table.SlotTable;

/**
 * The admissions of the last second, for all accounts, in one FIFO queue. The window is exact, and its memory follows
 * the group's order rate instead of the sum of the accounts' rate limits.
 *
 * <p>The queue is an unrolled linked list, whose ends are in the {@link GroupTable}. An admission is one word: the time
 * since the previous admission in the high half, and the account ID in the low half. A strategy with a limit of its
 * own also gets <i>marks</i> for its orders or denials, whose low half is negative and ends with the strategy ID.
 */
public final class RateWindowTable extends SlotTable {
    private static final int ADMISSIONS_PER_ROW = 32;

    private static final long WINDOW_NS = 1_000_000_000;
    private static final int ORDER_MARK = 0x8000_0000;
    private static final int DENIAL_MARK = 0xC000_0000;

    /** Expiring this many admissions takes under 1 ms. */
    private static final int MAX_IDLE_ADMISSION_COUNT = 65_536;

    private static final long EXPIRY_INTERVAL_NS = 20_000_000;

    private static final RowLayout LAYOUT = createSlotLayout();
    private static final Column NEXT_ROW = LAYOUT.addRowNumber("next_row");
    private static final BytesColumn ADMISSIONS = LAYOUT.addBytes("admissions", ADMISSIONS_PER_ROW * Long.BYTES);

    private final GroupTable group;
    private final AccountTable accounts;
    private final StrategyTable strategies;

    RateWindowTable(int initialAdmissionCount, GroupTable group, AccountTable accounts, StrategyTable strategies) {
        super(LAYOUT, countRows(initialAdmissionCount));
        this.group = group;
        this.accounts = accounts;
        this.strategies = strategies;
    }

    /** The first and the last row may be partly used. */
    static int countRows(int admissionCount) {
        return admissionCount / ADMISSIONS_PER_ROW + 2;
    }

    public long getAdmissionCount() {
        return getWordCount() - group.get(GroupTable.MARK_COUNT);
    }

    private long getWordCount() {
        return group.get(ADMITTED_COUNT) - group.get(EXPIRED_COUNT);
    }

    /** {@link #expireAdmissions} must have been called with {@code journalTimeNs}, which bounds the stored interval. */
    public void recordAdmission(int accountId, long journalTimeNs) {
        appendWord(accountId, journalTimeNs);
        accounts.addAdmissions(accountId, 1);
    }

    /** As {@link #recordAdmission}, for {@link StrategyTable#ORDERS_IN_WINDOW}. */
    public void markOrder(int strategyId, long journalTimeNs) {
        appendWord(ORDER_MARK | strategyId, journalTimeNs);
        countMark(ORDER_MARK | strategyId, 1);
    }

    /** As {@link #recordAdmission}, for {@link StrategyTable#DENIALS_IN_WINDOW}. */
    public void markDenial(int strategyId, long journalTimeNs) {
        appendWord(DENIAL_MARK | strategyId, journalTimeNs);
        countMark(DENIAL_MARK | strategyId, 1);
    }

    private void countMark(int mark, int increment) {
        Column column =
                (mark & DENIAL_MARK) == DENIAL_MARK ? StrategyTable.DENIALS_IN_WINDOW : StrategyTable.ORDERS_IN_WINDOW;
        strategies.add(mark & ~DENIAL_MARK, column, increment);
        group.add(GroupTable.MARK_COUNT, increment);
    }

    private void appendWord(int lowHalf, long journalTimeNs) {
        if (getWordCount() == 0) {
            group.set(LAST_ADMITTED_NS, journalTimeNs);
            group.set(LAST_EXPIRED_NS, journalTimeNs);
        }
        int slot = getSlot(group.add(ADMITTED_COUNT, 1) - 1);
        if (slot == 0) {
            appendRow();
        }
        long intervalNs = Math.max(0, journalTimeNs - group.get(LAST_ADMITTED_NS));
        group.add(LAST_ADMITTED_NS, intervalNs);
        setElement(
                group.getInt(NEWEST_ADMISSION_ROW),
                ADMISSIONS,
                slot,
                (intervalNs << Integer.SIZE) | Integer.toUnsignedLong(lowHalf));
    }

    /** Returns when a tick is due, so that the first batch after a pause does not expire a large window at once. */
    public long getNextTimerNs(long journalTimeNs) {
        return getWordCount() > MAX_IDLE_ADMISSION_COUNT ? journalTimeNs + EXPIRY_INTERVAL_NS : Long.MAX_VALUE;
    }

    /** Removes the admissions that are at least one second older than {@code journalTimeNs}. */
    public void expireAdmissions(long journalTimeNs) {
        long admittedCount = group.get(ADMITTED_COUNT);
        long expiredCount = group.get(EXPIRED_COUNT);
        long lastExpiredNs = group.get(LAST_EXPIRED_NS);
        int row = group.getInt(OLDEST_ADMISSION_ROW);
        while (expiredCount < admittedCount) {
            long admission = getElement(row, ADMISSIONS, getSlot(expiredCount));
            long timeNs = lastExpiredNs + (admission >>> Integer.SIZE);
            if (journalTimeNs - timeNs < WINDOW_NS) {
                break;
            }
            lastExpiredNs = timeNs;
            if (getSlot(++expiredCount) == 0) {
                int nextRow = getInt(row, NEXT_ROW);
                freeRow(row);
                row = nextRow;
            }
            if ((int) admission >= 0) {
                accounts.addAdmissions((int) admission, -1);
            } else {
                countMark((int) admission, -1);
            }
        }
        group.set(EXPIRED_COUNT, expiredCount);
        group.set(LAST_EXPIRED_NS, lastExpiredNs);
        group.set(OLDEST_ADMISSION_ROW, row);
    }

    private void appendRow() {
        int row = allocateRow();
        if (group.isSet(OLDEST_ADMISSION_ROW)) {
            set(group.getInt(NEWEST_ADMISSION_ROW), NEXT_ROW, row);
        } else {
            group.set(OLDEST_ADMISSION_ROW, row);
        }
        group.set(NEWEST_ADMISSION_ROW, row);
    }

    private static int getSlot(long admissionNumber) {
        return (int) admissionNumber & (ADMISSIONS_PER_ROW - 1);
    }
}
