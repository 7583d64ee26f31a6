package com.rakestone.engine.strategy;

import static com.rakestone.engine.state.StrategyTable.CONNECTION_TOKEN;
import static com.rakestone.engine.state.StrategyTable.IS_LOGGED_ON;
import static com.rakestone.engine.state.StrategyTable.LAST_SEQUENCE;
import static com.rakestone.engine.state.StrategyTable.LOGON_NUMBER;

import com.rakestone.engine.api.AcceptedLogon;
import com.rakestone.engine.api.EngineOutput;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.order.RiskNotifier;
import com.rakestone.engine.order.StateImages;
import com.rakestone.engine.state.DateTable;
import com.rakestone.engine.state.EntryContext;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.protocol.TradingDays;
import com.rakestone.protocol.sbe.DisconnectEntryDecoder;
import com.rakestone.protocol.sbe.LogonEntryDecoder;
import com.rakestone.protocol.sbe.LogoutReason;
import com.rakestone.protocol.sbe.Role;

/** Starts and ends logons. A strategy has at most one, and only its requests are processed. */
public final class LogonHandler {
    private static final int MAX_LOGON_NUMBER = 0xFFFF;

    private final State state;
    private final StrategyTable strategies;
    private final EntryContext context;
    private final EngineOutput output;
    private final DisconnectTimers timers;
    private final StateImages images;
    private final RiskNotifier notifier;

    public LogonHandler(EngineServices services, DisconnectTimers timers) {
        this.timers = timers;
        state = services.state();
        strategies = state.strategies;
        context = services.context();
        output = services.output();
        images = services.images();
        notifier = new RiskNotifier(services);
    }

    public void applyLogon(LogonEntryDecoder entry) {
        if (!checkAccess(entry)) {
            return;
        }
        if (isNonTradingDayReplay(entry)) {
            output.onLogonAccepted(new AcceptedLogon(
                    entry.connectionToken(),
                    entry.strategyId(),
                    0,
                    entry.instanceNumber(),
                    Math.max(0, entry.lastSequence()),
                    0,
                    entry.tradingDay()));
            return;
        }
        if (!checkGeneration(entry) || !checkEndedDayInstance(entry) || !checkResumePoint(entry)) {
            return;
        }
        if (entry.flags().cache() && !(entry.flags().observer() && entry.flags().executionHistory())) {
            notifier.sendWallClockOffsets(entry.connectionToken());
        }
        if (entry.flags().manual() && entry.flags().observer() && state.reservedSessions.hasSessionOfRemovedGroup()) {
            notifier.sendRemovedGroupNotice(entry.connectionToken());
        }
        if (isPreviousDayReplay(entry)) {
            output.onLogonAccepted(new AcceptedLogon(
                    entry.connectionToken(),
                    entry.strategyId(),
                    0,
                    getObserverNumber(entry) == 0 ? entry.instanceNumber() : getObserverNumber(entry),
                    strategies.get(entry.strategyId(), StrategyTable.PREVIOUS_LAST_SEQUENCE),
                    strategies.get(entry.strategyId(), StrategyTable.PREVIOUS_HIGHEST_CLIENT_ORDER_ID),
                    state.group.getInt(GroupTable.PREVIOUS_TRADING_DAY)));
        } else if (entry.flags().observer()) {
            acceptLogon(entry, 0, getObserverNumber(entry));
        } else if (checkInstance(entry)) {
            int strategyId = entry.strategyId();
            startLogon(strategyId, entry);
            acceptLogon(
                    entry,
                    strategies.getInt(strategyId, LOGON_NUMBER),
                    strategies.get(strategyId, StrategyTable.INSTANCE_NUMBER));
        }
    }

    public void applyDisconnect(DisconnectEntryDecoder entry) {
        if (strategies.isCurrentLogon(entry.strategyId(), entry.logonNumber())) {
            endLogon(entry.strategyId());
        }
    }

    /** The connections belonged to the previous primary, so there is nobody to send a logout to. */
    public void applyEpochStart() {
        images.discardImages();
        state.wallClockOffsets.appendOffset(context);
        for (int strategyId = 1; strategyId < strategies.getRowLimit(); strategyId++) {
            if (hasRunningInstance(strategyId)) {
                timers.awaitReconnection(strategyId);
            }
            if (strategies.isSet(strategyId, IS_LOGGED_ON)) {
                endLogon(strategyId);
            }
            if (timers.isRunning(strategyId)) {
                timers.restartTimer(strategyId);
            }
        }
    }

    /** Does nothing if the strategy is not logged on. */
    public void logOutStrategy(int strategyId, LogoutReason reason, String detail) {
        if (strategies.isSet(strategyId, IS_LOGGED_ON)) {
            endLogon(strategyId);
            output.onLogout(strategies.get(strategyId, CONNECTION_TOKEN), strategyId, reason, detail);
        }
    }

    private boolean checkAccess(LogonEntryDecoder entry) {
        int strategyId = entry.strategyId();
        if (entry.epoch() != context.epoch) {
            return refuseLogon(
                    entry,
                    LogoutReason.NOT_PRIMARY,
                    "epoch " + entry.epoch() + " is not the current epoch " + context.epoch);
        }
        if (state.group.getTradingDay() == 0) {
            return refuseLogon(entry, LogoutReason.NOT_PRIMARY, "the first trading day has not opened yet");
        }
        // A strategy that has moved to another group may not have received its last fills here.
        boolean mayReplay = strategyId > 0
                && strategyId < strategies.getRowLimit()
                && (isPreviousDayReplay(entry) || isObserverOfDayWithEvents(entry));
        if (!strategies.isConfigured(strategyId) && !mayReplay) {
            return refuseLogon(
                    entry,
                    LogoutReason.UNKNOWN_STRATEGY,
                    "strategy " + strategyId + " is not in this group's topology");
        }
        int minGeneration = state.revocations.getMinGeneration(Role.STRATEGY, strategyId);
        return entry.keyGeneration() >= minGeneration
                || refuseLogon(
                        entry,
                        LogoutReason.KEY_REVOKED,
                        "keyGeneration " + entry.keyGeneration() + " is below the minimum " + minGeneration);
    }

    private boolean isObserverOfDayWithEvents(LogonEntryDecoder entry) {
        return entry.flags().observer() && strategies.isSet(entry.strategyId(), LAST_SEQUENCE);
    }

    /** Such a logon only receives the rest of that day's events. It supersedes no instance, and sends no request. */
    private boolean isPreviousDayReplay(LogonEntryDecoder entry) {
        int previousDay = state.group.getInt(GroupTable.PREVIOUS_TRADING_DAY);
        return previousDay != 0
                && !entry.flags().stateImage()
                && (entry.tradingDay() == previousDay || entry.tradingDay() == TradingDays.PREVIOUS);
    }

    /** Such a logon receives no event, which tells a cache that no execution precedes the current day. */
    private boolean isNonTradingDayReplay(LogonEntryDecoder entry) {
        return entry.flags().executionHistory()
                && !entry.flags().stateImage()
                && entry.tradingDay() != state.group.getTradingDay()
                && (state.nonTradingDays.containsId(entry.tradingDay()) || precedesFirstTradingDay(entry));
    }

    /** A checkpoint can be older than the group. */
    private boolean precedesFirstTradingDay(LogonEntryDecoder entry) {
        return entry.tradingDay() > 0
                && entry.tradingDay() < state.group.getTradingDay()
                && entry.lastSequence() == 0
                && !state.group.isSet(GroupTable.PREVIOUS_TRADING_DAY)
                && !state.group.isSet(GroupTable.JOURNAL_GENERATION);
    }

    /** The successor may have used the IDs of the instance's pending requests, and WRONG_TRADING_DAY invites a restart. */
    private boolean checkEndedDayInstance(LogonEntryDecoder entry) {
        return entry.flags().observer()
                || entry.tradingDay() == 0
                || entry.tradingDay() == state.group.getTradingDay()
                || !strategies.isSet(entry.strategyId(), StrategyTable.INSTANCE_ID)
                || checkSupersession(entry);
    }

    /** A client that states no generation may continue only as the instance that has logged on since the restore. */
    private boolean checkGeneration(LogonEntryDecoder entry) {
        int tradingDay = getLogonDay(entry);
        boolean hasHistory = entry.instanceNumber() != 0
                || (entry.lastSequence() > 0 && !entry.flags().stateImage());
        return tradingDay > state.group.getInt(GroupTable.LAST_RESTORED_DAY)
                || !hasHistory
                || entry.flags().sameGeneration()
                || isCurrentInstance(entry)
                || refuseLogon(
                        entry,
                        LogoutReason.INVALID_SEQUENCE,
                        "the group was restored, and lastSequence " + entry.lastSequence()
                                + " is not known to be of journal generation "
                                + state.group.get(GroupTable.JOURNAL_GENERATION)
                                + "; start from a state image or from sequence 0");
    }

    private int getLogonDay(LogonEntryDecoder entry) {
        return isPreviousDayReplay(entry)
                ? state.group.getInt(GroupTable.PREVIOUS_TRADING_DAY)
                : state.group.getTradingDay();
    }

    private boolean isCurrentInstance(LogonEntryDecoder entry) {
        return entry.instanceId() != 0
                && entry.instanceId() == strategies.get(entry.strategyId(), StrategyTable.INSTANCE_ID);
    }

    /** An observer is no instance, so its instance number identifies the date's opening. It is 0 for the first. */
    private long getObserverNumber(LogonEntryDecoder entry) {
        return entry.flags().observer() ? state.dates.getValue(getLogonDay(entry), DateTable.FORMER_OPENING_COUNT) : 0;
    }

    /** Each opening of a date restarts its sequences, and a resume point does not state its opening. */
    private boolean checkOpening(LogonEntryDecoder entry) {
        long formerSequence = state.dates.getValue(getLogonDay(entry), DateTable.FORMER_LAST_SEQUENCE);
        return entry.lastSequence() <= 0
                || entry.lastSequence() > formerSequence
                || (entry.flags().stateImage() && !entry.flags().executionHistory())
                || (entry.instanceNumber() != 0 && entry.instanceNumber() == getObserverNumber(entry))
                || isCurrentInstance(entry)
                || refuseLogon(
                        entry,
                        LogoutReason.INVALID_SEQUENCE,
                        "lastSequence " + entry.lastSequence() + " may be of an earlier opening of trading day "
                                + getLogonDay(entry) + "; start from a state image or from sequence 0");
    }

    private boolean checkResumePoint(LogonEntryDecoder entry) {
        int tradingDay = state.group.getTradingDay();
        boolean isReplay = isPreviousDayReplay(entry);
        if (!isReplay && entry.tradingDay() != 0 && entry.tradingDay() != tradingDay) {
            return refuseLogon(
                    entry,
                    LogoutReason.WRONG_TRADING_DAY,
                    "tradingDay " + entry.tradingDay() + " is not the current day " + tradingDay
                            + ", and its events are not retained");
        }
        long lastSequence =
                strategies.get(entry.strategyId(), isReplay ? StrategyTable.PREVIOUS_LAST_SEQUENCE : LAST_SEQUENCE);
        if (!checkOpening(entry)) {
            return false;
        }
        return entry.flags().stateImage()
                || (entry.lastSequence() >= 0 && entry.lastSequence() <= lastSequence)
                || refuseLogon(
                        entry,
                        LogoutReason.INVALID_SEQUENCE,
                        "lastSequence " + entry.lastSequence() + " is not between 0 and " + lastSequence);
    }

    private boolean checkInstance(LogonEntryDecoder entry) {
        if (entry.instanceId() == 0 || entry.gracePeriodMs() < 0) {
            return refuseLogon(
                    entry,
                    LogoutReason.PROTOCOL_ERROR,
                    "instanceId " + entry.instanceId() + " must not be 0 and gracePeriodMs " + entry.gracePeriodMs()
                            + " must not be negative");
        }
        if (entry.flags().yielding() && !isCurrentInstance(entry) && hasRunningInstance(entry.strategyId())) {
            return refuseLogon(
                    entry,
                    LogoutReason.SESSION_SUPERSEDED,
                    "strategy " + entry.strategyId() + " has a running instance");
        }
        return checkSupersession(entry);
    }

    private boolean hasRunningInstance(int strategyId) {
        return !strategies.isSet(strategyId, StrategyTable.IS_MANUAL_LOGON)
                && (strategies.isSet(strategyId, IS_LOGGED_ON)
                        || context.journalTimeNs < strategies.get(strategyId, StrategyTable.RECONNECT_DEADLINE_NS));
    }

    private boolean checkSupersession(LogonEntryDecoder entry) {
        return !strategies.isSuperseded(entry.strategyId(), entry.instanceId(), entry.instanceNumber())
                || refuseLogon(entry, LogoutReason.SESSION_SUPERSEDED, describeSupersession(entry.strategyId()));
    }

    /** Returns false. */
    private boolean refuseLogon(LogonEntryDecoder entry, LogoutReason reason, String detail) {
        output.onLogout(entry.connectionToken(), entry.strategyId(), reason, detail);
        return false;
    }

    private void startLogon(int strategyId, LogonEntryDecoder entry) {
        boolean isNewInstance = entry.instanceId() != strategies.get(strategyId, StrategyTable.INSTANCE_ID);
        if (entry.connectionToken() != strategies.get(strategyId, CONNECTION_TOKEN)) {
            logOutStrategy(
                    strategyId,
                    isNewInstance ? LogoutReason.SESSION_SUPERSEDED : LogoutReason.NOT_PRIMARY,
                    describeSupersession(strategyId));
        }
        if (isNewInstance) {
            strategies.startInstance(strategyId, entry.instanceId());
        }
        strategies.setFlag(strategyId, IS_LOGGED_ON, true);
        strategies.set(strategyId, StrategyTable.RECONNECT_DEADLINE_NS, 0);
        strategies.set(strategyId, LOGON_NUMBER, strategies.get(strategyId, LOGON_NUMBER) % MAX_LOGON_NUMBER + 1);
        strategies.set(strategyId, CONNECTION_TOKEN, entry.connectionToken());
        strategies.set(strategyId, StrategyTable.KEY_GENERATION, entry.keyGeneration());
        boolean isManual = entry.flags().manual();
        strategies.setFlag(strategyId, StrategyTable.IS_MANUAL_LOGON, isManual);
        if (!isManual) {
            timers.stopTimer(strategyId);
            strategies.setFlag(
                    strategyId,
                    StrategyTable.CANCELS_ON_DISCONNECT,
                    entry.flags().cancelOnDisconnect());
            strategies.set(strategyId, StrategyTable.GRACE_PERIOD_MS, entry.gracePeriodMs());
        }
    }

    private void acceptLogon(LogonEntryDecoder entry, int logonNumber, long instanceNumber) {
        int strategyId = entry.strategyId();
        output.onLogonAccepted(new AcceptedLogon(
                entry.connectionToken(),
                strategyId,
                logonNumber,
                instanceNumber,
                strategies.get(strategyId, LAST_SEQUENCE),
                strategies.get(strategyId, StrategyTable.HIGHEST_CLIENT_ORDER_ID),
                state.group.getTradingDay()));
        if (state.shedRanges.isFull(strategyId) && !entry.flags().observer()) {
            notifier.forbidShedding(entry.connectionToken());
        }
        if (entry.flags().cache() && !entry.flags().observer()) {
            notifier.sendStatus(strategyId);
        }
        if (entry.flags().stateImage()) {
            images.startImage(
                    strategyId,
                    entry.connectionToken(),
                    entry.flags().observer(),
                    entry.flags().cache());
        }
    }

    private void endLogon(int strategyId) {
        strategies.setFlag(strategyId, IS_LOGGED_ON, false);
        if (!strategies.isSet(strategyId, StrategyTable.IS_MANUAL_LOGON)) {
            timers.startTimer(strategyId);
        }
    }

    private static String describeSupersession(int strategyId) {
        return "strategy " + strategyId + " has a newer logon on another connection";
    }
}
