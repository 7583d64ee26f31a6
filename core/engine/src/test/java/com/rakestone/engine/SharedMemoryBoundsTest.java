package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.Reason;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharedMemoryBoundsTest {
    private static final int GROUP_COUNT = 250;
    private static final int SHARED_CAPACITY = 1_000_000 / GROUP_COUNT;
    private static final int DEFICIT_COUNT = 2000;

    @Test
    void positionsOfSharedAccountsHaveALowerCapacity() {
        EngineFixture home = createHomeGroup();
        home.applyCommand(createPositions(SHARED_CAPACITY));

        Event outcome = home.submitOrder(buy(1, 1, 20));
        CommandResult load = home.sendCommand(createPositions(SHARED_CAPACITY + 1));

        assertThat(outcome.reason).isEqualTo(Reason.CAPACITY);
        assertThat(load.detail().contains("maxPositions, divided by the groups"))
                .isTrue();
    }

    @Test
    void lastingDeficitsArePolledAtABoundedRate() {
        GroupsFixture groups = new GroupsFixture();
        groups.applyCommand(createSymbols(DEFICIT_COUNT));
        EngineFixture home = groups.getGroup(GroupsFixture.HOME);
        home.applyCommand(createPositions(DEFICIT_COUNT));
        groups.setLimit(LimitType.REDUCE_ONLY, 1);
        advanceSeconds(groups, 2);
        long messageCount = home.engine.getAllocationOutbox().getLastNumber(2);

        advanceSeconds(groups, 8);

        assertThat(home.engine.getAllocationOutbox().getLastNumber(2) - messageCount)
                .isBetween(1500L, 2100L);
    }

    private static EngineFixture createHomeGroup() {
        List<Integer> groupIds = IntStream.rangeClosed(1, GROUP_COUNT).boxed().toList();
        EngineFixture home = new EngineFixture(GroupsFixture.createTopology(GroupsFixture.HOME, groupIds));
        home.applyCommand(createSymbols(SHARED_CAPACITY + 1));
        return home;
    }

    private static void advanceSeconds(GroupsFixture groups, int seconds) {
        for (int step = 0; step < 20 * seconds; step++) {
            groups.advanceTime(EngineFixture.SECOND_NS / 20);
        }
    }

    private static Command createSymbols(int count) {
        return new Command.ApplySymbols(IntStream.range(0, count)
                .mapToObj(index -> new SymbolDefinition("S" + index, 20, 1, 1, 5000))
                .toList());
    }

    private static Command createPositions(int count) {
        return new Command.LoadPositions(IntStream.range(0, count)
                .mapToObj(index -> new OpeningPosition("MAIN", "S" + index, 1))
                .toList());
    }
}
