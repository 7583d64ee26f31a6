package com.rakestone.checker;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.EventRow;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.checker.result.TimingListener;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Joins the trace, events and ledger rows of one strategy, and runs every check that needs no other strategy. */
final class StrategyJoin {
    private final StrategyRecords records;
    private final StrategyContext context;
    private final Map<String, Integer> groupByVenue;
    private final List<Request> requests;
    private final RetryCheck retries;
    private final Map<String, LedgerJoin> ledgersByVenue = new HashMap<>();
    private final Map<Integer, EventJoin> eventsByGroup = new HashMap<>();

    StrategyJoin(RunContext run, StrategyRecords records, TimingListener timingListener) {
        this.records = records;
        context = new StrategyContext(
                records.strategyId, new RequestTable(records.getRequestCount()), timingListener, run);
        groupByVenue = RouteInference.resolveGroups(records, run.metadata.groupByVenue());
        records.prepareLastRead();
        requests = new ArrayList<>(records.getRequestCount());
        retries = new RetryCheck(context);
        if (run.hasLedgers) {
            groupByVenue.forEach((venue, groupId) ->
                    ledgersByVenue.put(venue, new LedgerJoin(context, venue, groupId, records.openLedger(venue))));
        }
    }

    JoinOutput joinRecords() {
        List<TraceRow> cancelAllRows = new ArrayList<>();
        records.forEachTraceRow(row -> {
            addRequest(row, Objects.requireNonNull(groupByVenue.get(row.venue)));
            if (row.action == Action.CANCEL_ALL) {
                cancelAllRows.add(new TraceRow().copyFrom(row));
            }
        });
        cancelAllRows.forEach(this::addToOtherGroups);
        requests.forEach(this::adoptProtectionPrice);
        records.forEachEventRow(this::joinEvent);
        retries.matchAnswers();
        JoinOutput output = new JoinOutput();
        ledgersByVenue.values().forEach(ledger -> ledger.completeJoin(output));
        eventsByGroup.forEach((groupId, events) ->
                events.forEachStream((account, stream) -> output.addJournalStream(account, groupId, stream)));
        WaitCheck waits = new WaitCheck(context, requests);
        for (int index = 0; index < requests.size(); index++) {
            Request request = requests.get(index);
            if (context.run().hasLedgers && !request.isRetry && !checkOuchAmendment(request)) {
                ArrivalCheck.checkDelivery(context, request);
            }
            if (request.action == Action.NEW && request.order != null) {
                output.addOrder(request.order);
            }
            output.counter.countRequest(request, waits.checkWait(index));
        }
        context.timingListener().onComplete();
        return output;
    }

    /** Returns whether {@code request} needs no check of its arrival. */
    private boolean checkOuchAmendment(Request request) {
        Order order = request.order;
        if (order == null || request.action == Action.NEW || !request.isAcked()) {
            return false;
        }
        LedgerJoin ledger = ledgersByVenue.get(order.newRequest.venue);
        return ledger != null && ledger.ouchAnswers != null && ledger.ouchAnswers.checkAmendment(request, order);
    }

    /** A client sends a cancel-all to every group of its strategy, whether or not the trace has a row for each. */
    private void addToOtherGroups(TraceRow cancelAll) {
        for (int groupId : records.getGroupIds()) {
            if (context.requests().findRequest(groupId, cancelAll.clientOrderId) == null) {
                addRequest(cancelAll, groupId);
            }
        }
    }

    private void addRequest(TraceRow row, int groupId) {
        Request request = new Request(row, groupId, context.run().metadata.toIntendedTimeNs(row));
        requests.add(request);
        Request original = context.requests().findRequest(groupId, row.clientOrderId);
        if (original != null) {
            request.isRetry = true;
            retries.addRetry(original, request, original.hasSameFields(row));
            return;
        }
        request.order = switch (row.action) {
            case NEW -> new Order(request, row);
            case CANCEL, REPLACE -> context.requests().findOrder(groupId, row.origClientOrderId);
            case CANCEL_ALL -> null;
        };
        if (request.order != null && row.action == Action.REPLACE) {
            request.order.hasReplace = true;
        }
        context.requests().addRequest(request);
    }

    /** The join can read an arrival in a ledger before it reads the ack that has the price. */
    private void adoptProtectionPrice(Request request) {
        if (request.order != null && request.order.hasProtectionPrice() && request.action != Action.CANCEL) {
            request.price = records.getProtectionPrice(
                    request.groupId, request.order.getOrderId(), context.run().getScale(request.order.symbol));
        }
    }

    private void joinEvent(EventRow row) {
        if (RetryCheck.isRetryAnswer(row.event)) {
            retries.addAnswer(row);
        } else {
            retries.addSequencedEvent(row);
            eventsByGroup
                    .computeIfAbsent(row.groupId, key -> new EventJoin(context, ledgersByVenue))
                    .joinEvent(row);
        }
    }
}
