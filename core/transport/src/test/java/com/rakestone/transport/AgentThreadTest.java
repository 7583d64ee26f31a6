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
    void agentRunsOnOneThreadAtATimeWhileItMergesAndSeparates() throws InterruptedException {
        AtomicInteger mergeDepth = new AtomicInteger();
        AtomicBoolean isInDutyCycle = new AtomicBoolean();
        BlockingQueue<String> threadNames = new LinkedBlockingQueue<>(1);
        try (AgentThread child = createSpinningThread("child");
                AgentThread grandchild = createSpinningThread("grandchild")) {
            grandchild.enableMerging(child, () -> mergeDepth.get() >= 1);
            child.enableMerging(thread, () -> mergeDepth.get() == 2);
            thread.start(List.of(new TestAgent("idle", () -> 0)), failure::complete);
            child.start(List.of(new TestAgent("idle", () -> 0)), failure::complete);
            grandchild.start(
                    List.of(new TestAgent("recorder", () -> {
                        if (isInDutyCycle.getAndSet(true)) {
                            failure.complete(new AssertionError("two duty cycles overlap"));
                        }
                        threadNames.offer(Thread.currentThread().getName());
                        Thread.sleep(2);
                        isInDutyCycle.set(false);
                        return 0;
                    })),
                    failure::complete);

            for (int step = 0; step < 30; step++) {
                mergeDepth.set(step % 3);
                String expectedName = List.of("grandchild", "child", "test").get(step % 3);
                long deadlineNs = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
                while (!expectedName.equals(threadNames.poll(1, TimeUnit.SECONDS))) {
                    assertThat(deadlineNs - System.nanoTime()).as(expectedName).isPositive();
                }
            }
        }
        assertThat(failure).isNotDone();
    }

    @Test
    void agentThatFailsWhileMergedNeverRunsAgain() {
        AtomicBoolean shouldMerge = new AtomicBoolean(true);
        AtomicInteger callCount = new AtomicInteger();
        try (AgentThread child = createSpinningThread("child")) {
            child.enableMerging(thread, shouldMerge::get);
            thread.start(List.of(new TestAgent("idle", () -> 0)), failure::complete);
            child.start(
                    List.of(new Agent() {
                        @Override
                        public int doWork() {
                            callCount.incrementAndGet();
                            shouldMerge.set(false);
                            throw new IllegalStateException("half-updated");
                        }

                        @Override
                        public void onClose() {
                            callCount.incrementAndGet();
                        }

                        @Override
                        public String roleName() {
                            return "failing";
                        }
                    }),
                    failure::complete);

            assertThat(failure.join()).hasMessage("half-updated");
        }
        assertThat(callCount).hasValue(1);
    }

    private static AgentThread createSpinningThread(String name) {
        return new AgentThread(name, new TcpNetwork().createPoller(), Long.MAX_VALUE, 1);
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
