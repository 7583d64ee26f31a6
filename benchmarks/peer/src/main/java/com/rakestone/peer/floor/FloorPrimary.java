package com.rakestone.peer.floor;

import com.rakestone.peer.harness.ChildProcess;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import org.agrona.concurrent.IdleStrategy;

/** Replicates the clients' bytes, and forwards them to the sink once any two of the three replicas hold them. */
final class FloorPrimary {
    private FloorPrimary() {}

    public static void main(String[] arguments) throws IOException {
        FloorSettings settings = ChildProcess.initializeChild(arguments, FloorSettings.class);
        ReplicaLog log = ReplicaLog.openLog(settings);
        StageTimestamps commitTimes = settings.createTimestamps(Stage.COMMIT);
        SocketChannel sink =
                LoopbackSockets.openConnection(settings.targetPorts().get(0));
        StandbyLink first = new StandbyLink(settings.targetPorts().get(1));
        StandbyLink second = new StandbyLink(settings.targetPorts().get(2));
        IdleStrategy idleStrategy = settings.prepareNetworkThread();
        ClientSockets clients =
                new ClientSockets(settings.clientCount(), settings.load().cpus());
        long forwardedPosition = 0;
        while (true) {
            long retainedPosition = Math.min(forwardedPosition, Math.min(first.sentPosition, second.sentPosition));
            int byteCount = clients.receiveBytes(log, retainedPosition);
            byteCount += first.sendLog(log) + second.sendLog(log);
            byteCount += first.readAcknowledgements() + second.readAcknowledgements();
            long commitPosition = getMedian(log.getDurablePosition(), first.durablePosition, second.durablePosition);
            commitTimes.recordPosition(commitPosition);
            int forwardedLength = log.sendBytes(sink, forwardedPosition, commitPosition);
            forwardedPosition += forwardedLength;
            idleStrategy.idle(byteCount + forwardedLength);
        }
    }

    static long getMedian(long first, long second, long third) {
        return Math.max(Math.min(first, second), Math.min(Math.max(first, second), third));
    }

    private static final class StandbyLink {
        private final SocketChannel channel;
        private final ByteBuffer acknowledgements = ByteBuffer.allocateDirect(4096);
        long sentPosition;
        long durablePosition;

        StandbyLink(int port) throws IOException {
            channel = LoopbackSockets.openConnection(port);
        }

        int sendLog(ReplicaLog log) throws IOException {
            int length = log.sendBytes(channel, sentPosition, log.getReceivedPosition());
            sentPosition += length;
            return length;
        }

        int readAcknowledgements() throws IOException {
            if (durablePosition == sentPosition) {
                return 0;
            }
            int length = Math.max(0, channel.read(acknowledgements));
            acknowledgements.flip();
            while (acknowledgements.remaining() >= Long.BYTES) {
                durablePosition = acknowledgements.getLong();
            }
            acknowledgements.compact();
            return length;
        }
    }
}
