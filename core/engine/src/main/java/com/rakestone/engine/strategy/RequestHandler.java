package com.rakestone.engine.strategy;

import static com.rakestone.engine.state.StrategyTable.HIGHEST_CLIENT_ORDER_ID;
import static com.rakestone.engine.state.Strides.STRATEGIES;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.order.BulkCancels;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.order.EventPublisher;
import com.rakestone.engine.risk.Outcome;
import com.rakestone.engine.state.Alarms;
import com.rakestone.engine.state.CounterTable;
import com.rakestone.engine.state.OvertakenRequestTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.RetryCountsEntryDecoder;

/**
 * Gives each request of a current logon exactly one answer. The primary journals only requests whose ID
 * is unused, and answers the others itself.
 */
public final class RequestHandler {
    private final State state;
    private final StrategyTable strategies;
    private final EventPublisher events;
    private final Alarms alarms;
    private final BulkCancels bulkCancels;
    private final Outcome outcome = new Outcome();
    private final OrderAdmission admission;
    private final Breaker breaker;
    private final OrderAmendment amendment;

    /** Of the request between {@link #beginRequest} and {@link #publishOutcome}. */
    private long fingerprint;

    private boolean isBelowHighestId;

    public RequestHandler(EngineServices services) {
        state = services.state();
        strategies = state.strategies;
        events = services.events();
        alarms = services.alarms();
        bulkCancels = services.bulkCancels();
        breaker = new Breaker(services);
        admission = new OrderAdmission(services, breaker, outcome);
        amendment = new OrderAmendment(services, admission, outcome);
    }

    public void applyNewOrder(RequestEntry entry, boolean isIdKnownUnused) {
        int symbolId = OrderTerms.getSymbolId(entry.attributes);
        if (entry.accountId >= state.accounts.size() || symbolId >= state.symbols.size()) {
            alarms.raiseMalformedEntry("accountId " + entry.accountId + " or symbolId " + symbolId + " is unassigned");
        } else if (beginRequest(entry, hashNewOrder(entry), isIdKnownUnused) && !answerShedOrder(entry)) {
            if (isOvertaken(entry)) {
                outcome.deny(Reason.ORDER_TOO_OLD);
            } else {
                admission.admitNewOrder(entry);
            }
            publishOutcome(entry, true, 0, entry.scaleCode);
        }
    }

    public void applyCancel(RequestEntry entry) {
        if (beginRequest(entry, Fingerprints.hashCancel(entry.origClientOrderId), false)
                && !answerShedAmendment(entry)) {
            amendment.cancelOrder(entry);
            publishOutcome(entry);
        }
    }

    public void applyReplace(RequestEntry entry, boolean isIdKnownUnused) {
        long hash = Fingerprints.addScale(
                Fingerprints.hashReplace(entry.origClientOrderId, entry.quantity, entry.price), entry.scaleCode);
        if (beginRequest(entry, hash, isIdKnownUnused) && !answerShedAmendment(entry)) {
            amendment.replaceOrder(entry);
            publishOutcome(entry, false, entry.quantity, entry.scaleCode);
        }
    }

    public void applyCancelAll(RequestEntry entry) {
        if (beginRequest(entry, Fingerprints.CANCEL_ALL, false) && !refuseShedId(entry)) {
            long reservedNumber = state.overtakenRequests.getBulkCancelNumber(entry.strategyId, entry.clientOrderId);
            if (reservedNumber != 0) {
                bulkCancels.startReservedCancel(entry.strategyId, reservedNumber);
            } else {
                bulkCancels.startCancel(entry.strategyId, Reason.CANCEL_ALL);
            }
            publishOutcome(entry);
        }
    }

    /** The run's first ID is in {@code entry.origClientOrderId}. */
    public void applyShedRun(RequestEntry entry, boolean endsWithOrder) {
        if (beginRequest(entry, Fingerprints.SHED_REQUEST, false)) {
            addShedRange(entry);
            outcome.deny(endsWithOrder ? Reason.ORDER_TOO_OLD : Reason.UNKNOWN_ORDER);
            publishOutcome(entry);
        }
    }

    /** As {@link #applyShedRun}, but without an answer, because the run's last ID may be used. */
    public void applyOvertakenShedRun(RequestEntry entry) {
        if (beginOvertaking(entry)) {
            addShedRange(entry);
        }
    }

    /** An ID in a shed range needs no row, because it cannot trade. A resent request keeps its first record's position. */
    public void applyOvertakenRequest(RequestEntry entry, boolean isCancelAll) {
        OvertakenRequestTable overtaken = state.overtakenRequests;
        int strategyId = entry.strategyId;
        long clientOrderId = entry.clientOrderId;
        if (!beginOvertaking(entry)
                || (!overtaken.containsId(strategyId, clientOrderId)
                        && state.shedRanges.containsId(strategyId, clientOrderId))) {
            return;
        }
        overtaken.addRequest(strategyId, clientOrderId);
        if (isCancelAll && overtaken.getBulkCancelNumber(strategyId, clientOrderId) == 0) {
            overtaken.addCancelAll(strategyId, clientOrderId, bulkCancels.reserveNumber(strategyId));
        } else if (entry.origClientOrderId != 0) {
            amendment.recordOvertakenReplace(entry);
        }
    }

    /** Returns false if the record of an overtaken request is ignored. */
    private boolean beginOvertaking(RequestEntry entry) {
        boolean isValid = strategies.isCurrentLogon(entry.strategyId, entry.logonNumber) && entry.clientOrderId > 0;
        if (isValid) {
            long highestId = strategies.get(entry.strategyId, HIGHEST_CLIENT_ORDER_ID);
            strategies.set(entry.strategyId, HIGHEST_CLIENT_ORDER_ID, Math.max(highestId, entry.clientOrderId));
        }
        return isValid;
    }

    public void applyRetryCounts(RetryCountsEntryDecoder entry) {
        if (entry.tradingDay() == state.group.getTradingDay()) {
            state.counters.addToCounter(CounterTable.RETRIES, entry.retryCount());
            state.counters.addToCounter(CounterTable.CONFLICTS, entry.conflictCount());
        }
    }

    /** Returns the order ID of the order whose chain has {@code targetId}; {@code targetId} itself if there is none. */
    public long resolveOrderId(int strategyId, long targetId) {
        return amendment.resolveOrderId(strategyId, targetId);
    }

    /**
     * Returns true if the request is new. Otherwise it was ignored or has been answered.
     *
     * @param isIdKnownUnused skips the search for an earlier use of the ID
     */
    private boolean beginRequest(RequestEntry entry, long requestFingerprint, boolean isIdKnownUnused) {
        int strategyId = entry.strategyId;
        long clientOrderId = entry.clientOrderId;
        if (!strategies.isCurrentLogon(strategyId, entry.logonNumber)) {
            return false;
        }
        long[] words = strategies.getWords();
        long strategy = STRATEGIES.getOffset(strategyId);
        StrategyTable.IS_INSTANCE_CONFIRMED.set(words, strategy, 1);
        fingerprint = requestFingerprint;
        isBelowHighestId = clientOrderId <= HIGHEST_CLIENT_ORDER_ID.get(words, strategy);
        if (!isBelowHighestId) {
            HIGHEST_CLIENT_ORDER_ID.set(words, strategy, clientOrderId);
        } else if (!isIdKnownUnused && answerUnusableId(strategyId, clientOrderId)) {
            return false;
        }
        outcome.reset(clientOrderId);
        return true;
    }

    /** Answers the request and returns true if its ID is invalid or found in use. */
    private boolean answerUnusableId(int strategyId, long clientOrderId) {
        if (clientOrderId <= 0) {
            events.publishUnsequenced(
                    strategyId, events.prepareEvent(EventType.DENIED, clientOrderId, Reason.INVALID_ORDER));
            return true;
        }
        if (clientOrderId <= strategies.get(strategyId, StrategyTable.HIGHEST_LOST_ID)) {
            publishConflict(strategyId, clientOrderId);
            return true;
        }
        // Only a faulty primary journals such an ID. It must not become a duplicate key in either table.
        boolean isLive = state.orders.findRow(strategyId, clientOrderId) != NO_ROW
                || state.replaceChains.findRow(strategyId, clientOrderId) != NO_ROW;
        if (isLive) {
            publishConflict(strategyId, clientOrderId);
        }
        return isLive;
    }

    /** Answers the retry of an order that the client has shed, and returns whether {@code entry} is one. */
    private boolean answerShedOrder(RequestEntry entry) {
        return isInShedRange(entry) && repeatShedDenial(entry, Reason.ORDER_TOO_OLD);
    }

    /** A shed cancel or replace named a shed order, so one that names an existing order is no retry. */
    private boolean answerShedAmendment(RequestEntry entry) {
        return isInShedRange(entry)
                && (amendment.hasTarget(entry) ? refuseShedId(entry) : repeatShedDenial(entry, Reason.UNKNOWN_ORDER));
    }

    /** Answers with ID_CONFLICT and returns true if {@code entry} has the ID of a shed request. */
    private boolean refuseShedId(RequestEntry entry) {
        boolean isShedId = isInShedRange(entry);
        if (isShedId) {
            publishConflict(entry.strategyId, entry.clientOrderId);
        }
        return isShedId;
    }

    private boolean isOvertaken(RequestEntry entry) {
        return isBelowHighestId && state.overtakenRequests.containsId(entry.strategyId, entry.clientOrderId);
    }

    private void addShedRange(RequestEntry entry) {
        state.shedRanges.addRange(
                entry.strategyId,
                Math.max(1, Math.min(entry.origClientOrderId, entry.clientOrderId)),
                entry.clientOrderId);
    }

    /** A request that the run has overtaken was sent, so it is not shed. */
    private boolean isInShedRange(RequestEntry entry) {
        return isBelowHighestId
                && state.shedRanges.containsId(entry.strategyId, entry.clientOrderId)
                && !isOvertaken(entry);
    }

    private boolean repeatShedDenial(RequestEntry entry, Reason reason) {
        state.counters.incrementCounter(CounterTable.RETRIES);
        events.publishUnsequenced(entry.strategyId, events.prepareEvent(EventType.DENIED, entry.clientOrderId, reason));
        return true;
    }

    private void publishConflict(int strategyId, long clientOrderId) {
        state.counters.incrementCounter(CounterTable.CONFLICTS);
        events.publishUnsequenced(strategyId, events.prepareEvent(EventType.ID_CONFLICT, clientOrderId, Reason.NONE));
    }

    private void publishOutcome(RequestEntry entry) {
        publishOutcome(entry, false, 0, Scale.DEFAULT_CODE);
    }

    private void publishOutcome(RequestEntry entry, boolean isNewOrder, long replaceQuantity, int scaleCode) {
        if (outcome.isDeferred()) {
            return;
        }
        if (outcome.isDenied()) {
            state.counters.countOutcome(outcome.getDenial().reason);
            outcome.getDenial().scaleCode = scaleCode;
            events.publishEvent(entry.strategyId, outcome.getDenial(), fingerprint);
            breaker.recordDenial(entry.strategyId, outcome.getDenial().reason);
            return;
        }
        state.counters.incrementCounter(EventPublisher.NO_REASON);

        long orderIdDelta = entry.clientOrderId - outcome.getOrderId();
        events.publishRecord(
                EventRecord.createAckHeader(
                        entry.strategyId, isNewOrder ? OrderTerms.getVenueId(entry.attributes) : scaleCode),
                entry.clientOrderId,
                isNewOrder ? entry.quantity : 0,
                isNewOrder ? entry.price : replaceQuantity,
                isNewOrder
                        ? OrderKeys.packAckKey(entry.accountId, entry.attributes, entry.hasProtectionPrice(), scaleCode)
                        : orderIdDelta,
                fingerprint);
    }

    private long hashNewOrder(RequestEntry entry) {
        int symbolId = OrderTerms.getSymbolId(entry.attributes);
        long hash = Fingerprints.hashNewOrder(
                entry.attributes,
                entry.quantity,
                entry.price,
                entry.sendDeadlineNs,
                entry.accountId < 0 ? entry.accountHash : state.accounts.getLongNameHash(entry.accountId),
                symbolId < 0 ? entry.symbolHash : state.symbols.getLongNameHash(symbolId));
        return entry.hasInstructions
                ? Fingerprints.addExtraFields(
                        Fingerprints.addInstructions(hash, entry.instructions, 0), entry.extraFields)
                : hash;
    }
}
