package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.Reason;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SharedMemoryBoundsTest {
    private static final int GROUP_COUNT = 250;
    private static final int SHARED_CAPACITY = 1_000_000 / GROUP_COUNT;
    private static final int DEFICIT_COUNT = 2000;

    @ParameterizedTest
    @ValueSource(ints = {Versions.V3, Versions.V4})
    void positionsOfSharedAccountsHaveALowerCapacity(int version) {
        EngineFixture home = createHomeGroup(version);
        home.applyCommand(createPositions(SHARED_CAPACITY));

        Event outcome = home.submitOrder(buy(1, 1, 20));
        CommandResult load = home.sendCommand(createPositions(SHARED_CAPACITY + 1));

        assertThat(outcome.reason).isEqualTo(version == Versions.V3 ? Reason.NONE : Reason.CAPACITY);
        assertThat(load.detail().contains("maxPositions, divided by the groups"))
                .isEqualTo(version != Versions.V3);
    }

    @ParameterizedTest
    @CsvSource({"3, 10000, 16000", "4, 1500, 2100"})
    void lastingDeficitsArePolledAtABoundedRate(int version, long minPollCount, long maxPollCount) {
        GroupsFixture groups = new GroupsFixture(version);
        groups.applyCommand(createSymbols(DEFICIT_COUNT));
        EngineFixture home = groups.getGroup(GroupsFixture.HOME);
        home.applyCommand(createPositions(DEFICIT_COUNT));
        groups.setLimit(LimitType.REDUCE_ONLY, 1);
        advanceSeconds(groups, 2);
        long messageCount = home.engine.getAllocationOutbox().getLastNumber(2);

        advanceSeconds(groups, 8);

        assertThat(home.engine.getAllocationOutbox().getLastNumber(2) - messageCount)
                .isBetween(minPollCount, maxPollCount);
    }

    @Test
    @ExpectedToFail(
            value = "Before version 4, shared positions can exceed what the heap estimate covers",
            withExceptions = AssertionError.class)
    void version3RefusesSharedPositionsBeyondTheHeapEstimate() {
        EngineFixture home = createHomeGroup(Versions.V3);

        assertThat(home.sendCommand(createPositions(SHARED_CAPACITY + 1)).detail())
                .contains("maxPositions");
    }

    private static EngineFixture createHomeGroup(int version) {
        List<Integer> groupIds = IntStream.rangeClosed(1, GROUP_COUNT).boxed().toList();
        EngineFixture home = new EngineFixture(GroupsFixture.createTopology(GroupsFixture.HOME, groupIds), version);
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
