package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.OutboundQueue;
import com.rakestone.engine.fix.HeldExecutionTable;
import com.rakestone.protocol.OrderKeys;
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

    private final EngineFixture fixture = new EngineFixture(StandbySessionTest.createTopology());

    private final SequencedLink link = new SequencedLink(fixture);

    @BeforeEach
    void finishAndForgetOrder() {
        link.logOn();
        fixture.submitOrder(TestOrder.buy(1, FILL_COUNT, 20));
        link.receive(InboundType.CANCELED, 1);
        fixture.forgetOrderIdentities();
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
    void pausedSessionLogsOnForItsCancels() {
        LongStream.rangeClosed(1, HeldExecutionTable.MAX_ROW_COUNT / 2).forEach(this::receiveFill);

        link.applyControl(SessionControlType.DISCONNECT);

        assertThat(link.queue.mayConnect()).isTrue();
    }

    @Test
    void pausedSessionSendsACancelBeforeItsRecoveryEnds() {
        fixture.submitOrder(TestOrder.buy(2, 1, 20));
        link.receive(InboundType.ACCEPTED, 2);
        LongStream.rangeClosed(1, HeldExecutionTable.MAX_ROW_COUNT / 2).forEach(this::receiveFill);
        link.applyControl(SessionControlType.DISCONNECT);
        link.fireTimer(200);
        fixture.cancelOrder(3, 2);

        link.connect();
        link.nextInboundNumber += 100;
        link.receive(InboundType.LOGON, 0);
        link.fireTimer(1000);

        assertThat(link.takeMessages())
                .containsSubsequence("5 LOGON", "7 CANCEL 3 of 2")
                .filteredOn(message -> message.contains("RESEND_REQUEST"))
                .hasSize(1);
    }

    @Test
    void spareTakesTheOrdersOfAPausedSession() {
        SequencedLink spare = new SequencedLink(fixture, StandbySessionTest.STANDBY_ID);
        spare.logOn();
        spare.fireTimer(200);
        spare.applyControl(SessionControlType.DISCONNECT);
        LongStream.rangeClosed(1, HeldExecutionTable.MAX_ROW_COUNT / 2).forEach(this::receiveFill);
        link.fireTimer(200);
        assertThat(spare.queue.mayConnect()).isTrue();
        spare.logOn();

        // The searches end the pause for a moment at a time.
        fixture.submitOrder(TestOrder.buy(2, 1, 20));
        applyLookupResult();
        link.fireTimer(200);
        spare.fireTimer(0);
        fixture.submitOrder(TestOrder.buy(3, 1, 20));

        assertThat(spare.takeMessages())
                .filteredOn(message -> message.contains("NEW_ORDER"))
                .hasSize(2);
    }

    @Test
    void backlogBelowThePauseHasAnAlarmUntilItIsBooked() {
        LongStream.rangeClosed(1, 100).forEach(this::receiveFill);
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.RECONCILIATION_NEEDED);

        applyLookupResults();
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "a paused session would not read a new order's answer",
            withExceptions = AssertionError.class)
    void pausedSessionWithoutASpareAcksOrders() {
        LongStream.rangeClosed(1, HeldExecutionTable.MAX_ROW_COUNT / 2).forEach(this::receiveFill);
        link.fireTimer(200);

        fixture.submitOrder(TestOrder.buy(2, 1, 20));

        assertThat(link.takeMessages()).anyMatch(message -> message.endsWith("NEW_ORDER 2"));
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
