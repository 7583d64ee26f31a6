package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.protocol.sbe.InboundType.BUSTED;
import static com.rakestone.protocol.sbe.InboundType.CORRECTED;
import static com.rakestone.protocol.sbe.InboundType.FILLED;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.OutboundQueue;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.SessionControlType;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Order 1 buys 100 at 20, and its session has reported the fill 71 of 10. Session 5 is its venue's drop copy. */
class DropCopyTest {
    private static final int COPY_SESSION_ID = 5;

    private final EngineFixture fixture = new EngineFixture(createTopology());
    private final SequencedLink session = new SequencedLink(fixture);
    private final SequencedLink copy = new SequencedLink(fixture, COPY_SESSION_ID);
    private final Importer importer = new Importer(fixture);

    @BeforeEach
    void fillOrder() {
        session.logOn();
        copy.logOn();
        copy.applyControl(SessionControlType.DROP_COPY);
        fixture.submitOrder(buy(1, 100, 20));
        session.receive(InboundType.ACCEPTED, 1);
        session.receiveExecution(FILLED, 1, 71, 0, 10);
    }

    @Test
    void copiesOfReportedExecutionsNeedNoLookup() {
        copy.receiveExecution(FILLED, 1, 71, 0, 10);
        copy.receiveExecution(FILLED, 1, 72, 0, 5);
        copy.receiveExecution(CORRECTED, 1, 73, 72, 4);
        copy.receiveExecution(BUSTED, 1, 74, 72, 0);
        session.receiveExecution(FILLED, 1, 72, 0, 5);
        session.receiveExecution(CORRECTED, 1, 73, 72, 4);
        session.receiveExecution(BUSTED, 1, 74, 72, 0);

        copy.fireTimer(5000);

        assertThat(fixture.engine.getImportLookups().isEmpty()).isTrue();
        assertSettled(10);
    }

    /** An import could precede the session's earlier reports. */
    @Test
    void copyIsNotImportedUntilItsSessionIsTwoSecondsLate() {
        copy.receiveExecution(FILLED, 1, 72, 0, 5);

        copy.fireTimer(1999);
        assertThat(fixture.engine.getImportLookups().isEmpty()).isTrue();

        copy.fireTimer(1);
        assertThat(fixture.engine.getImportLookups().isEmpty()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void missedFillIsBookedOnceWhateverRepeatsIt(boolean isCacheEvicted) {
        if (isCacheEvicted) {
            importer.evictRecentExecutions();
        }
        copy.receiveExecution(FILLED, 1, 71, 0, 10);
        copy.receiveExecution(FILLED, 1, 72, 0, 5);
        copy.receiveExecution(FILLED, 1, 72, 0, 5);

        assertSettled(15);
        assertThat(fixture.getExposure().workingNotional()).isEqualTo(85 * 20);

        assertThat(session.receiveExecution(FILLED, 1, 72, 0, 5)).isEmpty();
        copy.receiveExecution(FILLED, 1, 72, 0, 5);
        assertSettled(15);
    }

    @Test
    void missedBustTakesTheTermsOfItsFill() {
        session.receive(InboundType.CANCELED, 1);
        copy.receiveExecution(BUSTED, 1, 72, 71, 0);

        assertSettled(0);

        session.receiveExecution(BUSTED, 1, 72, 71, 0);
        assertSettled(0);
    }

    @Test
    void missedBustOfACorrectedFillReversesTheCorrection() {
        session.receiveExecution(CORRECTED, 1, 72, 71, 4);
        session.receive(InboundType.CANCELED, 1);

        copy.receiveExecution(BUSTED, 1, 73, 71, 4);

        assertSettled(0);
    }

    @Test
    void fillWaitsWhileItsOrderHasAnUnansweredRequest() {
        fixture.cancelOrder(2, 1);
        copy.receiveExecution(FILLED, 1, 71, 0, 10);
        copy.receiveExecution(FILLED, 1, 72, 0, 5);
        assertSettled(10);

        session.receive(InboundType.CANCELED, 1);

        assertSettled(15);
    }

    @Test
    void dropCopyWithItsOwnExecutionIdsDoublesNoFill() {
        copy.receiveExecution(FILLED, 1, 9071, 0, 10);

        assertAlarm("no ExecID of the drop copy has matched");
    }

    @Test
    void missedCorrectionRaisesAnAlarm() {
        copy.receiveExecution(FILLED, 1, 71, 0, 10);
        copy.receiveExecution(CORRECTED, 1, 72, 71, 4);

        assertAlarm("can book a correction");
    }

    @Test
    void bustOfAnUnknownFillRaisesAnAlarm() {
        session.receive(InboundType.CANCELED, 1);
        copy.receiveExecution(BUSTED, 1, 72, 70, 10);

        assertAlarm("no booked fill has that ID");
    }

    @Test
    void otherGroupsOrderAndOtherReportsAreIgnored() {
        copy.receiveExecution(FILLED, 1, 71, 0, 10);
        copy.receiveExecution(FILLED, 999, 72, 0, 5);
        copy.receive(InboundType.CANCELED, 1);

        assertSettled(10);
        assertThat(fixture.getExposure().workingNotional()).isEqualTo(90 * 20);
    }

    @Test
    void operatorsImportThatReplacesABatchLosesNoCopy() {
        copy.receiveExecution(BUSTED, 1, 72, 71, 0);
        copy.fireTimer(2000);
        importer.finishImport();

        fixture.applyCommand(new Command.ImportExecutions(List.of(Importer.createRow(1, 71, false, 10, 20)), false));

        assertSettled(0);
    }

    @Test
    void fullTableLeavesTheNextExecutionToALaterConnection() {
        while (copy.queue.getPhase() == OutboundQueue.Phase.OPEN) {
            copy.receiveExecution(FILLED, 999, 1000 + copy.nextInboundNumber, 0, 1);
        }
        assertThat(copy.queue.getNextInboundNumber()).isEqualTo(copy.nextInboundNumber - 1);
        assertThat(copy.queue.mayConnect()).isFalse();

        runBatches(10);

        assertThat(copy.queue.mayConnect()).isTrue();
    }

    private void assertSettled(long expectedPosition) {
        runBatches(4);
        assertThat(getPosition()).isEqualTo(expectedPosition);
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }

    private void assertAlarm(String expectedText) {
        runBatches(4);
        assertThat(getPosition()).isEqualTo(10);
        assertThat(fixture.engine.getSummary().alarms())
                .singleElement()
                .matches(alarm -> alarm.kind() == Alarm.Kind.RECONCILIATION_NEEDED)
                .asString()
                .contains(expectedText);
    }

    private void runBatches(int count) {
        for (int index = 0; index < count; index++) {
            copy.fireTimer(2000);
            importer.finishImport();
        }
    }

    private long getPosition() {
        return fixture.getExposure().positions().stream()
                .mapToLong(row -> row.position())
                .sum();
    }

    private static Topology createTopology() {
        Topology base = EngineFixture.createTopology(Capacities.DEFAULTS);
        return new Topology(
                Topology.RULES_VERSION,
                base.capacities(),
                Stream.concat(base.sessions().stream(), Stream.of(new Topology.Session(COPY_SESSION_ID, 1, "VENUE1")))
                        .toList(),
                base.routes(),
                base.strategies(),
                Topology.Sharing.SINGLE_GROUP);
    }
}
