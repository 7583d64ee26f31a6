package com.rakestone.peer.floor;

import com.rakestone.peer.harness.ChildProcess;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import org.agrona.concurrent.IdleStrategy;

/** Stores the primary's bytes and acknowledges its durable position. */
final class FloorStandby {
    private FloorStandby() {}

    public static void main(String[] arguments) throws IOException {
        FloorSettings settings = ChildProcess.initializeChild(arguments, FloorSettings.class);
        ReplicaLog log = ReplicaLog.openLog(settings);
        IdleStrategy idleStrategy = settings.prepareNetworkThread();
        SocketChannel primary = LoopbackSockets.acceptConnections(1).get(0);
        ByteBuffer acknowledgement = ByteBuffer.allocateDirect(Long.BYTES).limit(0);
        long acknowledgedPosition = 0;
        while (true) {
            int byteCount = log.receiveBytes(primary, Long.MAX_VALUE);
            if (!acknowledgement.hasRemaining() && log.getDurablePosition() > acknowledgedPosition) {
                acknowledgedPosition = log.getDurablePosition();
                acknowledgement.clear().putLong(acknowledgedPosition).flip();
            }
            if (acknowledgement.hasRemaining()) {
                byteCount += primary.write(acknowledgement);
            }
            idleStrategy.idle(byteCount);
        }
    }
}
