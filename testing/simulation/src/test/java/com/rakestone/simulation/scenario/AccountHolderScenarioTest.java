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
import com.rakestone.config.StrategyConfiguration;
import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ResultData;
import com.rakestone.gateway.Backup;
import com.rakestone.protocol.VersionRange;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.Valuation;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.StrategyNode;
import com.rakestone.simulation.procedure.GroupRestores;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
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
    void restoreFromBeforeAGroupsRemovalIsRefusedUntilTheGroupIsAbandoned() {
        startUncheckedCluster();
        closeDay();
        Backup backup = cluster.getOperator().takeBackup(primary);
        moveAccount(2);
        moveAccount(1);
        restoreFirstGroup(backup);
        GroupRequests requests = createRequestsWithoutGroup(buildMove(1), 2);

        assertThatThrownBy(new GroupComparison(requests)::requireConfirmableRestore)
                .hasMessageContaining("predates the removal of group 2");

        new ConfigurationChange(requests, Set.of(2)).applyChange(createOrigin());
        new GroupComparison(requests).requireConfirmableRestore();
    }

    @Test
    void backupDuringAnInterruptedMoveIsNotAddedToTheCopy() {
        startUncheckedCluster();
        fillOrder(venue);
        closeDay();
        for (int stepCount = 1; queryPosition(2) == 0; stepCount++) {
            assertThat(tryMove(2, stepCount)).isFalse();
        }
        Backup backup = takeBackup(2);
        moveAccount(2);
        restoreGroup(2, backup);

        assertThatThrownBy(() -> moveAccount(2)).hasMessageContaining("no group holds account 'ACCOUNT1'");

        new ConfigurationChange(createRequests(buildMove(2), this::createOrigin), Set.of(), Set.of("ACCOUNT1"))
                .applyChange(createOrigin());
        assertThat(queryPosition(2)).isEqualTo(QUANTITY);
    }

    @Test
    void copyFromBeforeAStayInARemovedGroupIsNotRegained() {
        configureThreeGroups();
        startUncheckedCluster();
        fillOrder(venue);
        closeDay();
        moveAmongThree(1);
        executeInGroup(3, new Command.UnregisterGroup(2));
        Backup backup = takeBackup(3);
        moveAmongThree(2);
        moveAmongThree(3);
        executeInGroup(1, new Command.UnregisterGroup(2));
        restoreGroup(3, backup);
        GroupRequests requests = createRequestsWithoutGroup(buildMoveAmongThree(3), 2);

        assertThatThrownBy(() -> new ConfigurationChange(requests, Set.of()))
                .hasMessageContaining("no group holds account 'ACCOUNT1'");
        assertThatThrownBy(() -> new ConfigurationChange(requests, Set.of(2)))
                .hasMessageContaining("no group holds account 'ACCOUNT1'");
    }

    @Test
    void restoreOfBothGroupsDoesNotEraseTheNewHoldersFillsUnasked() {
        startUncheckedCluster();
        fillOrder(venue);
        closeDay();
        List<Backup> backups = List.of(takeBackup(1), takeBackup(2));
        moveAccount(2);
        restoreGroup(1, backups.get(0));
        restoreGroup(2, backups.get(1));
        // The simulated strategies keep their first routes, so this stands for a fill that group 2 has recovered.
        executeInGroup(2, new Command.BeginAccountImport("ACCOUNT1"));
        executeInGroup(2, new Command.AdjustPosition(new OpeningPosition("ACCOUNT1", "AAA", QUANTITY)));
        GroupRequests requests = createRequests(buildMove(2), this::createOrigin);

        assertThatThrownBy(() -> moveAccount(2)).hasMessageContaining("group 2 has recovered a position of 10");
        assertThatThrownBy(new GroupComparison(requests)::requireConfirmableRestore)
                .hasMessageContaining("group 2 has recovered a position of 10");
    }

    @Test
    void restoredFormerGroupDoesNotRepeatABustInAThirdGroup() {
        configureThreeGroups();
        startUncheckedCluster();
        fillOrder(venue);
        closeDay();
        moveAmongThree(2);
        Backup backup = takeBackup(1);
        venue.bustFill(venue.listRows(LedgerRowType.FILLED).get(0));
        cluster.runFor(Duration.ofSeconds(1));
        moveAmongThree(3);
        assertThat(queryPosition(3)).isZero();

        restoreFirstGroup(backup);
        assertThat(queryState(1).movedExecutions()).hasSize(1);
        new GroupComparison(createRequests(buildMoveAmongThree(3), this::createOrigin)).repeatLostTransfers();

        assertThat(queryState(1).movedExecutions()).isEmpty();
        assertThat(queryPosition(3)).isZero();
    }

    @Test
    void regainedAccountHasTheBustThatArrivedWhileItHadNoGroup() {
        startUncheckedCluster();
        fillOrder(venue);
        closeDay();
        Backup backup = takeBackup(2);
        strategy.kill();
        executeCommand(new Command.ApplyTopology(new GroupCommands(buildMove(2), 1).buildTopology()));
        venue.bustFill(venue.listRows(LedgerRowType.FILLED).get(0));
        cluster.runFor(Duration.ofMillis(100));
        moveAccount(2);
        restoreGroup(2, backup);

        moveAccount(2);

        assertThat(listRoutingGroupIds()).containsExactly(2);
        assertThat(queryPosition(2)).isZero();
    }

    @Test
    void restoreOfTheHolderFromBeforeARestoreOfTheFormerGroupIsRefusedUntilTheAccountIsAbandoned() {
        startUncheckedCluster();
        fillOrder(venue);
        closeDay();
        Backup formerBackup = takeBackup(1);
        moveAccount(2);
        Backup holderBackup = takeBackup(2);
        venue.bustFill(venue.listRows(LedgerRowType.FILLED).get(0));
        cluster.runUntil(() -> queryPosition(2) == 0);
        restoreFirstGroup(formerBackup);
        moveAccount(2);
        cluster.getOperator().confirmRestore(1, true);

        restoreGroup(2, holderBackup);
        GroupRequests requests = createRequests(buildMove(2), this::createOrigin);

        assertThatThrownBy(() -> moveAccount(2)).hasMessageContaining("former group has been restored");
        assertThatThrownBy(new GroupComparison(requests)::requireConfirmableRestore)
                .hasMessageContaining("former group has been restored");
        new ConfigurationChange(requests, Set.of(), Set.of("ACCOUNT1")).applyChange(createOrigin());
        new GroupComparison(requests).requireConfirmableRestore();
    }

    @Test
    void confirmedRestoreOfTheFormerGroupOutdatesOnlyTheHoldersEarlierBackups() {
        startUncheckedCluster();
        closeDay();
        moveAccount(2);
        Backup earlierBackup = takeBackup(2);
        restoreFirstGroup(takeBackup(1));
        GroupRequests requests = createRequests(buildMove(2), this::createOrigin);
        GroupComparison comparison = new GroupComparison(requests);
        cluster.getOperator().confirmRestore(1);
        comparison.recordRestore(1);

        restoreGroup(2, takeBackup(2));
        new GroupComparison(requests).requireConfirmableRestore();
        restoreGroup(2, earlierBackup);

        assertThatThrownBy(new GroupComparison(requests)::requireConfirmableRestore)
                .hasMessageContaining("former group has been restored");
    }

    @Test
    void bustOfALaterStayInTheRestoredGroupIsNotRepeated() {
        startUncheckedCluster();
        fillOrder(venue);
        closeDay();
        moveAccount(2);
        Backup backup = takeBackup(1);
        moveAccount(1);
        venue.bustFill(venue.listRows(LedgerRowType.FILLED).get(0));
        cluster.runFor(Duration.ofMillis(100));
        moveAccount(2);
        restoreFirstGroup(backup);
        moveAccount(2);
        GroupComparison comparison = new GroupComparison(createRequests(buildMove(2), this::createOrigin));

        assertThat(queryPosition(2)).isZero();
        assertThatThrownBy(comparison::requireConfirmableRestore).hasMessageContaining("--confirm-account ACCOUNT1");

        comparison.requireConfirmableRestore(Set.of("ACCOUNT1"));
        comparison.discardDoubtfulTransfers(Set.of("ACCOUNT1"));
        executeCommand(new Command.ConfirmRestore(ClusterOptions.FIRST_TRADING_DAY));
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(queryPosition(2)).isZero();
    }

    private void configureThreeGroups() {
        options.builder
                .groupCount(3)
                .strategies(IntStream.rangeClosed(1, 3)
                        .mapToObj(id -> new StrategyConfiguration(id, List.of("ACCOUNT" + id)))
                        .toList());
    }

    private void moveAmongThree(int groupId) {
        strategy.kill();
        new ConfigurationChange(createRequests(buildMoveAmongThree(groupId), this::createOrigin), Set.of())
                .applyChange(createOrigin());
    }

    private ClusterConfiguration buildMoveAmongThree(int groupId) {
        ClusterConfiguration base = cluster.getConfiguration();
        return buildConfiguration(
                base.groups(),
                base.sessions().stream()
                        .map(session -> {
                            List<String> accounts = new ArrayList<>(session.accounts());
                            accounts.remove("ACCOUNT1");
                            accounts.add("SPARE" + session.group());
                            if (session.group() == groupId) {
                                accounts.add("ACCOUNT1");
                            }
                            return new SessionConfiguration(session.id(), session.venue(), session.group(), accounts);
                        })
                        .toList());
    }

    private GroupRequests createRequestsWithoutGroup(ClusterConfiguration base, int groupId) {
        List<SessionConfiguration> sessions = base.sessions().stream()
                .filter(session -> session.group() != groupId)
                .toList();
        return createRequests(
                buildConfiguration(
                        base.groups().stream()
                                .filter(kept -> kept.id() != groupId)
                                .toList(),
                        sessions,
                        base.strategies().stream()
                                .filter(kept -> !kept.accounts().contains("ACCOUNT2"))
                                .toList()),
                this::createOrigin);
    }

    private void executeInGroup(int groupId, Command command) {
        cluster.getOperator().executeCommand(groupId, command);
    }

    private Backup takeBackup(int groupId) {
        return cluster.getOperator()
                .takeBackup(cluster.getGroup(groupId).findPrimary().orElseThrow());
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
        GroupRestores.openLostDay(cluster, NEXT_DAY);
        GroupRestores.awaitReplay(cluster, group);
        assertThat(queryPosition(1)).isEqualTo(QUANTITY);

        moveAccount(2);

        assertThat(List.of(queryPosition(1), queryPosition(2))).containsExactly(0L, QUANTITY);
        cluster.runFor(Duration.ofMillis(100));
        assertThat(group.findPrimary().orElseThrow().getEngine().getSummary().alarms())
                .noneMatch(alarm -> alarm.kind() == Alarm.Kind.OVER_LIMIT);
    }

    private void restoreFirstGroup(Backup backup) {
        restoreGroup(1, backup);
    }

    private void restoreGroup(int groupId, Backup backup) {
        if (groupId != 1) {
            cluster.getStrategies().forEach(StrategyNode::kill);
        }
        List<GatewayNode> replicas = cluster.getGroup(groupId).replicas();
        replicas.forEach(replica -> replica.restoreBackup(backup));
        replicas.forEach(GatewayNode::start);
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
        options.versions = new VersionRange(Versions.MIN_ACTIVE, Versions.MIN_ACTIVE + 1);
        options.addedGroupIds = Set.of(2);
        cluster = new SimulatedCluster(1, options);
        assertThat(queryState(2).activeVersion()).isEqualTo(Versions.MIN_ACTIVE);

        new ConfigurationChange(createRequests(), Set.of()).applyChange(createOrigin());

        assertThat(queryState(2).activeVersion()).isEqualTo(Versions.MIN_ACTIVE + 1);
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
