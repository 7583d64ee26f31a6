package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.state.HeldExecutionTable;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.sbe.ExecutionLookupEntryEncoder;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Side;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Order 1 ends before version 4, and its fills have no account, so each is held for a search of the event history. */
class HeldExecutionOverflowTest {
    private static final int FILL_COUNT = HeldExecutionTable.MAX_ROW_COUNT + 1;

    private final EngineFixture fixture = new DayScenario(Versions.V3).fixture;

    @Test
    @ExpectedToFail(value = "an execution beyond the queue's capacity is lost", withExceptions = AssertionError.class)
    void executionBeyondTheQueuesCapacityIsBooked() {
        SequencedLink link = new SequencedLink(fixture);
        link.logOn();
        fixture.submitOrder(TestOrder.buy(1, FILL_COUNT, 20));
        link.receive(InboundType.CANCELED, 1);
        fixture.applyCommand(new Command.ActivateVersion(Versions.V4));
        for (int count = 1; count <= FILL_COUNT; count++) {
            long executionId = count;
            link.receive(InboundType.FILLED, 1, fill -> {
                fill.executionId = executionId;
                fill.side = Side.BUY;
                fill.quantity = 1;
                fill.price = 20;
            });
        }

        for (int count = 0; count < FILL_COUNT && fixture.engine.getHeldExecutionNumber() != 0; count++) {
            applyLookupResult();
        }

        assertThat(fixture.getExposure().filledNotional()).as("filledNotional").isEqualTo(FILL_COUNT * 20L);
    }

    private void applyLookupResult() {
        int accountId = fixture.output.referenceData.accounts().findId("MAIN");
        int symbolId = fixture.output.referenceData.symbols().findId("XYZ");
        fixture.body.setMemory(0, ExecutionLookupEntryEncoder.BLOCK_LENGTH, (byte) 0);
        fixture.applyEntry(new ExecutionLookupEntryEncoder()
                .wrap(fixture.body, 0)
                .number(fixture.engine.getHeldExecutionNumber())
                .orderKey(OrderKeys.packKey(accountId, symbolId, Side.BUY))
                .strategyId(1)
                .orderId(1)
                .currentId(1));
    }
}
