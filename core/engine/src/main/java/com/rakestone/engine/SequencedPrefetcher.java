package com.rakestone.engine;

import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.SentRequestTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.table.LookupBatch;
import com.rakestone.engine.table.RowBatch;

/** Loads the rows that only the requests and reports of sequenced sessions need, for {@link EntryPrefetcher}. */
final class SequencedPrefetcher {
    private final State state;

    /** The requests that the reports may answer, and their rows in the other tables. */
    private final LookupBatch answeredRequests;

    private final LookupBatch confirmedSlots;
    private final RowBatch queuedRequests;

    /** The keys that the requests insert. */
    private final LookupBatch newRequests;

    /** The ClOrdIDs that the sessions will record, and those that they will evict. */
    private final LookupBatch identities;

    SequencedPrefetcher(State state, int capacity) {
        this.state = state;
        answeredRequests = new LookupBatch(state.sentRequests, 2 * capacity);
        confirmedSlots = new LookupBatch(state.outboundSlots, 2 * capacity);
        queuedRequests = new RowBatch(2 * capacity);
        newRequests = new LookupBatch(state.sentRequests, capacity);
        identities = new LookupBatch(state.orderIdentities, 2 * capacity);
    }

    /** {@code kind} is that of the {@link RequestTable}, and {@code key} that of the {@link SentRequestTable}. */
    void addRequest(int kind, int strategyId, long key, long clientOrderId) {
        newRequests.addKey(SentRequestTable.packOwner(kind, strategyId), key);
        if (kind != RequestTable.NEW) {
            state.orderIdentities.addKeyOfId(identities, strategyId, clientOrderId);
        }
    }

    /** {@code kind} is that of the request that the report answers. Every report also answers its new order. */
    void addReport(int kind, int strategyId, long clientOrderId) {
        answeredRequests.addKey(SentRequestTable.packOwner(RequestTable.NEW, strategyId), clientOrderId);
        if (kind != RequestTable.NEW) {
            answeredRequests.addKey(SentRequestTable.packOwner(kind, strategyId), clientOrderId);
            state.orderIdentities.addKeyOfId(identities, strategyId, clientOrderId);
        }
    }

    /** Returns a sum of the loads, which the caller must store to keep them. */
    long loadRows() {
        answeredRequests.loadBuckets();
        newRequests.loadBuckets();
        state.orderIdentities.addKeysOfOldestRows(identities, identities.size());
        identities.loadBuckets();
        long sum = answeredRequests.loadFirstRows() + identities.loadFirstRows() + answeredRequests.loadSecondRows();
        newRequests.loadSecondLinks();
        SentRequestTable sentRequests = state.sentRequests;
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
}
