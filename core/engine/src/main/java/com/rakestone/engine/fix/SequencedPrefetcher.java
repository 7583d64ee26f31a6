package com.rakestone.engine.fix;

import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.table.LookupBatch;
import com.rakestone.engine.table.RowBatch;

/** Loads the rows that only the requests and reports of sequenced sessions need, for {@code EntryPrefetcher}. */
public final class SequencedPrefetcher {
    private final FixServices fix;
    private final State state;

    /** The requests that the reports may answer, and their rows in the other tables. */
    private final LookupBatch answeredRequests;

    private final LookupBatch confirmedSlots;
    private final RowBatch queuedRequests;

    /** The keys that the requests insert. */
    private final LookupBatch newRequests;

    /** The ClOrdIDs that the sessions will record, and those that they will evict. */
    private final LookupBatch identities;

    SequencedPrefetcher(FixServices fix, int capacity) {
        this.fix = fix;
        state = fix.state;
        answeredRequests = new LookupBatch(fix.sentRequests, 2 * capacity);
        confirmedSlots = new LookupBatch(fix.outboundSlots, 2 * capacity);
        queuedRequests = new RowBatch(2 * capacity);
        newRequests = new LookupBatch(fix.sentRequests, capacity);
        identities = new LookupBatch(fix.orderIdentities, 2 * capacity);
    }

    /** {@code kind} is that of the {@link RequestTable}, and {@code key} that of the {@link SentRequestTable}. */
    public void addRequest(int kind, int strategyId, long key, long clientOrderId) {
        newRequests.addKey(SentRequestTable.packOwner(kind, strategyId), key);
        if (kind != RequestTable.NEW) {
            fix.orderIdentities.addKeyOfId(identities, strategyId, clientOrderId);
        }
    }

    /** {@code kind} is that of the request that the report answers. Every report also answers its new order. */
    public void addReport(int kind, int strategyId, long clientOrderId) {
        answeredRequests.addKey(SentRequestTable.packOwner(RequestTable.NEW, strategyId), clientOrderId);
        if (kind != RequestTable.NEW) {
            answeredRequests.addKey(SentRequestTable.packOwner(kind, strategyId), clientOrderId);
            fix.orderIdentities.addKeyOfId(identities, strategyId, clientOrderId);
        }
    }

    /** Returns a sum of the loads, which the caller must store to keep them. */
    public long loadRows() {
        answeredRequests.loadBuckets();
        newRequests.loadBuckets();
        fix.orderIdentities.addKeysOfOldestRows(identities, identities.size());
        identities.loadBuckets();
        long sum = answeredRequests.loadFirstRows() + identities.loadFirstRows() + answeredRequests.loadSecondRows();
        newRequests.loadSecondLinks();
        SentRequestTable sentRequests = fix.sentRequests;
        for (int index = 0; index < answeredRequests.size(); index++) {
            int row = answeredRequests.getRow(index);
            int sessionId = sentRequests.getSessionId(row);
            if (sessionId != 0) {
                confirmedSlots.addKey(sessionId, sentRequests.get(row, SentRequestTable.FIRST_SLOT));
                queuedRequests.addRow(
                        state.requests.locateRow(sessionId, sentRequests.get(row, SentRequestTable.REQUEST_NUMBER)));
            }
        }
        confirmedSlots.loadBuckets();
        sum += queuedRequests.loadRows(state.requests) + confirmedSlots.loadFirstRows();
        answeredRequests.clear();
        confirmedSlots.clear();
        queuedRequests.clear();
        newRequests.clear();
        identities.clear();
        return sum;
    }

    public boolean hasSessions() {
        return fix.sequencedSessions.getRowLimit() > 1;
    }
}
