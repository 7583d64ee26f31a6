package com.rakestone.gateway.events;

import com.rakestone.gateway.pipeline.ProgressFlag;
import com.rakestone.gateway.pipeline.Stage;
import com.rakestone.gateway.pipeline.StageChannels;
import com.rakestone.gateway.pipeline.StageWakeups;
import java.util.concurrent.locks.ReentrantLock;
import org.agrona.concurrent.Agent;

/**
 * The event stage. It never stops consuming, so a change of role is not stalled behind a stalled disk or strategy stage.
 * Instead it stops the engine stage, which bounds their overflow by the size of the ring. See journal/event-stage.md.
 */
public final class EventAgent implements Agent {
    /** The records of one step stay in the L1 cache between storing and encoding. */
    private static final int RECORDS_PER_STEP = 128;

    private static final int MAX_RECORDS_PER_PUBLICATION = 1024;

    /** On a shared thread, a duty cycle must take all that the engine stage has produced in its own. */
    private static final int MAX_RECORDS_PER_CYCLE = 16_384;

    private final OutputQueue queue;
    private final StrategyNotifier notifier;
    private final OutputDispatcher dispatcher;
    private final OutputQueue.Reader reader;
    private final ProgressFlag progress;
    private final Runnable engineWakeup;

    /** Contended only by {@link #drainOutput}. */
    private final ReentrantLock consumerLock = new ReentrantLock();

    private volatile boolean isBackPressured;

    public EventAgent(StageChannels channels, int recordCapacity, StageWakeups wakeups) {
        queue = new OutputQueue(recordCapacity, wakeups.getWakeup(Stage.EVENTS, 0));
        notifier = new StrategyNotifier(channels.strategies().list(), channels.events().eventCounts);
        dispatcher = new OutputDispatcher(channels.events(), channels.admin(), notifier);
        reader = queue.createReader(dispatcher);
        progress = channels.events().progress;
        engineWakeup = wakeups.getWakeup(Stage.ENGINE, 0);
    }

    public OutputQueue getQueue() {
        return queue;
    }

    /** Returns whether the engine stage may take more input. */
    public boolean hasCapacity() {
        return queue.hasCapacity() && !isBackPressured;
    }

    /**
     * Runs this stage on the engine stage's thread until all output is stored. It is for loading a snapshot and for
     * version 1 entries, which read the event store.
     */
    public void drainOutput() {
        consumerLock.lock();
        try {
            while (!queue.isDrained()) {
                queue.transferRecords();
                processRecords();
            }
        } finally {
            consumerLock.unlock();
        }
    }

    @Override
    public int doWork() {
        progress.recordProgress();
        if ((!reader.hasRecords() && !isBackPressured) || !consumerLock.tryLock()) {
            return 0;
        }
        try {
            return processRecords();
        } finally {
            consumerLock.unlock();
        }
    }

    @Override
    public String roleName() {
        return "events";
    }

    /** Returns the work count. A standby that has no backlog reports none, so that its thread does not spin. */
    private int processRecords() {
        int recordCount = 0;
        do {
            recordCount += publishRecords();
        } while (recordCount < MAX_RECORDS_PER_CYCLE && reader.hasRecords());
        return notifier.isServing() || recordCount >= MAX_RECORDS_PER_CYCLE ? recordCount : 0;
    }

    private int publishRecords() {
        int recordCount = 0;
        while (recordCount < MAX_RECORDS_PER_PUBLICATION && reader.hasRecords()) {
            recordCount += reader.pollRecords(RECORDS_PER_STEP);
        }
        boolean wasEngineBlocked = !hasCapacity();
        boolean hasOutputCapacity = notifier.publishNotifications() && dispatcher.hasStoreCapacity();
        if (isBackPressured == hasOutputCapacity) {
            isBackPressured = !hasOutputCapacity;
        }
        if (wasEngineBlocked && hasOutputCapacity) {
            engineWakeup.run();
        }
        return recordCount;
    }
}
