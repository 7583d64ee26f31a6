package com.rakestone.gateway.adapters.fix.log;

import com.rakestone.config.GatewaySettings;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.AgentRunner;
import org.agrona.concurrent.EpochNanoClock;
import org.agrona.concurrent.MessageHandler;
import org.agrona.concurrent.SleepingMillisIdleStrategy;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.ringbuffer.ManyToOneRingBuffer;
import org.agrona.concurrent.ringbuffer.RingBuffer;
import org.agrona.concurrent.ringbuffer.RingBufferDescriptor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the messages of a replica's FIX sessions to files. Trading never waits for it, so it can lose messages. */
public final class MessageLog implements Agent {
    private static final Logger LOG = LoggerFactory.getLogger(MessageLog.class);

    /** The messages of about 130,000 requests. */
    private static final int QUEUE_CAPACITY = 64 * 1024 * 1024;

    private static final long MIB = 1024 * 1024;
    private static final int MAX_RECORDS_PER_CYCLE = 1024;
    private static final long IDLE_SLEEP_MS = 2;
    private static final LineType[] LINE_TYPES = LineType.values();

    private record Session(MessageSplitter input, MessageSplitter output) {
        void endInput(boolean isLossNext) {
            input.endInput(isLossNext);
            output.endInput(isLossNext);
        }
    }

    private final RingBuffer queue;
    private final LineWriter writer;
    private final Map<Integer, Credentials> credentialsBySession = new ConcurrentHashMap<>();
    private final Map<Integer, Session> sessions = new HashMap<>();
    private final MessageHandler recordHandler = this::writeRecord;
    private boolean hasWarnedOfLoss;

    MessageLog(LogFiles files, int queueCapacity) {
        queue = new ManyToOneRingBuffer(
                new UnsafeBuffer(ByteBuffer.allocateDirect(queueCapacity + RingBufferDescriptor.TRAILER_LENGTH)));
        writer = new LineWriter(files);
    }

    /** Returns one replica's log, unless the settings have none. Nothing is written before {@link #startThread}. */
    public static Optional<MessageLog> create(GatewaySettings settings, int groupId, int replicaId) {
        // The log may share the journal's file system, so it stops well before the primary would deny orders.
        long minFreeByteCount = 2 * MIB * settings.lowDiskSpaceMib();
        return settings.findFixLogDirectory(groupId, replicaId)
                .map(directory -> new LogFiles(directory, MIB * settings.fixLogMaxMib(), minFreeByteCount))
                .map(files -> new MessageLog(files, QUEUE_CAPACITY));
    }

    /** Closing the result writes the queued messages, and ends the thread. */
    public AgentRunner startThread() {
        AgentRunner runner = new AgentRunner(
                new SleepingMillisIdleStrategy(IDLE_SLEEP_MS),
                failure -> LOG.error("The FIX log has failed to write a message", failure),
                null,
                this);
        Thread thread = new Thread(runner, roleName());
        thread.setDaemon(true);
        thread.start();
        return runner;
    }

    /** Any thread may call this. */
    public SessionRecorder createRecorder(int sessionId, Credentials credentials, EpochNanoClock wallClock) {
        credentialsBySession.merge(sessionId, credentials, Credentials::merge);
        return new SessionRecorder(queue, sessionId, wallClock);
    }

    @Override
    public String roleName() {
        return "fix-log";
    }

    @Override
    public int doWork() {
        int recordCount = queue.read(recordHandler, MAX_RECORDS_PER_CYCLE);
        writer.flush();
        return recordCount;
    }

    @Override
    public void onClose() {
        // A read ends where the queue wraps around.
        queue.read(recordHandler);
        queue.read(recordHandler);
        sessions.values().forEach(session -> session.endInput(false));
        writer.close();
    }

    private void writeRecord(int typeId, DirectBuffer buffer, int offset, int length) {
        int sessionId = buffer.getInt(offset + SessionRecorder.SESSION_OFFSET);
        Session session = sessions.get(sessionId);
        if (session == null) {
            session = addSession(sessionId);
        }
        writer.setTime(buffer.getLong(offset + SessionRecorder.TIME_OFFSET));
        long lostCount = buffer.getLong(offset + SessionRecorder.LOST_COUNT_OFFSET);
        if (lostCount > 0) {
            session.endInput(true);
            writeLoss(sessionId, lostCount);
        }
        LineType type = LINE_TYPES[typeId - 1];
        if (type == LineType.CONNECT) {
            session.endInput(false);
            writer.writeLine(sessionId, type, "");
        } else {
            MessageSplitter splitter = type == LineType.IN ? session.input() : session.output();
            splitter.appendBytes(buffer, offset + SessionRecorder.BYTES_OFFSET, length - SessionRecorder.BYTES_OFFSET);
        }
    }

    private void writeLoss(int sessionId, long lostCount) {
        writer.writeLine(sessionId, LineType.LOST, lostCount + " reads and writes did not fit the queue");
        if (!hasWarnedOfLoss) {
            hasWarnedOfLoss = true;
            LOG.warn("The FIX log is slower than the sessions; its LOST lines show where it lacks messages");
        }
    }

    private Session addSession(int sessionId) {
        Supplier<Credentials> credentials = () -> Objects.requireNonNull(credentialsBySession.get(sessionId));
        Session session = new Session(
                new MessageSplitter(writer, sessionId, LineType.IN, credentials),
                new MessageSplitter(writer, sessionId, LineType.OUT, credentials));
        sessions.put(sessionId, session);
        return session;
    }
}
