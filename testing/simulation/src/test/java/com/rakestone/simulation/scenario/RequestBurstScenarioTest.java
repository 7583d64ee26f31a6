package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.venue.ledger.LedgerRowType;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RequestBurstScenarioTest extends ClusterScenario {
    private TraceRow order;

    @BeforeEach
    void openOrder() {
        options.bufferScale = 16;
        startCluster();
        order = sendOrder();
    }

    @Test
    void burstOfReplacesEndsAtTheLastPriceAcrossFailover() {
        TraceRow replace = order;
        for (int index = 1; index <= 1000; index++) {
            replace = deriveRequest(Action.REPLACE, replace.clientOrderId);
            replace.price = RESTING_PRICE - index % 37 * ClusterOptions.TICK_SIZE;
            strategy.sendRequest(replace);
        }
        cluster.runUntil(() -> strategy.getLog().getEvents().size() > 300);
        primary.kill();

        invariants.settleAndCheck();
        assertThat(listLedgerIds(LedgerRowType.REPLACED)).hasSize(1000).endsWith(replace.clientOrderId);
        assertThat(queryWorkingNotional()).isEqualTo(QUANTITY * replace.price);
    }

    @Test
    void cancelAllContinuesAfterFailoverAndSparesTheNextOrder() {
        IntStream.range(0, 5000).forEach(index -> sendOrder());
        cluster.runUntilSettled();
        TraceRow cancelAll = deriveRequest(Action.CANCEL_ALL, 10_000);
        strategy.sendRequest(cancelAll);
        TraceRow nextOrder = sendOrder();
        awaitOutcome(cancelAll);
        primary.kill();

        invariants.settleAndCheck();
        assertThat(listEventTypes(nextOrder)).containsExactly(EventType.ACKED, EventType.ACCEPTED);
        assertThat(queryWorkingNotional()).isEqualTo(QUANTITY * RESTING_PRICE);
    }

    private TraceRow deriveRequest(Action action, long previousId) {
        TraceRow request = new TraceRow().copyFrom(order);
        request.action = action;
        request.origClientOrderId = previousId;
        request.clientOrderId = previousId + 1;
        return request;
    }
}
