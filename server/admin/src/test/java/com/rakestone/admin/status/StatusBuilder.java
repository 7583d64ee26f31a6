package com.rakestone.admin.status;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.AllocationSummary;
import com.rakestone.engine.api.Attribution;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.sbe.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Builds the status of a replica that is, by default, caught up in epoch 3 with one session to ALPHA. */
public final class StatusBuilder {
    private final int replicaId;
    private final ReplicaStatus.Role role;
    private final List<ResultData.ActiveHalt> halts = new ArrayList<>();
    private final List<ReplicationStatus.Peer> peers = new ArrayList<>();
    private final List<Alarm> alarms = new ArrayList<>();
    private boolean isEveryOrderHalted;
    private boolean isSessionDown;
    private boolean isSessionPaused;
    private List<Integer> fixSessionIds = List.of();
    private boolean hasBreak;
    private long epoch = 3;
    private boolean isCaughtUp = true;
    private boolean isCommitStalled;
    private boolean hasServedSession = true;

    public StatusBuilder(int replicaId, ReplicaStatus.Role role) {
        this.replicaId = replicaId;
        this.role = role;
    }

    StatusBuilder withEpoch(long value) {
        epoch = value;
        return this;
    }

    StatusBuilder withIncompleteReplay() {
        isCaughtUp = false;
        return this;
    }

    StatusBuilder withStalledCommits() {
        isCommitStalled = true;
        return this;
    }

    StatusBuilder withPrimary(int primaryId) {
        peers.add(new ReplicationStatus.Peer(
                primaryId, ReplicaStatus.Role.PRIMARY, 0, Optional.of(0L), false, Optional.empty()));
        return this;
    }

    StatusBuilder withKill(HaltTarget target) {
        halts.add(new ResultData.ActiveHalt(target, true, new Attribution(1, 0, "desk", "", "")));
        return this;
    }

    StatusBuilder withEveryOrderHalted() {
        isEveryOrderHalted = true;
        return this;
    }

    StatusBuilder withBreak(String alarmDetail) {
        hasBreak = true;
        alarms.add(new Alarm(Alarm.Kind.VENUE_BREAK, alarmDetail));
        return this;
    }

    StatusBuilder withRestoreBreak() {
        hasBreak = true;
        return withAlarm(new Alarm(Alarm.Kind.HISTORY_IN_DOUBT, Alarm.RESTORE_SUFFIX));
    }

    StatusBuilder withAlarm(Alarm alarm) {
        alarms.add(alarm);
        return this;
    }

    StatusBuilder withJournaledOutage() {
        isSessionDown = true;
        return this;
    }

    StatusBuilder withoutServedSession() {
        hasServedSession = false;
        return this;
    }

    StatusBuilder withPausedSession() {
        isSessionPaused = true;
        return this;
    }

    StatusBuilder withFixSession() {
        fixSessionIds = List.of(1);
        return this;
    }

    public ReplicaStatus build() {
        EngineSummary engine = new EngineSummary(
                5,
                0,
                20270108,
                EngineSummary.DayState.OPEN,
                0,
                new EngineSummary.Counters(0, Map.of(Reason.HALTED, 1L), 0, 0, 0, 0),
                List.of(new EngineSummary.Session(1, 1, "ALPHA", isSessionDown, hasBreak, 0, 0, 0, 0, false, 0, 0)),
                halts,
                isEveryOrderHalted,
                alarms,
                List.of(),
                AllocationSummary.EMPTY,
                List.of(),
                List.of(),
                List.of(),
                List.of());
        return new ReplicaStatus(
                replicaId,
                role,
                epoch,
                "",
                new JournalStatus(5, 5, 5, 0),
                Optional.of(engine),
                hasServedSession
                        ? List.of(new SessionStatus(
                                1, "ALPHA", true, isCaughtUp && role == ReplicaStatus.Role.PRIMARY && !isSessionPaused))
                        : List.of(),
                List.of(),
                new ReplicationStatus(
                        isCaughtUp, isCommitStalled, Optional.of(0L), peers, List.of(), Optional.empty(), 0),
                fixSessionIds);
    }
}
