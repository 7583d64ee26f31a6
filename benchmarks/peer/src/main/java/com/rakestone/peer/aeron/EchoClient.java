package com.rakestone.peer.aeron;

import com.rakestone.peer.harness.ChildProcess;
import com.rakestone.peer.harness.LatencyRecorder;
import com.rakestone.peer.harness.LoadSettings;
import com.rakestone.peer.harness.SendSchedule;
import io.aeron.cluster.client.AeronCluster;
import io.aeron.cluster.client.EgressListener;
import io.aeron.logbuffer.Header;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.UnsafeBuffer;

/** The load client's process. A message that a failed leader loses is not resent, and counts as unanswered. */
final class EchoClient implements EgressListener {
    static final String THREAD_NAME = "client";
    private static final int MAX_BATCH_SIZE = 32;

    private final AeronSettings settings;
    private final boolean hasFault;
    private final UnsafeBuffer message = new UnsafeBuffer(ByteBuffer.allocateDirect(LoadSettings.MESSAGE_LENGTH));
    private final AeronCluster cluster;
    private final long startTimeNs;
    private final SendSchedule schedule;
    private final LatencyRecorder recorder;
    private int leaderChangeCount;

    private EchoClient(AeronSettings settings, boolean hasFault) {
        this.hasFault = hasFault;
        this.settings = settings;
        settings.launchDriver(AeronSettings.CLIENT_DRIVER_ID);
        cluster = AeronCluster.connect(settings.createClientContext()
                .egressListener(this)
                .isIngressExclusive(true)
                .ingressChannel("aeron:udp")
                .egressChannel(AeronSettings.EPHEMERAL_CHANNEL));
        // A new thread inherits its creator's affinity, so this thread is pinned after Aeron has started its own.
        settings.load().cpus().pinThread(THREAD_NAME);
        startTimeNs = System.nanoTime();
        schedule = new SendSchedule(settings.load(), startTimeNs);
        recorder = new LatencyRecorder(settings.load(), startTimeNs);
    }

    public static void main(String[] arguments) {
        Settings settings = ChildProcess.initializeChild(arguments, Settings.class);
        new EchoClient(settings.aeron(), settings.hasFault()).runLoad();
    }

    @Override
    public void onMessage(long sessionId, long timestamp, DirectBuffer buffer, int offset, int length, Header header) {
        recorder.recordMessage(buffer, offset, System.nanoTime());
    }

    @Override
    public void onNewLeader(long sessionId, long leadershipTermId, int leaderMemberId, String ingressEndpoints) {
        leaderChangeCount++;
    }

    /** Sends the parent the leader's ID when the fault is due, then the measurement and the count of leader changes. */
    private void runLoad() {
        IdleStrategy idleStrategy = settings.load().cpus().createIdleStrategy(THREAD_NAME);
        long faultTimeNs =
                startTimeNs + TimeUnit.SECONDS.toNanos(settings.load().warmupSeconds() + 1L);
        boolean isFaultPending = hasFault;
        for (long nowNs = startTimeNs; !recorder.isComplete(nowNs); nowNs = System.nanoTime()) {
            idleStrategy.idle(sendDueMessages(nowNs) + Egress.pollBatch(cluster));
            if (isFaultPending && nowNs >= faultTimeNs) {
                isFaultPending = false;
                ChildProcess.sendMessage(cluster.leaderMemberId());
            }
        }
        ChildProcess.sendMessage(recorder.toMeasurement(System.nanoTime()));
        ChildProcess.sendMessage(leaderChangeCount);
    }

    private int sendDueMessages(long nowNs) {
        int sentCount = 0;
        while (sentCount < MAX_BATCH_SIZE && schedule.isMessageDue(nowNs)) {
            schedule.encodeMessage(message, 0);
            if (cluster.offer(message, 0, LoadSettings.MESSAGE_LENGTH) < 0) {
                break;
            }
            schedule.markSent();
            sentCount++;
        }
        return sentCount;
    }

    record Settings(AeronSettings aeron, boolean hasFault) {}
}
