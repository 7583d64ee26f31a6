package com.rakestone.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.transport.Acceptor;
import com.rakestone.transport.BufferSizes;
import com.rakestone.transport.ClusterSecret;
import com.rakestone.transport.Connection;
import com.rakestone.transport.Dialer;
import com.rakestone.transport.Principal;
import com.rakestone.transport.TransportContext;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** An authenticated peer on an in-memory network, which sends arbitrary bytes on each of its connections. */
final class FakePeer {
    private static final BufferSizes BUFFER_SIZES = new BufferSizes(64 * 1024, 64 * 1024);
    private static final int MAX_HANDSHAKE_STEPS = 2000;
    private static final int CHUNK_LENGTH = 48;
    private static final int STEPS_PER_CHUNK = 4;
    private static final int FINAL_STEP_COUNT = 20;

    private final TransportContext context;
    private final ClusterSecret secret;
    private final Runnable stepRunner;
    private final List<Connection> connections = new ArrayList<>();

    /** {@code stepRunner} runs one duty cycle of the system under test. */
    FakePeer(TransportContext context, ClusterSecret secret, Runnable stepRunner) {
        this.context = context;
        this.secret = secret;
        this.stepRunner = stepRunner;
    }

    FakePeer connectTo(InetSocketAddress address, Principal principal) {
        Dialer dialer = new Dialer(context, address, secret.deriveCredential(principal), BUFFER_SIZES, 0);
        return awaitConnections(
                connections.size() + 1,
                () -> Optional.ofNullable(dialer.poll(context.clock().nanoTime()))
                        .ifPresent(connections::add));
    }

    FakePeer acceptConnections(InetSocketAddress address, int connectionCount) {
        try (Acceptor acceptor =
                new Acceptor(context, address, secret.getClusterId(), secret::deriveCredential, BUFFER_SIZES)) {
            return awaitConnections(
                    connectionCount, () -> acceptor.poll((principal, connection) -> connections.add(connection)));
        }
    }

    /** Sends small chunks, so that frames are split and a later frame meets the state that an earlier one caused. */
    void sendBytes(byte[] data) {
        DirectBuffer buffer = new UnsafeBuffer(data);
        for (int offset = 0;
                offset < data.length && connections.stream().anyMatch(Connection::isOpen);
                offset += CHUNK_LENGTH) {
            for (Connection connection : connections) {
                connection.offerFrames(buffer, offset, Math.min(CHUNK_LENGTH, data.length - offset));
            }
            runSteps(offset == 0 ? FINAL_STEP_COUNT : STEPS_PER_CHUNK);
        }
        runSteps(FINAL_STEP_COUNT);
        connections.forEach(Connection::close);
    }

    private FakePeer awaitConnections(int expectedCount, Runnable handshakeStep) {
        for (int step = 0; step < MAX_HANDSHAKE_STEPS && connections.size() < expectedCount; step++) {
            handshakeStep.run();
            runSteps(1);
        }
        assertThat(connections).hasSize(expectedCount);
        runSteps(STEPS_PER_CHUNK);
        return this;
    }

    private void runSteps(int stepCount) {
        for (int step = 0; step < stepCount; step++) {
            for (Connection connection : connections) {
                connection.flush();
                connection.poll((type, buffer, offset, length) -> true);
            }
            stepRunner.run();
        }
    }
}
