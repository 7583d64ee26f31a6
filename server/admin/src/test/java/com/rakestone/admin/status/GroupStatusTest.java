package com.rakestone.admin.status;

import static com.rakestone.admin.status.ReplicaStatus.Role.PRIMARY;
import static com.rakestone.admin.status.ReplicaStatus.Role.STANDBY;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.HaltTarget;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupStatusTest {
    @Test
    void stateOfReplicaWithoutQuorumIsUnknown() {
        GroupStatus group = evaluateGroup(new StatusBuilder(1, STANDBY).withIncompleteReplay());

        assertThat(group.state()).isEqualTo(TradingState.NOT_TRADING);
        assertThat(group.reasons().get(0)).contains("two of three replicas are needed", "only replica 1");
        assertThat(group.findCurrentEngine()).isEmpty();
        assertThat(group.getSessionState(1)).isEqualTo(SessionState.UNKNOWN);
    }

    @Test
    void primaryThatServesNoSessionYetIsNotUp() {
        StatusBuilder primary = new StatusBuilder(0, PRIMARY);
        StatusBuilder first = new StatusBuilder(1, STANDBY);
        StatusBuilder second = new StatusBuilder(2, STANDBY);

        assertThat(evaluateGroup(primary, first, second).isEveryNodeUp(false)).isTrue();
        assertThat(evaluateGroup(primary.withoutServedSession(), first, second).isEveryNodeUp(false))
                .isFalse();
    }

    /** {@code cluster start} stops the nodes of a group that does not come up. */
    @Test
    void restoredGroupWhoseSessionAwaitsALostDayIsUp() {
        StatusBuilder primary = new StatusBuilder(0, PRIMARY).withPausedSession();
        StatusBuilder first = new StatusBuilder(1, STANDBY);
        StatusBuilder second = new StatusBuilder(2, STANDBY);
        assertThat(evaluateGroup(primary, first, second).isEveryNodeUp(false)).isFalse();

        primary.withAlarm(new Alarm(Alarm.Kind.HISTORY_IN_DOUBT, Alarm.UNOPENED_DATES + Alarm.RESTORE_SUFFIX));

        assertThat(evaluateGroup(primary, first, second).isEveryNodeUp(false)).isTrue();
    }

    @Test
    void groupThatCommitsNothingIsNotTrading() {
        GroupStatus group =
                evaluateGroup(new StatusBuilder(0, PRIMARY).withStalledCommits(), new StatusBuilder(1, STANDBY));

        assertThat(group.state()).isEqualTo(TradingState.NOT_TRADING);
        assertThat(group.reasons().get(0)).contains("nothing commits");
    }

    @Test
    void replayingPrimaryDoesNotReportPastHalts() {
        GroupStatus group = evaluateGroup(
                new StatusBuilder(0, PRIMARY).withIncompleteReplay().withKill(HaltTarget.FIRM),
                new StatusBuilder(1, STANDBY).withIncompleteReplay());

        assertThat(group.state()).isEqualTo(TradingState.NOT_TRADING);
        assertThat(group.reasons()).noneMatch(reason -> reason.contains("killed"));
        assertThat(group.findCurrentEngine()).isEmpty();
    }

    @Test
    void standbyGivesTheStateIfOnlyTheCallerCannotReachThePrimary() {
        StatusBuilder standby = new StatusBuilder(1, STANDBY).withPrimary(0);

        assertThat(evaluateGroup(standby).state()).isEqualTo(TradingState.DEGRADED);
        assertThat(evaluateGroup(standby).getSessionState(1)).isEqualTo(SessionState.UP);
        assertThat(evaluateGroup(standby.withKill(HaltTarget.FIRM)).state()).isEqualTo(TradingState.NOT_TRADING);
    }

    @Test
    void answerOfFormerPrimaryOverridesItsLastHeartbeat() {
        GroupStatus group = evaluateGroup(
                new StatusBuilder(0, STANDBY).withIncompleteReplay(), new StatusBuilder(1, STANDBY).withPrimary(0));

        assertThat(group.state()).isEqualTo(TradingState.NOT_TRADING);
    }

    @Test
    void primaryOfEarlierEpochIsDeposed() {
        GroupStatus group = evaluateGroup(new StatusBuilder(0, PRIMARY), new StatusBuilder(1, PRIMARY).withEpoch(4));

        assertThat(group.replicas()).map(group::describeRole).containsExactly("DEPOSED", "PRIMARY", "UNREACHABLE");
    }

    @Test
    void standbyThatIsNotCaughtUpDegradesTheGroup() {
        GroupStatus group = evaluateGroup(
                new StatusBuilder(0, PRIMARY),
                new StatusBuilder(1, STANDBY),
                new StatusBuilder(2, STANDBY).withIncompleteReplay());

        assertThat(group.reasons()).containsExactly("replica 2 is not caught up");
    }

    @Test
    void groupWithEveryVenueKilledIsNotTrading() {
        GroupStatus group = evaluateGroup(new StatusBuilder(0, PRIMARY).withKill(HaltTarget.ofVenue(1)));

        assertThat(group.state()).isEqualTo(TradingState.NOT_TRADING);
        assertThat(group.getSessionState(1)).isEqualTo(SessionState.KILLED);
        assertThat(group.reasons().get(0)).isEqualTo("no venue session takes orders: ALPHA KILLED");
        assertThat(group.reasons()).last().asString().startsWith("VENUE ALPHA killed by desk");
        assertThat(group.problems()).last().returns("rakestone resume --venue ALPHA --reason TEXT", Problem::nextStep);
    }

    @Test
    void killOfAnotherVenueLeavesTheSessionUp() {
        GroupStatus group = evaluateGroup(new StatusBuilder(0, PRIMARY).withKill(HaltTarget.ofVenue(2)));

        assertThat(group.state()).isEqualTo(TradingState.DEGRADED);
        assertThat(group.getSessionState(1)).isEqualTo(SessionState.UP);
    }

    @Test
    void groupWhoseHaltsCoverEveryOrderIsNotTrading() {
        assertThat(evaluateGroup(new StatusBuilder(0, PRIMARY).withEveryOrderHalted())
                        .state())
                .isEqualTo(TradingState.NOT_TRADING);
    }

    @Test
    void directCancelIsSuggestedOnlyForAVenueThatHasIt() {
        StatusBuilder primary = new StatusBuilder(0, PRIMARY).withJournaledOutage();

        assertThat(evaluateGroup(primary).toString()).contains("cancel-all --direct --venue ALPHA");
        assertThat(evaluateGroup(primary.withFixSession()).toString())
                .contains("the venue's own facility")
                .doesNotContain("--direct");
    }

    @Test
    void connectedSessionThatIsJournaledAsDownIsDown() {
        assertThat(evaluateGroup(new StatusBuilder(0, PRIMARY).withJournaledOutage())
                        .getSessionState(1))
                .isEqualTo(SessionState.DOWN);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "journal index 5: session 1 (ALPHA): REPORT_GAP at number 2"})
    void breakIsListedOnceAndBeforeHalts(String alarmDetail) {
        StatusBuilder primary =
                new StatusBuilder(0, PRIMARY).withKill(HaltTarget.ofStrategy(1)).withBreak(alarmDetail);

        List<Problem> problems =
                evaluateGroup(primary, new StatusBuilder(1, STANDBY)).problems();

        assertThat(problems).map(Problem::severity).containsExactly(Problem.Severity.values());
        assertThat(problems.get(1).description()).contains("VENUE_BREAK", "session 1 (ALPHA)", alarmDetail);
        assertThat(problems.get(1).nextStep()).contains("rakestone session resync --venue ALPHA");
    }

    @Test
    void restoresOwnBreakOfAFixSessionRecommendsNoResync() {
        StatusBuilder primary = new StatusBuilder(0, PRIMARY).withFixSession().withRestoreBreak();

        assertThat(evaluateGroup(primary).problems())
                .map(Problem::nextStep)
                .anyMatch(step -> step.contains("session confirm-cancels"))
                .noneMatch(step -> step.contains("rakestone session resync"));
    }

    @Test
    void nextStepQuotesTheTargetForAShell() {
        GroupStatus group = evaluateGroup(new StatusBuilder(0, PRIMARY).withKill(HaltTarget.ofSymbol("A'$B")));

        assertThat(group.problems())
                .last()
                .returns("rakestone resume --symbol 'A'\\''$B' --reason TEXT", Problem::nextStep);
    }

    @Test
    void coldStartWithDeadVenueNamesAcceptJournal() {
        Alarm alarm = new Alarm(Alarm.Kind.HISTORY_IN_DOUBT, Alarm.COLD_START_WAIT + "session 1 (ALPHA)");

        assertThat(evaluateGroup(new StatusBuilder(0, PRIMARY).withAlarm(alarm))
                        .problems()
                        .get(0)
                        .nextStep())
                .contains("venue", "accept-journal");
    }

    @Test
    void recoveringReplicaNamesItsUnreachablePeerAndForceJoin() {
        GroupStatus group =
                evaluateGroup(new StatusBuilder(0, ReplicaStatus.Role.RECOVERING), new StatusBuilder(1, STANDBY));

        assertThat(group.problems())
                .map(Problem::nextStep)
                .contains("start or reconnect replica 2; if it is lost, rakestone force-join");
    }

    @Test
    void learnerIsNamedInItsProblemAndCountsInNoQuorum() {
        List<ReplicaStatus> replicas = List.of(
                new StatusBuilder(0, STANDBY).build(),
                ReplicaStatus.ofUnreachable(1, ""),
                ReplicaStatus.ofUnreachable(2, ""),
                new StatusBuilder(3, ReplicaStatus.Role.LEARNER).build(),
                ReplicaStatus.ofUnreachable(4, ""));

        assertThat(GroupStatus.evaluate(1, 3, replicas).reasons())
                .contains(
                        "no primary: two of three replicas are needed, and only replica 0 answers",
                        "learner 4 is UNREACHABLE");
    }

    /** A replica that is not among {@code answers} is unreachable. */
    private static GroupStatus evaluateGroup(StatusBuilder... answers) {
        ReplicaStatus[] replicas = new ReplicaStatus[3];
        Arrays.setAll(replicas, replicaId -> ReplicaStatus.ofUnreachable(replicaId, ""));
        Stream.of(answers).map(StatusBuilder::build).forEach(status -> replicas[status.replicaId()] = status);
        return GroupStatus.evaluate(1, List.of(replicas));
    }
}
