package com.rakestone.cli.strategy;

import static com.rakestone.cli.strategy.DropCopyFixture.ACCOUNT;
import static com.rakestone.cli.strategy.DropCopyFixture.CROSSING_PRICE;
import static com.rakestone.cli.strategy.DropCopyFixture.RESTING_PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.client.GatewayClient;
import com.rakestone.client.OrderCache;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.Layout;
import com.rakestone.config.StrategyConfiguration;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class DropCopyTest {
    private final ClusterOptions options = DropCopyFixture.createOptions();

    @Test
    void orderKeepsItsEventsWhenAnotherGroupRollsLater() {
        options.builder.layout(Layout.PER_VENUE);
        DropCopyFixture fixture = new DropCopyFixture(1, options);
        fixture.startDropCopy();
        fixture.closeDay();
        Command open = new Command.OpenConfirmedDay(fixture.tradingDay + 1);

        fixture.cluster.getOperator().executeCommand(1, open);
        fixture.submitOrder(1, ACCOUNT, 10, RESTING_PRICE);
        fixture.cluster.runFor(Duration.ofSeconds(6));
        fixture.cluster.getOperator().executeCommand(2, open);
        fixture.awaitDropCopy();
        fixture.sendRequest(1, (client, id) -> client.cancelOrder("ALPHA", id, 1));

        assertThat(fixture.listOrderEvents()).containsExactly("ACKED 10", "ACCEPTED 0", "ACKED 0", "CANCELED 10");
        assertThat(fixture.printer.listOmissions()).isEmpty();
    }

    @Test
    void strategyThatGainsTheAccountIsObserved() {
        DropCopyFixture fixture = new DropCopyFixture(1, options);
        fixture.startDropCopy();

        setAccountsOfSecondStrategy(fixture, "ACCOUNT2", ACCOUNT);
        fixture.submitOrder(2, ACCOUNT, 7, CROSSING_PRICE);
        fixture.submitOrder(2, "ACCOUNT2", 9, CROSSING_PRICE);
        fixture.awaitDropCopy();

        assertThat(listFills(fixture)).containsExactly("FILLED 7");
    }

    @Test
    void strategyThatGainedTheAccountBeforeAMissedRollIsObservedFromThatDay() {
        DropCopyFixture fixture = new DropCopyFixture(1, options);
        fixture.startDropCopy();

        fixture.isPaused = true;
        setAccountsOfSecondStrategy(fixture, "ACCOUNT2", ACCOUNT);
        fixture.submitOrder(2, ACCOUNT, 7, CROSSING_PRICE);
        fixture.rollDay();
        fixture.submitOrder(2, ACCOUNT, 8, CROSSING_PRICE);
        fixture.isPaused = false;
        fixture.cluster.runFor(Duration.ofSeconds(1));

        assertThat(listFills(fixture)).containsExactly("FILLED 7", "FILLED 8");
        assertThat(fixture.printer.listOmissions()).isEmpty();
    }

    @Test
    void dropCopyWaitsForAnObserverPermit() {
        DropCopyFixture fixture = new DropCopyFixture(1, options);
        fixture.submitOrder(1, ACCOUNT, 7, CROSSING_PRICE);
        List<GatewayClient> observers = Stream.generate(
                        () -> fixture.createClient(1, builder -> builder.observer(true), (groupId, event) -> {}))
                .limit(12)
                .toList();
        fixture.cluster.runUntil(
                () -> observers.stream().mapToInt(GatewayClient::poll).sum() == 0
                        && observers.stream().allMatch(GatewayClient::isReady));

        // The gateway disconnects the silent observers after 5 s.
        fixture.startDropCopy();

        assertThat(listFills(fixture)).containsExactly("FILLED 7");
    }

    /** Before version 4, a strategy can lose an account while the day is open. */
    @Test
    void strategyThatHasLostTheAccountIsObserved() {
        options.builder.strategies(DropCopyFixture.createStrategies(List.of("ACCOUNT2", ACCOUNT)));
        DropCopyFixture fixture = new DropCopyFixture(1, options);
        fixture.submitOrder(2, ACCOUNT, 7, CROSSING_PRICE);
        fixture.closeDay();
        setAccountsOfSecondStrategy(fixture, "ACCOUNT2");

        fixture.startDropCopy();

        assertThat(listFills(fixture)).containsExactly("FILLED 7");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void missedDayWithTradingIsPrintedAndReported(boolean hasMissedDayTraded) {
        DropCopyFixture fixture = new DropCopyFixture(1, options);
        fixture.startDropCopy();
        fixture.submitOrder(1, ACCOUNT, 1, CROSSING_PRICE);

        fixture.isPaused = true;
        fixture.rollDay();
        if (hasMissedDayTraded) {
            fixture.submitOrder(1, ACCOUNT, 2, CROSSING_PRICE);
        }
        fixture.rollDay();
        fixture.submitOrder(1, ACCOUNT, 3, CROSSING_PRICE);
        fixture.isPaused = false;
        fixture.awaitDropCopy();

        assertThat(listFills(fixture))
                .isEqualTo(
                        hasMissedDayTraded
                                ? List.of("FILLED 1", "FILLED 2", "FILLED 3")
                                : List.of("FILLED 1", "FILLED 3"));
        assertThat(fixture.printer.hasGap()).isEqualTo(hasMissedDayTraded);
    }

    @Test
    void lastFillBeforeARestartOfTheGroupKeepsItsTime() {
        DropCopyFixture fixture = new DropCopyFixture(1, options);
        GatewayClient client = fixture.createClient(1, builder -> builder, (groupId, event) -> {});
        fixture.cluster.runUntil(() -> client.poll() == 0 && client.isReady());
        client.submitOrder(DropCopyFixture.createOrder(1, ACCOUNT, 7, CROSSING_PRICE));
        client.flush();
        fixture.cluster.runFor(Duration.ofMillis(50));
        Instant outageTime = Instant.EPOCH.plusNanos(fixture.cluster.getWallClockTimeNs());
        fixture.cluster.getGroup(1).replicas().forEach(GatewayNode::kill);
        fixture.cluster.runFor(Duration.ofSeconds(5));
        fixture.cluster.getGroup(1).replicas().forEach(GatewayNode::start);

        fixture.startDropCopy();

        assertThat(fixture.listLines())
                .filteredOn(line -> line.get("type").asString().equals("FILLED"))
                .singleElement()
                .matches(line -> Instant.parse(line.get("time").asString()).isBefore(outageTime));
    }

    @Test
    void cacheLearnsOfAResumeWhileItsStrategyLackedTheAccount() {
        options.builder.strategies(DropCopyFixture.createStrategies(List.of("ACCOUNT2", ACCOUNT)));
        DropCopyFixture fixture = new DropCopyFixture(1, options);
        OrderCache cache = new OrderCache();
        GatewayClient client = fixture.createClient(2, builder -> builder.cache(cache), (groupId, event) -> {});
        fixture.cluster.addListener(new ClusterListener() {
            @Override
            public void onStep() {
                client.poll();
            }
        });
        fixture.cluster.getOperator().executeCommand(1, new Command.Halt(HaltTarget.ofAccount(ACCOUNT)));
        fixture.closeDay();
        assertThat(cache.isHalted("ALPHA", ACCOUNT, "AAA")).isTrue();

        setAccountsOfSecondStrategy(fixture, "ACCOUNT2");
        fixture.cluster.getOperator().executeCommand(1, new Command.Resume(HaltTarget.ofAccount(ACCOUNT)));
        setAccountsOfSecondStrategy(fixture, "ACCOUNT2", ACCOUNT);
        fixture.cluster.runFor(Duration.ofMillis(50));

        assertThat(cache.isHalted("ALPHA", ACCOUNT, "AAA")).isFalse();
    }

    @Test
    void strategyThatWasRemovedAfterTheCloseIsObserved() {
        assertThat(listFills(copyDayOfRemovedStrategy())).containsExactly("FILLED 7");
    }

    @Test
    void denialOfAnotherAccountIsOmittedAfterItsStrategyHasGainedThisOne() {
        DropCopyFixture fixture = new DropCopyFixture(1, options);
        fixture.submitOrder(2, "ACCOUNT2", 7, 1);
        fixture.closeDay();
        setAccountsOfSecondStrategy(fixture, ACCOUNT);

        fixture.startDropCopy();

        assertThat(fixture.listLines()).map(line -> line.get("type").asString()).doesNotContain("DENIED");
    }

    /** The first bust is of another account. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bustOfAnAccountThatItsStrategyLostOvernightIsPrinted(boolean startsBeforeBusts) {
        options.builder.strategies(DropCopyFixture.createStrategies(List.of("ACCOUNT2", ACCOUNT)));
        DropCopyFixture fixture = new DropCopyFixture(1, options);
        fixture.submitOrder(2, "ACCOUNT2", 9, CROSSING_PRICE);
        fixture.submitOrder(2, ACCOUNT, 7, CROSSING_PRICE);
        VenueNode venue = fixture.cluster.getVenues().get(0);
        List<LedgerRow> fills = venue.listRows(LedgerRowType.FILLED);
        fixture.closeDay();
        fixture.applyConfiguration(
                List.of(
                        new StrategyConfiguration(1, List.of(ACCOUNT, "ACCOUNT2")),
                        new StrategyConfiguration(2, List.of("ACCOUNT3"))),
                fixture.cluster.getConfiguration().sessions());
        fixture.openDay(fixture.tradingDay + 1);
        if (startsBeforeBusts) {
            fixture.startDropCopy();
        }

        for (LedgerRow fill : fills) {
            venue.bustFill(fill);
            fixture.cluster.runFor(Duration.ofSeconds(1));
        }
        if (!startsBeforeBusts) {
            fixture.startDropCopy();
        }

        assertThat(fixture.listOrderEvents()).containsExactly("BUSTED 7");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void followerPrintsALateBustOfAStrategyThatHasLeftTheGroup(boolean opensNextDay) {
        DropCopyFixture fixture = copyDayOfRemovedStrategy();

        bustFirstFill(fixture, opensNextDay);

        assertThat(fixture.listOrderEvents()).containsExactly("ACKED 7", "ACCEPTED 0", "FILLED 7", "BUSTED 7");
        assertThat(fixture.printer.listOmissions()).isEmpty();
    }

    /** The copy starts on the day of the bust. */
    @Test
    void lateBustOfAStrategyWithARevokedKeyFailsTheCopy() {
        DropCopyFixture fixture = removeStrategyAfterItsFill();
        fixture.cluster.getOperator().executeCommand(1, new Command.RevokeKeys(Role.STRATEGY, 2, 2));
        bustFirstFill(fixture, true);

        fixture.startDropCopy();

        assertThat(fixture.printer.hasGap()).isTrue();
    }

    private static void bustFirstFill(DropCopyFixture fixture, boolean opensNextDay) {
        VenueNode venue = fixture.cluster.getVenues().get(0);
        LedgerRow fill = venue.listRows(LedgerRowType.FILLED).get(0);
        if (opensNextDay) {
            fixture.openDay(fixture.tradingDay + 1);
            fixture.cluster.runFor(Duration.ofSeconds(1));
        }
        venue.bustFill(fill);
        fixture.cluster.runFor(Duration.ofSeconds(1));
    }

    @Test
    void removedStrategyWithARevokedKeyFailsTheCopy() {
        assertThat(copyDayOfRevokedStrategy().printer.listOmissions())
                .singleElement()
                .asString()
                .contains("strategy 2");
    }

    @Test
    void removedStrategyWithARevokedKeyIsObservedWithItsNextKey() {
        DropCopyFixture fixture = removeStrategyAfterItsFill();
        fixture.cluster.getOperator().executeCommand(1, new Command.RevokeKeys(Role.STRATEGY, 2, 2));
        fixture.keyGenerationsByStrategy.put(2, 2);

        fixture.startDropCopy();

        assertThat(listFills(fixture)).containsExactly("FILLED 7");
        assertThat(fixture.printer.listOmissions()).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "no observer announces the removed strategy", withExceptions = AssertionError.class)
    void onlyStrategyOfAnAccountIsObservedAfterItsRemoval() {
        options.builder.strategies(List.of(
                new StrategyConfiguration(1, List.of("ACCOUNT2")), new StrategyConfiguration(2, List.of(ACCOUNT))));
        DropCopyFixture fixture = new DropCopyFixture(1, options);
        fixture.submitOrder(2, ACCOUNT, 7, CROSSING_PRICE);
        fixture.closeDay();
        ClusterConfiguration old = fixture.cluster.getConfiguration();
        fixture.applyConfiguration(old.strategies().subList(0, 1), old.sessions());

        fixture.startDropCopy();

        assertThat(listFills(fixture)).containsExactly("FILLED 7");
    }

    private DropCopyFixture copyDayOfRevokedStrategy() {
        DropCopyFixture fixture = removeStrategyAfterItsFill();
        fixture.cluster.getOperator().executeCommand(1, new Command.RevokeKeys(Role.STRATEGY, 2, 2));
        fixture.startDropCopy();
        return fixture;
    }

    @Test
    void followerThatLosesItsOnlyStrategyReportsAGap() {
        options.builder.strategies(List.of(
                new StrategyConfiguration(1, List.of("ACCOUNT2")), new StrategyConfiguration(2, List.of(ACCOUNT))));
        DropCopyFixture fixture = new DropCopyFixture(1, options);
        fixture.startDropCopy();
        fixture.closeDay();
        ClusterConfiguration old = fixture.cluster.getConfiguration();
        fixture.applyConfiguration(old.strategies().subList(0, 1), old.sessions());

        fixture.openDay(fixture.tradingDay + 1);
        fixture.cluster.runFor(Duration.ofSeconds(1));

        assertThat(fixture.printer.hasGap()).isTrue();
    }

    @Test
    void strategyThatHasLostAnotherAccountKeepsItsObserverPermits() {
        options.builder.strategies(DropCopyFixture.createStrategies(List.of("ACCOUNT2", "ACCOUNT3")));
        DropCopyFixture fixture = new DropCopyFixture(1, options);
        fixture.closeDay();
        setAccountsOfSecondStrategy(fixture, "ACCOUNT3");
        fixture.startDropCopy();
        fixture.awaitDropCopy();

        List<GatewayClient> observers = Stream.generate(
                        () -> fixture.createClient(2, builder -> builder.observer(true), (groupId, event) -> {}))
                .limit(12)
                .toList();

        fixture.cluster.runUntil(
                () -> observers.stream().mapToInt(GatewayClient::poll).sum() == 0
                        && observers.stream().allMatch(GatewayClient::isReady));
    }

    @Test
    void denialOfAnAccountThatOnlyAnotherGroupRoutesIsOmitted() {
        options.builder.strategies(DropCopyFixture.createStrategies(List.of(ACCOUNT)));
        DropCopyFixture fixture = new DropCopyFixture(1, options);
        fixture.submitOrder(2, "ELSEWHERE", 7, RESTING_PRICE);
        fixture.editFile(
                DropCopyFixture.createStrategies(List.of(ACCOUNT, "ELSEWHERE")),
                fixture.cluster.getConfiguration().sessions());

        fixture.startDropCopy();

        assertThat(fixture.listOrderEvents()).isEmpty();
    }

    @Test
    void followerOutlastsTheRemovalOfAStrategy() {
        DropCopyFixture fixture = copyDayOfRemovedStrategy();

        fixture.openDay(fixture.tradingDay + 1);
        fixture.submitOrder(1, ACCOUNT, 8, CROSSING_PRICE);
        fixture.awaitDropCopy();

        assertThat(listFills(fixture)).containsExactly("FILLED 7", "FILLED 8");
        assertThat(fixture.errors.toString()).isEmpty();
    }

    @Test
    void followerPrintsDenialsFromTheDayAfterItsStrategyHasLostTheOtherAccount() {
        options.builder.strategies(DropCopyFixture.createStrategies(List.of("ACCOUNT2", ACCOUNT)));
        DropCopyFixture fixture = new DropCopyFixture(1, options);
        fixture.startDropCopy();
        fixture.closeDay();
        setAccountsOfSecondStrategy(fixture, ACCOUNT);
        fixture.openDay(fixture.tradingDay + 1);

        fixture.submitOrder(2, ACCOUNT, 7, 1);
        fixture.awaitDropCopy();

        assertThat(fixture.listOrderEvents()).containsExactly("DENIED 0");
    }

    @Test
    void linesOfADateThatIsOpenedTwiceHaveDistinctIdentities() {
        options.builder.strategies(DropCopyFixture.createStrategies(List.of(ACCOUNT)));
        DropCopyFixture fixture = new DropCopyFixture(1, options);
        int firstDay = fixture.tradingDay;
        fixture.startDropCopy();
        fixture.rollDay();
        fixture.closeDay();
        fixture.cluster.getOperator().executeCommand(1, new Command.OpenConfirmedDay(firstDay));
        fixture.submitOrder(2, ACCOUNT, 7, RESTING_PRICE);
        fixture.cluster.runFor(Duration.ofSeconds(1));

        assertThat(fixture.listLines())
                .map(line -> Stream.of("strategy", "group", "trading_day", "sequence")
                        .map(line::get)
                        .toList())
                .doesNotHaveDuplicates();
    }

    private DropCopyFixture copyDayOfRemovedStrategy() {
        DropCopyFixture fixture = removeStrategyAfterItsFill();
        fixture.startDropCopy();
        return fixture;
    }

    private DropCopyFixture removeStrategyAfterItsFill() {
        options.builder.strategies(DropCopyFixture.createStrategies(List.of(ACCOUNT)));
        DropCopyFixture fixture = new DropCopyFixture(1, options);
        fixture.submitOrder(2, ACCOUNT, 7, CROSSING_PRICE);
        fixture.closeDay();
        ClusterConfiguration old = fixture.cluster.getConfiguration();
        fixture.applyConfiguration(old.strategies().subList(0, 1), old.sessions());
        return fixture;
    }

    private static void setAccountsOfSecondStrategy(DropCopyFixture fixture, String... accounts) {
        fixture.applyConfiguration(
                DropCopyFixture.createStrategies(List.of(accounts)),
                fixture.cluster.getConfiguration().sessions());
    }

    private static List<String> listFills(DropCopyFixture fixture) {
        return fixture.listOrderEvents().stream()
                .filter(line -> line.startsWith("FILLED"))
                .toList();
    }
}
