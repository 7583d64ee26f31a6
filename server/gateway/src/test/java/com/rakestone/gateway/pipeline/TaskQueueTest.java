package com.rakestone.gateway.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TaskQueueTest {
    private boolean isWakeupPending;
    private final TaskQueue queue = new TaskQueue(() -> isWakeupPending = true);

    @Test
    void stageIsWokenAgainOnlyWhileTasksRemain() {
        queue.execute(() -> isWakeupPending = false);
        queue.execute(() -> isWakeupPending = false);

        queue.runNextTask();
        assertThat(isWakeupPending).isTrue();

        queue.runNextTask();
        assertThat(isWakeupPending).isFalse();
    }

    @Test
    void failedCallStopsTheStageAndFailsItsFuture() {
        RuntimeException failure = new IllegalStateException("broken invariant");
        CompletableFuture<Object> result = queue.submitCall(() -> {
            throw failure;
        });

        assertThatThrownBy(queue::runNextTask).isSameAs(failure);
        assertThat(result).isCompletedExceptionally();
    }
}
