package com.rakestone.peer.floor;

import com.rakestone.peer.harness.ChildProcess;
import com.rakestone.peer.harness.LoadSettings;
import com.rakestone.peer.harness.SendSchedule;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.util.concurrent.locks.LockSupport;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.NoOpIdleStrategy;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Sends its share of the schedule to the primary, with every due message in one socket write. A single client spins.
 * One of several parks until its next message is due, as a strategy process of {@code bench} does.
 */
final class FloorClient {
    private FloorClient() {}

    public static void main(String[] arguments) throws IOException {
        FloorSettings settings = ChildProcess.initializeChild(arguments, FloorSettings.class);
        SocketChannel primary =
                LoopbackSockets.openConnection(settings.targetPorts().get(0));
        boolean isSingle = settings.clientCount() == 1;
        IdleStrategy idleStrategy = isSingle ? settings.prepareNetworkThread() : NoOpIdleStrategy.INSTANCE;
        ByteBuffer unsent = ByteBuffer.allocateDirect(1024 * LoadSettings.MESSAGE_LENGTH);
        MutableDirectBuffer messages = new UnsafeBuffer(unsent);
        StageTimestamps sendTimes = isSingle ? settings.createTimestamps(Stage.CLIENT_SEND) : null;
        long sentPosition = 0;
        SendSchedule schedule = new SendSchedule(
                settings.load(), readStartTimeNs(primary), settings.clientIndex(), settings.clientCount());
        while (!schedule.isComplete() || unsent.position() > 0) {
            long nowNs = System.nanoTime();
            while (unsent.remaining() >= LoadSettings.MESSAGE_LENGTH && schedule.isMessageDue(nowNs)) {
                schedule.encodeMessage(messages, unsent.position());
                schedule.markSent();
                unsent.position(unsent.position() + LoadSettings.MESSAGE_LENGTH);
            }
            if (sendTimes != null) {
                sendTimes.recordPosition(sentPosition + unsent.position());
            }
            int byteCount = unsent.flip().hasRemaining() ? primary.write(unsent) : 0;
            sentPosition += byteCount;
            unsent.compact();
            idleStrategy.idle(byteCount);
            if (!isSingle) {
                LockSupport.parkNanos(schedule.getIntendedTimeNs() - System.nanoTime());
            }
        }
    }

    private static long readStartTimeNs(SocketChannel primary) throws IOException {
        primary.configureBlocking(true);
        long startTimeNs = new DataInputStream(Channels.newInputStream(primary)).readLong();
        primary.configureBlocking(false);
        return startTimeNs;
    }
}
