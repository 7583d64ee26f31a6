package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.StrategyNode;
import com.rakestone.simulation.cluster.WireFrame;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** QuickFIX/J validates each OrderMassCancelRequest. The throttle lets single cancels take about a second. */
class MassCancelScenarioTest extends ClusterScenario {
    private static final int ORDER_COUNT = 100;

    private AtomicLong massCancelCount;

    @ParameterizedTest
    @ValueSource(strings = {"4.4", "5.0SP2"})
    void killSendsOneMessage(String version) {
        List<TraceRow> orders = startWithOrders("version='" + version + "'");

        executeCommand(new Command.Kill(HaltTarget.FIRM));

        assertThat(awaitEnd(orders, Reason.KILL_SWITCH)).isLessThan(Duration.ofMillis(100));
        cluster.runUntilSettled();
        assertThat(massCancelCount).hasValue(1);
        assertThat(venue.listRows(LedgerRowType.CANCEL)).isEmpty();
        assertThat(queryWorkingNotional()).isZero();
    }

    @Test
    void orderAfterCancelAllSurvivesAndDoesNotWaitForDroppedCancels() {
        List<TraceRow> orders = startWithOrders("max_requests_per_second=250");

        strategy.sendRequest(createRequest(Action.CANCEL_ALL, venue.getName()));
        TraceRow laterOrder = sendOrder();

        assertThat(awaitEvent(laterOrder, EventType.ACCEPTED)).isLessThan(Duration.ofMillis(100));
        awaitEnd(orders, Reason.CANCEL_ALL);
        cluster.runUntilSettled();
        assertThat(massCancelCount).hasValue(1);
        assertThat(listEventTypes(laterOrder)).containsExactly(EventType.ACKED, EventType.ACCEPTED);
    }

    @Test
    void orderOfAnotherStrategyPreventsTheMassCancel() {
        List<TraceRow> orders = startWithOrders();
        TraceRow otherOrder = openOrder(otherStrategy);

        strategy.sendRequest(createRequest(Action.CANCEL_ALL, venue.getName()));

        awaitEnd(orders, Reason.CANCEL_ALL);
        assertThat(massCancelCount).hasValue(0);
        assertThat(listEventTypes(otherOrder)).containsExactly(EventType.ACKED, EventType.ACCEPTED);
    }

    @Test
    void killOfASymbolLeavesTheOtherSymbols() {
        List<TraceRow> orders = startWithOrders("symbols=['AAA=BBB', 'BBB=B.N']");
        TraceRow otherOrder = createRequest(Action.NEW, venue.getName());
        otherOrder.account = orders.get(0).account;
        otherOrder.symbol = ClusterOptions.SYMBOLS.get(1).symbol();
        otherOrder.side = orders.get(0).side;
        otherOrder.quantity = QUANTITY;
        otherOrder.price = RESTING_PRICE;
        otherOrder.timeInForce = orders.get(0).timeInForce;
        strategy.sendRequest(otherOrder);
        awaitEvent(otherOrder, EventType.ACCEPTED);

        executeCommand(new Command.Kill(HaltTarget.ofSymbol(orders.get(0).symbol)));

        awaitEnd(orders, Reason.KILL_SWITCH);
        cluster.runUntilSettled();
        assertThat(venue.listRows(LedgerRowType.CANCEL)).isEmpty();
        assertThat(listEventTypes(otherOrder)).containsExactly(EventType.ACKED, EventType.ACCEPTED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failedMassCancelFallsBackToSingleCancels(boolean isRefused) {
        options.refusesMassCancels = isRefused;
        options.ignoredMassCancelProbability = 1;
        List<TraceRow> orders = startWithOrders();

        executeCommand(new Command.Kill(HaltTarget.FIRM));

        assertThat(awaitEnd(orders, Reason.KILL_SWITCH)).isLessThan(Duration.ofMillis(1500));
        assertThat(massCancelCount).hasValue(1);
        assertThat(venue.listRows(LedgerRowType.CANCEL)).hasSize(ORDER_COUNT);
        assertThat(primary.getEngine().getSummary().alarms().stream().map(Alarm::kind))
                .containsExactlyElementsOf(isRefused ? List.of(Alarm.Kind.MALFORMED_ENTRY) : List.of());
    }

    @Test
    void successorRepeatsAMassCancelThatTheVenueLacks() {
        List<TraceRow> orders = startWithOrders();
        cluster.getLink(primary, venue).setDelayNs(Duration.ofHours(1).toNanos());
        executeCommand(new Command.Kill(HaltTarget.FIRM));
        cluster.runUntil(() -> massCancelCount.get() == 1);

        cluster.resetConnections(primary, venue);
        primary.kill();
        awaitTakeover();

        awaitEnd(orders, Reason.KILL_SWITCH);
        assertThat(massCancelCount).hasValue(2);
        assertThat(venue.listRows(LedgerRowType.CANCEL)).isEmpty();
    }

    private List<TraceRow> startWithOrders(String... settings) {
        List<String> allSettings =
                new ArrayList<>(List.of("mass_cancel_scopes=['session', 'symbol']", "max_requests_per_second=100"));
        allSettings.addAll(List.of(settings));
        options.builder.fixVenues("ALPHA"::equals, allSettings);
        if (options.refusesMassCancels) {
            startUncheckedCluster();
        } else {
            startCluster();
        }
        massCancelCount = countFrames(frame -> frame.hasType(WireFrame.Schema.FIX, 'q'));
        cluster.runFor(Duration.ofSeconds(1));
        List<TraceRow> orders = new ArrayList<>();
        while (orders.size() < ORDER_COUNT) {
            orders.add(openOrder(strategy));
        }
        cluster.runFor(Duration.ofSeconds(1));
        return orders;
    }

    private TraceRow openOrder(StrategyNode sender) {
        TraceRow order = sendOrder(sender, venue, RESTING_PRICE);
        awaitEvent(order, EventType.ACCEPTED);
        return order;
    }

    private Duration awaitEnd(List<TraceRow> orders, Reason expectedReason) {
        Duration duration = cluster.runUntil(
                () -> orders.stream().allMatch(order -> listEventTypes(order).contains(EventType.CANCELED)));
        assertThat(orders)
                .allSatisfy(order -> assertThat(listEvents(order).get(2).reason).isEqualTo(expectedReason));
        return duration;
    }
}
