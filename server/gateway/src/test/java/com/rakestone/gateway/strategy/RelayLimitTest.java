package com.rakestone.gateway.strategy;

import static com.rakestone.gateway.pipeline.PipelineFixture.ADDRESS;
import static com.rakestone.gateway.pipeline.PipelineFixture.BUFFER_SIZES;
import static com.rakestone.gateway.pipeline.PipelineFixture.SECRET;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.gateway.pipeline.PipelineFixture;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.protocol.sbe.StrategyHeartbeatEncoder;
import com.rakestone.transport.Connection;
import com.rakestone.transport.Dialer;
import com.rakestone.transport.Principal;
import com.rakestone.transport.Relay;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RelayLimitTest {
    private static final int RELAY_COUNT = RelayLimit.RESERVED_CONNECTION_COUNT + 10;

    /** A client of a full stage leaves a broken path only after 500 ms, so its relay must be admitted before that. */
    private static final int MAX_SILENCE_MS = 400;

    private final PipelineFixture environment = new PipelineFixture();
    private final StrategyFixture fixture = new StrategyFixture(environment);
    private final Relay relay = new Relay(environment.transport, principal -> ADDRESS, 1024, () -> {});
    private final List<Connection> clients = new ArrayList<>(List.of(fixture.client));

    RelayLimitTest() {
        fixture.isClientFrozen = true;
        fixture.acceptor.setRelay(relay);
    }

    @Test
    void stageThatIsNotFullHoldsEveryRelayedConnection() {
        connectDirectly(RELAY_COUNT);

        assertThat(countOpenRelays(1, RELAY_COUNT)).isEqualTo(RELAY_COUNT);
    }

    @Test
    void fullStageLimitsOnlyTheRelaysOfKeysThatItHearsDirectly() {
        connectDirectly(ConnectionLimits.MAX_CONNECTIONS_PER_STAGE);

        assertThat(countOpenRelays(1, RELAY_COUNT)).isEqualTo(RelayLimit.RESERVED_CONNECTION_COUNT);

        int silentStrategyId = clients.size();
        clients.remove(silentStrategyId - 1);
        runCycles(MAX_SILENCE_MS);
        assertThat(countOpenRelays(silentStrategyId, 1)).isEqualTo(1);
    }

    private void connectDirectly(int strategyCount) {
        for (int strategyId = 2; strategyId <= strategyCount; strategyId++) {
            fixture.connectClient(strategyId);
            clients.add(fixture.client);
            fixture.runCycles(1);
            if (strategyId % 256 == 0) {
                runCycles(20);
            }
        }
    }

    /** Opens a relayed connection for each strategy, and returns how many remain. */
    private long countOpenRelays(int firstStrategyId, int strategyCount) {
        List<Dialer> dialers = IntStream.range(firstStrategyId, firstStrategyId + strategyCount)
                .mapToObj(id -> new Dialer(
                                environment.transport,
                                ADDRESS,
                                SECRET.deriveCredential(new Principal(Role.STRATEGY, id, 1)),
                                BUFFER_SIZES,
                                0)
                        .createRelayDialer(ADDRESS, 0))
                .toList();
        for (int cycle = 0; cycle < 300; cycle++) {
            runCycles(1);
            for (Dialer dialer : dialers) {
                Connection connection = dialer.hasFailed() ? null : dialer.poll(environment.getTimeNs());
                if (connection != null) {
                    connection.poll((type, buffer, offset, length) -> true);
                }
            }
        }
        return dialers.stream().filter(dialer -> !dialer.hasFailed()).count();
    }

    /** The direct connections send a heartbeat every 20 ms. */
    private void runCycles(int durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            for (int index = (int) (environment.getTimeNs() / 1_000_000 % 20); index < clients.size(); index += 20) {
                clients.get(index).claim(StrategyHeartbeatEncoder.TEMPLATE_ID, 0);
                clients.get(index).flush();
            }
            fixture.runCycles(1);
            fixture.acceptor.doWork();
            relay.doWork();
        }
    }
}
