package com.rakestone.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.Frame;
import com.rakestone.transport.memory.MemoryNetwork;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class PeekFramesTest {
    @Test
    void peekStopsAtLimitOrIncompleteFrameAndConsumesNothing() {
        TransportContext context = new MemoryNetwork(() -> 0).createContext("host", new Random(1));
        Credential credential = ConnectionPair.SECRET.deriveCredential(ConnectionPair.STRATEGY);
        try (ConnectionPair pair =
                new ConnectionPair(context, InetSocketAddress.createUnresolved("host", 1), credential).connect()) {
            UnsafeBuffer headerWithoutBody = new UnsafeBuffer(new byte[Frame.HEADER_LENGTH]);
            Frame.putHeader(headerWithoutBody, 0, 4, 1);
            IntStream.of(1, 2, 3).forEach(type -> pair.initiated.claim(type, 8));
            pair.initiated.offerFrames(headerWithoutBody, 0, Frame.HEADER_LENGTH);
            pair.initiated.flush();
            List<Integer> types = new ArrayList<>();
            FrameHandler handler = (type, buffer, offset, length) -> types.add(type);
            pair.accepted.poll(handler, 1);

            assertThat(pair.accepted.peekFrames(handler, 1)).isEqualTo(1);
            assertThat(pair.accepted.peekFrames(handler, 9)).isEqualTo(2);
            assertThat(pair.accepted.poll(handler)).isEqualTo(2);
            assertThat(types).containsExactly(1, 2, 2, 3, 2, 3);
        }
    }
}
