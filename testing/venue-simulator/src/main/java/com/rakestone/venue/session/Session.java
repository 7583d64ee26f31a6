package com.rakestone.venue.session;

import com.rakestone.venue.ledger.Ledger;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import org.agrona.BitUtil;

/** One session's fence, counters and recent history. It changes only by {@link #applyRow}. */
public final class Session {
    private final int id;
    private final Ledger ledger;
    private final UsedIds usedIds = new UsedIds();
    private final boolean keepsHistory;
    private long epoch;
    private long logonNumber;
    private long logonCount;
    private long lastRequestNumber;
    private long lastReportSequence;
    private long lastBlockSequence;

    final RecentReports recentReports;
    final RecentRequests recentRequests;
    final LedgerIndex ledgerIndex = new LedgerIndex();

    /** {@code historyCapacity} reports and requests are kept in memory; older ones are read from {@code ledger}. With 0, the session keeps only its counters, and can serve no replay or query. */
    public Session(int id, Ledger ledger, int historyCapacity) {
        this.id = id;
        this.ledger = ledger;
        keepsHistory = historyCapacity > 0;
        int capacity = BitUtil.findNextPositivePowerOfTwo(Math.max(1, historyCapacity));
        recentReports = new RecentReports(capacity, ledger.getNames());
        recentRequests = new RecentRequests(capacity);
    }

    public void applyRow(LedgerRow row) {
        LedgerRowType type = row.getType();
        if (type.isReport()) {
            lastReportSequence = row.getSequence();
            lastBlockSequence = type == LedgerRowType.BLOCKED ? lastReportSequence : lastBlockSequence;
            if (keepsHistory) {
                recentReports.putReport(row);
                ledgerIndex.addReport(lastReportSequence, lastRequestNumber, ledger.getBlockOffset());
            }
        } else if (type.isArrival() && row.getRequestNumber() > lastRequestNumber) {
            lastRequestNumber = row.getRequestNumber();
            if (keepsHistory) {
                recentRequests.addRequest(row);
                usedIds.addRequest(row);
            }
        } else if (type == LedgerRowType.LOGON) {
            epoch = row.getEpoch();
            logonNumber = row.getLogonNumber();
            logonCount++;
        }
    }

    public boolean acceptsLogon(long requestedEpoch, long requestedLogonNumber) {
        return requestedEpoch > epoch || (requestedEpoch == epoch && requestedLogonNumber >= logonNumber);
    }

    public int getId() {
        return id;
    }

    public long getEpoch() {
        return epoch;
    }

    /** Returns the number of accepted logons. A connection is fenced as soon as it exceeds the count at its own logon. */
    public long getLogonCount() {
        return logonCount;
    }

    public long getLastRequestNumber() {
        return lastRequestNumber;
    }

    public long getLastReportSequence() {
        return lastReportSequence;
    }

    /** Returns the sequence of the latest BLOCKED report, or 0. */
    public long getLastBlockSequence() {
        return lastBlockSequence;
    }

    public UsedIds getUsedIds() {
        return usedIds;
    }

    Ledger getLedger() {
        return ledger;
    }
}
