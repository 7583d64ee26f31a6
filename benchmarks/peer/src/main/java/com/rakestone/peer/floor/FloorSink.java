package com.rakestone.peer.floor;

import com.rakestone.peer.harness.ChildProcess;
import com.rakestone.peer.harness.LatencyRecorder;
import com.rakestone.peer.harness.LoadSettings;
import com.rakestone.peer.harness.SendSchedule;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.UnsafeBuffer;

/** Receives committed messages, as a venue does, and measures them on the host's monotonic clock. */
final class FloorSink {
    private FloorSink() {}

    public static void main(String[] arguments) throws IOException {
        FloorSettings settings = ChildProcess.initializeChild(arguments, FloorSettings.class);
        StageTimestamps readTimes = settings.createTimestamps(Stage.VENUE_READ);
        IdleStrategy idleStrategy = settings.prepareNetworkThread();
        SocketChannel primary = LoopbackSockets.acceptConnections(1).get(0);
        ByteBuffer received = ByteBuffer.allocateDirect(1024 * LoadSettings.MESSAGE_LENGTH);
        DirectBuffer messages = new UnsafeBuffer(received);
        while (received.position() < LoadSettings.MESSAGE_LENGTH) {
            idleStrategy.idle(readBytes(primary, received));
        }
        LatencyRecorder recorder = new LatencyRecorder(
                settings.load(), SendSchedule.decodeStartTimeNs(settings.load(), messages), settings.clientCount());
        long receivedPosition = received.position();
        while (!recorder.isComplete(System.nanoTime())) {
            int byteCount = readBytes(primary, received);
            long nowNs = System.nanoTime();
            receivedPosition += byteCount;
            readTimes.recordPosition(receivedPosition);
            received.flip();
            while (received.remaining() >= LoadSettings.MESSAGE_LENGTH) {
                recorder.recordMessage(messages, received.position(), nowNs);
                received.position(received.position() + LoadSettings.MESSAGE_LENGTH);
            }
            received.compact();
            idleStrategy.idle(byteCount);
        }
        ChildProcess.sendMessage(recorder.toMeasurement(System.nanoTime()));
    }

    private static int readBytes(SocketChannel primary, ByteBuffer received) throws IOException {
        int byteCount = primary.read(received);
        if (byteCount < 0) {
            throw new IOException("the primary closed its connection before the end of the run");
        }
        return byteCount;
    }
}
