package com.rakestone.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.admin.status.ClusterStatus;
import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.admin.status.TradingState;
import com.rakestone.config.Address;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.transport.Acceptor;
import com.rakestone.transport.ClusterSecret;
import com.rakestone.transport.Network;
import com.rakestone.transport.Poller;
import com.rakestone.transport.Principal;
import com.rakestone.transport.TransportContext;
import com.rakestone.transport.memory.MemoryNetwork;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.CachedNanoClock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdminClientTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final AtomicInteger nextPort = new AtomicInteger(7000);
    private final ClusterConfiguration configuration =
            new ClusterBuilder().build(42, Path.of("/cluster"), () -> new Address("host", nextPort.getAndIncrement()));
    private final RandomGenerator random = new SplittableRandom(1);
    private final ClusterSecret secret = ClusterSecret.generate(42, random);
    private final CachedNanoClock clock = new CachedNanoClock();
    private final Network network = new MemoryNetwork(clock).getHost("host");
    private final List<FakeReplica> replicas =
            IntStream.range(0, 3).mapToObj(this::startReplica).toList();
    private final AdminClient client = openClient(secret);

    @ParameterizedTest
    @CsvSource({
        "5, false, true, false, REFUSED",
        "5, true, true, false, DONE",
        "5, false, false, false, DONE",
        "5, false, true, true, DONE",
        "6, false, true, false, DONE"
    })
    void retryIsNotSentToAGroupThatMayHaveForgottenIt(
            long commandId, boolean isKnown, boolean hasForgottenIds, boolean isKill, Outcome expectedOutcome) {
        FakeReplica primary = replicas.get(0);
        primary.role = ReplicaStatus.Role.PRIMARY;
        primary.answerFactory = query -> new ResultData.BookedTransfer(isKnown, hasForgottenIds);
        AdminRequest.Execute request = new AdminRequest.Execute(
                new CommandOrigin(commandId, "", ""),
                isKill ? new Command.Kill(HaltTarget.FIRM) : new Command.Resume(HaltTarget.FIRM));
        client.markAsRetry(5);

        GroupResult result = client.sendToPrimaries(Map.of(1, request), TIMEOUT).get(0);

        assertThat(result.outcome()).isEqualTo(expectedOutcome);
        assertThat(primary.receivedCommands.contains(request)).isEqualTo(expectedOutcome == Outcome.DONE);
    }

    @Test
    void multiFrameCommandReachesOnlyPrimary() {
        replicas.get(1).role = ReplicaStatus.Role.PRIMARY;
        Command command = new Command.ApplySymbols(IntStream.range(0, 30_000)
                .mapToObj(index -> new SymbolDefinition("S" + index, 1_000_000, 100, 1, 1000))
                .toList());

        GroupResult result = client.execute(1, command, TIMEOUT);

        assertThat(result)
                .isEqualTo(new GroupResult(1, Outcome.DONE, "", 77, 0, false, new ResultData.LimitRows(List.of())));
        assertThat(replicas)
                .extracting(replica -> replica.receivedCommands.size())
                .containsExactly(0, 1, 0);
        assertThat(replicas.get(1).receivedCommands.get(0).command()).isEqualTo(command);
    }

    @Test
    void commandIsRetriedWithSameIdWhenPrimaryFreezes() {
        replicas.get(0).role = ReplicaStatus.Role.PRIMARY;
        replicas.get(0).beforeReply = () -> {
            replicas.get(0).isFrozen = true;
            replicas.get(2).role = ReplicaStatus.Role.PRIMARY;
        };

        GroupResult result = client.execute(1, new Command.Kill(HaltTarget.FIRM), TIMEOUT);

        assertThat(result.outcome()).isEqualTo(Outcome.DONE);
        assertThat(replicas.get(2).receivedCommands).hasSize(1).isEqualTo(replicas.get(0).receivedCommands);
    }

    @Test
    void pagesOfAnAnswerAreJoined() {
        replicas.get(1).role = ReplicaStatus.Role.PRIMARY;
        Command query = new Command.QueryExposure("", true);
        replicas.get(1).answerFactory = Map.of(
                query,
                new ResultData.Page(createExposures("X"), 7),
                new Command.QueryPage(query, 7),
                new ResultData.Page(createExposures("Y"), 9),
                new Command.QueryPage(query, 9),
                createExposures("Z"))::get;

        assertThat(client.execute(1, query, TIMEOUT).data()).isEqualTo(createExposures("X", "Y", "Z"));
    }

    @Test
    void outcomeIsUnknownWithoutPrimary() {
        GroupResult result = client.execute(1, new Command.CloseDay(), TIMEOUT);

        assertThat(result.outcome()).isEqualTo(Outcome.UNKNOWN);
        assertThat(result.message()).contains("replica 2: role is STANDBY");
        assertThat(client.getStatus(TIMEOUT).state()).isEqualTo(TradingState.NOT_TRADING);
    }

    @Test
    void timeoutHasThePrimarysReasonWheneverItExpires() {
        replicas.get(1).role = ReplicaStatus.Role.PRIMARY;

        for (int timeoutMs = 100; timeoutMs < 130; timeoutMs++) {
            GroupResult result = client.changeVoters(1, 5, Duration.ofMillis(timeoutMs));

            assertThat(result.outcome()).isEqualTo(Outcome.UNKNOWN);
            assertThat(result.message())
                    .isEqualTo("the primary, replica 1, has not completed the request: replica 3 is not connected");
        }
    }

    @Test
    void wrongKeyIsRefusedBeforeTimeout() {
        GroupResult result = openClient(ClusterSecret.generate(42, random)).execute(1, new Command.CloseDay(), TIMEOUT);

        assertThat(result.outcome()).isEqualTo(Outcome.REFUSED);
        assertThat(result.message()).contains("WRONG_KEY");
        assertThat(clock.nanoTime()).isLessThan(TIMEOUT.toNanos());
    }

    @Test
    void frozenReplicaDegradesStatusUntilItResumes() {
        replicas.get(0).role = ReplicaStatus.Role.PRIMARY;
        assertThat(client.getStatus(TIMEOUT).state()).isEqualTo(TradingState.TRADING);

        replicas.get(1).isFrozen = true;
        ClusterStatus status = client.getStatus(TIMEOUT);
        replicas.get(1).isFrozen = false;

        assertThat(status.state()).isEqualTo(TradingState.DEGRADED);
        assertThat(status.reasons()).containsExactly("group 1: replica 1 is UNREACHABLE: no reply before the timeout");
        assertThat(client.getStatus(TIMEOUT).state()).isEqualTo(TradingState.TRADING);
    }

    @Test
    void stoppedReplicaIsReportedBeforeTimeout() {
        replicas.get(2).stopListening();

        assertThat(client.getReplicaStatus(1, 2, TIMEOUT).detail()).startsWith("connect failed");
    }

    private static ResultData createExposures(String... symbols) {
        List<ResultData.PositionExposure> positions = Stream.of(symbols)
                .map(symbol -> new ResultData.PositionExposure(symbol, 1, 2, 3, 4, 5))
                .toList();
        return new ResultData.Exposures(
                List.of(new ResultData.AccountExposure("MAIN", 1, 2, 3, 4, 5, false, positions, Optional.empty())));
    }

    private FakeReplica startReplica(int replicaId) {
        TransportContext context = new TransportContext(network, network.createPoller(), clock, random);
        Address address = configuration.getGroup(1).getReplica(replicaId).adminAddress();
        return new FakeReplica(
                replicaId,
                new Acceptor(
                        context, address.toSocketAddress(), 42, secret::deriveCredential, AdminChannel.BUFFER_SIZES));
    }

    private AdminClient openClient(ClusterSecret keySource) {
        return new AdminClient(
                configuration,
                keySource.deriveCredential(new Principal(Role.ADMIN_OPERATE, 3, 1)),
                new TransportContext(network, new ReplicaDriver(), clock, random));
    }

    /** Advances the clock and runs the replicas whenever the client blocks. */
    private final class ReplicaDriver implements Poller {
        @Override
        public void await(long timeoutMs) {
            clock.advance(TimeUnit.MILLISECONDS.toNanos(timeoutMs));
            replicas.forEach(FakeReplica::poll);
        }

        @Override
        public void poll() {}

        @Override
        public void wake() {}

        @Override
        public void close() {}
    }
}
