package com.rakestone.gateway.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.gateway.session.FencingModel;
import com.rakestone.gateway.session.SessionContext;
import com.rakestone.gateway.session.VenueProtocol;
import com.rakestone.gateway.session.link.SharedProbes;
import com.rakestone.protocol.Frame;
import com.rakestone.transport.BufferSizes;
import com.rakestone.transport.ClusterSecret;
import com.rakestone.transport.TransportContext;
import com.rakestone.transport.memory.MemoryNetwork;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/** The channels of a gateway without its stages, a simulated network and a manual clock. */
public final class PipelineFixture {
    /** A copy of a received frame. */
    public record Message(int type, DirectBuffer body) {
        public static Message copyOf(int type, DirectBuffer buffer, int offset, int length) {
            byte[] body = new byte[length];
            buffer.getBytes(offset, body);
            return new Message(type, new UnsafeBuffer(body));
        }

        public <T extends MessageDecoderFlyweight> T decodeWith(T decoder) {
            assertThat(type).isEqualTo(decoder.sbeTemplateId());
            decoder.wrap(body, 0, decoder.sbeBlockLength(), 0);
            return decoder;
        }
    }

    public static final int BUFFER_CAPACITY = 1024;
    /** For tests that connect to no venue. */
    public static final VenueProtocol UNUSED_VENUE_PROTOCOL = new VenueProtocol(
            FencingModel.EPOCH,
            true,
            (context, endpoint, journal) -> {
                throw new AssertionError("unexpected adapter for " + endpoint);
            },
            (transport, endpoint) -> {
                throw new AssertionError("unexpected probe for " + endpoint);
            });

    public static final BufferSizes BUFFER_SIZES = new BufferSizes(BUFFER_CAPACITY, BUFFER_CAPACITY);
    public static final InetSocketAddress ADDRESS = InetSocketAddress.createUnresolved("server", 1);
    public static final ClusterSecret SECRET = ClusterSecret.generate(1, new Random(1));

    public final StageChannels channels = StageChannels.create(1, 1, 4096, 4096, (stage, instanceIndex) -> () -> {});
    public final TransportContext transport;
    public final MemoryNetwork network;

    private long timeNs;

    public PipelineFixture() {
        this(BUFFER_CAPACITY);
    }

    public PipelineFixture(int socketCapacity) {
        network = new MemoryNetwork(this::getTimeNs, socketCapacity);
        transport = network.createContext("host", new Random(2));
    }

    /** Consumes the entries of {@code queue}, as the sequencer does. */
    public static List<Message> drainEntries(ChunkQueue queue) {
        List<Message> entries = new ArrayList<>();
        queue.publish();
        queue.poll(
                (epoch, buffer, startOffset, endOffset) -> {
                    for (int offset = startOffset; offset < endOffset; offset += Frame.getFrameLength(buffer, offset)) {
                        entries.add(Message.copyOf(
                                Frame.getType(buffer, offset),
                                buffer,
                                offset + Frame.HEADER_LENGTH,
                                Frame.getBodyLength(buffer, offset)));
                    }
                    return endOffset;
                },
                Integer.MAX_VALUE);
        return entries;
    }

    public static List<Message> filterByType(List<Message> messages, int type) {
        return messages.stream().filter(message -> message.type() == type).toList();
    }

    /** Returns the context of a venue stage that has no relay. */
    public static SessionContext createSessionContext(TransportContext transport, ChunkQueue entries) {
        return new SessionContext(
                transport,
                transport.clock()::nanoTime,
                BUFFER_SIZES,
                entries,
                1,
                1,
                List.of(),
                epoch -> {},
                new SharedProbes());
    }

    public long getTimeNs() {
        return timeNs;
    }

    /** Runs {@code dutyCycle} once per simulated millisecond. */
    public void runCycles(int durationMs, Runnable dutyCycle) {
        for (int cycle = 0; cycle < durationMs; cycle++) {
            timeNs += TimeUnit.MILLISECONDS.toNanos(1);
            transport.poller().poll();
            dutyCycle.run();
        }
    }
}
