package com.rakestone.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.Versions;
import com.rakestone.protocol.sbe.PeerHeartbeatEncoder;
import com.rakestone.protocol.sbe.PeerHelloEncoder;
import com.rakestone.protocol.sbe.RefusalReason;
import com.rakestone.protocol.sbe.StateDigestReportEncoder;
import com.rakestone.protocol.sbe.StreamBatchEncoder;
import com.rakestone.protocol.sbe.VoteRequestEncoder;
import com.rakestone.transport.BufferSizes;
import com.rakestone.transport.Connection;
import com.rakestone.transport.Dialer;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Standby B is replaced by a fake peer that authenticates and then sends invalid frames to the primary. */
class MalformedFrameTest extends GroupFixture {
    private final UnsafeBuffer body = new UnsafeBuffer(new byte[128]);

    @BeforeEach
    void stopStandby() {
        standbyB.kill();
    }

    @AfterEach
    void verifyGroupStillCommits() {
        group.commitEntry();
        assertThat(getTakeoverCount()).isZero();
    }

    static IntStream listFrameTypes() {
        return IntStream.rangeClosed(0, StateDigestReportEncoder.TEMPLATE_ID + 1);
    }

    @ParameterizedTest
    @MethodSource("listFrameTypes")
    void truncatedOrNegativeFieldsCloseConnection(int type) {
        assertFrameIsRefused(type, 7);
        body.setMemory(0, body.capacity(), (byte) 0xFF);
        assertFrameIsRefused(type, body.capacity());
    }

    @Test
    void invalidBatchClosesConnection() {
        assertFrameIsRefused(StreamBatchEncoder.TEMPLATE_ID, body.capacity());
    }

    @Test
    void unknownRoleClosesConnection() {
        assertFrameIsRefused(PeerHeartbeatEncoder.TEMPLATE_ID, body.capacity());
    }

    @Test
    void voteRequestForEpochOfAnotherReplicaClosesConnection() {
        new VoteRequestEncoder().wrap(body, 0).epoch(100).lastEpoch(99).lastIndex(99);

        assertFrameIsRefused(VoteRequestEncoder.TEMPLATE_ID, VoteRequestEncoder.BLOCK_LENGTH);
    }

    @Test
    void peerWithOtherDurabilityIsRefused() {
        assertThat(awaitRefusal(connectFakePeer(true))).isEqualTo(RefusalReason.WRONG_CLUSTER);
        assertThat(primary.getStatus().peers().get(1).connectionProblem()).contains("memory durability");
    }

    @Test
    void replicaOfOtherGroupIsRefused() {
        Dialer dialer = createDialer(TestGroup.GROUP_ID + 1);
        group.runUntil(() -> dialer.poll(group.timeNs) != null || dialer.getLastRefusal() != null);

        assertThat(dialer.getLastRefusal()).isEqualTo(RefusalReason.NOT_AUTHORIZED);
    }

    private void assertFrameIsRefused(int type, int length) {
        Connection connection = connectFakePeer(false);
        connection.offer(type, body, 0, length);
        assertThat(awaitRefusal(connection)).isEqualTo(RefusalReason.MALFORMED_FRAME);
    }

    private RefusalReason awaitRefusal(Connection connection) {
        connection.flush();
        group.runUntil(() -> {
            connection.poll((type, buffer, offset, length) -> true);
            return !connection.isOpen();
        });
        return connection.getRefusalReason();
    }

    private Connection connectFakePeer(boolean isMemoryDurability) {
        Dialer dialer = createDialer(TestGroup.GROUP_ID);
        group.runUntil(() -> dialer.poll(group.timeNs) != null);
        Connection connection = dialer.poll(group.timeNs);
        int offset = connection.claim(PeerHelloEncoder.TEMPLATE_ID, PeerHelloEncoder.BLOCK_LENGTH);
        PeerHelloEncoder hello = new PeerHelloEncoder().wrap(connection.getSendBuffer(), offset);
        hello.incarnation(1).groupId(TestGroup.GROUP_ID).replicaId((short) standbyB.id);
        hello.minVersion(Versions.SUPPORTED.min()).maxVersion(Versions.SUPPORTED.max());
        hello.flags().clear().memoryDurability(isMemoryDurability);
        return connection;
    }

    private Dialer createDialer(int groupId) {
        return new Dialer(
                group.network.createContext(standbyB.host, group.random),
                TestGroup.ADDRESSES.get(primary.id),
                TestNode.createMembership(groupId, standbyB.id).deriveCredential(standbyB.id),
                new BufferSizes(1024, 1024),
                0);
    }
}
