package com.rakestone.peer.floor;

import com.rakestone.peer.harness.ChildProcess;
import com.rakestone.peer.harness.LoadSettings;
import com.rakestone.peer.harness.SendSchedule;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.UnsafeBuffer;

/** Sends the schedule to the primary, with every due message in one socket write. */
final class FloorClient {
    private FloorClient() {}

    public static void main(String[] arguments) throws IOException {
        FloorSettings settings = ChildProcess.initializeChild(arguments, FloorSettings.class);
        SocketChannel primary =
                LoopbackSockets.openConnection(settings.targetPorts().get(0));
        IdleStrategy idleStrategy = settings.prepareNetworkThread();
        ByteBuffer unsent = ByteBuffer.allocateDirect(1024 * LoadSettings.MESSAGE_LENGTH);
        MutableDirectBuffer messages = new UnsafeBuffer(unsent);
        StageTimestamps sendTimes = settings.createTimestamps(Stage.CLIENT_SEND);
        long sentPosition = 0;
        SendSchedule schedule = new SendSchedule(settings.load(), System.nanoTime());
        while (!schedule.isComplete() || unsent.position() > 0) {
            long nowNs = System.nanoTime();
            while (unsent.remaining() >= LoadSettings.MESSAGE_LENGTH && schedule.isMessageDue(nowNs)) {
                schedule.encodeMessage(messages, unsent.position());
                schedule.markSent();
                unsent.position(unsent.position() + LoadSettings.MESSAGE_LENGTH);
            }
            sendTimes.recordPosition(sentPosition + unsent.position());
            int byteCount = unsent.flip().hasRemaining() ? primary.write(unsent) : 0;
            sentPosition += byteCount;
            unsent.compact();
            idleStrategy.idle(byteCount);
        }
    }
}
