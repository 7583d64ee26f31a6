package com.rakestone.checker;

import com.rakestone.checker.history.VenueRow;
import com.rakestone.checker.result.Check;
import com.rakestone.checker.result.SessionActivity;
import com.rakestone.checker.result.SessionActivity.Logon;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** Checks in one venue's ledger that no session accepts a logon or a request below its highest accepted epoch. */
final class FencingCheck {
    private final ViolationLog violations;
    private final Int2LongOpenHashMap epochBySession = new Int2LongOpenHashMap();
    private final List<Logon> logons = new ArrayList<>();
    private long refusedLogonCount;
    private long fencedCount;
    private long rowCount;

    FencingCheck(ViolationLog violations) {
        this.violations = violations;
    }

    static SessionActivity summarizeActivity(Collection<FencingCheck> venues) {
        return new SessionActivity(
                venues.stream()
                        .flatMap(venue -> venue.logons.stream())
                        .sorted(Comparator.comparingLong(Logon::timeNs))
                        .toList(),
                venues.stream().mapToLong(venue -> venue.refusedLogonCount).sum(),
                venues.stream().mapToLong(venue -> venue.fencedCount).sum());
    }

    long getRowCount() {
        return rowCount;
    }

    void checkRow(VenueRow row) {
        rowCount++;
        switch (row.type) {
            case LOGON -> {
                checkEpoch(row);
                epochBySession.mergeLong(row.sessionId, row.epoch, Math::max);
                logons.add(new Logon(row.timeNs, row.venue, row.sessionId, row.epoch));
            }
            case LOGON_REFUSED -> refusedLogonCount++;
            case FENCED -> fencedCount++;
            case NEW, CANCEL, REPLACE -> checkEpoch(row);
            default -> {}
        }
    }

    private void checkEpoch(VenueRow row) {
        long acceptedEpoch = epochBySession.get(row.sessionId);
        if (row.epoch < acceptedEpoch) {
            violations.addViolation(
                    Check.STALE_EPOCH,
                    row.strategyId,
                    row.clientOrderId,
                    row.type + " passed the fence of " + row.venue + " session " + row.sessionId + " with epoch "
                            + row.epoch + " after a logon with epoch " + acceptedEpoch + ", time_ns=" + row.timeNs);
        }
    }
}
