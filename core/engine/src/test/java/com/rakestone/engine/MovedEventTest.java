package com.rakestone.engine;

import static com.rakestone.engine.EngineFixture.FIRST_DAY;
import static com.rakestone.engine.TestOrder.sell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import java.util.List;
import org.junit.jupiter.api.Test;

/** MAIN and strategy 1 move to another group, and the former group then receives a bust. */
class MovedEventTest {
    @Test
    void strategyGetsItsBustOnceInTheNewGroup() {
        DayScenario former = new DayScenario();
        TestOrder order = former.fixture.openOrder(sell(7, 10, 20));
        former.fixture.getVenue(1).fillOrder(order, 10, 20);
        former.closeDay();
        former.fixture.applyCommand(new Command.ApplyTopology(createTopologyWithoutMain()));
        assertThat(former.reportExecution(order, FIRST_DAY, EventType.BUSTED)).isEmpty();
        ResultData.MovedExecution execution = ((ResultData.GroupState) former.fixture
                        .applyCommand(new Command.QueryGroupState())
                        .data())
                .movedExecutions()
                .get(0);
        EngineFixture holder = new EngineFixture();

        for (int attempt = 0; attempt < 2; attempt++) {
            CommandResult result = holder.sendCommand(
                    execution.transferId(), new Command.AdjustPosition(execution.change(), execution.event()));
            assertThat(result.status()).isEqualTo(CommandResult.Status.APPLIED);
        }

        assertThat(holder.getExposure().positions().get(0).position()).isEqualTo(10);
        assertThat(holder.output.events)
                .extracting(
                        event -> List.of(event.type, event.reason, event.clientOrderId, event.quantity, event.price))
                .containsExactly(List.of(EventType.BUSTED, Reason.PREVIOUS_DAY, -7L, 10L, 20L));
        assertThat(holder.output.events.get(0).getOrderDayCode()).isEqualTo(EventRecord.computeOrderDayCode(FIRST_DAY));
    }

    static Topology createTopologyWithoutMain() {
        Topology base = EngineFixture.createTopology(Capacities.DEFAULTS);
        return new Topology(
                base.rulesVersion(),
                base.capacities(),
                base.sessions(),
                base.routes().stream()
                        .filter(route -> route.account().equals("OTHER"))
                        .toList(),
                List.of(new Topology.Strategy(2, List.of("OTHER"))),
                base.sharing());
    }
}
