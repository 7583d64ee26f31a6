package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.admin.GroupCommands;
import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.change.ConfigurationChange;
import com.rakestone.admin.change.GroupComparison;
import com.rakestone.admin.change.PositionLoad;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.Layout;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ResultData;
import com.rakestone.gateway.Backup;
import com.rakestone.protocol.VersionRange;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.Valuation;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore, a removed group or an edited file would leave ACCOUNT1 with two holders, with none, or with a wrong valuation. */
class AccountHolderScenarioTest extends GroupChangeScenario {
    @BeforeEach
    void configureGroups() {
        options.builder.layout(Layout.PER_ACCOUNT);
    }

    @Test
    void restoredFormerGroupGivesUpTheAccountWhileTheDayIsOpen() {
        GroupRequests requests = restoreFromBeforeMove(1);
        assertThat(listRoutingGroupIds()).containsExactly(1, 2);
        assertThatThrownBy(() -> new PositionLoad(requests)).hasMessageContaining("each route account 'ACCOUNT1'");
        assertThatThrownBy(new GroupComparison(requests)::requireConfirmableRestore)
                .hasMessageContaining("each route account 'ACCOUNT1'");
        assertThatThrownBy(() -> moveAccount(1)).hasMessageContaining("each route account 'ACCOUNT1'");

        moveAccount(2);

        assertThat(listRoutingGroupIds()).containsExactly(2);
        assertThat(List.of(queryPosition(1), queryPosition(2))).containsExactly(0L, QUANTITY);
        new GroupComparison(requests).requireConfirmableRestore();
    }

    @Test
    void restoredGroupCanRepeatALostSharingWhileTheDayIsOpen() {
        restoreFromBeforeMove(1);

        executeCommand(new Command.QueryTopologyChange(
                new GroupCommands(createVenueMove(2).configuration(), 1).buildTopology()));
    }

    @Test
    void restoreIsNotConfirmedWithoutTheSessionsOfTheFile() {
        ClusterConfiguration base = restoreFromBeforeMove(2).configuration();
        List<SessionConfiguration> sessions = new ArrayList<>(base.sessions());
        sessions.add(new SessionConfiguration(99, venue.getName(), 2, List.of("ADDED")));
        GroupComparison comparison =
                new GroupComparison(createRequests(buildConfiguration(base.groups(), sessions), this::createOrigin));

        assertThatThrownBy(comparison::requireConfirmableRestore).hasMessageContaining("group 2 lacks session 99");
    }

    @Test
    void restoreIsNotConfirmedWithoutTheSymbolsOfTheOtherGroups() {
        GroupRequests requests = restoreFromBeforeMove(2);
        executeCommand(new Command.ApplySymbols(List.of(new SymbolDefinition("ADDED", 1234, 1, 1, 777))));

        assertThatThrownBy(new GroupComparison(requests)::requireConfirmableRestore)
                .hasMessageContaining("group 2 lacks symbol 'ADDED'");
    }

    @Test
    void restoredGroupKeepsItsRoutesBeforeVersion4() {
        options.versions = new VersionRange(Versions.MIN_ACTIVE, Versions.V3);
        GroupRequests requests = restoreFromBeforeMove(1);

        Command removal = new Command.ApplyTopology(new GroupCommands(requests.configuration(), 1).buildTopology());

        assertThatThrownBy(() -> requests.executeStep(1, removal))
                .hasMessageContaining("only while the trading day is closed");
    }

    @Test
    void restoredNewGroupDoesNotStartTheAccountAnewUnasked() {
        options.versions = new VersionRange(Versions.MIN_ACTIVE, Versions.V3);
        GroupRequests requests = restoreFromBeforeMove(2);

        assertThatThrownBy(() -> moveAccount(2)).hasMessageContaining("no group holds account 'ACCOUNT1'");

        assertThat(listRoutingGroupIds()).isEmpty();
        new ConfigurationChange(requests, Set.of(), Set.of("ACCOUNT1")).applyChange(createOrigin());
        assertThat(listRoutingGroupIds()).containsExactly(2);
    }

    @Test
    void restoredNewGroupRegainsTheAccountsPosition() {
        GroupRequests requests = restoreFromBeforeMove(2);

        new ConfigurationChange(requests, Set.of(), Set.of("ACCOUNT1")).applyChange(createOrigin());

        assertThat(queryPosition(2)).as("the position").isEqualTo(QUANTITY);
    }

    @Test
    void restoredNewGroupRegainsTheAccountOnceWithItsLimitsAndHalted() {
        restoreFromBeforeMove(2);

        moveAccount(2);
        moveAccount(2);

        assertThat(queryPosition(2)).isEqualTo(QUANTITY);
        assertThat(queryGroup(2, new Command.QueryLimits("ACCOUNT1"), ResultData.LimitRows.class)
                        .rows())
                .isNotEmpty()
                .isEqualTo(queryGroup(1, new Command.QueryAccountCopy("ACCOUNT1"), ResultData.AccountCopy.class)
                        .limits());
        assertThat(queryState(2).halts()).anyMatch(halt -> halt.target().name().equals("ACCOUNT1"));
    }

    @Test
    void accountThatReturnedAfterTheBackupIsNotRegainedFromACopy() {
        startUncheckedCluster();
        closeDay();
        moveAccount(2);
        Backup backup = cluster.getOperator().takeBackup(primary);
        moveAccount(1);
        restoreFirstGroup(backup);

        assertThatThrownBy(() -> moveAccount(1)).hasMessageContaining("no group holds account 'ACCOUNT1'");
    }

    @Test
    void restoreFromBeforeARoundTripIsRefusedUntilTheAccountIsAbandoned() {
        startUncheckedCluster();
        closeDay();
        Backup backup = cluster.getOperator().takeBackup(primary);
        moveAccount(2);
        cluster.getOperator().executeCommand(2, new Command.AdjustPosition(new OpeningPosition("ACCOUNT1", "AAA", 40)));
        moveAccount(1);
        restoreFirstGroup(backup);
        GroupRequests requests = createRequests(buildMove(1), this::createOrigin);

        assertThatThrownBy(() -> moveAccount(1)).hasMessageContaining("since the backup of group 1");
        assertThatThrownBy(new GroupComparison(requests)::requireConfirmableRestore)
                .hasMessageContaining("since the backup of group 1");

        new ConfigurationChange(requests, Set.of(), Set.of("ACCOUNT1")).applyChange(createOrigin());
        new GroupComparison(requests).requireConfirmableRestore();
    }

    @Test
    void restoreFromAfterARoundTripIsConfirmable() {
        startUncheckedCluster();
        closeDay();
        moveAccount(2);
        moveAccount(1);
        restoreFirstGroup(cluster.getOperator().takeBackup(primary));

        new GroupComparison(createRequests(buildMove(1), this::createOrigin)).requireConfirmableRestore();

        assertThat(queryState(1).moveCounts()).containsExactly(new Command.RecordMoveCount("ACCOUNT1", 2));
    }

    @Test
    void moveCountIsRefusedBeforeVersion4() {
        options.versions = new VersionRange(Versions.MIN_ACTIVE, Versions.V3);
        startUncheckedCluster();

        assertThatThrownBy(() -> createRequests().executeStep(1, new Command.RecordMoveCount("ACCOUNT1", 1)))
                .hasMessageContaining("version");
    }

    @Test
    void recoveredFillsOfAnAccountThatLeftAgainAreRemoved() {
        startUncheckedCluster();
        closeDay();
        moveAccount(2);
        Backup backup = cluster.getOperator().takeBackup(primary);
        moveAccount(1);
        otherStrategy.kill();
        openNextDay().groupResults().forEach(GroupResult::requireDone);
        strategy.startTradingDay(NEXT_DAY);
        fillOrder(venue);
        closeDay();
        moveAccount(2);
        restoreFirstGroup(backup);
        assertThat(queryPosition(1)).isEqualTo(QUANTITY);

        moveAccount(2);

        assertThat(List.of(queryPosition(1), queryPosition(2))).containsExactly(0L, QUANTITY);
        cluster.runFor(Duration.ofMillis(100));
        assertThat(group.findPrimary().orElseThrow().getEngine().getSummary().alarms())
                .noneMatch(alarm -> alarm.kind() == Alarm.Kind.OVER_LIMIT);
    }

    private void restoreFirstGroup(Backup backup) {
        group.replicas().forEach(replica -> replica.restoreBackup(backup));
        group.replicas().forEach(GatewayNode::start);
        cluster.runFor(Duration.ofSeconds(2));
    }

    /** A group under the ID of a removed initial group starts with the file's routes. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void routesThatNoMoveHasAddedDoNotEraseTheHoldersState(boolean isReleased) {
        startUncheckedCluster();
        fillOrder(venue);
        closeDay();
        executeCommand(new Command.UnregisterGroup(2));
        for (int groupId : isReleased ? List.of(1, 2) : List.of(2)) {
            cluster.getOperator()
                    .executeCommand(
                            groupId,
                            new Command.ApplyTopology(new GroupCommands(buildMove(2), groupId).buildTopology()));
        }

        assertThatThrownBy(() -> moveAccount(2)).hasMessageContaining("an unused ID");

        assertThat(queryPosition(1)).isEqualTo(QUANTITY);
    }

    @Test
    void sessionOfARemovedGroupCannotJoinAnother() {
        startCluster();
        closeDay();
        ClusterConfiguration base = cluster.getConfiguration();
        List<SessionConfiguration> sessions = base.sessions().stream()
                .map(session -> new SessionConfiguration(session.id(), session.venue(), 1, session.accounts()))
                .toList();
        GroupRequests requests =
                createRequests(buildConfiguration(List.of(base.getGroup(1)), sessions), this::createOrigin);

        assertThatThrownBy(() -> new ConfigurationChange(requests, Set.of(2)))
                .hasMessageContaining("cannot move from a removed group");
    }

    /** An added group journals the file's sessions when it starts. */
    @Test
    void sessionThatTwoGroupsHaveJournaledCannotMove() {
        startUncheckedCluster();
        closeDay();
        ClusterConfiguration base = cluster.getConfiguration();
        ClusterConfiguration edited = buildConfiguration(
                base.groups(),
                base.sessions().stream()
                        .map(session -> new SessionConfiguration(
                                session.id(),
                                session.venue(),
                                session.venue().equals(venue.getName()) ? 2 : session.group(),
                                session.accounts()))
                        .toList());
        cluster.getOperator()
                .executeCommand(2, new Command.ApplyTopology(new GroupCommands(edited, 2).buildTopology()));

        assertThatThrownBy(() -> new ConfigurationChange(createRequests(edited, this::createOrigin), Set.of()))
                .hasMessageContaining("cannot move from group 1");
    }

    @Test
    void accountCannotGainANewHomeGroupBesideItsHolder() {
        startCluster();
        closeDay();
        GroupRequests requests = createVenueMove(1);

        assertThatThrownBy(() -> new ConfigurationChange(requests, Set.of()))
                .hasMessageContaining("only groups with higher IDs");
    }

    @Test
    void accountDoesNotMoveToAGroupWithAnotherExchangeRate() {
        startUncheckedCluster();
        closeDay();
        executeCommand(createRateChange());

        assertThatThrownBy(() -> moveAccount(2)).hasMessageContaining("exchange rate for symbol 'AAA'");
    }

    @Test
    void addedGroupGetsTheSymbolsInForce() {
        options.addedGroupIds = Set.of(2);
        cluster = new SimulatedCluster(1, options);
        cluster.getOperator().executeCommand(1, createRateChange());

        new ConfigurationChange(createRequests(), Set.of()).applyChange(createOrigin());

        assertThat(queryGroup(2, new Command.QuerySymbols(""), ResultData.SymbolRows.class))
                .isEqualTo(queryGroup(1, new Command.QuerySymbols(""), ResultData.SymbolRows.class));
    }

    @Test
    void addedGroupGetsTheVersionOfTheOthersOnlyFromTheConfigurationChange() {
        options.addedGroupIds = Set.of(2);
        cluster = new SimulatedCluster(1, options);
        assertThat(queryState(2).activeVersion()).isEqualTo(Versions.V3);

        new ConfigurationChange(createRequests(), Set.of()).applyChange(createOrigin());

        assertThat(queryState(2).activeVersion()).isEqualTo(Versions.SUPPORTED.max());
    }

    private static Command createRateChange() {
        return new Command.ApplySymbols(List.of(new SymbolDefinition("AAA", 1234, 1, 1, 777)
                .withValuation(new Valuation(Valuation.IDENTITY.multiplier(), "EUR", 2 * Valuation.UNIT))));
    }

    /** Moves ACCOUNT1 to group 2, opens the next day, and restores a group. Returns the requests with the current file. */
    private GroupRequests restoreFromBeforeMove(int groupId) {
        startUncheckedCluster();
        fillOrder(venue);
        closeDay();
        List<GatewayNode> replicas = cluster.getGroup(groupId).replicas();
        Backup backup = cluster.getOperator().takeBackup(replicas.get(0));
        otherStrategy.kill();
        moveAccount(2);
        replicas.forEach(replica -> replica.restoreBackup(backup));
        replicas.forEach(GatewayNode::start);
        cluster.runFor(Duration.ofSeconds(2));
        openNextDay().groupResults().forEach(GroupResult::requireDone);
        return createRequests(buildMove(2), this::createOrigin);
    }
}
