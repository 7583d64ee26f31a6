package com.rakestone.engine;

import static com.rakestone.engine.EngineFixture.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.NaiveRiskModel.Execution;
import com.rakestone.engine.NaiveRiskModel.ModelOrder;
import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.VenueCancelOrderDecoder;
import com.rakestone.protocol.sbe.VenueNewOrderDecoder;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Applies seeded random steps to an engine and to the {@link NaiveRiskModel}, and asserts that they agree. */
final class RandomTrading {
    private static final int RECENT_ORDER_COUNT = 12;

    final EngineFixture fixture = new EngineFixture();
    private final NaiveRiskModel model = new NaiveRiskModel();
    private final SplittableRandom random;
    private long lastId;

    RandomTrading(long seed) {
        random = new SplittableRandom(seed);
        LimitType.ALL.forEach(this::changeLimit);
    }

    void runSteps(int stepCount) {
        for (int step = 0; step < stepCount; step++) {
            runStep();
            ResultData.AccountExposure exposure = fixture.engine.getExposures().get(0);
            assertThat(exposure.workingNotional()).isEqualTo(model.getWorkingNotional());
            assertThat(exposure.filledNotional()).isEqualTo(model.getFilledNotional());
            exposure.openNotional().ifPresent(open -> assertThat(open.amount()).isEqualTo(model.getOpenNotional()));
            assertThat(exposure.isOverLimit()).isEqualTo(model.isOverLimit());
        }
        assertThat(fixture.getActiveAlarms()).isSubsetOf(Alarm.Kind.OVER_LIMIT);
    }

    void fillAnyOrder() {
        model.orders.stream()
                .filter(order -> order.getLiveQuantity() > 0)
                .findFirst()
                .ifPresent(this::fillOrder);
        model.finishExhaustedOrders();
    }

    private void runStep() {
        switch (model.orders.isEmpty() ? 0 : random.nextInt(20)) {
            case 0, 1, 2, 3, 4 -> submitOrder();
            case 5, 6 -> cancelOrder(pickRecentOrder());
            case 7, 8, 9, 10 -> replaceOrder(pickRecentOrder());
            case 11, 12, 13, 14 -> answerRequest(fixture.getVenue(random.nextInt(1, 3)));
            case 15, 16, 17 -> fillOrder(pickRecentOrder());
            case 18 -> fixture.advanceTime(random.nextInt(3) * SECOND_NS / 2);
            default -> runRareStep();
        }
        model.finishExhaustedOrders();
    }

    private void runRareStep() {
        switch (random.nextInt(5)) {
            case 0 -> changeLimit(pickElement(LimitType.ALL));
            case 1 -> moveBand(random.nextInt(16, 25));
            case 2 -> bustExecution();
            case 3 -> cancelUnsolicited(pickElement(model.orders));
            default -> fixture.failOver();
        }
    }

    private void submitOrder() {
        TestOrder order = new TestOrder(
                random.nextInt(1, 3),
                ++lastId,
                random.nextBoolean() ? Side.BUY : Side.SELL,
                random.nextInt(100),
                random.nextInt(9, 32),
                "MAIN",
                random.nextBoolean() ? "XYZ" : "ABC",
                random.nextInt(1, 3));
        assertThat(fixture.submitOrder(order).reason).isEqualTo(model.submitOrder(order, fixture.journalTimeNs));
    }

    private void cancelOrder(ModelOrder order) {
        Event outcome = fixture.cancelOrder(order.original.strategyId(), ++lastId, pickElement(order.chainIds));
        assertThat(outcome.reason).isEqualTo(model.cancelOrder(order));
    }

    private void replaceOrder(ModelOrder order) {
        TestOrder original = order.original;
        TestOrder version = new TestOrder(
                original.strategyId(),
                ++lastId,
                original.side(),
                random.nextInt(100),
                random.nextInt(9, 32),
                original.account(),
                original.symbol(),
                original.venueId());
        Event outcome = fixture.replaceOrder(version, pickElement(order.chainIds));
        assertThat(outcome.reason).isEqualTo(model.replaceOrder(order, version, fixture.journalTimeNs));
    }

    private void answerRequest(FakeVenue venue) {
        if (venue.queue.getUnansweredCount() > 0) {
            FakeVenue.Request request = venue.listRequests().get(0);
            ModelOrder order = model.orders.stream()
                    .filter(candidate -> candidate.original.id() == request.orderId())
                    .findFirst()
                    .orElseThrow();
            venue.answerRequest(decideAnswer(request.type(), order));
        }
    }

    /** Applies an answer that a venue could give to the model, and returns whether it is a confirmation. */
    private boolean decideAnswer(int requestType, ModelOrder order) {
        boolean isConfirmed = random.nextInt(5) > 0;
        if (requestType == VenueNewOrderDecoder.TEMPLATE_ID) {
            isConfirmed |= order.filledQuantity > 0 || !order.isOpen;
            order.isOpen &= isConfirmed;
        } else if (requestType == VenueCancelOrderDecoder.TEMPLATE_ID) {
            isConfirmed &= order.getLiveQuantity() > 0;
            order.isOpen &= !isConfirmed;
            order.isCancelPending = false;
        } else {
            isConfirmed &= order.getLiveQuantity() > 0 && order.versions.get(1).quantity() > order.filledQuantity;
            order.versions.remove(isConfirmed ? 0 : 1);
        }
        return isConfirmed;
    }

    private void fillOrder(ModelOrder order) {
        if (order.getLiveQuantity() > 0) {
            Execution fill = new Execution(
                    order.original,
                    Math.min(order.getLiveQuantity(), random.nextInt(1, 50)),
                    order.versions.get(0).price());
            order.filledQuantity += fill.quantity();
            model.executions.add(fill);
            fixture.getVenue(order.original.venueId()).fillOrder(order.original, fill.quantity(), fill.price());
        }
    }

    private void bustExecution() {
        if (!model.executions.isEmpty()) {
            Execution fill = model.executions.remove(random.nextInt(model.executions.size()));
            fixture.getVenue(fill.order().venueId()).bustFill(fill.order(), fill.quantity(), fill.price());
        }
    }

    private void cancelUnsolicited(ModelOrder order) {
        if (order.getLiveQuantity() > 0) {
            order.isOpen = false;
            fixture.getVenue(order.original.venueId()).cancelUnsolicited(order.original, Reason.VENUE_UNSOLICITED);
        }
    }

    private void moveBand(long referencePrice) {
        model.moveReferencePrice(referencePrice);
        fixture.applyCommand(new Command.ApplySymbols(Stream.of("XYZ", "ABC")
                .map(symbol -> new SymbolDefinition(symbol, referencePrice, 1, 1, 5000))
                .toList()));
    }

    private ModelOrder pickRecentOrder() {
        return pickElement(
                model.orders.subList(Math.max(0, model.orders.size() - RECENT_ORDER_COUNT), model.orders.size()));
    }

    private <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private void changeLimit(LimitType type) {
        long value = switch (type) {
            case MAX_GROSS_NOTIONAL -> random.nextInt(5000, 60_000);
            case MAX_LONG_POSITION, MAX_SHORT_POSITION -> random.nextInt(100, 700);
            case MAX_ORDERS_PER_SECOND -> random.nextInt(5, 30);
            case MAX_ORDER_QUANTITY -> random.nextInt(80, 110);
            case MAX_ORDER_NOTIONAL -> random.nextInt(1800, 3000);
            case MAX_OPEN_NOTIONAL -> random.nextBoolean() ? LimitType.NONE : random.nextInt(3000, 20_000);
            case PREVENT_SELF_TRADES -> random.nextInt(3) == 0 ? 1 : 0;
            case REDUCE_ONLY -> !model.executions.isEmpty() && random.nextBoolean() ? 1 : 0;
        };
        model.limits.put(type, value);
        fixture.setLimit(type, value);
    }
}
