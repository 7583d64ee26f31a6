package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.admin.change.ConfigurationChange;
import com.rakestone.admin.change.DayRoll;
import com.rakestone.admin.change.LimitLoad;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.Layout;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.engine.api.Attribution;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.ResultData.GroupState;
import com.rakestone.gateway.Backup;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.SymbolLimits;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** ACCOUNT1 and its strategy move between groups 1 and 2. Group 1 also routes a spare account. */
class AccountMoveScenarioTest extends GroupChangeScenario {
    private static final HaltTarget ACCOUNT = HaltTarget.ofAccount("ACCOUNT1");
    private static final HaltTarget STRATEGY = HaltTarget.ofStrategy(1);
    private static final LimitValues OVERRIDE = LimitValues.ofSymbol(new SymbolLimits("ACCOUNT1", "AAA", 77, 0));

    @BeforeEach
    void configureGroups() {
        options.builder.layout(Layout.PER_ACCOUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void moveThatStopsAtAnyStepCanBeCompletedOrReverted(boolean isReverted) {
        startCluster();
        fillOrder(venue);
        Stream.of(new Command.Kill(ACCOUNT), new Command.Halt(STRATEGY), new Command.SetLimits(OVERRIDE))
                .forEach(this::executeCommand);
        closeDay();
        int holderId = 1;
        for (int stepCount = 0; !tryMove(3 - holderId, stepCount); stepCount++) {
            assertThat(listRoutingGroupIds()).hasSizeLessThan(2).allSatisfy(this::assertHoldsAccountState);

            holderId = isReverted ? holderId : 3 - holderId;
            moveAccount(holderId);

            assertThat(listRoutingGroupIds()).containsExactly(holderId);
            assertHoldsAccountState(holderId);
            assertThat(queryPosition(3 - holderId)).isZero();
            assertThat(queryState(3 - holderId).halts()).isEmpty();
        }
    }

    @Test
    void interruptedMoveIsShownAndRefusesLimitChanges() {
        startCluster();
        fillOrder(venue);
        closeDay();
        for (int stepCount = 0; queryState(2).unroutedAccounts().isEmpty(); stepCount++) {
            tryMove(2, stepCount);
        }

        assertThat(getStatus().reasons()).contains("group 1: the move of account ACCOUNT1 is unfinished");
        for (int groupId : List.of(1, 2)) {
            assertThatThrownBy(() -> createRequests().executeStep(groupId, new Command.SetLimits(OVERRIDE)))
                    .hasMessageContaining("'config apply'");
        }
        moveAccount(2);
        assertThat(getStatus().reasons()).allMatch(reason -> reason.endsWith("the trading day is not open"));
    }

    @Test
    void outdatedFileDeliversLimitsToTheAccountsNewGroup() {
        startCluster();
        closeDay();
        moveAccount(2);
        AccountLimits cut = new AccountLimits("ACCOUNT1", 1, 2, 3, 4, 5, 6);

        LimitLoad.replaceLimits(createRequests(), new LimitTable(List.of(cut), List.of()), false, createOrigin());

        assertThat(queryGroup(2, new Command.QueryLimits("ACCOUNT1"), ResultData.LimitRows.class)
                        .rows())
                .containsExactly(LimitValues.ofAccount(cut));
    }

    /** The bust arrives before the copy, between the copy and the erasure, or after the move. */
    @ParameterizedTest
    @ValueSource(strings = {"released", "routed", "complete"})
    void bustInFormerGroupIsBookedOnceInTheNewGroup(String stage) {
        startUncheckedCluster("bust_probability=1");
        closeDayBeforeBust();
        List<Integer> routingGroupIds = stage.equals("released") ? List.of() : List.of(2);
        for (int stepCount = 0; !listRoutingGroupIds().equals(routingGroupIds); stepCount++) {
            tryMove(2, stage.equals("complete") ? Integer.MAX_VALUE : stepCount);
        }

        venue.setPaused(false);
        cluster.runUntil(() -> primary.getEngine().getSummary().counters().bustCount() == 1);
        executeCommand(new Command.ClearBreaks());
        assertThat(primary.getEngine().getSummary().alarms())
                .anySatisfy(alarm -> assertThat(alarm.detail()).contains("ACCOUNT1", "AAA", "-10", "config apply"));
        for (int stepCount = 0; !tryMove(2, stepCount); stepCount++) {
            assertThat(queryPosition(2)).isNotNegative();
        }

        assertThat(List.of(queryPosition(1), queryPosition(2))).containsOnly(0L);
        assertThat(primary.getEngine().getSummary().alarms())
                .noneMatch(alarm -> alarm.detail().contains("AAA"));
    }

    @Test
    void editOfOutdatedLimitsDoesNotUndoCut() {
        startCluster();
        closeDay();
        Command cut = new Command.SetLimits(OVERRIDE);
        int revision = queryState(1).limitRevision();
        executeCommand(cut);

        Command edit = new Command.EditLimits(new LimitTable(List.of(), List.of()), revision);

        assertThatThrownBy(() -> createRequests().executeStep(1, edit)).hasMessageContaining("has changed the limits");
        assertThat(createRequests()
                        .executeStep(1, new Command.QueryLimits(""))
                        .getData(ResultData.LimitRows.class)
                        .rows())
                .contains(OVERRIDE);
    }

    @Test
    void movedHaltNamesItsOriginalAuthorAndKeyAndPlainOpenDoesNotStartTomorrow() {
        startCluster();
        createRequests().executeStep(1, new Command.Halt(ACCOUNT), new CommandOrigin(77, "desk", "\u20ac".repeat(85)));
        String originalAuthor = queryState(1).halts().get(0).attribution().describeAuthor();
        closeDay();

        moveAccount(2);

        Attribution copy = queryState(2).halts().get(0).attribution();
        assertThat(copy.author()).isNotEqualTo("desk");
        assertThat(copy.reason())
                .startsWith("copy of the halt by " + originalAuthor)
                .endsWith("\u20ac");
        assertThatThrownBy(this::openDefaultDay).hasMessageContaining("'day open --date");
        assertThat(openNextDay().groupResults()).allMatch(result -> result.outcome() == Outcome.DONE);
    }

    @Test
    void formerGroupRefusesHaltsAndDayCannotReopen() {
        startCluster();
        assertThatThrownBy(() -> moveAccount(2)).hasMessageContaining("only after 'day close'");
        closeDay();

        moveAccount(2);

        for (Command command : List.of(new Command.Kill(ACCOUNT), new Command.SetLimits(OVERRIDE))) {
            assertThatThrownBy(() -> createRequests().executeStep(1, command))
                    .hasMessageContaining("has left this group");
        }
        assertThat(new DayRoll(createRequests()).reopenDay(createOrigin()).groupResults())
                .allMatch(result -> result.outcome() == Outcome.REFUSED);
    }

    @Test
    void addedGroupGetsHaltsAndRevocationsBeforeItsFirstRoute() {
        options.addedGroupIds = Set.of(2);
        cluster = new SimulatedCluster(1, options);
        group = cluster.getGroup(1);
        List<HaltTarget> targets = List.of(HaltTarget.FIRM, HaltTarget.ofSymbol("AAA"), HaltTarget.ofVenue(1));
        targets.forEach(target -> executeCommand(new Command.Halt(target)));
        Command.RevokeKeys revocation = new Command.RevokeKeys(Role.STRATEGY, 9, 2);
        executeCommand(revocation);
        assertThat(queryState(2).topology().routes()).isEmpty();
        cluster.getGroup(2).findPrimary().orElseThrow().kill();
        assertThat(queryState(2).tradingDay()).isZero();

        new ConfigurationChange(createRequests(), Set.of()).applyChange(createOrigin());

        GroupState state = queryState(2);
        assertThat(state.halts()).extracting(ResultData.ActiveHalt::target).hasSameElementsAs(targets);
        assertThat(state.revocations()).contains(revocation);
        assertThat(state.topology().routes()).isNotEmpty();
        assertThat(state.tradingDay()).isEqualTo(ClusterOptions.FIRST_TRADING_DAY);
    }

    @Test
    void fileCannotOmitGroupThatHoldsAccounts() {
        startCluster();
        closeDay();
        ClusterConfiguration base = cluster.getConfiguration();
        List<SessionConfiguration> sessions = base.getSessionsOfGroup(1).stream()
                .map(session -> new SessionConfiguration(session.id(), session.venue(), 1, List.of()))
                .toList();
        GroupRequests requests =
                createRequests(buildConfiguration(List.of(base.getGroup(1)), sessions), this::createOrigin);

        assertThatThrownBy(() -> new ConfigurationChange(requests, Set.of())).hasMessageContaining("omits group 2");

        new ConfigurationChange(requests, Set.of(2)).applyChange(createOrigin());
        assertThat(queryState(1).registeredGroupIds()).doesNotContain(2);
    }

    private void assertHoldsAccountState(int groupId) {
        assertThat(queryPosition(groupId)).isEqualTo(QUANTITY);
        assertThat(queryState(groupId).halts().stream()
                        .collect(Collectors.toMap(ResultData.ActiveHalt::target, ResultData.ActiveHalt::isKill)))
                .isEqualTo(Map.of(ACCOUNT, true, STRATEGY, false));
        assertThat(queryGroup(groupId, new Command.QueryLimits("ACCOUNT1"), ResultData.LimitRows.class)
                        .rows())
                .containsExactly(LimitValues.ofAccount(options.limits.apply("ACCOUNT1")), OVERRIDE);
    }

    @Test
    void bustInFormerGroupReachesTheNewGroupUnaided() {
        startUncheckedCluster("bust_probability=1");
        closeDayBeforeBust();
        moveAccount(2);

        venue.setPaused(false);
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(queryPosition(2)).as("the position").isZero();
        assertThat(queryState(1).movedExecutions()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 40, 80, 120})
    void offeredBustIsBookedOnceAcrossATakeoverAndAnotherMove(int takeoverDelayMs) {
        startUncheckedCluster("bust_probability=1");
        closeDayBeforeBust();
        moveAccount(2);
        venue.setPaused(false);
        cluster.runUntil(() -> primary.getEngine().getSummary().counters().bustCount() == 1);
        cluster.runFor(Duration.ofMillis(takeoverDelayMs));
        cluster.getGroup(2).findPrimary().orElseThrow().kill();

        moveAccount(1);
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(List.of(queryPosition(1), queryPosition(2))).containsOnly(0L);
    }

    @Test
    void nextDayOpensWithTheBustsOfTheFormerGroup() {
        startUncheckedCluster("bust_probability=1");
        closeDayBeforeBust();
        moveAccount(2);
        venue.setPaused(false);
        cluster.runUntil(() -> !queryState(1).movedExecutions().isEmpty());

        openNextDay().groupResults().forEach(GroupResult::requireDone);

        assertThat(queryPosition(2)).isZero();
    }

    @Test
    void correctedDateKeepsTheFilledNotionalOfAMovedAccount() {
        startUncheckedCluster();
        otherStrategy.kill();
        fillOrder(venue);
        closeDay();
        moveAccount(2);

        new DayRoll(createRequests())
                .openDay(ClusterOptions.FIRST_TRADING_DAY - 1, true, createOrigin())
                .groupResults()
                .forEach(GroupResult::requireDone);

        assertThat(queryGroup(2, new Command.QueryExposure("ACCOUNT1", false), ResultData.Exposures.class)
                        .accounts()
                        .get(0)
                        .filledNotional())
                .as("the filled notional")
                .isPositive();
    }

    @Test
    void restoredNewGroupRegainsATransferredBust() {
        startUncheckedCluster("bust_probability=1");
        otherStrategy.kill();
        closeDayBeforeBust();
        moveAccount(2);
        List<GatewayNode> replicas = cluster.getGroup(2).replicas();
        Backup backup = cluster.getOperator().takeBackup(replicas.get(0));
        venue.setPaused(false);
        cluster.runUntil(() -> !queryState(1).movedExecutions().isEmpty());
        moveAccount(2);
        replicas.forEach(replica -> replica.restoreBackup(backup));
        replicas.forEach(GatewayNode::start);
        cluster.runFor(Duration.ofSeconds(2));

        moveAccount(2);

        assertThat(queryPosition(2)).as("the restored position").isZero();
        moveAccount(2);
        assertThat(queryPosition(2)).as("the position after a repetition").isZero();
    }
}
