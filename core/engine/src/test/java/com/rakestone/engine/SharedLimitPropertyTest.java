package com.rakestone.engine;

import static com.rakestone.engine.GroupsFixture.HOME;
import static com.rakestone.engine.RandomGroupTrading.SYMBOLS;
import static com.rakestone.engine.RandomGroupTrading.TYPES;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The system property {@code seedCount} runs more seeds. */
class SharedLimitPropertyTest {
    private static final int SEED_COUNT = Integer.getInteger("seedCount", 40);
    private static final int STEP_COUNT = 600;
    private static final List<LimitType> POSITION_TYPES =
            List.of(LimitType.MAX_LONG_POSITION, LimitType.MAX_SHORT_POSITION);

    @Test
    void allocationsNeverExceedLimitOnceCutIsConfirmed() {
        for (long seed = 1; seed <= SEED_COUNT; seed++) {
            RandomGroupTrading trading = new RandomGroupTrading(seed, false);
            for (int step = 0; step < STEP_COUNT; step++) {
                trading.runStep();
                checkAllocations(trading.groups, "seed " + seed + ", step " + step);
            }
        }
    }

    @Test
    void memberCountsItsOwnBustsInTheOpenNotional() {
        int memberId = 2;
        for (long seed = 1; seed <= SEED_COUNT / 4; seed++) {
            RandomGroupTrading trading = new RandomGroupTrading(seed, true);
            GroupsFixture groups = trading.groups;
            TYPES.forEach(type -> groups.setLimit(type, 1_000_000));
            groups.setLimit(LimitType.MAX_OPEN_NOTIONAL, 3000);
            for (int step = 0; step < 4 * STEP_COUNT; step++) {
                List<Long> oldUsages = listPositionAllocations(groups).stream()
                        .map(rows -> rows.get(memberId - 1).usage())
                        .toList();
                trading.runStep(groupId -> groups.getGroup(HOME).advanceTime(1));
                List<List<ResultData.Allocation>> allocations = listPositionAllocations(groups);
                for (int index = 0; index < allocations.size(); index++) {
                    List<ResultData.Allocation> rows = allocations.get(index);
                    if (rows.get(memberId - 1).usage() > oldUsages.get(index) && sumUsage(rows) > 0) {
                        assertThat(sumOpenNotional(groups, "", 0))
                                .as("seed %d, step %d", seed, step)
                                .isLessThanOrEqualTo(3000);
                    }
                }
                if (step % 200 == 0) {
                    trading.bustOldestFill(memberId);
                }
            }
        }
    }

    @Test
    void settledGroupsDecideLikeOneGroup() {
        for (long seed = 1; seed <= SEED_COUNT; seed++) {
            RandomGroupTrading trading = runSteps(seed);
            GroupsFixture groups = trading.groups;
            groups.isolatedGroupIds.clear();
            groups.moveHomeBand(20);
            groups.advanceTime(GroupsFixture.MAX_WAIT_NS);
            // A delayed overdraft can exhaust the open notional, whose review takes another tick.
            groups.advanceTime(1);
            assertThat(trading.pendingOrders).as("seed %d", seed).allMatch(trading::collectOutcome);
            assertThat(groups.hasPendingCut()).as("seed %d", seed).isFalse();

            for (int index = 0; index < 20; index++) {
                checkAllocations(groups, "seed " + seed);
                TestOrder order = trading.drawOrder();
                Set<Reason> expectedReasons = findExceededLimits(groups, order);
                assertThat(groups.submitOrder(1 + index % 4, order).reason)
                        .as("seed %d, %s", seed, order)
                        .isIn(expectedReasons.isEmpty() ? Set.of(Reason.NONE) : expectedReasons);
            }
        }
    }

    @Test
    void snapshotDuringTransfersPlusTailGivesSameDigest() throws IOException {
        for (long seed = 1; seed <= SEED_COUNT; seed++) {
            RandomGroupTrading trading = runSteps(seed);
            EngineFixture group = trading.groups.getGroup(HOME + (int) (seed % 2));
            Engine restored = new Engine(Capacities.MINIMAL, group.history.copy(), new RecordingOutput());
            restored.loadSnapshot(new ByteArrayInputStream(Snapshots.takeSnapshot(group.engine)));
            int snapshotIndex = group.journal.size();

            IntStream.range(0, STEP_COUNT).forEach(step -> trading.runStep());
            group.journal.stream().skip(snapshotIndex).forEach(entry -> entry.applyTo(restored));

            assertThat(restored.getDigest()).as("seed %d", seed).isEqualTo(group.engine.getDigest());
        }
    }

    private static RandomGroupTrading runSteps(long seed) {
        RandomGroupTrading trading = new RandomGroupTrading(seed, true);
        IntStream.range(0, STEP_COUNT).forEach(step -> trading.runStep());
        return trading;
    }

    private static void checkAllocations(GroupsFixture groups, String description) {
        checkOpenNotional(groups, description);
        boolean hasPendingCut = groups.hasPendingCut();
        for (LimitType type : TYPES) {
            for (String symbol : SYMBOLS) {
                List<ResultData.Allocation> rows = groups.getAllocations(type, symbol);
                long limit = rows.get(0).limit();
                long allocated = rows.stream()
                        .mapToLong(ResultData.Allocation::allocation)
                        .sum();
                long admissible = sumAdmissible(rows);
                boolean isSafe = hasPendingCut || admissible == 0 || sumUsage(rows) + admissible <= limit;
                assertThat(allocated <= limit && isSafe)
                        .as("%s: %s", description, rows)
                        .isTrue();
            }
        }
    }

    /** Requires that, without a pending cut, the groups can only reduce positions or else stay within the limit. */
    private static void checkOpenNotional(GroupsFixture groups, String description) {
        long reachableNotional = 0;
        boolean canOpen = false;
        for (String symbol : SYMBOLS) {
            long worstQuantity = 0;
            for (LimitType type : POSITION_TYPES) {
                List<ResultData.Allocation> rows = groups.getAllocations(type, symbol);
                // The home group's allocations of all symbols are the same headroom, so only its usage counts.
                long admissible = sumAdmissible(rows.subList(1, rows.size()));
                canOpen |= admissible > 0 && sumUsage(rows) + admissible > 0;
                worstQuantity = Math.max(worstQuantity, sumUsage(rows) + admissible);
            }
            reachableNotional += worstQuantity * getBandTop(groups, symbol);
        }
        if (canOpen && !groups.hasPendingCut()) {
            assertThat(reachableNotional).as(description).isLessThanOrEqualTo(getOpenNotionalLimit(groups));
        }
    }

    private static boolean exceedsOpenNotional(GroupsFixture groups, TestOrder order, LimitType positionType) {
        long newQuantity = sumUsage(groups.getAllocations(positionType, order.symbol())) + order.quantity();
        return newQuantity > 0 && sumOpenNotional(groups, order.symbol(), newQuantity) > getOpenNotionalLimit(groups);
    }

    private static List<List<ResultData.Allocation>> listPositionAllocations(GroupsFixture groups) {
        return SYMBOLS.stream()
                .flatMap(symbol -> POSITION_TYPES.stream().map(type -> groups.getAllocations(type, symbol)))
                .toList();
    }

    /** Counts at least {@code newQuantity} of {@code orderSymbol}. */
    private static long sumOpenNotional(GroupsFixture groups, String orderSymbol, long newQuantity) {
        return SYMBOLS.stream()
                .mapToLong(symbol -> getBandTop(groups, symbol)
                        * POSITION_TYPES.stream()
                                .mapToLong(type -> sumUsage(groups.getAllocations(type, symbol)))
                                .reduce(symbol.equals(orderSymbol) ? newQuantity : 0, Math::max))
                .sum();
    }

    private static long getOpenNotionalLimit(GroupsFixture groups) {
        return groups.getGroup(HOME)
                .getExposure()
                .openNotional()
                .map(ResultData.OpenNotional::limit)
                .orElse(LimitType.NONE);
    }

    private static long getBandTop(GroupsFixture groups, String symbol) {
        return symbol.equals("ABC") ? groups.movedBandTop : 30;
    }

    private static long sumAdmissible(List<ResultData.Allocation> rows) {
        return rows.stream()
                .mapToLong(row -> row.isFrozen() ? 0 : Math.max(0, row.allocation() - row.usage()))
                .sum();
    }

    private static Set<Reason> findExceededLimits(GroupsFixture groups, TestOrder order) {
        LimitType positionType = order.side() == Side.BUY ? LimitType.MAX_LONG_POSITION : LimitType.MAX_SHORT_POSITION;
        Set<Reason> reasons = EnumSet.noneOf(Reason.class);
        if (order.quantity() > getHeadroom(groups, positionType, order.symbol())) {
            reasons.add(Reason.POSITION_LIMIT);
        }
        if (order.quantity() * order.price() > getHeadroom(groups, LimitType.MAX_GROSS_NOTIONAL, "")) {
            reasons.add(Reason.NOTIONAL_LIMIT);
        }
        if (exceedsOpenNotional(groups, order, positionType)) {
            reasons.add(Reason.OPEN_NOTIONAL_LIMIT);
        }
        if (getHeadroom(groups, LimitType.MAX_ORDERS_PER_SECOND, "") < 1) {
            reasons.add(Reason.RATE_LIMIT);
        }
        return reasons;
    }

    private static long getHeadroom(GroupsFixture groups, LimitType type, String symbol) {
        List<ResultData.Allocation> rows = groups.getAllocations(type, symbol);
        return rows.get(0).limit() - sumUsage(rows);
    }

    private static long sumUsage(List<ResultData.Allocation> rows) {
        return rows.stream().mapToLong(ResultData.Allocation::usage).sum();
    }
}
