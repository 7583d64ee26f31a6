package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.engine.CommandEncoder;
import com.rakestone.engine.Engine;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.NewOrderEntryEncoder;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import java.time.Duration;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class DivergenceScenarioTest extends ClusterScenario {
    @Test
    void twoReplicasThatDisagreeServeNothingUntilRestartDiscardsTheDivergedState() {
        startCluster();
        invariants.detachListeners();
        standbyB.kill();
        Engine engine = standbyA.getEngine();
        for (byte[] frame : CommandEncoder.encodeFrames(1, "", "", new Command.Halt(HaltTarget.FIRM))) {
            engine.applyEntries(engine.getAppliedIndex(), frame, 0, frame.length);
        }
        executeCommand(new Command.TakeSnapshot());
        cluster.runFor(Duration.ofMillis(50));

        TraceRow order = sendOrder();
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(listEvents(order)).isEmpty();

        standbyA.kill();
        standbyA.start();
        assertThat(awaitOutcome(order).reason).isEqualTo(Reason.ORDER_TOO_OLD);
        awaitEvent(sendOrder(), EventType.ACCEPTED);
    }

    @Test
    void replicasThatDifferOnlyInAnEventServeNothing() {
        startCluster();
        invariants.detachListeners();
        standbyB.kill();
        otherStrategy.kill();
        applyOrderOutsideBand(primary.getEngine(), 98);
        applyOrderOutsideBand(standbyA.getEngine(), 99);
        assertThat(standbyA.getEngine().getAppliedIndex())
                .isEqualTo(primary.getEngine().getAppliedIndex());
        assertThat(standbyA.getEngine().getDigest())
                .isEqualTo(primary.getEngine().getDigest());
        executeCommand(new Command.TakeSnapshot());
        cluster.runFor(Duration.ofMillis(50));

        TraceRow order = sendOrder();
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(listEvents(order)).isEmpty();
    }

    /** The denial contains {@code price}, but the state does not. */
    private static void applyOrderOutsideBand(Engine engine, long price) {
        byte[] frame = new byte[Frame.HEADER_LENGTH + NewOrderEntryEncoder.BLOCK_LENGTH];
        UnsafeBuffer buffer = new UnsafeBuffer(frame);
        int bodyOffset =
                Frame.putHeader(buffer, 0, NewOrderEntryEncoder.TEMPLATE_ID, NewOrderEntryEncoder.BLOCK_LENGTH);
        new NewOrderEntryEncoder()
                .wrap(buffer, bodyOffset)
                .clientOrderId(1000)
                .strategyId(2)
                .accountId(1)
                .logonNumber(1)
                .quantity(QUANTITY)
                .price(price)
                .venueId(1)
                .side(Side.BUY)
                .timeInForce(TimeInForce.DAY);
        engine.applyEntries(engine.getAppliedIndex(), frame, 0, frame.length);
    }
}
