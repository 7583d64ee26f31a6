package com.rakestone.peer.floor;

import com.rakestone.peer.harness.LoadSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/** The primary's connections to its clients. It appends their messages to the log without interleaving their bytes. */
final class ClientSockets {
    private final Selector selector = Selector.open();
    private final Queue<SocketChannel> readyChannels = new ArrayDeque<>();
    private final Consumer<SelectionKey> readyHandler = this::enqueueChannel;
    private final List<SocketChannel> channels;

    /** Waits for {@code clientCount} connections, and sends each the start time of the schedule. */
    ClientSockets(int clientCount) throws IOException {
        channels = LoopbackSockets.acceptConnections(clientCount);
        long startTimeNs = System.nanoTime();
        for (SocketChannel channel : channels) {
            channel.write(ByteBuffer.allocate(Long.BYTES).putLong(0, startTimeNs));
        }
        if (clientCount > 1) {
            for (SocketChannel channel : channels) {
                channel.register(selector, SelectionKey.OP_READ);
            }
        }
    }

    /** Reads each ready socket once. Returns the byte count. */
    int receiveBytes(ReplicaLog log, long retainedPosition) throws IOException {
        if (channels.size() == 1) {
            return log.receiveBytes(channels.get(0), retainedPosition);
        }
        if (readyChannels.isEmpty()) {
            selector.selectNow(readyHandler);
        }
        int byteCount = 0;
        while (!readyChannels.isEmpty()) {
            byteCount += log.receiveBytes(readyChannels.element(), retainedPosition);
            if (log.getReceivedPosition() % LoadSettings.MESSAGE_LENGTH != 0) {
                // The rest of this client's message must come next.
                break;
            }
            readyChannels.remove();
        }
        return byteCount;
    }

    private void enqueueChannel(SelectionKey key) {
        readyChannels.add((SocketChannel) key.channel());
    }
}
