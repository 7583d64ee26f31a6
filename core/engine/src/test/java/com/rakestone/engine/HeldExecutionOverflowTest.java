package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.OutboundQueue;
import com.rakestone.engine.state.HeldExecutionTable;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.sbe.ExecutionLookupEntryEncoder;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.SessionControlType;
import com.rakestone.protocol.sbe.Side;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Order 1 ends before version 4, and its fills have no account, so each is held for a search of the event history. */
class HeldExecutionOverflowTest {
    private static final int FILL_COUNT = HeldExecutionTable.MAX_ROW_COUNT + 1;

    private final EngineFixture fixture = new DayScenario(Versions.V3).fixture;

    private final SequencedLink link = new SequencedLink(fixture);

    @BeforeEach
    void finishOrderInVersion3() {
        link.logOn();
        fixture.submitOrder(TestOrder.buy(1, FILL_COUNT, 20));
        link.receive(InboundType.CANCELED, 1);
        fixture.applyCommand(new Command.ActivateVersion(Versions.V4));
    }

    @Test
    void executionBeyondTheQueuesCapacityIsBooked() {
        long firstNumber = link.nextInboundNumber;
        LongStream.rangeClosed(1, FILL_COUNT).forEach(this::receiveFill);
        assertThat(link.queue.mayConnect()).isFalse();
        applyLookupResults();

        link.connect();
        link.receive(InboundType.LOGON, 0);
        link.nextInboundNumber = link.queue.getNextInboundNumber();
        assertThat(link.takeMessages()).last().asString().endsWith("RESEND_REQUEST " + link.nextInboundNumber);
        LongStream.rangeClosed(link.nextInboundNumber - firstNumber + 1, FILL_COUNT)
                .forEach(this::receiveFill);
        applyLookupResults();

        assertThat(fixture.getExposure().filledNotional()).as("filledNotional").isEqualTo(FILL_COUNT * 20L);
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }

    @Test
    void onlyASessionWithHeldExecutionsPausesItsInput() {
        SequencedLink otherLink = new SequencedLink(fixture, 2);
        otherLink.logOn();

        LongStream.rangeClosed(1, HeldExecutionTable.MAX_ROW_COUNT / 2).forEach(this::receiveFill);
        assertThat(link.queue.isInputPaused()).isTrue();
        assertThat(link.queue.getPhase()).isEqualTo(OutboundQueue.Phase.OPEN);
        assertThat(otherLink.queue.isInputPaused()).isFalse();
        link.fireTimer(200);
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.SESSION_DOWN);

        applyLookupResults();
        assertThat(link.queue.isInputPaused()).isFalse();
        link.fireTimer(200);
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "a recovery must read the executions that precede its end",
            withExceptions = AssertionError.class)
    void pausedSessionLogsOnForItsCancels() {
        LongStream.rangeClosed(1, HeldExecutionTable.MAX_ROW_COUNT / 2).forEach(this::receiveFill);

        link.applyControl(SessionControlType.DISCONNECT);

        assertThat(link.queue.mayConnect()).isTrue();
    }

    private void receiveFill(long executionId) {
        link.receive(InboundType.FILLED, 1, fill -> {
            fill.executionId = executionId;
            fill.side = Side.BUY;
            fill.quantity = 1;
            fill.price = 20;
        });
    }

    private void applyLookupResults() {
        for (int count = 0; count < FILL_COUNT && fixture.engine.getHeldExecutionNumber() != 0; count++) {
            applyLookupResult();
        }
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
