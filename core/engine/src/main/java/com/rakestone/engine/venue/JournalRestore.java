package com.rakestone.engine.venue;

import static com.rakestone.engine.state.GroupTable.IS_NEXT_DAY_RESTORED;
import static com.rakestone.engine.state.GroupTable.IS_RESTORE_UNCONFIRMED;
import static com.rakestone.engine.state.GroupTable.IS_RESTORING;
import static com.rakestone.engine.state.GroupTable.JOURNAL_GENERATION;
import static com.rakestone.engine.state.SessionTable.IS_RESYNC_REQUESTED;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.DateTable;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.SessionLayer;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.engine.strategy.LogonHandler;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.JournalGenerations;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.TradingDays;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.LogoutReason;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.UsedIdEntryDecoder;
import java.time.DateTimeException;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/**
 * Continues a journal that has lost its end, after a restore or on old copies of the disks. It starts a journal generation
 * and resets every session. The venues' reports then supply the fills and the trading day, and their highest client order
 * IDs are fenced. No order is admitted until an operator confirms. See journal/restore.md.
 */
public final class JournalRestore {
    private final EngineServices services;
    private final State state;
    private final GroupTable group;
    private final SessionTable sessions;
    private final StrategyTable strategies;
    private final LogonHandler logons;
    private final IntConsumer dayStarter;
    private final ColdStartCheck coldStartCheck;
    private final SessionOrders sessionOrders;
    private final RecoveredFills recoveredFills;
    private final LostDays lostDays;

    public JournalRestore(EngineServices services, LogonHandler logons, IntConsumer dayStarter) {
        this.services = services;
        this.logons = logons;
        this.dayStarter = dayStarter;
        state = services.state();
        group = state.group;
        sessions = state.sessions;
        strategies = state.strategies;
        coldStartCheck = new ColdStartCheck(group, sessions, state.shared, services.context());
        sessionOrders = new SessionOrders(services);
        recoveredFills = new RecoveredFills(services);
        lostDays = new LostDays(services);
    }

    public void applyColdStart() {
        // A lost part of the journal may have numbered and sent these requests.
        sessions.streamIds().forEach(state.backlog::numberAllRequests);
        coldStartCheck.applyColdStart();
    }

    public void applyRestore() {
        applyColdStart();
        startGeneration(JournalGenerations.fromEpoch(services.context().epoch));
    }

    public void checkSession(int sessionId, long venueRequestNumber) {
        if (coldStartCheck.checkSession(sessionId, venueRequestNumber)) {
            handleLostHistory();
        }
    }

    /** A session that is added before the confirmation may have traded in the lost history too. */
    public void followCommand() {
        recoveredFills.revalueFills();
        if (group.isSet(IS_RESTORE_UNCONFIRMED)) {
            sessions.streamTopologyIds()
                    .filter(sessionId ->
                            sessions.get(sessionId, SessionTable.JOURNAL_GENERATION) != group.get(JOURNAL_GENERATION))
                    .forEach(this::requestReset);
        }
    }

    public void checkConfirmation(int groupId, long messageNumber) {
        if (coldStartCheck.checkConfirmation(groupId, messageNumber)) {
            handleLostHistory();
        }
    }

    public void applyUsedId(UsedIdEntryDecoder entry) {
        if (mayReportLostHistory(entry.sessionId())) {
            fenceId(entry.tradingDay(), entry.strategyId(), entry.clientOrderId());
        }
    }

    /** Follows each step of a session's reset. */
    public void finishIfReplayed() {
        if (group.isSet(IS_RESTORING)
                && sessions.streamTopologyIds()
                        .noneMatch(sessionId -> sessions.isSet(sessionId, IS_RESYNC_REQUESTED))) {
            group.setFlag(IS_RESTORING, false);
            services.allocations().discardBalances();
        }
    }

    /** Returns whether the latest restore has requested the session's reset, and its venue has not been checked since. */
    public boolean isSessionExcused(int sessionId) {
        return sessions.isSet(sessionId, IS_RESYNC_REQUESTED)
                && sessions.isSet(sessionId, SessionTable.FIRST_UNKNOWN_NUMBER)
                && sessions.isSet(sessionId, SessionTable.JOURNAL_GENERATION)
                && sessions.get(sessionId, SessionTable.JOURNAL_GENERATION) == group.get(JOURNAL_GENERATION);
    }

    /** Precedes the booking of each report. */
    public void inspectReport(VenueReport report) {
        if (mayReportLostHistory(report.sessionId)) {
            inspectLostReport(report);
        }
    }

    boolean mayReportLostHistory(int sessionId) {
        return group.isSet(GroupTable.HISTORY_CHECK_EPOCH)
                && sessions.isConfigured(sessionId)
                && (group.isSet(IS_RESTORE_UNCONFIRMED)
                        || sessions.isSet(sessionId, SessionTable.FIRST_UNKNOWN_NUMBER));
    }

    private void inspectLostReport(VenueReport report) {
        boolean isUnknownDay = report.tradingDay != group.getTradingDay()
                && report.tradingDay > group.getInt(GroupTable.LAST_UNRECORDED_DAY)
                && !state.usedDays.containsId(report.tradingDay)
                && isDate(report.tradingDay);
        if (isUnknownDay && report.getType() == EventType.DAY_CLOSED) {
            inspectUnknownClose(report);
            return;
        }
        boolean isMistypedDay = isUnknownDay && wasCorrectedToCurrentDay(report);
        if (isMistypedDay) {
            lostDays.recordMistypedDay(report.tradingDay);
        }
        boolean isNextDay = report.tradingDay > group.getTradingDay()
                ? isUnknownDay && !isMistypedDay
                : (isUnknownDay || state.dates.isLostDay(report.tradingDay)) && showsCorrectedDate(report);
        if (isNextDay) {
            handleLostHistory();
        }
        if (!group.isSet(IS_RESTORE_UNCONFIRMED)) {
            return;
        }
        if (isUnknownDay) {
            state.dates.raiseValue(report.tradingDay, DateTable.LOST_GENERATION, group.get(JOURNAL_GENERATION));
        }
        if (isNextDay) {
            adoptDay(report.tradingDay, report.sessionId);
        } else if (isUnknownDay) {
            // Sessions replay at their own pace, so one may reach a day that another has passed.
            state.usedDays.addId(report.tradingDay);
            lostDays.recordPassedDay(report.tradingDay);
        }
        if (report.tradingDay == group.getTradingDay()) {
            sessions.set(report.sessionId, SessionTable.REPLAYED_DAY, report.tradingDay);
        }
        if (state.dates.isLostDay(report.tradingDay) && isFirstAnswerToOrder(report)) {
            state.replayedDays.recordOrder(report.sessionId, report.tradingDay, report.getVenueTimeNs());
            lostDays.inspectOrder(report.sessionId, report.tradingDay);
        }
        if (report.getType() == EventType.DAY_CLOSED
                && report.tradingDay == group.getTradingDay()
                && group.isSet(GroupTable.IS_DAY_OPEN)) {
            group.setFlag(IS_NEXT_DAY_RESTORED, true);
        }
        // A venue that predates the query for used IDs shows only these.
        fenceId(
                report.tradingDay,
                report.strategyId,
                Math.max(report.orderId, report.isExecution ? report.clientOrderId : 0));
        if (report.message != null) {
            fenceRequestId(report.message.requestId);
        }
        if (report.isExecution) {
            addUnknownNames(report);
        }
    }

    /** The date may have been mistyped, and corrected before its first request, so its close does not open it. */
    private void inspectUnknownClose(VenueReport report) {
        if (report.requestNumber >= sessions.get(report.sessionId, SessionTable.FIRST_UNKNOWN_NUMBER)) {
            handleLostHistory();
        }
        if (group.isSet(IS_RESTORE_UNCONFIRMED)) {
            state.dates.raiseValue(report.tradingDay, DateTable.HAS_LOST_CLOSE, 1);
            group.setFlag(IS_NEXT_DAY_RESTORED, true);
        }
    }

    /** A later date preceded the current day if a faster session has shown its close or a later order, and none the current day's close. */
    private boolean wasCorrectedToCurrentDay(VenueReport report) {
        int tradingDay = report.tradingDay;
        int currentDay = group.getTradingDay();
        return tradingDay > currentDay
                && (state.dates.getValue(tradingDay, DateTable.HAS_LOST_CLOSE) != 0
                        || precedesOrderOfCurrentDay(report))
                && state.dates.isLostDay(currentDay)
                && state.replayedDays.containsOnlyDay(currentDay)
                && group.isSet(GroupTable.IS_DAY_OPEN)
                && !group.isSet(IS_NEXT_DAY_RESTORED);
    }

    /** FIX has no close. The order of a session's own reports outranks the venues' clocks. */
    private boolean precedesOrderOfCurrentDay(VenueReport report) {
        return report.getVenueTimeNs() != 0
                && !state.replayedDays.containsDay(report.sessionId, group.getTradingDay())
                && state.replayedDays.hasOrderAfter(group.getTradingDay(), report.getVenueTimeNs());
    }

    /** Returns whether the session has sent an order of an earlier date after it had reached the current day. */
    private boolean showsCorrectedDate(VenueReport report) {
        return report.tradingDay < group.getTradingDay()
                && isFirstAnswerToOrder(report)
                && (!group.isSet(IS_RESTORE_UNCONFIRMED)
                        || sessions.getInt(report.sessionId, SessionTable.REPLAYED_DAY) == group.getTradingDay());
    }

    /** Any other report, such as a bust, may arrive on a later day than its order. */
    private boolean isFirstAnswerToOrder(VenueReport report) {
        InboundMessage message = report.message;
        if (message == null) {
            // Such a venue replays every report, so a day's first one is no late fill.
            boolean isFirstFill = report.getType() == EventType.FILLED
                    && group.isSet(IS_RESTORE_UNCONFIRMED)
                    && !state.replayedDays.containsDay(report.sessionId, report.tradingDay);
            return (report.getType() == EventType.ACCEPTED || report.getType() == EventType.REJECTED || isFirstFill)
                    && report.sequence > sessions.get(report.sessionId, SessionTable.LAST_REPORT_SEQUENCE);
        }
        return !report.isExecution
                && !message.isPossibleResend
                && (message.type == InboundType.ACCEPTED || message.type == InboundType.REJECTED);
    }

    private void handleLostHistory() {
        if (!group.isSet(IS_RESTORE_UNCONFIRMED)) {
            startGeneration(TimeUnit.NANOSECONDS.toSeconds(services.context().wallClockNs));
        }
    }

    private void startGeneration(long minGeneration) {
        group.set(JOURNAL_GENERATION, Math.max(minGeneration, group.get(JOURNAL_GENERATION) + 1));
        group.set(GroupTable.GENERATION_START_INDEX, services.context().index);
        state.replayedDays.deleteAllRows();
        group.setFlag(IS_RESTORING, true);
        group.setFlag(IS_RESTORE_UNCONFIRMED, true);
        group.setFlag(GroupTable.HAS_STALE_KEYS, true);
        group.setFlag(GroupTable.IS_HISTORY_LOST, false);
        group.setFlag(IS_NEXT_DAY_RESTORED, !group.isSet(GroupTable.IS_DAY_OPEN));
        group.raiseLastRestoredDay(group.getTradingDay());
        group.set(GroupTable.GENERATION_START_DAY, group.getTradingDay());
        sessions.streamIds()
                .forEach(sessionId -> sessions.set(sessionId, SessionTable.REPLAYED_DAY, group.getTradingDay()));
        for (int strategyId = 1; strategyId < strategies.getRowLimit(); strategyId++) {
            logons.logOutStrategy(strategyId, LogoutReason.INVALID_SEQUENCE, "the journal has lost history");
            strategies.set(strategyId, StrategyTable.INSTANCE_ID, 0);
        }
        sessions.streamTopologyIds().forEach(this::requestReset);
        services.output().onReferenceDataChanged(state.copyReferenceData());
        finishIfReplayed();
    }

    /** The break needs no alarm: the reset ends it, and cancels the orders that only the venue knows. */
    private void requestReset(int sessionId) {
        state.backlog.numberAllRequests(sessionId);
        sessions.set(sessionId, SessionTable.JOURNAL_GENERATION, group.get(JOURNAL_GENERATION));
        sessions.setFlag(sessionId, SessionTable.HAS_BREAK, true);
        state.pools.updateMember(sessionId);
        sessions.setFlag(sessionId, IS_RESYNC_REQUESTED, true);
    }

    private void adoptDay(int tradingDay, int reportingSessionId) {
        sessions.streamIds().forEach(sessionId -> {
            if (sessionId != reportingSessionId
                    && state.layers.getSessionLayer(sessionId).cancelsDetachedOrders()) {
                sessionOrders.finishOrders(sessionId, Integer.MAX_VALUE, order -> keepOrder(sessionId, order));
            }
            sessionOrders.retireRequests(sessionId, Long.MAX_VALUE, Integer.MAX_VALUE);
            sessionOrders.finishOrders(
                    sessionId,
                    Integer.MAX_VALUE,
                    order -> services.lifecycle().endOrder(order, EventType.CANCELED, Reason.DAY_EXPIRED));
            sessions.setFlag(sessionId, SessionTable.IS_CLOSING, false);
        });
        lostDays.recordFormerDay(tradingDay);
        dayStarter.accept(tradingDay);
        group.raiseLastRestoredDay(tradingDay);
        recoveredFills.revalueFills();
    }

    /** The lost history may have detached the session, whose order then still works at its venue. */
    private void keepOrder(int sessionId, int order) {
        OrderTable orders = state.orders;
        SessionLayer layer = state.layers.getSessionLayer(sessionId);
        layer.recordDetachedOrder(order);
        int accountId = orders.getInt(order, OrderTable.ACCOUNT_ID);
        long attributes = orders.get(order, OrderTable.ATTRIBUTES);
        long quantity = orders.get(order, OrderTable.RESERVED_QUANTITY);
        long price = orders.get(order, OrderTable.PRICE);
        services.lifecycle().endOrder(order, EventType.CANCELED, Reason.DAY_EXPIRED);
        new CarriedExposure(services).addOrder(sessionId, accountId, attributes, quantity, price);
        layer.setReopenedOrders(sessionId, true);
    }

    private void fenceRequestId(FixOrderId requestId) {
        if (requestId.isStrategyId()) {
            fenceId(requestId.getTradingDay(), requestId.getStrategyId(), requestId.getClientOrderId());
        }
    }

    private void fenceId(int tradingDay, int strategyId, long clientOrderId) {
        if (tradingDay == group.getTradingDay() && strategyId > 0) {
            strategies.fenceLostId(strategyId, clientOrderId);
        }
        if (strategyId > 0 && !state.isUnavailableDay(tradingDay)) {
            state.lostIds.recordId(tradingDay, strategyId, clientOrderId);
        }
    }

    /** An account or a symbol that the backup lacks gets its position, and stays untradable until its command. */
    public void addUnknownNames(VenueReport report) {
        int nameCount = state.accounts.size() + state.symbols.size();
        if (report.accountId < 0 && Names.isValid(report.unknownAccount)) {
            report.accountId = state.accounts.internName(report.unknownAccount);
        }
        if (report.symbolId < 0 && Names.isValid(report.unknownSymbol)) {
            report.symbolId = state.symbols.addPlaceholder(report.unknownSymbol);
        }
        if (state.accounts.size() + state.symbols.size() > nameCount) {
            services.output().onReferenceDataChanged(state.copyReferenceData());
        }
    }

    private static boolean isDate(int tradingDay) {
        try {
            return TradingDays.fromDate(TradingDays.toDate(tradingDay)) == tradingDay;
        } catch (DateTimeException cause) {
            return false;
        }
    }
}
