package com.rakestone.peer.orders;

import com.rakestone.peer.aeron.ClusterNode;
import com.rakestone.peer.aeron.ServiceAdapter;
import com.rakestone.peer.harness.ChildProcess;
import com.rakestone.peer.harness.CpuPlan;
import com.rakestone.peer.harness.LoadSettings;
import io.aeron.cluster.service.ClientSession;
import io.aeron.cluster.service.Cluster;
import io.aeron.logbuffer.Header;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** A member's process. The service answers requests, forwards them to the venues, and relays the venues' reports. */
final class OrderService extends ServiceAdapter {
    static final String LEADER_THREAD_NAME = "leader-service";

    /** Each participant's replay buffer holds as many messages as it has requests in this time. */
    private static final int RETAINED_SECONDS = 4;

    private static final int MIN_RETAINED_COUNT = 1_024;

    private final CpuPlan cpus;
    private final OrderEngine engine;
    private final Participant[] participants;
    private final Message message = new Message();
    private int appliedCount;

    private OrderService(Job job, LoadSettings load) {
        cpus = load.cpus();
        engine = new OrderEngine(job);
        int runSeconds = load.warmupSeconds() + load.durationSeconds();
        participants = job.requestCounts().stream()
                .map(count -> new Participant(Math.max(MIN_RETAINED_COUNT, count / runSeconds * RETAINED_SECONDS)))
                .toArray(Participant[]::new);
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        ClusterNode node = ChildProcess.initializeChild(arguments, ClusterNode.class);
        OrderService service = new OrderService(
                Job.readFrom(node.settings().driverDirectory()), node.settings().load());
        // Promotes the tables, which a young collection during the run would otherwise copy.
        System.gc();
        node.runNode(service);
    }

    /** Returns a heap size that fits the deduplication table and the replay buffers, after rounding to powers of two. */
    static long computeHeapMib(Job job, LoadSettings load) {
        long tableLength = 4L * Long.BYTES * job.countRequests();
        long bufferLength = 4L * Message.LENGTH * RETAINED_SECONDS * load.rate();
        return 512 + ((tableLength + bufferLength) >> 20);
    }

    /** Only the leader's service is on the order path, so it gets an exclusive CPU even if the services share one. */
    @Override
    public void onRoleChange(Cluster.Role role) {
        if (role == Cluster.Role.LEADER) {
            cpus.pinThread(LEADER_THREAD_NAME);
        }
    }

    @Override
    public void onSessionMessage(
            ClientSession session, long timestampNs, DirectBuffer buffer, int offset, int length, Header header) {
        message.decodeFrom(buffer, offset);
        Participant sender = participants[message.status.isReport() ? message.venueIndex : message.strategyIndex];
        if (message.status == Status.RESUME) {
            sender.resumeSession(session, message.receivedCount);
        } else if (message.sequence == sender.receivedCount) {
            sender.receivedCount++;
            message.logIndex = appliedCount++;
            message.logTimeSeconds = (int) TimeUnit.NANOSECONDS.toSeconds(timestampNs);
            applyMessage();
        }
    }

    private void applyMessage() {
        if (message.status.isReport()) {
            engine.applyReport(message);
        } else {
            message.status = engine.applyRequest(message);
            if (message.status == Status.ACKED) {
                participants[message.venueIndex].publishMessage(message);
            }
        }
        participants[message.strategyIndex].publishMessage(message);
    }

    /** The service's end of a {@link ParticipantSession}. Followers fill the replay buffer too, for a takeover. */
    private static final class Participant {
        private final int capacity;
        private final UnsafeBuffer replayBuffer;
        private @Nullable ClientSession session;
        private int publishedCount;
        private int sentCount;
        int receivedCount;

        Participant(int minCapacity) {
            capacity = BitUtil.findNextPositivePowerOfTwo(minCapacity);
            replayBuffer = new UnsafeBuffer(new byte[Math.multiplyExact(capacity, Message.LENGTH)]);
        }

        void resumeSession(ClientSession resumedSession, int deliveredCount) {
            session = resumedSession;
            sentCount = deliveredCount;
            flushMessages();
        }

        void publishMessage(Message output) {
            output.sequence = publishedCount++;
            output.receivedCount = receivedCount;
            output.encodeTo(replayBuffer, toOffset(output.sequence));
            flushMessages();
        }

        private void flushMessages() {
            if (publishedCount - sentCount > capacity) {
                throw new IllegalStateException("message " + sentCount + " is no longer in the replay buffer");
            }
            ClientSession target = Objects.requireNonNull(session);
            while (sentCount < publishedCount
                    && sendMessage(target, replayBuffer, toOffset(sentCount), Message.LENGTH)) {
                sentCount++;
            }
        }

        private int toOffset(int sequence) {
            return (sequence & (capacity - 1)) * Message.LENGTH;
        }
    }
}
