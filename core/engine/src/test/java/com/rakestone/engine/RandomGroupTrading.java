package com.rakestone.engine;

import static com.rakestone.engine.GroupsFixture.HOME;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventHistory;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.SymbolLimits;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;

/** Seeded traffic on one account and two symbols through four groups, with delayed and duplicated messages. */
final class RandomGroupTrading {
    static final List<String> SYMBOLS = List.of("XYZ", "ABC");
    static final List<LimitType> TYPES = LimitType.ALL.subList(0, 4);

    private static final long[] MAX_LIMITS = {60_000, 300, 300, 30};

    record GroupOrder(int groupId, TestOrder order) {}

    final GroupsFixture groups = new GroupsFixture();

    /** The orders whose outcome has not been seen. */
    final List<GroupOrder> pendingOrders = new ArrayList<>();

    private final List<GroupOrder> openOrders = new ArrayList<>();
    private final List<GroupOrder> fills = new ArrayList<>();
    private final RandomGenerator random;
    private final boolean hasBusts;
    private final boolean hasOpenNotionalLimit;
    private long lastId;

    RandomGroupTrading(long seed, boolean hasBusts) {
        hasOpenNotionalLimit = seed % 2 == 0;
        this.hasBusts = hasBusts;
        random = new SplittableRandom(seed);
        TYPES.forEach(type -> groups.setLimit(type, drawLimit(type)));
        if (hasOpenNotionalLimit) {
            setOpenNotionalLimit();
        }
    }

    private void setOpenNotionalLimit() {
        groups.getGroup(HOME)
                .setLimit(
                        LimitType.MAX_OPEN_NOTIONAL, random.nextInt(5) == 0 ? LimitType.NONE : random.nextLong(10_000));
    }

    void runStep() {
        runStep(this::runRareStep);
    }

    /** One step in 20 passes a random group ID to {@code rareStep}. */
    void runStep(IntConsumer rareStep) {
        int groupId = random.nextInt(1, 5);
        int memberId = random.nextInt(2, 5);
        switch (random.nextInt(20)) {
            case 0, 1, 2 -> sendOrder(groupId);
            case 3 -> removeRandom(openOrders).ifPresent(this::finishOrder);
            case 4 -> rareStep.accept(groupId);
            case 5 -> groups.getGroup(groupId).advanceTime(random.nextLong(GroupsFixture.MAX_WAIT_NS / 2));
            case 6, 7, 8, 9, 10, 11, 12 -> groups.deliverMessages(HOME, memberId, 1 << random.nextInt(7));
            default -> groups.deliverMessages(memberId, HOME, 1 << random.nextInt(7));
        }
        pendingOrders.removeIf(this::collectOutcome);
    }

    TestOrder drawOrder() {
        long quantity = random.nextLong(1, 1L << random.nextInt(2, 9));
        TestOrder order =
                random.nextBoolean() ? TestOrder.buy(++lastId, quantity, 30) : TestOrder.sell(++lastId, quantity, 30);
        return order.withNames("MAIN", drawSymbol());
    }

    boolean collectOutcome(GroupOrder pending) {
        EngineFixture group = groups.getGroup(pending.groupId());
        Event outcome = new Event();
        boolean hasOutcome = group.history.findOutcome(1, pending.order().id(), outcome) != EventHistory.NOT_FOUND;
        if (hasOutcome && outcome.type == EventType.ACKED) {
            openOrders.add(pending);
        }
        return hasOutcome;
    }

    void bustOldestFill(int groupId) {
        fills.stream().filter(fill -> fill.groupId() == groupId).findFirst().ifPresent(fill -> {
            fills.remove(fill);
            bustFill(fill);
        });
    }

    private void sendOrder(int groupId) {
        TestOrder order = drawOrder();
        pendingOrders.add(new GroupOrder(groupId, order));
        groups.sendOrder(groupId, order);
    }

    private void finishOrder(GroupOrder open) {
        FakeVenue venue = groups.getGroup(open.groupId()).getVenue(1);
        venue.confirmRequests();
        if (random.nextInt(3) == 0) {
            venue.fillOrder(open.order(), open.order().quantity(), open.order().price());
            fills.add(open);
        } else {
            venue.cancelUnsolicited(open.order(), Reason.VENUE_UNSOLICITED);
        }
    }

    private void runRareStep(int groupId) {
        EngineFixture home = groups.getGroup(HOME);
        LimitType type = TYPES.get(random.nextInt(TYPES.size()));
        switch (random.nextInt(hasOpenNotionalLimit ? 10 : 8)) {
            case 8 -> setOpenNotionalLimit();
            case 9 -> groups.moveHomeBand(random.nextInt(20, 50));
            case 0, 1 -> home.setLimit(type, drawLimit(type));
            case 2 ->
                home.applyCommand(new Command.SetLimits(LimitValues.ofSymbol(new SymbolLimits(
                        "MAIN",
                        "ABC",
                        drawLimit(LimitType.MAX_LONG_POSITION),
                        drawLimit(LimitType.MAX_SHORT_POSITION)))));
            case 3 ->
                home.applyCommand(new Command.LoadPositions(
                        List.of(new OpeningPosition("MAIN", drawSymbol(), random.nextLong(-100, 100)))));
            case 4 -> removeRandom(fills).filter(fill -> hasBusts).ifPresent(this::bustFill);
            case 5 -> groups.isolatedGroupIds.add(groupId);
            default -> groups.isolatedGroupIds.clear();
        }
    }

    private void bustFill(GroupOrder fill) {
        groups.getGroup(fill.groupId())
                .getVenue(1)
                .bustFill(fill.order(), fill.order().quantity(), fill.order().price());
    }

    private Optional<GroupOrder> removeRandom(List<GroupOrder> orders) {
        return orders.isEmpty() ? Optional.empty() : Optional.of(orders.remove(random.nextInt(orders.size())));
    }

    private String drawSymbol() {
        return SYMBOLS.get(random.nextInt(SYMBOLS.size()));
    }

    private long drawLimit(LimitType type) {
        return random.nextLong(MAX_LIMITS[type.getIndex()]);
    }
}
