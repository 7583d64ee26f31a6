package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.admin.change.DayRoll;
import com.rakestone.admin.change.PositionLoad;
import com.rakestone.admin.change.ScopedRequests;
import com.rakestone.admin.status.ClusterStatus;
import com.rakestone.admin.status.TradingState;
import com.rakestone.config.AdminKeyConfiguration;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.Layout;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import com.rakestone.simulation.operator.ConfigurationEdit;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The operator's configuration file predates group 2, or the routes through it. */
class OutdatedFileScenarioTest extends GroupChangeScenario {
    private ClusterConfiguration fileWithoutGroup;

    @BeforeEach
    void startGroups() {
        options.builder.layout(Layout.PER_VENUE);
        startCluster();
        ClusterConfiguration current = cluster.getConfiguration();
        fileWithoutGroup = buildConfiguration(List.of(current.getGroup(1)), current.getSessionsOfGroup(1));
    }

    static List<HaltTarget> listTargets() {
        return List.of(
                HaltTarget.FIRM,
                HaltTarget.ofAccount("ACCOUNT1"),
                HaltTarget.ofStrategy(1),
                HaltTarget.ofSymbol("AAA"),
                HaltTarget.ofVenue(1));
    }

    @ParameterizedTest
    @MethodSource("listTargets")
    void killStopsTheGroupsOfTheFileAndFailsForTheOmittedOne(HaltTarget target) {
        assertThat(executeCommand(fileWithoutGroup, target, new Command.Kill(target)))
                .containsExactly(Outcome.DONE, Outcome.REFUSED);

        assertThat(listHalts(1)).containsExactly(target);
    }

    @Test
    void killReachesTheGroupThatServesItsTargetByTheJournal() {
        HaltTarget target = HaltTarget.ofVenue(otherVenue.getId());
        ClusterConfiguration outdated =
                ConfigurationEdit.MOVE_VENUES.applyTo(cluster.getConfiguration(), cluster.getRandom());

        executeCommand(outdated, target, new Command.Kill(target));

        assertThat(listHalts(2)).containsExactly(target);
    }

    @Test
    void unreachableGroupOutsideTheFilesScopeFailsAKillButNotAQuery() {
        HaltTarget target = HaltTarget.ofVenue(venue.getId());
        setReachableByOperator(2, false);

        assertThat(executeCommand(cluster.getConfiguration(), target, new Command.Kill(target)))
                .containsExactly(Outcome.DONE, Outcome.UNKNOWN);
        assertThat(executeCommand(cluster.getConfiguration(), target, new Command.QueryOpenOrders(target)))
                .containsExactly(Outcome.DONE);
    }

    @Test
    void revocationOfTheClientsOwnKeyFailsForTheOmittedGroup() {
        ScopedRequests requests = createScopedRequests(fileWithoutGroup);
        AdminKeyConfiguration key = fileWithoutGroup.getAdminKey("operate");
        Command revocation = new Command.RevokeKeys(key.role().getConnectionRole(), key.id(), key.keyGeneration() + 1);

        requests.readJournals();

        assertThat(requests.executeCommand(HaltTarget.FIRM, createOrigin(), revocation))
                .extracting(GroupResult::outcome)
                .containsExactly(Outcome.DONE, Outcome.REFUSED);
    }

    @Test
    void dayRollAndPositionLoadFailForTheOmittedGroup() {
        GroupRequests requests = createRequests(fileWithoutGroup, this::createOrigin);
        closeDay();

        assertThatThrownBy(() -> new PositionLoad(requests)).hasMessageStartingWith("group 2: NOT REACHED");
        assertThat(new DayRoll(requests).reopenDay(createOrigin()).groupResults())
                .extracting(GroupResult::outcome)
                .containsExactly(Outcome.DONE, Outcome.REFUSED);
    }

    @Test
    void statusNamesTheOmittedGroup() {
        ClusterStatus status = ClusterStatus.evaluate(
                        fileWithoutGroup, getStatus().groups().subList(0, 1))
                .withConfigurationProblems(fileWithoutGroup);

        assertThat(status.state()).isEqualTo(TradingState.DEGRADED);
        assertThat(status.reasons()).singleElement().asString().contains("group 2", "the configuration file omits it");
    }

    private List<Outcome> executeCommand(ClusterConfiguration file, HaltTarget target, Command command) {
        return createScopedRequests(file).executeCommand(target, createOrigin(), command).stream()
                .map(GroupResult::outcome)
                .toList();
    }

    private ScopedRequests createScopedRequests(ClusterConfiguration file) {
        return new ScopedRequests(createRequests(file, this::createOrigin), Duration.ofSeconds(1));
    }

    private List<HaltTarget> listHalts(int groupId) {
        return queryGroup(groupId, new Command.QueryGroupState(), ResultData.GroupState.class).halts().stream()
                .map(ResultData.ActiveHalt::target)
                .toList();
    }
}
