package com.rakestone.engine.state;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.EngineOutput;
import com.rakestone.protocol.sbe.BreakCause;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Raises the alarms that wait for an operator, and words those that end with their cause. */
public final class Alarms {
    /** About a second of searches. */
    private static final int MIN_ALARMED_SEARCH_COUNT = 32;

    private static final String SEARCH_CONDITION =
            " has executions that the positions lack until the event history is searched";
    private static final Alarm LOW_DISK_SPACE =
            new Alarm(Alarm.Kind.LOW_DISK_SPACE, "free disk space is low; new orders are denied");

    private static final Alarm FIRM_OVER_LIMIT = new Alarm(
            Alarm.Kind.OVER_LIMIT, "the open notional exceeds this group's share of the firm's max_open_notional");

    private final State state;
    private final EntryContext context;
    private final EngineOutput output;
    private final IntConsumer breakListener;

    /** {@code breakListener} gets the session ID of each new break. */
    public Alarms(State state, EntryContext context, EngineOutput output, IntConsumer breakListener) {
        this.breakListener = breakListener;
        this.state = state;
        this.context = context;
        this.output = output;
    }

    public void raiseMalformedEntry(String problem) {
        raiseOnce(Alarm.Kind.MALFORMED_ENTRY, "ignored: " + problem);
    }

    /** Emits the alarm unless one of its kind is already active. */
    public void raiseOnce(Alarm.Kind kind, String problem) {
        Alarm alarm = createEntryAlarm(kind, problem);
        if (state.alarms.latchAlarm(alarm, 0)) {
            output.onAlarm(alarm);
        }
    }

    /** Emits the alarm even if one of its kind is already active. The first one stays active. */
    public void raiseAlarm(Alarm.Kind kind, String problem) {
        Alarm alarm = createEntryAlarm(kind, problem);
        state.alarms.latchAlarm(alarm, 0);
        output.onAlarm(alarm);
    }

    /** Denies the session's new orders until {@link #endBreak}. */
    public void raiseBreak(int sessionId, BreakCause cause, long number) {
        raiseBreak(sessionId, cause, number, "");
    }

    /** {@code problem} continues the alarm's detail. */
    public void raiseBreak(int sessionId, BreakCause cause, long number, String problem) {
        if (state.sessions.isSet(sessionId, SessionTable.HAS_BREAK)) {
            return;
        }
        state.sessions.setFlag(sessionId, SessionTable.HAS_BREAK, true);
        Alarm alarm = createEntryAlarm(
                Alarm.Kind.VENUE_BREAK,
                state.sessions.describeSession(sessionId) + ": " + cause + " at number " + number
                        + (problem.isEmpty() ? "" : ": " + problem));
        state.alarms.latchAlarm(alarm, sessionId);
        output.onAlarm(alarm);
        breakListener.accept(sessionId);
    }

    public void endBreak(int sessionId) {
        state.sessions.setFlag(sessionId, SessionTable.HAS_BREAK, false);
        state.pools.updateMember(sessionId);
        state.alarms.removeAlarm(Alarm.Kind.VENUE_BREAK, sessionId);
    }

    /** Emits an alarm for each execution, so that the log and {@code reconcile} list them all. */
    public void raiseUnbookedExecution(int sessionId, String execution) {
        if (RestoreStatus.awaitsStatement(state, sessionId)) {
            state.restoredSessions.setValue(sessionId, RestoredSessionTable.UNBOOKED_TIME_NS, context.wallClockNs);
        }
        raiseMalformedEntry(execution);
        emitBreakDetail("not booked: " + execution);
    }

    /** Emits one of the causes of a break, for the log. It does not stay active. */
    public void emitBreakDetail(String detail) {
        output.onAlarm(createEntryAlarm(Alarm.Kind.VENUE_BREAK, detail));
    }

    /** The positions may be wrong, and only the venue's own record can show whether they are. */
    public void raiseReconciliationNeeded(int sessionId, String problem) {
        raiseAlarm(Alarm.Kind.RECONCILIATION_NEEDED, state.sessions.describeSession(sessionId) + ": " + problem);
    }

    /** Only for the log: the alarm that stays active is that of the unsettled exposure. */
    public void emitUnknownFills(int sessionId, String problem) {
        output.onAlarm(createEntryAlarm(
                Alarm.Kind.RECONCILIATION_NEEDED, state.sessions.describeSession(sessionId) + ": " + problem));
    }

    /** Emits an alarm for each execution, so that the log lists every correction. That of a transfer ends with it. */
    public void raiseMovedAccountExecution(int accountId, int symbolId, long positionChange, boolean isTransferred) {
        if (isTransferred) {
            output.onAlarm(createTransferAlarm(accountId, symbolId, positionChange));
            return;
        }
        raiseAlarm(
                Alarm.Kind.MOVED_ACCOUNT_EXECUTION,
                "account " + state.accounts.getName(accountId) + " has left this group; change its position in "
                        + state.symbols.getName(symbolId) + " by " + positionChange
                        + " with 'positions set'");
    }

    public void raiseOverLimit(int accountId) {
        output.onAlarm(createOverLimitAlarm(accountId));
    }

    public void raiseFirmOverLimit() {
        output.onAlarm(FIRM_OVER_LIMIT);
    }

    public void raiseSessionDown(int sessionId) {
        if (isDownByFault(sessionId)) {
            output.onAlarm(createSessionDownAlarm(sessionId));
        }
    }

    public void setDiskLow(boolean isLow) {
        if (isLow && !state.group.isSet(GroupTable.IS_DISK_LOW)) {
            output.onAlarm(LOW_DISK_SPACE);
        }
        state.group.setFlag(GroupTable.IS_DISK_LOW, isLow);
    }

    /** Clears the latched alarms that belong to no session, and returns their number. */
    public int clearAlarms() {
        int previousCount = state.alarms.size();
        AlarmTable.KINDS.forEach(kind -> state.alarms.removeAlarm(kind, 0));
        return previousCount - state.alarms.size();
    }

    public List<Alarm> listActiveAlarms() {
        List<Alarm> alarms = new ArrayList<>(state.alarms.listAlarms());
        if (state.group.isSet(GroupTable.IS_DISK_LOW)) {
            alarms.add(LOW_DISK_SPACE);
        }
        state.sessions
                .streamIds()
                .filter(this::isDownByFault)
                .forEach(sessionId -> alarms.add(createSessionDownAlarm(sessionId)));
        state.sessions
                .streamIds()
                .forEach(sessionId -> findSearchAlarm(sessionId).ifPresent(alarms::add));
        if (state.group.isSet(GroupTable.HAS_UNSETTLED_FILLS)) {
            alarms.add(createUnsettledAlarm());
        }
        streamOverLimitAccounts().forEach(accountId -> alarms.add(createOverLimitAlarm(accountId)));
        if (state.group.isSet(GroupTable.IS_FIRM_OVER_LIMIT)) {
            alarms.add(FIRM_OVER_LIMIT);
        }
        MovedExecutionTable moved = state.movedExecutions;
        moved.streamRows()
                .findFirst()
                .ifPresent(row -> alarms.add(createTransferAlarm(
                        moved.getInt(row, MovedExecutionTable.ACCOUNT_ID),
                        moved.getInt(row, MovedExecutionTable.SYMBOL_ID),
                        moved.get(row, MovedExecutionTable.POSITION_CHANGE))));
        describeHistoryProblem().ifPresent(problem -> alarms.add(new Alarm(Alarm.Kind.HISTORY_IN_DOUBT, problem)));
        return List.copyOf(alarms);
    }

    private Optional<String> describeHistoryProblem() {
        if (state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED)) {
            return Optional.of(RestoreStatus.describeRestore(state));
        }
        if (state.group.isSet(GroupTable.IS_HISTORY_LOST) && state.group.isSet(GroupTable.HAS_SHARED_ACCOUNTS)) {
            return Optional.of("the journal is incomplete and the group shares limits; create the cluster anew");
        }
        if (state.group.isSet(GroupTable.IS_HISTORY_LOST)) {
            return Optional.of(
                    "a venue has requests that the journal lacks; run 'session resync' and 'day close', and open a day after "
                            + state.group.getInt(GroupTable.LAST_DAY_IN_DOUBT));
        }
        if (!state.group.isSet(GroupTable.IS_AWAITING_VENUES)) {
            return Optional.empty();
        }
        return Optional.of("the disks may be old copies, so " + Alarm.COLD_START_WAIT
                + state.sessions
                        .streamUncheckedIds()
                        .mapToObj(state.sessions::describeSession)
                        .collect(Collectors.joining(", ")));
    }

    public IntStream streamOverLimitAccounts() {
        return IntStream.range(0, state.accounts.size())
                .filter(accountId -> state.accounts.isSet(accountId, AccountTable.IS_OVER_LIMIT));
    }

    private Alarm createEntryAlarm(Alarm.Kind kind, String problem) {
        return new Alarm(kind, "journal index " + context.index + ": " + problem);
    }

    private Alarm createTransferAlarm(int accountId, int symbolId, long positionChange) {
        return new Alarm(
                Alarm.Kind.MOVED_ACCOUNT_EXECUTION,
                "account " + state.accounts.getName(accountId) + " has left this group, and its position in "
                        + state.symbols.getName(symbolId) + " lacks a change of " + positionChange + "; "
                        + Alarm.TRANSFER_SUFFIX);
    }

    private Alarm createUnsettledAlarm() {
        CarriedExposureTable rows = state.carriedExposure;
        int row = rows.streamUnsettledRows().findFirst().orElseThrow();
        int venueId = rows.getInt(row, CarriedExposureTable.OWNER) - CarriedExposureTable.UNSETTLED;
        long timeNs = rows.streamSessionRows(rows.getInt(row, CarriedExposureTable.OWNER))
                .mapToLong(other -> rows.get(other, CarriedExposureTable.TIME_NS))
                .max()
                .orElseThrow();
        return new Alarm(
                Alarm.Kind.RECONCILIATION_NEEDED,
                "exposure at venue " + venueId
                        + " stays reserved for unknown fills; import its statement with 'executions import --as-of', up to "
                        + Instant.EPOCH.plusNanos(timeNs) + " or later");
    }

    private Alarm createOverLimitAlarm(int accountId) {
        return new Alarm(Alarm.Kind.OVER_LIMIT, "account " + state.accounts.getName(accountId) + " exceeds a limit");
    }

    /** A session that the searches have paused has that alarm instead. */
    private Optional<Alarm> findSearchAlarm(int sessionId) {
        SessionLayer layer = state.layers.getSessionLayer(sessionId);
        if (layer.hasSearchBacklog(sessionId) || layer.getHeldExecutionCount(sessionId) < MIN_ALARMED_SEARCH_COUNT) {
            return Optional.empty();
        }
        return Optional.of(new Alarm(
                Alarm.Kind.RECONCILIATION_NEEDED,
                state.sessions.describeSession(sessionId) + SEARCH_CONDITION + "; this alarm ends with the searches"));
    }

    private boolean isDownByFault(int sessionId) {
        return state.sessions.isSet(sessionId, SessionTable.IS_DOWN)
                && !state.sessions.isSet(sessionId, SessionTable.IS_VENUE_CLOSED);
    }

    private Alarm createSessionDownAlarm(int sessionId) {
        if (state.sessions.isRetired(sessionId)) {
            return new Alarm(
                    Alarm.Kind.SESSION_DOWN,
                    state.sessions.describeSession(sessionId)
                            + " was removed and is down, so its busts are not booked; 'session detach' stops waiting for them");
        }
        String condition = state.sessions.isSet(sessionId, SessionTable.IS_DETACHED)
                ? " is detached; its exposure stays reserved until the venue answers"
                : " is down";
        if (state.layers.getSessionLayer(sessionId).hasSearchBacklog(sessionId)) {
            condition += ", and" + SEARCH_CONDITION;
        }
        return new Alarm(Alarm.Kind.SESSION_DOWN, state.sessions.describeSession(sessionId) + condition);
    }
}
