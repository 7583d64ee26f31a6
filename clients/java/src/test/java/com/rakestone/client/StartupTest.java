package com.rakestone.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.ImageEndEncoder;
import com.rakestone.protocol.sbe.ImageOrderEncoder;
import com.rakestone.protocol.sbe.ImagePositionEncoder;
import com.rakestone.protocol.sbe.LogonDecoder;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import com.rakestone.transport.TransportContext;
import com.rakestone.transport.memory.MemoryNetwork;
import com.rakestone.transport.tls.TlsClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class StartupTest {
    private final ClientFixture fixture = new ClientFixture(1);

    @Test
    void imageInterruptedByFailoverIsRequestedAgainAndDeliveredOnce() {
        fixture.startClient(builder -> builder);
        sendImageFrames(fixture.electPrimary(0, 3, 7));
        FakeReplica primary = fixture.electPrimary(1, 4, 8);
        sendImageFrames(primary);
        primary.connection.claimMessage(new ImageEndEncoder());
        primary.sendEvent(9, EventType.FILLED, 2);
        fixture.exchangeFrames();

        assertThat(primary.getLastLogon().flags().stateImage()).isTrue();
        assertThat(fixture.images)
                .containsExactly(new StateImage(
                        new ResumePoint(FakeReplica.TRADING_DAY, 8),
                        List.of(new StateImage.OpenOrder(
                                1,
                                2,
                                "ALPHA",
                                "FUND",
                                "ABC",
                                Side.BUY,
                                30,
                                10,
                                500,
                                TimeInForce.DAY,
                                OrderInstructions.NONE)),
                        List.of(new StateImage.Position("FUND", "ABC", -4))));
        assertThat(fixture.events).containsExactly("group 1 #9 FILLED 2");
        assertThat(fixture.electPrimary(2, 5, 9).getLastLogon().flags().stateImage())
                .isFalse();
    }

    @Test
    void logonStatesResumePointAndCancelOnDisconnect() {
        ResumePoint resumePoint = new ResumePoint(FakeReplica.TRADING_DAY, 12);
        GatewayClient client = fixture.startClient(
                builder -> builder.resumeFrom(1, resumePoint).cancelOnDisconnect(Duration.ofSeconds(2)));

        LogonDecoder logon = fixture.electPrimary(0, 3, 12).getLastLogon();

        assertThat(new ResumePoint(logon.tradingDay(), logon.lastSequence()))
                .isEqualTo(resumePoint)
                .isEqualTo(client.getResumePoint(1));
        assertThat(logon.flags().getRaw()).isEqualTo((byte) 0b100);
        assertThat(logon.gracePeriodMs()).isEqualTo(2000);
    }

    @Test
    void observerCannotSend() {
        GatewayClient client = fixture.startClient(builder -> builder.observer(true));

        assertThat(fixture.electPrimary(0, 3, 0).getLastLogon().flags().observer())
                .isTrue();
        assertThatIllegalStateException().isThrownBy(() -> client.cancelAll(1));
    }

    @Test
    void invalidOptionsAreNamed() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> fixture.startClient(builder -> builder.maxPendingRequests(0)))
                .withMessageStartingWith("maxPendingRequests is 0");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> fixture.startClient(builder -> builder.resumeFrom(2, ResumePoint.START_OF_DAY)))
                .withMessage("resumePoints has groups [2], but routes has [1]");
        fixture.routes.add(new GroupRoute(2, fixture.routes.get(0).replicaAddresses(), Map.of("ALPHA", 11)));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> fixture.startClient(builder -> builder))
                .withMessage("routes lists venue 'ALPHA' in two groups");
    }

    @Test
    void missingJvmOptionIsNamed() throws IOException {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Process process = new ProcessBuilder(
                        java, "-cp", System.getProperty("java.class.path"), ClientCreation.class.getName())
                .start();

        assertThat(process.getErrorStream())
                .asString(StandardCharsets.UTF_8)
                .contains("needs this JVM option: --add-opens=java.base/jdk.internal.misc=ALL-UNNAMED");
    }

    private static void sendImageFrames(FakeReplica primary) {
        primary.connection
                .claimMessage(new ImageOrderEncoder())
                .orderId(1)
                .clientOrderId(2)
                .quantity(30)
                .filledQuantity(10)
                .price(500)
                .account("FUND")
                .symbol("ABC")
                .venueId(11)
                .side(Side.BUY)
                .timeInForce(TimeInForce.DAY);
        primary.connection
                .claimMessage(new ImagePositionEncoder())
                .position(-4)
                .account("FUND")
                .symbol("ABC");
    }

    /** Creates a client without polling it, so it opens no connection. */
    static final class ClientCreation {
        public static void main(String[] args) {
            GroupRoute route = new GroupRoute(1, List.of(InetSocketAddress.createUnresolved("replica0", 1)), Map.of());
            TransportContext context = new MemoryNetwork(() -> 0).createContext("strategy", new SplittableRandom(1));
            new GatewayClient(
                            ClientOptions.builder(ClientFixture.STRATEGY_KEY, List.of(route))
                                    .tls(TlsClient.PLAINTEXT)
                                    .build(),
                            (groupId, event) -> {},
                            context)
                    .close();
        }
    }
}
