package com.rakestone.gateway.strategy;

import static com.rakestone.gateway.pipeline.PipelineFixture.ADDRESS;
import static com.rakestone.gateway.pipeline.PipelineFixture.BUFFER_SIZES;
import static com.rakestone.gateway.pipeline.PipelineFixture.SECRET;
import static com.rakestone.gateway.strategy.ConnectionLimits.MAX_CONNECTIONS_PER_KEY;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.gateway.pipeline.PipelineFixture;
import com.rakestone.protocol.sbe.LogonEntryEncoder;
import com.rakestone.protocol.sbe.RefusalReason;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.transport.Connection;
import com.rakestone.transport.Dialer;
import com.rakestone.transport.Principal;
import com.rakestone.transport.Relay;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only the fixture's latest connection sends heartbeats. */
class ConnectionLimitsTest {
    private final PipelineFixture environment = new PipelineFixture();
    private final StrategyFixture fixture = new StrategyFixture(environment);

    @Test
    void reconnectedObserverTakesOverItsOwnPermit() {
        useEveryObserverPermit();
        fixture.instanceId = 1;

        assertLogonIsJournaled();
    }

    @Test
    void replayOfACacheNeedsNoObserverPermit() {
        useEveryObserverPermit();
        fixture.requestsExecutionHistory = true;

        assertLogonIsJournaled();
    }

    @Test
    void standbyReplacesASilentConnection() {
        fixture.becomeStandby();
        openConnections(MAX_CONNECTIONS_PER_KEY - 1);
        fixture.runCycles(1_000);

        openConnections(1);
        fixture.runCycles(5);

        assertThat(fixture.client.isOpen()).isTrue();
    }

    @Test
    void connectionAboveTheLimitIsClosedWithoutARefusal() {
        fixture.becomeStandby();
        openConnections(MAX_CONNECTIONS_PER_KEY);
        fixture.runCycles(5);

        assertThat(fixture.client.isOpen()).isFalse();
        assertThat(fixture.client.getRefusalReason()).isNull();
    }

    @Test
    void observerKeyTakesNoConnectionOfTheTradingKey() {
        fixture.becomeStandby();
        fixture.role = Role.OBSERVER;
        openConnections(MAX_CONNECTIONS_PER_KEY);

        fixture.role = Role.STRATEGY;
        openConnections(1);
        fixture.runCycles(5);

        assertThat(fixture.client.isOpen()).isTrue();
    }

    @Test
    void revokedKeyEvictsNoConnection() {
        fixture.publishAccess(List.of(1), 2);
        fixture.keyGeneration = 2;
        openConnections(1);
        Connection oldest = fixture.client;
        openConnections(MAX_CONNECTIONS_PER_KEY - 1);

        fixture.keyGeneration = 1;
        openConnections(1);
        fixture.client = oldest;
        fixture.runCycles(5);

        assertThat(oldest.isOpen()).isTrue();
    }

    @Test
    void revokedKeyGetsNoTunnel() {
        fixture.acceptor.setRelay(new Relay(environment.transport, principal -> null, 1024, () -> {}));
        fixture.publishAccess(List.of(1), 2);
        Dialer dialer = new Dialer(
                        environment.transport,
                        ADDRESS,
                        SECRET.deriveCredential(new Principal(Role.STRATEGY, 1, 1)),
                        BUFFER_SIZES,
                        0)
                .createRelayDialer(ADDRESS, 0);

        environment.runCycles(10, () -> {
            if (!dialer.hasFailed()) {
                dialer.poll(environment.getTimeNs());
            }
            fixture.acceptor.doWork();
        });

        assertThat(dialer.getLastRefusal()).isIn(RefusalReason.NOT_AUTHORIZED, RefusalReason.WRONG_KEY);
    }

    private void useEveryObserverPermit() {
        fixture.isObserver = true;
        for (fixture.instanceId = 1; fixture.instanceId <= ObserverPermits.MAX_PER_STRATEGY; fixture.instanceId++) {
            fixture.logOn(0);
            fixture.connectClient();
        }
    }

    private void assertLogonIsJournaled() {
        fixture.sendLogon(0, false);
        assertThat(fixture.logoutReasons).isEmpty();
        assertThat(fixture.countEntries(LogonEntryEncoder.TEMPLATE_ID)).isEqualTo(1);
    }

    private void openConnections(int connectionCount) {
        for (int count = 0; count < connectionCount; count++) {
            fixture.connectClient();
            fixture.runCycles(1);
        }
    }
}
