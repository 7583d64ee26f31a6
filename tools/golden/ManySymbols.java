package com.rakestone.engine;

import com.rakestone.engine.api.Command;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.SymbolDefinition;
import java.util.stream.IntStream;

/** Cuts a shared default limit below the orders in more symbols than one step of the home group reviews. */
final class ManySymbols {
    private static final int SYMBOL_COUNT = 540;
    private static final int DEFICIT_COUNT = 520;

    private ManySymbols() {}

    /** Returns the home group. */
    static EngineFixture runScenario() {
        GroupsFixture groups = new GroupsFixture();
        groups.applyCommand(new Command.ApplySymbols(IntStream.rangeClosed(1, SYMBOL_COUNT)
                .mapToObj(number -> new SymbolDefinition("S" + number, 20, 1, 1, 5000))
                .toList()));
        groups.setLimit(LimitType.MAX_LONG_POSITION, 4000);
        for (int number = 1; number <= SYMBOL_COUNT; number++) {
            long quantity = number <= DEFICIT_COUNT ? 500 : 1;
            groups.submitOrder(
                    number % 10 == 0 ? 2 : GroupsFixture.HOME,
                    TestOrder.buy(number, quantity, 20).withNames("MAIN", "S" + number));
        }
        groups.setLimit(LimitType.MAX_LONG_POSITION, 400);
        groups.getGroups().forEach(EngineFixture::finishPendingWork);
        groups.exchangeMessages();
        groups.advanceTime(GroupsFixture.MAX_WAIT_NS / 8);
        groups.advanceTime(GroupsFixture.MAX_WAIT_NS / 80);
        return groups.getGroup(GroupsFixture.HOME);
    }
}
