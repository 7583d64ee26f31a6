package com.rakestone.ouchvenue;

import com.rakestone.venue.Throttle;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/** One OUCH account, which has its own UserRefNums and report sequence. It is a session in the ledger. */
final class OuchAccount {
    private static final int MAX_UNCONSUMED_COUNT = 1 << 16;

    final int sessionId;
    final Throttle throttle;
    final List<OuchLogin> logins = new ArrayList<>();
    ReportLog log;
    boolean hasUncommittedReports;

    /** The ledger's account of an order without a known Group ID. */
    int defaultLedgerAccountId;

    private final int historyCapacity;

    /** The replaces since the last consumed number, which the rule for UserRefNums does not recognize when they are resent. */
    private final Long2LongHashMap unconsumedReplaces = new Long2LongHashMap(Long.MIN_VALUE);

    private long lastUserRefNum;

    OuchAccount(int sessionId, Throttle throttle, int historyCapacity) {
        this.sessionId = sessionId;
        this.throttle = throttle;
        this.historyCapacity = historyCapacity;
        log = new ReportLog(historyCapacity);
    }

    void startDay() {
        if (log.isEnded()) {
            log = new ReportLog(historyCapacity);
            consumeUserRefNum(0);
        }
    }

    long getNextUserRefNum() {
        return lastUserRefNum + 1;
    }

    void consumeUserRefNum(long userRefNum) {
        lastUserRefNum = userRefNum;
        unconsumedReplaces.clear();
    }

    /** Remembers a replace that leaves its number unconsumed, and returns whether it has arrived before. */
    boolean addUnconsumedReplace(Request replace) {
        if (unconsumedReplaces.size() == MAX_UNCONSUMED_COUNT) {
            unconsumedReplaces.clear();
        }
        long key = (replace.targetUserRefNum << Integer.SIZE) | replace.userRefNum;
        long fingerprint = (replace.clOrdId.clientOrderId + ((long) replace.clOrdId.strategyId << 47)) & Long.MAX_VALUE;
        return unconsumedReplaces.put(key, fingerprint) == fingerprint;
    }

    void notifyLogins() {
        for (int index = 0; index < logins.size(); index++) {
            logins.get(index).notifyListener();
        }
    }
}
