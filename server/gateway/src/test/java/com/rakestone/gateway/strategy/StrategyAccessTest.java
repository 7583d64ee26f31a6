package com.rakestone.gateway.strategy;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.LogoutReason;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StrategyAccessTest {
    private final StrategyFixture fixture = new StrategyFixture();

    @Test
    void standbyClosesTheOpenAndTheLaterConnectionsOfARevokedKey() {
        fixture.becomeStandby();
        fixture.runCycles(5);

        fixture.publishAccess(List.of(1), 2);
        fixture.runCycles(5);
        assertThat(fixture.client.isOpen()).isFalse();

        fixture.connectClient();
        fixture.runCycles(5);
        assertThat(fixture.client.isOpen()).isFalse();
        assertThat(fixture.logoutReasons).containsExactly(LogoutReason.KEY_REVOKED, LogoutReason.KEY_REVOKED);
    }

    @ParameterizedTest
    @CsvSource({"1, 2, KEY_REVOKED", "9, 1, UNKNOWN_STRATEGY"})
    void observerWhoseAccessEndsInTheCommitOfItsLogonGetsNoEvent(
            int configuredStrategyId, int minKeyGeneration, LogoutReason expectedReason) {
        fixture.isObserver = true;
        fixture.sendLogon(0, false);

        fixture.publishAccess(List.of(configuredStrategyId), minKeyGeneration);
        fixture.acceptLogon();
        fixture.publishOutcomes(1);
        fixture.runCycles(5);

        assertThat(fixture.receivedSequences).isEmpty();
        assertThat(fixture.logoutReasons).containsExactly(expectedReason);
    }
}
