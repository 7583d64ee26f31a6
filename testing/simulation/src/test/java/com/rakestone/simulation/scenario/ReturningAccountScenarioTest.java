package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.change.ConfigurationChange;
import com.rakestone.config.Layout;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReturningAccountScenarioTest extends GroupChangeScenario {
    private static final int FILL_COUNT = 60;

    @Test
    void bustAtEachStepOfAMoveBackToItsGroupIsBookedOnce() {
        options.builder.layout(Layout.PER_ACCOUNT);
        startUncheckedCluster();
        for (int count = 0; count < FILL_COUNT; count++) {
            fillOrder(venue);
        }
        closeDay();
        moveAccount(2);
        Queue<LedgerRow> fills = new ArrayDeque<>(venue.listRows(LedgerRowType.FILLED));

        GroupRequests requests = createRequests(buildMove(1), () -> {
            if (!listRoutingGroupIds().contains(1)) {
                venue.bustFill(fills.remove());
            }
            cluster.runFor(Duration.ofMillis(5));
            return createOrigin();
        });
        new ConfigurationChange(requests, Set.of()).applyChange(createOrigin());
        moveAccount(1);

        assertThat(List.of(queryPosition(1), queryPosition(2))).containsExactly(fills.size() * QUANTITY, 0L);
    }
}
