package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.protocol.sbe.LogonEntryEncoder;
import org.junit.jupiter.api.Test;

/** Strategy 1 is logged on. */
class YieldingLogonTest {
    @Test
    void runningInstanceIsKept() {
        EngineFixture group = new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS));

        assertThat(tryLogOn(group, 70)).isFalse();
    }

    @Test
    void instanceHasTwoSecondsToFollowATakeover() {
        EngineFixture group = new EngineFixture();
        group.startEpoch();
        // The new primary's first tick follows its replay.
        group.advanceTime(5 * EngineFixture.SECOND_NS);
        group.advanceTime(EngineFixture.SECOND_NS);
        assertThat(tryLogOn(group, 70)).isFalse();

        group.advanceTime(EngineFixture.SECOND_NS);
        assertThat(tryLogOn(group, 71)).isTrue();
        assertThat(tryLogOn(group, 72)).as("the logon after a manual one").isTrue();
    }

    private static boolean tryLogOn(EngineFixture group, long instanceId) {
        LogonEntryEncoder logon = group.prepareLogon(1).instanceId(instanceId).connectionToken(instanceId);
        logon.flags().manual(true).yielding(true);
        group.applyEntry(logon);
        return group.output.logons.stream().anyMatch(accepted -> accepted.connectionToken() == instanceId);
    }
}
