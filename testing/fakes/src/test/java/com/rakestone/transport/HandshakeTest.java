package com.rakestone.transport;

import static com.rakestone.transport.ConnectionPair.CLUSTER_ID;
import static com.rakestone.transport.ConnectionPair.SECRET;
import static com.rakestone.transport.ConnectionPair.STRATEGY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.rakestone.protocol.WireProtocol;
import com.rakestone.protocol.sbe.ChallengeResponseEncoder;
import com.rakestone.protocol.sbe.HelloEncoder;
import com.rakestone.protocol.sbe.RefusalReason;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.transport.memory.MemoryNetwork;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class HandshakeTest {
    @Test
    void keyFileAuthenticatesItsPrincipal() {
        String keyText =
                ClusterSecret.parse(SECRET.format()).deriveCredential(STRATEGY).format() + "\n";
        assertThat(createPair(Credential.parse(keyText)).connect().acceptedPrincipal)
                .isEqualTo(STRATEGY);
    }

    @Test
    void keyOfAnotherPrincipalIsRefused() {
        String keyText = SECRET.deriveCredential(STRATEGY).format().replace(":STRATEGY:3:", ":STRATEGY:4:");
        assertRefused(Credential.parse(keyText), RefusalReason.WRONG_KEY, "STRATEGY 4");
    }

    @Test
    void keyOfAnotherClusterIsRefused() {
        Credential credential =
                ClusterSecret.generate(CLUSTER_ID + 1, new Random(1)).deriveCredential(STRATEGY);
        assertRefused(credential, RefusalReason.WRONG_CLUSTER, "0000000000000008");
    }

    @Test
    void roleThatThePortDoesNotServeIsRefused() {
        Credential credential = SECRET.deriveCredential(new Principal(Role.ADMIN_VIEW, 1, 1));
        assertRefused(credential, RefusalReason.NOT_AUTHORIZED, "ADMIN_VIEW 1");
    }

    @Test
    void errorForInvalidKeyTextDoesNotQuoteIt() {
        assertThatThrownBy(() -> Credential.parse("confidential"))
                .hasMessageContaining("rakestone-key-v1")
                .hasMessageNotContaining("confidential");
    }

    @Test
    void bothEndsUseHighestVersion() {
        ConnectionPair pair = createPair(SECRET.deriveCredential(STRATEGY)).connect();
        assertThat(List.of(pair.initiated, pair.accepted))
                .extracting(Connection::getProtocolVersion)
                .containsOnly(WireProtocol.STRATEGY.getMaxVersion());
    }

    @Test
    void version1StrategyIsAcceptedWithVersion1Challenge() {
        RawInitiator initiator = new RawInitiator(Role.STRATEGY, 1);
        assertThat(initiator.challenge).hasSize(16);
        assertThat(initiator.accepted.getProtocolVersion()).isEqualTo(1);
    }

    @Test
    void newerInitiatorGetsHighestVersionOfAcceptor() {
        assertThat(new RawInitiator(Role.REPLICA, 999).accepted.getProtocolVersion())
                .isEqualTo(WireProtocol.REPLICATION.getMaxVersion());
    }

    @Test
    void version1ReplicaIsRefused() {
        assertThat(new RawInitiator(Role.REPLICA, 1).connection.getCloseReason())
                .startsWith("UNSUPPORTED_VERSION: replication protocol version 1 is not supported");
    }

    /** Runs the handshake of another build, whose highest version is {@code version}. */
    private static final class RawInitiator implements FrameHandler {
        final Connection connection;
        Connection accepted;
        byte[] challenge;
        private final Credential credential;
        private final UnsafeBuffer hello = new UnsafeBuffer(new byte[HelloEncoder.BLOCK_LENGTH]);

        RawInitiator(Role role, int version) {
            TransportContext context = new MemoryNetwork(() -> 0).createContext("host", new Random(2));
            InetSocketAddress address = InetSocketAddress.createUnresolved("host", 1);
            Acceptor acceptor =
                    new Acceptor(context, address, CLUSTER_ID, SECRET::deriveCredential, new BufferSizes(1024, 1024));
            credential = SECRET.deriveCredential(new Principal(role, 1, 1));
            new HelloEncoder()
                    .wrap(hello, 0)
                    .protocolVersion(version)
                    .clusterId(CLUSTER_ID)
                    .role(role)
                    .principalId(1)
                    .keyGeneration(1);
            Socket socket = assertDoesNotThrow(() -> context.network().connect(address));
            assertDoesNotThrow(socket::finishConnect);
            connection = new Connection(socket);
            connection.attach(context.poller());
            connection.offer(HelloEncoder.TEMPLATE_ID, hello, 0, hello.capacity());
            for (int cycle = 0; cycle < 10; cycle++) {
                connection.flush();
                context.poller().await(1);
                acceptor.poll((principal, opened) -> accepted = opened);
                connection.poll(this);
            }
        }

        @Override
        public boolean onFrame(int type, DirectBuffer buffer, int offset, int length) {
            if (challenge == null) {
                challenge = new byte[length];
                buffer.getBytes(offset, challenge);
                byte[] proof = credential
                        .getSecret()
                        .computeMac(ByteBuffer.allocate(1 + hello.capacity() + length)
                                .put(Handshake.INITIATOR_LABEL)
                                .put(hello.byteArray())
                                .put(challenge)
                                .array());
                connection.offer(ChallengeResponseEncoder.TEMPLATE_ID, new UnsafeBuffer(proof), 0, proof.length);
            }
            return true;
        }
    }

    private static void assertRefused(Credential credential, RefusalReason expectedReason, String expectedDetail) {
        ConnectionPair pair = createPair(credential);
        pair.pollUntil(() -> pair.dialer.getLastRefusal() != null);
        assertThat(pair.dialer.getLastRefusal()).isEqualTo(expectedReason);
        assertThat(pair.dialer.getLastFailure()).contains(expectedDetail);
        assertThat(pair.accepted).isNull();
    }

    private static ConnectionPair createPair(Credential credential) {
        TransportContext context = new MemoryNetwork(() -> 0).createContext("host", new Random(2));
        return new ConnectionPair(context, InetSocketAddress.createUnresolved("host", 1), credential);
    }
}
