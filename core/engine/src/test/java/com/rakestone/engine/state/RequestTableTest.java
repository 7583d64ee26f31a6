package com.rakestone.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.VenueQueue;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class RequestTableTest {
    /** A search that visited each number of such a gap would not end. */
    private static final long LARGE_GAP = 1L << 50;

    private final SessionTable sessions = new SessionTable();
    private final RequestTable requests = new RequestTable(0, sessions);
    private final List<TreeSet<Long>> numbersBySession = List.of(new TreeSet<>(), new TreeSet<>(), new TreeSet<>());
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void queueWithGapsMatchesSortedSet() {
        sessions.addId(1);
        sessions.addId(2);
        for (int step = 0; step < 100_000; step++) {
            int sessionId = random.nextInt(1, 3);
            TreeSet<Long> numbers = numbersBySession.get(sessionId);
            // Phases of growth and of decline alternate.
            if (numbers.isEmpty() || random.nextInt(10) < (step / 10_000 % 2 == 0 ? 7 : 2)) {
                numbers.add(enqueueRequest(sessionId));
            } else {
                long number = Objects.requireNonNullElse(numbers.ceiling(drawNumber(sessionId)), numbers.last());
                numbers.remove(number);
                requests.removeRequest(sessionId, number, requests.findRow(sessionId, number));
            }
            if (step % 7001 == 0) {
                requests.rebuildPageOrder();
            }

            long cursor = drawNumber(sessionId);
            assertThat(requests.findNextNumber(sessionId, cursor))
                    .isEqualTo(Objects.requireNonNullElse(numbers.higher(cursor), VenueQueue.NO_REQUEST));
            if (!numbers.isEmpty()) {
                assertThat(sessions.get(sessionId, SessionTable.FIRST_UNANSWERED_NUMBER))
                        .isEqualTo(numbers.first());
                assertThat(sessions.get(sessionId, SessionTable.LAST_UNANSWERED_NUMBER))
                        .isEqualTo(numbers.last());
            }
        }
    }

    private long enqueueRequest(int sessionId) {
        if (random.nextInt(100) == 0) {
            sessions.add(sessionId, SessionTable.LAST_REQUEST_NUMBER, random.nextBoolean() ? LARGE_GAP : 40);
        }
        requests.enqueueRequest(sessionId, RequestTable.NEW, 1, 0);
        return sessions.get(sessionId, SessionTable.LAST_REQUEST_NUMBER);
    }

    /** Returns any number, or one near an unanswered request. */
    private long drawNumber(int sessionId) {
        long number = random.nextLong(sessions.get(sessionId, SessionTable.LAST_REQUEST_NUMBER) + 2);
        Long unanswered = numbersBySession.get(sessionId).floor(number);
        return unanswered == null || random.nextInt(4) == 0
                ? number
                : Math.max(0, unanswered + random.nextInt(-40, 40));
    }
}
