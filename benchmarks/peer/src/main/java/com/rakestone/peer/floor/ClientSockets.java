package com.rakestone.peer.floor;

import com.rakestone.peer.harness.CpuPlan;
import com.rakestone.peer.harness.LoadSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.BufferUtil;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.ringbuffer.ManyToOneRingBuffer;
import org.agrona.concurrent.ringbuffer.RingBuffer;
import org.agrona.concurrent.ringbuffer.RingBufferDescriptor;

/**
 * The primary's connections to its clients. The network thread reads a single client itself. Several clients need one
 * system call for each message, which would saturate that thread, so reader threads share them.
 */
final class ClientSockets {
    static final List<String> READER_NAMES =
            IntStream.range(0, 4).mapToObj(index -> "READER_" + index).toList();

    private static final int QUEUE_CAPACITY = 1 << 20;
    private static final int READ_CAPACITY = 64 * LoadSettings.MESSAGE_LENGTH;
    private static final int MESSAGES_TYPE = 1;

    private final RingBuffer queue = new ManyToOneRingBuffer(new UnsafeBuffer(
            BufferUtil.allocateDirectAligned(QUEUE_CAPACITY + RingBufferDescriptor.TRAILER_LENGTH, Long.BYTES)));
    private final List<SocketChannel> channels;

    /** Waits for {@code clientCount} connections, and sends each the start time of the schedule. */
    ClientSockets(int clientCount, CpuPlan cpus) throws IOException {
        channels = LoopbackSockets.acceptConnections(clientCount);
        long startTimeNs = System.nanoTime();
        for (SocketChannel channel : channels) {
            channel.write(ByteBuffer.allocate(Long.BYTES).putLong(0, startTimeNs));
        }
        for (int index = 0; clientCount > 1 && index < READER_NAMES.size(); index++) {
            startReader(index, cpus);
        }
    }

    /** Appends what has arrived to {@code log}. Returns 0 if nothing has. */
    int receiveBytes(ReplicaLog log, long retainedPosition) throws IOException {
        if (channels.size() == 1) {
            return log.receiveBytes(channels.get(0), retainedPosition);
        }
        return log.hasCapacity(QUEUE_CAPACITY, retainedPosition) ? queue.read(log) : 0;
    }

    private void startReader(int readerIndex, CpuPlan cpus) throws IOException {
        Selector selector = Selector.open();
        for (int index = readerIndex; index < channels.size(); index += READER_NAMES.size()) {
            channels.get(index)
                    .register(
                            selector, SelectionKey.OP_READ, new UnsafeBuffer(ByteBuffer.allocateDirect(READ_CAPACITY)));
        }
        String name = READER_NAMES.get(readerIndex);
        cpus.createThreadFactory(name)
                .newThread(() -> runReader(selector, cpus.createIdleStrategy(name)))
                .start();
    }

    private void runReader(Selector selector, IdleStrategy idleStrategy) {
        Consumer<SelectionKey> reader = this::readMessages;
        try {
            while (true) {
                idleStrategy.idle(selector.selectNow(reader));
            }
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
    }

    /** Queues only whole messages, so that the bytes of two clients do not interleave. */
    private void readMessages(SelectionKey key) {
        UnsafeBuffer messages = (UnsafeBuffer) key.attachment();
        ByteBuffer received = messages.byteBuffer();
        try {
            ((SocketChannel) key.channel()).read(received);
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
        int length = received.position() - received.position() % LoadSettings.MESSAGE_LENGTH;
        while (length > 0 && !queue.write(MESSAGES_TYPE, messages, 0, length)) {
            Thread.onSpinWait();
        }
        received.flip().position(length).compact();
    }
}
