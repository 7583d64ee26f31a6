package com.rakestone.engine;

import static com.rakestone.engine.EngineFixture.SECOND_NS;
import static com.rakestone.engine.GroupsFixture.HOME;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.Reason;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member holds unused allocations of two accounts, which count as the firm's open notional until they are recalled. */
class UnusedAllocationTest {
    private static final long BAND_TOP = 30;

    private GroupsFixture groups = new GroupsFixture(List.of("MAIN", "OTHER"));

    @ParameterizedTest
    @ValueSource(ints = {HOME, 3})
    void orderThatFitsRecallsTheUnusedAllocationsOfAnotherAccount(int groupId) {
        assertThat(submitOrderForWholeLimit(10, groupId).reason).isEqualTo(Reason.NONE);
    }

    @Test
    void orderThatFitsRecallsEveryUnusedAllocation() {
        groups = new GroupsFixture(List.of("MAIN", "OTHER"));

        assertThat(submitOrderForWholeLimit(8200, HOME).reason)
                .as("the order's reason")
                .isEqualTo(Reason.NONE);
    }

    private Event submitOrderForWholeLimit(int symbolCount, int groupId) {
        addThirdAccount();
        ScopeLimitType type = ScopeLimitType.MAX_OPEN_NOTIONAL;
        long quantity = 100L * symbolCount;
        long limit = quantity * BAND_TOP;
        groups.applyCommand(new Command.ApplySymbols(IntStream.range(0, symbolCount)
                .mapToObj(index -> new SymbolDefinition("S" + index, 20, 1, 1, 5000))
                .toList()));
        groups.applyCommand(
                new Command.SetScopeLimits(HaltTarget.FIRM, Map.of(type, limit), Map.of(type, Map.of(HOME, limit))));
        groups.advanceTime(SECOND_NS);
        EngineFixture member = groups.getGroup(2);
        for (int index = 0; index < symbolCount; index++) {
            groups.sendOrder(2, buy(index + 1, 1, 20).withNames("MAIN", "S" + index));
            groups.sendOrder(2, buy(index + 1, 1, 20).withStrategy(2).withNames("THIRD", "S" + index));
            if (index % 1000 == 0) {
                groups.exchangeMessages();
            }
        }
        groups.exchangeMessages();
        member.applyCommand(new Command.Kill(HaltTarget.FIRM));
        member.finishPendingWork();
        member.getVenue(1).confirmRequests();
        groups.advanceTime(SECOND_NS);

        long orderId = symbolCount + 1L;
        groups.sendOrder(groupId, buy(orderId, quantity, 20).withStrategy(2).withNames("OTHER", "XYZ"));
        IntStream.range(0, 25).forEach(step -> groups.advanceTime(SECOND_NS / 100));
        return groups.getOutcome(groupId, orderId);
    }

    private void addThirdAccount() {
        for (int groupId : GroupsFixture.GROUP_IDS) {
            Topology base =
                    GroupsFixture.createTopology(groupId, GroupsFixture.GROUP_IDS, List.of("MAIN", "OTHER", "THIRD"));
            groups.getGroup(groupId)
                    .applyCommand(new Command.ApplyTopology(EngineFixture.extendTopology(
                            base,
                            List.of(new Topology.Route("THIRD", 1)),
                            List.of(new Topology.Strategy(2, List.of("THIRD"))))));
        }
        groups.applyCommand(new Command.SetLimits(LimitValues.ofAccount(EngineFixture.createUnboundedLimits("THIRD"))));
    }
}
