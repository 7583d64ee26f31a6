package com.rakestone.ouchvenue;

import com.rakestone.venue.Throttle;
import java.util.ArrayList;
import java.util.List;

/** One OUCH account, which has its own UserRefNums and report sequence. It is a session in the ledger. */
final class OuchAccount {

    final int sessionId;
    final Throttle throttle;
    final List<OuchLogin> logins = new ArrayList<>();
    ReportLog log;
    boolean hasUncommittedReports;

    /** The ledger's account of an order without a known Group ID. */
    int defaultLedgerAccountId;

    private final int historyCapacity;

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
    }

    void notifyLogins() {
        for (int index = 0; index < logins.size(); index++) {
            logins.get(index).notifyListener();
        }
    }
}
