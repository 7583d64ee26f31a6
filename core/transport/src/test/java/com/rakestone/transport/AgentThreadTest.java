package com.rakestone.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class AgentThreadTest {
    private static final long ONE_HOUR_MS = TimeUnit.HOURS.toMillis(1);

    private record TestAgent(String roleName, Callable<Integer> dutyCycle) implements Agent {
        @Override
        public int doWork() throws Exception {
            return dutyCycle.call();
        }
    }

    private record RecordingPoller(BlockingQueue<Long> timeoutsMs) implements Poller {
        /** Waits until the thread blocks with a timeout of {@code expectedMs}. */
        void expectTimeout(long expectedMs) throws InterruptedException {
            for (long elapsedMs = 0, timeoutMs = 0; timeoutMs != expectedMs; elapsedMs += timeoutMs) {
                assertThat(elapsedMs)
                        .as("time without a timeout of %d ms", expectedMs)
                        .isLessThan(30_000);
                timeoutMs = timeoutsMs.take();
            }
        }

        @Override
        public void await(long timeoutMs) {
            timeoutsMs.add(timeoutMs);
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(timeoutMs));
        }

        @Override
        public void poll() {}

        @Override
        public void wake() {}

        @Override
        public void close() {}
    }

    private final AgentThread thread = new AgentThread("test", new TcpNetwork().createPoller(), 0, ONE_HOUR_MS);
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

    @AfterEach
    void closeThread() {
        thread.close();
    }

    @Test
    void blockedThreadMissesNoWakeup() throws InterruptedException {
        FrameQueue queue = new FrameQueue(1024, thread::wake);
        Semaphore receivedFrames = new Semaphore(0);
        FrameHandler handler = (type, buffer, offset, length) -> {
            receivedFrames.release();
            return true;
        };
        thread.start(List.of(new TestAgent("consumer", () -> queue.poll(handler, 1))), failure::complete);
        for (int index = 0; index < 2_000; index++) {
            assertThat(queue.offer(0, new UnsafeBuffer(new byte[0]), 0, 0)).isTrue();
            queue.wakeConsumer();
            assertThat(receivedFrames.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
        }
    }

    @Test
    void idleBackoffAppliesOnlyWhileAllowedAndEndsWithWork() throws InterruptedException {
        RecordingPoller poller = new RecordingPoller(new LinkedBlockingQueue<>());
        AtomicBoolean isAllowed = new AtomicBoolean(true);
        AtomicInteger workCount = new AtomicInteger();
        try (AgentThread idleThread = new AgentThread("idle", poller, 0, 1)) {
            idleThread.enableIdleBackoff(isAllowed::get);
            idleThread.start(List.of(new TestAgent("idle", () -> workCount.getAndSet(0))), failure::complete);

            poller.expectTimeout(AgentThread.IDLE_BLOCK_TIMEOUT_MS);
            isAllowed.set(false);
            poller.expectTimeout(1);
            isAllowed.set(true);
            poller.expectTimeout(AgentThread.IDLE_BLOCK_TIMEOUT_MS);
            workCount.set(1);
            poller.expectTimeout(1);
        }
    }

    @Test
    void agentDoesNotRunAgainAfterAnException() {
        AtomicInteger cycleCount = new AtomicInteger();
        thread.start(
                List.of(new TestAgent("failing", () -> {
                    throw new IllegalStateException("cycle " + cycleCount.incrementAndGet());
                })),
                failure::complete);
        assertThat(failure.join()).hasMessage("cycle 1");
        thread.close();
        assertThat(cycleCount).hasValue(1);
    }
}
