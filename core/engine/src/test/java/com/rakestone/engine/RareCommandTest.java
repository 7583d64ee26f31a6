package com.rakestone.engine;

import static com.rakestone.engine.EngineFixture.FIRST_DAY;
import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.KeyChange;
import com.rakestone.engine.api.KeyIdentity;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.Valuation;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Rare cases of the commands for limits, keys, symbols and account moves. */
class RareCommandTest {
    private static final Topology TOPOLOGY = EngineFixture.createTopology(Capacities.DEFAULTS);
    private static final KeyIdentity OPERATOR = new KeyIdentity(Role.ADMIN_OPERATE, 1, 1, "alice");

    private final EngineFixture fixture;
    private final FakeVenue venue;

    RareCommandTest() {
        fixture = new EngineFixture(TOPOLOGY);
        venue = fixture.getVenue(1);
    }

    @Test
    void fileWithoutAnEnabledModeIsRefused() {
        fixture.setLimit(LimitType.REDUCE_ONLY, 1);
        LimitTable file = new LimitTable(List.of(EngineFixture.createUnboundedLimits("MAIN")), List.of());

        assertRefused(new Command.ApplyLimits(file, true));
        assertRefused(new Command.ApplyLimits(file, false));

        assertThat(fixture.submitOrder(buy(1, 1, 20)).reason).isEqualTo(Reason.REDUCE_ONLY);
    }

    @Test
    void permissionIsRemovedOnlyWithTheDay() {
        Command removal = new Command.ApplyTopology(buildTopology(TOPOLOGY.routes(), "OTHER"));
        assertRefused(removal);

        closeDay();
        fixture.applyCommand(removal);

        assertRefused(new Command.ReopenDay(FIRST_DAY));
    }

    @Test
    void adminKeyChangesItsNameOnlyWithAnUnusedGeneration() {
        fixture.applyCommand(new Command.ApplyKeys(List.of(OPERATOR)));
        KeyIdentity successor = new KeyIdentity(Role.ADMIN_OPERATE, 1, 1, "bob");

        assertRefused(new Command.ApplyKeys(List.of(successor)));

        assertThat(fixture.applyCommand(new Command.ApplyKeys(List.of(successor.withGeneration(2))))
                        .affectedCount())
                .isEqualTo(1);
    }

    @Test
    void keysThatDifferFromTheJournalAreListed() {
        KeyIdentity desk = new KeyIdentity(Role.ADMIN_RISK, 2, 1, "desk");
        fixture.applyCommand(new Command.ApplyKeys(List.of(OPERATOR, desk)));

        assertThat(listChangedKeys(OPERATOR, desk)).isEmpty();
        assertThat(listChangedKeys(OPERATOR)).containsExactly(desk);
        assertThat(listChangedKeys(OPERATOR, desk.withGeneration(2))).containsExactly(desk.withGeneration(2));
        fixture.applyCommand(new Command.ReplaceKey(desk));
        assertThat(listChangedKeys(OPERATOR, desk.withGeneration(2))).isEmpty();
    }

    @Test
    void workingSellFollowsARateRiseAfterItsBandHasFallen() {
        fixture.applyCommand(createValuedSymbol());
        fixture.openOrder(sell(1, 10, 29));
        fixture.applyCommand(new Command.SetReferencePrices(Map.of("XYZ", 12L)));
        fixture.openOrder(sell(2, 1, 15));

        fixture.applyCommand(new Command.SetExchangeRate("EUR", 2 * Valuation.UNIT));

        assertThat(fixture.getExposure().workingNotional()).isEqualTo(10 * (2 * 30) + 2 * 18);
    }

    @Test
    void onlyARowWithAValuationEndsOne() {
        fixture.applyCommand(createValuedSymbol());
        SymbolDefinition row = new SymbolDefinition("XYZ", 21, 1, 1, 5000);

        assertRefused(new Command.ApplySymbols(List.of(row)));

        fixture.applyCommand(new Command.ApplySymbols(List.of(row.withExplicitValuation())));
    }

    @Test
    void oscillatingRateDoesNotRaiseASellAboveTheHighestBandTop() {
        fixture.applyCommand(createValuedSymbol());
        fixture.openOrder(sell(1, 10, 29));

        LongStream.of(2, 1, 2, 1, 2)
                .forEach(rate -> fixture.applyCommand(new Command.SetExchangeRate("EUR", rate * Valuation.UNIT)));

        assertThat(fixture.getExposure().workingNotional()).isEqualTo(10 * 2 * 30);
    }

    @Test
    void overdraftBehindAnUnansweredRequestKeepsTheCutPending() {
        GroupsFixture groups = new GroupsFixture();
        groups.applyCommand(createValuedSymbol());
        groups.setLimit(LimitType.MAX_GROSS_NOTIONAL, 4000);
        long allocation = groups.getAllocations(LimitType.MAX_GROSS_NOTIONAL, LimitValues.ALL_SYMBOLS)
                .get(1)
                .allocation();
        groups.isolatedGroupIds.add(2);
        groups.getGroup(2).openOrder(buy(1, allocation / 20, 20));

        groups.applyCommand(new Command.SetExchangeRate("EUR", 2 * Valuation.UNIT));

        assertThat(groups.hasPendingCut()).isTrue();
        groups.isolatedGroupIds.clear();
        groups.exchangeMessages();
        groups.advanceTime(GroupsFixture.MAX_WAIT_NS);
        assertThat(groups.hasPendingCut()).isFalse();
    }

    @Test
    void bustOfAReleasedAccountAwaitsItsTransfer() {
        TestOrder order = fixture.openOrder(buy(1, 10, 20));
        venue.fillOrder(order, 10, 20);
        releaseAccount();

        venue.bustFill(order, 4, 20);
        fixture.applyCommand(new Command.ClearBreaks());

        assertThat(fixture.getExposure().positions().get(0).position()).isEqualTo(10);
        assertThat(fixture.getActiveAlarms().contains(Alarm.Kind.MOVED_ACCOUNT_EXECUTION))
                .isTrue();
        for (ResultData.MovedExecution execution : getGroupState().movedExecutions()) {
            fixture.sendCommand(execution.transferId(), new Command.AdjustPosition(execution.change()));
            fixture.sendCommand(execution.transferId(), new Command.AdjustPosition(execution.change()));
            fixture.applyCommand(new Command.EndExecutionTransfer(execution.transferId(), 2));
        }
        assertThat(fixture.getExposure().positions().get(0).position()).isEqualTo(6);
        assertThat(fixture.getActiveAlarms()).doesNotContain(Alarm.Kind.MOVED_ACCOUNT_EXECUTION);
    }

    @Test
    void everyTransferIdIsAValidCommandId() {
        TestOrder order = fixture.openOrder(buy(1, 1000, 20));
        venue.fillOrder(order, 1000, 20);
        releaseAccount();

        LongStream.rangeClosed(1, 32).forEach(quantity -> venue.bustFill(order, quantity, 20));

        assertThat(getGroupState().movedExecutions()).hasSize(32).allMatch(execution -> execution.transferId() > 0);
    }

    @Test
    void bustsOfTwoOrdersWithOneExecutionIdHaveDistinctTransferIds() {
        List<TestOrder> orders = List.of(buy(1, 10, 20), buy(2, 10, 20));
        orders.forEach(order -> venue.fillOrder(fixture.openOrder(order), 10, 20));
        releaseAccount();
        List<Long> transferIds = new ArrayList<>();

        for (TestOrder order : orders) {
            fixture.applyEntry(
                    venue.prepareFill(order, 10, 20).type(EventType.BUSTED).executionId(1));
            for (ResultData.MovedExecution execution : getGroupState().movedExecutions()) {
                transferIds.add(execution.transferId());
                fixture.applyCommand(new Command.EndExecutionTransfer(execution.transferId(), 2));
            }
        }

        assertThat(transferIds).hasSize(2).doesNotHaveDuplicates();
    }

    @Test
    void sessionCanBeReserved() {
        fixture.applyCommand(new Command.ReserveSession(9, 2));
    }

    @Test
    void retryIsRecognizedAlthoughItsDerivedArgumentsDiffer() {
        assertRetry(1, createLoad(10, 77), createLoad(4, 77));
        assertThat(fixture.sendCommand(1, createLoad(10, 78)).status()).isEqualTo(CommandResult.Status.REFUSED);
        closeDay();
        assertRetry(
                2,
                new Command.ApplyTopology(TOPOLOGY, List.of(new Topology.Session(9, 1, "VENUE1", "host:1", 1))),
                new Command.ApplyTopology(TOPOLOGY));
        assertRetry(3, new Command.ReopenDay(FIRST_DAY), new Command.OpenDay(FIRST_DAY));
    }

    @Test
    void cancelDuringTheReviewOfACutEndsItsExcess() {
        List<String> symbols =
                IntStream.range(0, 3000).mapToObj(index -> "S" + index).toList();
        fixture.applyCommand(new Command.ApplySymbols(symbols.stream()
                .map(symbol -> new SymbolDefinition(symbol, 20, 1, 1, 5000))
                .toList()));
        fixture.applyCommand(new Command.LoadPositions(symbols.stream()
                .map(symbol -> new OpeningPosition("MAIN", symbol, 0))
                .toList()));
        fixture.finishPendingWork();
        fixture.openOrder(buy(1, 10, 20));
        fixture.cancelOrder(2, 1);

        fixture.setLimit(LimitType.MAX_LONG_POSITION, 5);
        venue.confirmRequests();
        fixture.finishPendingWork();

        assertThat(fixture.getActiveAlarms().contains(Alarm.Kind.OVER_LIMIT)).isFalse();
        closeDay();
        fixture.applyCommand(new Command.OpenDay(FIRST_DAY + 1));

        fixture.finishPendingWork();
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }

    @Test
    void historyHasEveryChangeOfAFileThatItCanHold() {
        List<AccountLimits> accounts = IntStream.range(0, 200)
                .mapToObj(index -> EngineFixture.createUnboundedLimits("ADDED" + index))
                .toList();
        fixture.applyCommand(new Command.ApplyLimits(new LimitTable(accounts, List.of()), false));

        ResultData history =
                fixture.applyCommand(new Command.QueryLimitHistory("ADDED199")).data();

        assertThat(((ResultData.LimitChanges) history).changes()).hasSize(6);
    }

    @Test
    void selfTradeDenialsTripTheBreaker() {
        fixture.setLimit(LimitType.PREVENT_SELF_TRADES, 1);
        fixture.applyCommand(new Command.SetScopeLimits(
                HaltTarget.ofStrategy(1), Map.of(ScopeLimitType.MAX_DENIALS_PER_SECOND, 1L)));
        fixture.openOrder(buy(1, 1, 20));

        LongStream.of(2, 3).forEach(id -> fixture.submitOrder(sell(id, 1, 20)));

        assertThat(fixture.submitOrder(sell(4, 1, 20)).reason).isEqualTo(Reason.HALTED);
    }

    private void assertRefused(Command command) {
        assertThat(fixture.sendCommand(command).status()).isEqualTo(CommandResult.Status.REFUSED);
    }

    private void assertRetry(long commandId, Command command, Command retry) {
        assertThat(fixture.sendCommand(commandId, command).status()).isEqualTo(CommandResult.Status.APPLIED);
        assertThat(fixture.sendCommand(commandId, retry).isRetry()).isTrue();
    }

    private void releaseAccount() {
        closeDay();
        fixture.applyCommand(new Command.ApplyTopology(buildTopology(
                TOPOLOGY.routes().stream()
                        .filter(route -> !route.account().equals("MAIN"))
                        .toList(),
                "MAIN",
                "OTHER")));
    }

    private void closeDay() {
        fixture.applyCommand(new Command.CloseDay());
        TOPOLOGY.sessions()
                .forEach(session -> fixture.getVenue(session.venueId()).confirmRequests());
    }

    private List<KeyIdentity> listChangedKeys(KeyIdentity... fileKeys) {
        ResultData.GroupState state = getGroupState();
        return new KeyChange(state.keys(), state.revocations(), List.of(fileKeys)).listChangedKeys();
    }

    private ResultData.GroupState getGroupState() {
        return (ResultData.GroupState)
                fixture.applyCommand(new Command.QueryGroupState()).data();
    }

    private static Command createLoad(long position, long inputFingerprint) {
        return new Command.DerivedLoad(
                new Command.LoadPositions(List.of(new OpeningPosition("MAIN", "XYZ", position))), inputFingerprint);
    }

    private static Command createValuedSymbol() {
        return new Command.ApplySymbols(List.of(new SymbolDefinition("XYZ", 20, 1, 1, 5000)
                .withValuation(new Valuation(Valuation.IDENTITY.multiplier(), "EUR", Valuation.UNIT))));
    }

    private static Topology buildTopology(List<Topology.Route> routes, String... secondStrategyAccounts) {
        return new Topology(
                TOPOLOGY.rulesVersion(),
                TOPOLOGY.capacities(),
                TOPOLOGY.sessions(),
                routes,
                List.of(TOPOLOGY.strategies().get(0), new Topology.Strategy(2, List.of(secondStrategyAccounts))),
                TOPOLOGY.sharing());
    }
}
