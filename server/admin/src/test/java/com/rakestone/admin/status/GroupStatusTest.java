package com.rakestone.admin.status;

import static com.rakestone.admin.status.ReplicaStatus.Role.PRIMARY;
import static com.rakestone.admin.status.ReplicaStatus.Role.STANDBY;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.HaltTarget;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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
    void haltNamesItsVenue() {
        GroupStatus group = evaluateGroup(new StatusBuilder(0, PRIMARY).withKill(HaltTarget.ofVenue(1)));

        assertThat(group.reasons().get(0)).startsWith("VENUE ALPHA killed by desk");
    }

    /** A replica that is not among {@code answers} is unreachable. */
    private static GroupStatus evaluateGroup(StatusBuilder... answers) {
        ReplicaStatus[] replicas = new ReplicaStatus[3];
        Arrays.setAll(replicas, replicaId -> ReplicaStatus.ofUnreachable(replicaId, ""));
        Stream.of(answers).map(StatusBuilder::build).forEach(status -> replicas[status.replicaId()] = status);
        return GroupStatus.evaluate(1, List.of(replicas));
    }
}
