package com.rakestone.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import java.time.Duration;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The timeout is zero, so it has expired at every reply. */
class JournalArchivingTest {
    private static final int FINAL_REQUEST_NUMBER = 20;

    private int requestCount;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void archiveThatMakesProgressIsAwaitedBeyondTheTimeout(boolean hasAnsweredStatus) {
        GroupResult result = awaitArchive(hasAnsweredStatus, number -> "archived through index " + number);

        assertThat(result.outcome()).isEqualTo(Outcome.DONE);
    }

    @Test
    void archiveThatStopsEndsTheWaitWithItsLastIndex() {
        GroupResult result = awaitArchive(true, number -> "archived through index " + Math.min(number, 5));

        assertThat(result.outcome()).isEqualTo(Outcome.UNKNOWN);
        assertThat(result.message()).isEqualTo("archived through index 5");
    }

    @Test
    void differentFailuresAreNoProgress() {
        assertThat(awaitArchive(true, number -> "failure " + number).outcome()).isEqualTo(Outcome.UNKNOWN);
    }

    @Test
    void unreachableReplicaGetsOneRequest() {
        awaitArchive(false, number -> "no reply before the timeout");

        assertThat(requestCount).isOne();
    }

    private GroupResult awaitArchive(boolean isReachable, IntFunction<String> messagesByRequestNumber) {
        return JournalArchiving.awaitArchive(
                timeout -> {
                    Outcome outcome = ++requestCount < FINAL_REQUEST_NUMBER ? Outcome.UNKNOWN : Outcome.DONE;
                    return GroupResult.ofMessage(1, outcome, messagesByRequestNumber.apply(requestCount));
                },
                isReachable,
                Duration.ZERO);
    }
}
