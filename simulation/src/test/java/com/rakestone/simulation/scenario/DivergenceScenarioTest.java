package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.engine.CommandEncoder;
import com.rakestone.engine.Engine;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import java.time.Duration;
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
}
