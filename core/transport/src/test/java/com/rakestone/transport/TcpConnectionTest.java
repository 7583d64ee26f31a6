package com.rakestone.transport;

import static com.rakestone.transport.ConnectionPair.BUFFER_CAPACITY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.protocol.Frame;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.Random;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TcpConnectionTest {
    /** No other test binds this address or connects from it, so a released port stays free. */
    private static final String HOST = "127.0.1.1";

    private static final int FRAME_TYPE = 9;
    private static final FrameHandler DISCARD = (type, buffer, offset, length) -> true;

    private final TransportContext context = TransportContext.createTcp();
    private InetSocketAddress address;
    private ConnectionPair pair;
    private int sentCount;
    private int receivedCount;

    @BeforeEach
    void connect() throws IOException {
        try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getByName(HOST))) {
            address = (InetSocketAddress) probe.getLocalSocketAddress();
        }
        pair = new ConnectionPair(context, address, ConnectionPair.SECRET.deriveCredential(ConnectionPair.STRATEGY))
                .connect();
    }

    @AfterEach
    void close() {
        pair.close();
    }

    @Test
    void framesArriveInOrderUnderBackPressureOnBothSides() {
        Random random = new Random(3);
        FrameHandler handler = (type, buffer, offset, length) -> {
            assertThat(buffer.getInt(offset + length - Integer.BYTES)).isEqualTo(receivedCount);
            boolean isConsumed = random.nextInt(3) > 0;
            receivedCount += isConsumed ? 1 : 0;
            return isConsumed;
        };
        pair.pollUntil(() -> {
            fillSendBuffer(random);
            pair.initiated.flush();
            pair.accepted.poll(handler);
            return receivedCount >= 1_000;
        });
        assertThat(pair.accepted.isOpen()).isTrue();
    }

    @Test
    void frameAtTheLengthLimitIsDelivered() {
        pair.initiated.claim(FRAME_TYPE, BUFFER_CAPACITY - Frame.HEADER_LENGTH);
        pair.initiated.flush();
        pair.pollUntil(() -> pair.accepted.poll(DISCARD) == 1);
        assertThat(pair.accepted.isOpen()).isTrue();
    }

    @Test
    void frameAboveTheLengthLimitIsRefusedWithTheReason() {
        Connection sender = pair.initiated;
        UnsafeBuffer header = new UnsafeBuffer(new byte[Frame.HEADER_LENGTH]);
        Frame.putHeader(header, 0, FRAME_TYPE, BUFFER_CAPACITY - Frame.HEADER_LENGTH + 1);
        sender.offerFrames(header, 0, Frame.HEADER_LENGTH);
        sender.flush();
        pair.pollUntil(() -> pair.accepted.poll(DISCARD) + sender.poll(DISCARD) == 0 && !sender.isOpen());
        assertThat(sender.getCloseReason())
                .isEqualTo("MALFORMED_FRAME: frame length 1025 exceeds the limit of 1024 bytes");
        assertThat(sender.claim(FRAME_TYPE, 0)).isEqualTo(Connection.BACK_PRESSURED);
    }

    @Test
    void dialerReconnectsAfterThePeerCloses() {
        Connection firstConnection = pair.initiated;
        pair.accepted.close();
        pair.pollUntil(() -> firstConnection.poll(DISCARD) == 0 && !firstConnection.isOpen());
        assertThat(pair.connect().initiated).isNotSameAs(firstConnection);
    }

    @Test
    void errorForPortInUseNamesTheAddress() {
        assertThatThrownBy(() -> context.network().listen(address, context.poller()))
                .hasMessageContaining("cannot listen on")
                .hasMessageContaining(":" + address.getPort());
    }

    private void fillSendBuffer(Random random) {
        while (true) {
            int length = Integer.BYTES + random.nextInt(500);
            int offset = pair.initiated.claim(FRAME_TYPE, length);
            if (offset == Connection.BACK_PRESSURED) {
                return;
            }
            pair.initiated.getSendBuffer().putInt(offset + length - Integer.BYTES, sentCount++);
        }
    }
}
