package com.rakestone.engine.ouch;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.ExecutionLookup;
import com.rakestone.engine.api.LookupQueue;
import com.rakestone.engine.ledger.ExecutionLedger;
import com.rakestone.engine.ledger.Lookups;
import com.rakestone.engine.ledger.RecentExecutionTable;
import com.rakestone.engine.ledger.ReportedExecutions;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.RestoreStatus;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.table.Column;
import com.rakestone.protocol.FillAttributes;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OuchReport;
import com.rakestone.protocol.OuchRunReader;
import com.rakestone.protocol.OuchTerms;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.BreakCause;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.ExecutionLookupEntryDecoder;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Books executions and broken trades through the ledger. A broken trade has no terms, so it takes those of its fill from
 * the ledger's cache, or else from a search of the event history.
 */
final class Executions implements LookupQueue {
    /** The results of this many lookups share one commit. */
    private static final int MAX_LOOKUP_COUNT = 32;

    private final EngineServices services;
    private final OuchTables tables;
    private final State state;
    private final OuchOrderTable orders;
    private final HeldBustTable heldBusts;
    private final RecentExecutionTable recentExecutions;
    private final Amendments amendments;
    private final OrderBooking booking;
    private final OuchRunReader run;
    private final InboundMessage message = new InboundMessage();
    private final StringBuilder matchText = new StringBuilder();
    private final StringBuilder codeText = new StringBuilder();
    private final ReportedExecutions ledger;
    private final VenueReport execution;

    Executions(
            EngineServices services,
            OuchTables tables,
            ExecutionLedger executionLedger,
            Amendments amendments,
            OrderBooking booking,
            OuchRunReader run) {
        this.services = services;
        this.tables = tables;
        this.amendments = amendments;
        this.booking = booking;
        this.run = run;
        state = services.state();
        orders = tables.orders;
        heldBusts = tables.heldBusts;
        recentExecutions = executionLedger.tables.recentExecutions;
        ledger = new ReportedExecutions(executionLedger, services.alarms(), message);
        execution = ledger.report;
    }

    void applyExecuted(int sessionId) {
        OuchReport report = run.report;
        startMessage(InboundType.FILLED, run.getSequence(), report.matchNumber, booking.getVenueTimeNs());
        codeText.append((char) report.code);
        message.fillAttributes.setLength(0);
        FillAttributes.appendValue(message.fillAttributes, 0, codeText);
        message.hasFillAttributes = true;
        int order = orders.findOrder(sessionId, report.userRefNum);
        if (order == NO_ROW) {
            fillDeletedOrder(sessionId);
            return;
        }
        OrderTable terms = state.orders;
        identifyOrder(
                sessionId,
                state.group.getTradingDay(),
                terms.getInt(order, OrderTable.STRATEGY_ID),
                terms.get(order, OrderTable.ORDER_ID),
                terms.getCurrentId(order),
                tables.getOrderKey(order));
        int row = prepareFill();
        if (isRepeatedFill(row)) {
            return;
        }
        long openShares = orders.get(order, OuchOrderTable.OPEN_SHARES) - report.shares;
        if (openShares > 0) {
            orders.set(order, OuchOrderTable.OPEN_SHARES, openShares);
            ledger.bookFill(row, false);
            return;
        }
        amendments.removeOrder(sessionId, order);
        ledger.bookFill(row, false);
        amendments.rejectCollectedRequests(sessionId);
        if (terms.isSet(order, OrderTable.IS_OPEN) && terms.isDisputed(order)) {
            services.lifecycle().endOrder(order, EventType.CANCELED, Reason.VENUE_BREAK);
        }
    }

    /** Returns false, and changes nothing, if the report needs a search and too many wait for one. */
    boolean tryApplyBrokenTrade(int sessionId) {
        OuchReport report = run.report;
        int tradingDay = tables.sessions.findTradingDay(sessionId, report.userRefNum, state.group.getTradingDay());
        startBust(run.getSequence(), report.matchNumber, booking.getVenueTimeNs(), report.code);
        if (tryBustCachedFill(sessionId, tradingDay)) {
            return true;
        } else if (report.strategyId == 0) {
            raiseUnbookedExecution(sessionId, "the broken trade of a foreign order");
            return true;
        } else if (heldBusts.size() == HeldBustTable.MAX_ROW_COUNT) {
            return false;
        }
        int row = heldBusts.appendBust();
        heldBusts.set(row, HeldBustTable.SESSION_ID, sessionId);
        heldBusts.set(row, HeldBustTable.STRATEGY_ID, report.strategyId);
        heldBusts.set(row, HeldBustTable.TRADING_DAY, tradingDay);
        heldBusts.set(row, HeldBustTable.REASON, report.code);
        heldBusts.set(row, HeldBustTable.CLIENT_ORDER_ID, report.clientOrderId);
        heldBusts.set(row, HeldBustTable.MATCH_NUMBER, report.matchNumber);
        heldBusts.set(row, HeldBustTable.VENUE_TIME_NS, message.transactTimeNs);
        heldBusts.set(row, HeldBustTable.SEQUENCE, run.getSequence());

        tables.sessions.add(sessionId, OuchSessionTable.HELD_BUST_COUNT, 1);
        return true;
    }

    /** Books the first held bust. A result for another one is ignored. */
    void applyLookup(ExecutionLookupEntryDecoder result) {
        if (isEmpty() || result.number() != heldBusts.getFirstNumber()) {
            return;
        }
        int row = heldBusts.findBust(result.number());
        if (result.latestExecutionId() == 0 && tryLookUpOtherDay(row)) {
            return;
        }
        int sessionId = heldBusts.getInt(row, HeldBustTable.SESSION_ID);
        int tradingDay = heldBusts.getInt(row, HeldBustTable.TRADING_DAY);
        int strategyId = heldBusts.getInt(row, HeldBustTable.STRATEGY_ID);
        long clientOrderId = heldBusts.get(row, HeldBustTable.CLIENT_ORDER_ID);
        startBust(
                heldBusts.get(row, HeldBustTable.SEQUENCE),
                heldBusts.get(row, HeldBustTable.MATCH_NUMBER),
                heldBusts.get(row, HeldBustTable.VENUE_TIME_NS),
                heldBusts.getInt(row, HeldBustTable.REASON));
        heldBusts.removeFirstBust();
        tables.sessions.add(sessionId, OuchSessionTable.HELD_BUST_COUNT, -1);
        if (result.latestExecutionId() != message.referencedExecutionId
                || !Lookups.hasKnownNames(state, result.orderKey())
                || !tables.isOuchSession(sessionId)) {
            raiseUnbookedExecution(
                    sessionId,
                    "the broken trade of order " + clientOrderId + " of strategy " + strategyId
                            + ", which lacks that fill,");
            return;
        }
        identifyOrder(sessionId, tradingDay, strategyId, result.orderId(), clientOrderId, result.orderKey());
        ledger.restoreReferencedExecution(
                result.latestExecutionId(),
                result.latestQuantity(),
                result.latestPrice(),
                result.isLatestBusted() != 0);
        bookBust();
        services.events().discardVenueDetails();
    }

    @Override
    public boolean isEmpty() {
        return heldBusts.size() == 0;
    }

    @Override
    public List<ExecutionLookup> listLookups() {
        long firstNumber = heldBusts.getFirstNumber();
        return LongStream.range(firstNumber, firstNumber + Math.min(heldBusts.size(), MAX_LOOKUP_COUNT))
                .mapToObj(this::createLookup)
                .toList();
    }

    @Override
    public boolean isPending(long number) {
        return heldBusts.findBust(number) != NO_ROW;
    }

    /** A restore does not know where a lost day's UserRefNums began. Within the venue's session, the match number is unique. */
    private boolean tryLookUpOtherDay(int row) {
        int tradingDay = heldBusts.getInt(row, HeldBustTable.TRADING_DAY);
        if (tradingDay > state.group.getInt(GroupTable.LAST_RESTORED_DAY)
                || heldBusts.isSet(row, HeldBustTable.IS_SECOND_LOOKUP)) {
            return false;
        }
        List<Column> columns = List.of(
                HeldBustTable.SESSION_ID,
                HeldBustTable.STRATEGY_ID,
                HeldBustTable.REASON,
                HeldBustTable.CLIENT_ORDER_ID,
                HeldBustTable.MATCH_NUMBER,
                HeldBustTable.VENUE_TIME_NS,
                HeldBustTable.SEQUENCE);
        long[] values =
                columns.stream().mapToLong(column -> heldBusts.get(row, column)).toArray();
        heldBusts.removeFirstBust();
        int newRow = heldBusts.appendBust();
        IntStream.range(0, values.length).forEach(index -> heldBusts.set(newRow, columns.get(index), values[index]));
        int currentDay = state.group.getTradingDay();
        int previousDay = state.group.getInt(GroupTable.PREVIOUS_TRADING_DAY);
        heldBusts.set(newRow, HeldBustTable.TRADING_DAY, tradingDay == previousDay ? currentDay : previousDay);
        // The replay gives all its numbers to the backup's day. If that is no longer stored, both stored days remain.
        heldBusts.setFlag(
                newRow, HeldBustTable.IS_SECOND_LOOKUP, tradingDay == currentDay || tradingDay == previousDay);
        return true;
    }

    private ExecutionLookup createLookup(long number) {
        int row = heldBusts.findBust(number);
        InboundMessage bust =
                new InboundMessage().reset(InboundType.BUSTED, heldBusts.get(row, HeldBustTable.SEQUENCE), false);
        bust.tradingDay = heldBusts.getInt(row, HeldBustTable.TRADING_DAY);
        bust.strategyId = heldBusts.getInt(row, HeldBustTable.STRATEGY_ID);
        bust.clientOrderId = heldBusts.get(row, HeldBustTable.CLIENT_ORDER_ID);
        bust.referencedExecutionId =
                InboundMessage.toExecutionId(Long.toUnsignedString(heldBusts.get(row, HeldBustTable.MATCH_NUMBER)));
        int venueId = state.sessions.getInt(heldBusts.getInt(row, HeldBustTable.SESSION_ID), SessionTable.VENUE_ID);
        return Lookups.createRestorableLookup(state, number, venueId, venueId, bust);
    }

    private void fillDeletedOrder(int sessionId) {
        OuchReport report = run.report;
        DeletedOrderTable rows = tables.deletedOrders;
        int row = rows.findRow(sessionId, report.userRefNum);
        if (row == NO_ROW) {
            raiseUnbookedExecution(
                    sessionId,
                    "the execution of " + report.shares + " shares at " + Prices.format(report.price)
                            + " of the unknown UserRefNum " + report.userRefNum);
            return;
        }
        identifyOrder(
                sessionId,
                rows.getInt(row, DeletedOrderTable.TRADING_DAY),
                rows.getInt(row, DeletedOrderTable.STRATEGY_ID),
                rows.get(row, DeletedOrderTable.ORDER_ID),
                rows.get(row, DeletedOrderTable.CURRENT_ID),
                rows.get(row, DeletedOrderTable.ORDER_KEY));
        int executionRow = prepareFill();
        if (!isRepeatedFill(executionRow)) {
            rows.setOpenShares(row, rows.get(row, DeletedOrderTable.OPEN_SHARES) - report.shares);
            ledger.bookFill(executionRow, false);
        }
    }

    /** Returns the execution's row in the ledger's cache, or {@code NO_ROW}. */
    private int prepareFill() {
        Scale scale = Scale.ofCode(state.symbols.getScaleCode(execution.symbolId));
        message.quantity = OuchTerms.toQuantity(run.report.shares, scale);
        message.price = OuchTerms.toPrice(run.report.price, scale);
        ledger.resetTerms();
        return ledger.findExecution();
    }

    /** Only a venue that has lost its sequence numbers repeats a report. */
    private boolean isRepeatedFill(int row) {
        boolean isRepeated = ledger.isReported(row, false);
        if (isRepeated) {
            booking.raiseBreak("match number " + matchText + " is repeated for one order");
        }
        return isRepeated;
    }

    /** The report has no side, and both sides of a trade can be in one session. Its ClOrdID tells them apart. */
    private boolean tryBustCachedFill(int sessionId, int tradingDay) {
        OuchReport report = run.report;
        execution.sessionId = sessionId;
        execution.tradingDay = tradingDay;
        execution.executionId = message.referencedExecutionId;
        for (int index = 0; index < OrderTerms.SIDES.size(); index++) {
            Side side = OrderTerms.SIDES.get(index);
            execution.sideCode = side.value();
            int row = recentExecutions.findExecution(execution, 0);
            if (recentExecutions.isOfStrategy(row, report.strategyId)
                    && recentExecutions.get(row, RecentExecutionTable.CLIENT_ORDER_ID) == report.clientOrderId) {
                recentExecutions.copyTerms(row, execution);
                long orderKey = OrderKeys.packKey(execution.accountId, execution.symbolId, side);
                long orderId = recentExecutions.get(row, RecentExecutionTable.ORDER_ID);
                identifyOrder(sessionId, tradingDay, report.strategyId, orderId, report.clientOrderId, orderKey);
                bookBust();
                return true;
            }
        }
        return false;
    }

    /** The event has the order's current ID until the venue ends the order. Its row can outlast that, for an unanswered request. */
    private void bookBust() {
        int order = execution.tradingDay == state.group.getTradingDay()
                ? state.orders.findRow(execution.strategyId, execution.orderId)
                : NO_ROW;
        if (orders.containsOrder(order)) {
            execution.clientOrderId = state.orders.getCurrentId(order);
        }
        ledger.resetTerms();
        ledger.bookBust(ledger.findReferencedExecution(), true);
    }

    private void startBust(long sequence, long matchNumber, long venueTimeNs, int reasonCode) {
        startMessage(InboundType.BUSTED, sequence, matchNumber, venueTimeNs);
        message.referencedExecutionId = message.executionId;
        message.text = codeText.append("broken trade reason ")
                .append(reasonCode > ' ' && reasonCode <= '~' ? (char) reasonCode : '?');
    }

    private void startMessage(InboundType type, long sequence, long matchNumber, long venueTimeNs) {
        matchText.setLength(0);
        codeText.setLength(0);
        if (matchNumber >= 0) {
            matchText.append(matchNumber);
        } else {
            matchText.append(Long.toUnsignedString(matchNumber));
        }
        message.resetReport(sequence, false, "", matchText, "");
        if (message.type != type) {
            message.type = type;
        }
        message.executionId = InboundMessage.toExecutionId(matchText);
        message.transactTimeNs = venueTimeNs;
    }

    private void identifyOrder(
            int sessionId, int tradingDay, int strategyId, long orderId, long clientOrderId, long orderKey) {
        message.tradingDay = tradingDay;
        message.strategyId = strategyId;
        message.clientOrderId = clientOrderId;
        execution.sessionId = sessionId;
        execution.tradingDay = tradingDay;
        execution.strategyId = strategyId;
        execution.orderId = orderId;
        execution.clientOrderId = clientOrderId;
        execution.accountId = OrderKeys.getAccountId(orderKey);
        execution.symbolId = OrderKeys.getSymbolId(orderKey);
        execution.sideCode = OrderKeys.getSide(orderKey).value();
        ledger.setOrder(orderId);
    }

    /** The report has no account, symbol or side, so only the venue's statement can supply them. */
    private void raiseUnbookedExecution(int sessionId, String subject) {
        String problem = subject + " with match number " + matchText + " is not booked; import the venue's statement";
        if (RestoreStatus.awaitsStatement(state, sessionId)) {
            // No count shows whether the statement has it, so the confirmation also waits for 'clear-breaks'.
            services.alarms().raiseUnbookedExecution(sessionId, subject + " with match number " + matchText);
            return;
        }
        services.alarms().raiseBreak(sessionId, BreakCause.CONTRADICTORY_REPORT, message.sequenceNumber, problem);
        services.alarms().raiseReconciliationNeeded(sessionId, problem);
    }
}
