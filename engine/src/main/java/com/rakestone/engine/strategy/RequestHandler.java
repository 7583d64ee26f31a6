package com.rakestone.engine.strategy;

import static com.rakestone.engine.state.StrategyTable.HIGHEST_CLIENT_ORDER_ID;
import static com.rakestone.engine.table.Hashes.combineHash;

import com.rakestone.engine.order.BulkCancels;
import com.rakestone.engine.order.Components;
import com.rakestone.engine.order.EventPublisher;
import com.rakestone.engine.risk.Outcome;
import com.rakestone.engine.state.Alarms;
import com.rakestone.engine.state.CounterTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventHistory;
import com.rakestone.protocol.sbe.CancelAllEntryDecoder;
import com.rakestone.protocol.sbe.CancelEntryDecoder;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.NewOrderEntryDecoder;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.ReplaceEntryDecoder;

/** Gives each request of a current logon exactly one answer: a new outcome, the original outcome or ID_CONFLICT. */
public final class RequestHandler {
    private final State state;
    private final StrategyTable strategies;
    private final EventPublisher events;
    private final Alarms alarms;
    private final BulkCancels bulkCancels;
    private final Outcome outcome = new Outcome();
    private final OrderAdmission admission;
    private final OrderAmendment amendment;
    private final Event originalOutcome = new Event();

    /** Of the request between {@link #beginRequest} and {@link #publishOutcome}. */
    private long fingerprint;

    public RequestHandler(Components components) {
        state = components.state();
        strategies = state.strategies;
        events = components.events();
        alarms = components.alarms();
        bulkCancels = components.bulkCancels();
        admission = new OrderAdmission(components, outcome);
        amendment = new OrderAmendment(components, admission, outcome);
    }

    public void applyNewOrder(RequestEntry entry, boolean isIdKnownUnused) {
        if (entry.accountId >= state.accounts.size() || entry.symbolId >= state.symbols.size()) {
            alarms.raiseMalformedEntry(
                    "accountId " + entry.accountId + " or symbolId " + entry.symbolId + " is unassigned");
        } else if (beginRequest(entry, hashNewOrder(entry), isIdKnownUnused)) {
            admission.admitNewOrder(entry);
            publishOutcome(entry.strategyId);
        }
    }

    public void applyCancel(RequestEntry entry) {
        long hash = combineHash(hashType(CancelEntryDecoder.TEMPLATE_ID), entry.origClientOrderId);
        if (beginRequest(entry, hash, false)) {
            amendment.cancelOrder(entry);
            publishOutcome(entry.strategyId);
        }
    }

    public void applyReplace(RequestEntry entry, boolean isIdKnownUnused) {
        long hash = combineHash(hashType(ReplaceEntryDecoder.TEMPLATE_ID), entry.origClientOrderId);
        hash = combineHash(combineHash(hash, entry.quantity), entry.price);
        if (beginRequest(entry, hash, isIdKnownUnused)) {
            amendment.replaceOrder(entry);
            publishOutcome(entry.strategyId);
        }
    }

    public void applyCancelAll(RequestEntry entry) {
        if (beginRequest(entry, hashType(CancelAllEntryDecoder.TEMPLATE_ID), false)) {
            bulkCancels.startCancel(entry.strategyId, Reason.CANCEL_ALL);
            publishOutcome(entry.strategyId);
        }
    }

    /** Returns the order ID of the order whose chain has {@code targetId}; {@code targetId} itself if there is none. */
    public long resolveOrderId(int strategyId, long targetId) {
        return amendment.resolveOrderId(strategyId, targetId);
    }

    /**
     * Returns true if the request is new. Otherwise it was ignored or has been answered.
     *
     * @param isIdKnownUnused skips the lookup in the event history, where a miss decodes a whole page
     */
    private boolean beginRequest(RequestEntry entry, long fieldHash, boolean isIdKnownUnused) {
        int strategyId = entry.strategyId;
        long clientOrderId = entry.clientOrderId;
        if (!strategies.isCurrentLogon(strategyId, entry.logonNumber)) {
            return false;
        }
        if (!strategies.isSet(strategyId, StrategyTable.IS_INSTANCE_CONFIRMED)) {
            strategies.setFlag(strategyId, StrategyTable.IS_INSTANCE_CONFIRMED, true);
        }
        fingerprint = fieldHash == EventHistory.NOT_FOUND ? 1 : fieldHash;
        if (clientOrderId > strategies.get(strategyId, HIGHEST_CLIENT_ORDER_ID)) {
            strategies.set(strategyId, HIGHEST_CLIENT_ORDER_ID, clientOrderId);
        } else if (!isIdKnownUnused && answerUnusableId(strategyId, clientOrderId)) {
            return false;
        }
        outcome.reset(clientOrderId);
        return true;
    }

    /** Answers the request and returns true if its ID is invalid or already has an outcome. */
    private boolean answerUnusableId(int strategyId, long clientOrderId) {
        if (clientOrderId <= 0) {
            events.publishUnsequenced(
                    strategyId, events.prepareEvent(EventType.DENIED, clientOrderId, Reason.INVALID_ORDER));
            return true;
        }
        long originalFingerprint = events.getHistory().findOutcome(strategyId, clientOrderId, originalOutcome);
        if (originalFingerprint == fingerprint) {
            state.counters.incrementCounter(CounterTable.RETRIES);
            events.repeatOutcome(strategyId, originalOutcome);
        } else if (originalFingerprint != EventHistory.NOT_FOUND) {
            state.counters.incrementCounter(CounterTable.CONFLICTS);
            events.publishUnsequenced(
                    strategyId, events.prepareEvent(EventType.ID_CONFLICT, clientOrderId, Reason.NONE));
        }
        return originalFingerprint != EventHistory.NOT_FOUND;
    }

    private void publishOutcome(int strategyId) {
        if (outcome.isDeferred()) {
            return;
        }
        state.counters.countOutcome(outcome.getEvent().reason);
        events.publishEvent(strategyId, outcome.getEvent(), fingerprint);
    }

    /** Uses name hashes instead of IDs, so that a retry still matches after its unknown name has been added. */
    private long hashNewOrder(RequestEntry entry) {
        long names =
                ((long) state.accounts.getNameHash(entry.accountId) << 32) | state.symbols.getNameHash(entry.symbolId);
        long codes = ((long) entry.venueId << 16) | ((long) entry.sideCode << 8) | entry.timeInForceCode;
        long hash = combineHash(combineHash(hashType(NewOrderEntryDecoder.TEMPLATE_ID), names), codes);
        return combineHash(combineHash(combineHash(hash, entry.quantity), entry.price), entry.sendDeadlineNs);
    }

    private static long hashType(int entryType) {
        return combineHash(0, entryType);
    }
}
