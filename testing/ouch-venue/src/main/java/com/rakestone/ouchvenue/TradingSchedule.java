package com.rakestone.ouchvenue;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.rakestone.venue.ledger.Ledger;
import java.nio.ByteBuffer;

/** The trading day, which is one SoupBinTCP session. Each change is a message of session 0 in the ledger. */
final class TradingSchedule {
    static final int LEDGER_SESSION_ID = 0;

    /** The names are stored. */
    enum Phase {
        SESSION_ENDED,
        OPEN,
        DAY_ENDED
    }

    private final Ledger ledger;
    private final SessionState sessionState;
    private Phase phase = Phase.SESSION_ENDED;
    private int tradingDay;

    TradingSchedule(Ledger ledger, SessionState sessionState) {
        this.ledger = ledger;
        this.sessionState = sessionState;
    }

    Phase getPhase() {
        return phase;
    }

    /** Returns 0 before the first day. */
    int getTradingDay() {
        return tradingDay;
    }

    /** Earlier reports are committed first, so that no block of the ledger has reports of two days. */
    void recordChange(int newTradingDay, Phase newPhase) {
        sessionState.commitReports();
        ByteBuffer change = US_ASCII.encode(newTradingDay + " " + newPhase.name());
        ledger.appendMessage(LEDGER_SESSION_ID, change);
        ledger.commit();
        applyChange(change);
    }

    void applyChange(ByteBuffer change) {
        String[] fields = US_ASCII.decode(change).toString().split(" ", -1);
        tradingDay = Integer.parseInt(fields[0]);
        phase = Phase.valueOf(fields[1]);
        if (phase == Phase.OPEN) {
            sessionState.getAccounts().forEach(OuchAccount::startDay);
        } else if (phase == Phase.SESSION_ENDED) {
            for (OuchAccount account : sessionState.getAccounts()) {
                account.log.endSession();
                account.notifyLogins();
                account.logins.clear();
            }
        }
    }
}
