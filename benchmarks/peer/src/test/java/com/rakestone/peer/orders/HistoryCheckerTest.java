package com.rakestone.peer.orders;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.peer.harness.CpuPlan;
import com.rakestone.peer.harness.LoadSettings;
import com.rakestone.peer.harness.Threading;
import com.rakestone.peer.orders.MessageFile.Direction;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class HistoryCheckerTest {
    private static final LoadSettings LOAD = new LoadSettings(
            LoadSettings.Durability.DISK, 10_000, 0, 2, new CpuPlan(Threading.SHARED, Map.of(), List.of()));

    @TempDir
    Path directory;

    private List<MessageFile> inboxes;
    private List<MessageFile> outboxes;
    private OrderEngine engine;
    private Venue venue;
    private Defect pendingDefect;
    private int logIndex;

    @Test
    void engineAgreesWithTheModelOnEveryKindOfAnswer() throws IOException {
        OrderMeasurement measurement = runTrace();

        assertThat(measurement.violations()).isEmpty();
        assertThat(measurement.events())
                .containsKeys(
                        "DUPLICATE", "UNKNOWN_ORDER", "ORDER_LIMIT", "POSITION_LIMIT", "NOTIONAL_LIMIT", "RATE_LIMIT");
        assertThat(measurement.latencyUs().toVenue().max()).isEqualTo(1);
        assertThat(measurement.latencyUs().toAck().max()).isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource
    void singleDefectIsAViolation(Defect defect) throws IOException {
        pendingDefect = defect;

        assertThat(runTrace().violationCount()).isPositive();
    }

    private OrderMeasurement runTrace() throws IOException {
        Job job = new JobWriter(LOAD, 1, false).writeJob(directory);
        inboxes = openFiles(job, Direction.INBOX);
        outboxes = openFiles(job, Direction.OUTBOX);
        engine = new OrderEngine(job);
        venue = new Venue(job);
        for (MessageFile requests : outboxes.subList(0, job.strategyCount())) {
            for (int index = 0; index < requests.getCount(); index++) {
                processRequest(requests.readMessage(index, new Message()));
            }
        }
        return new HistoryChecker(job, directory, new OrderStatistics(0, LOAD.durationSeconds())).checkHistory();
    }

    private void processRequest(Message message) {
        message.receiveTimeNs = (message.intendedTimeUs + 1) * 1_000L;
        message.status = engine.applyRequest(message);
        if (message.status == Status.POSITION_LIMIT && consumeDefect(Defect.WRONG_ANSWER)) {
            message.status = Status.RATE_LIMIT;
        }
        deliverEvent(message, Defect.LOST_ANSWER);
        if (message.status != Status.ACKED) {
            return;
        }
        if (consumeDefect(Defect.DUPLICATE_AT_VENUE)) {
            inboxes.get(message.venueIndex).appendMessage(message);
        }
        if (!consumeDefect(Defect.MISSING_AT_VENUE)) {
            inboxes.get(message.venueIndex).appendMessage(message);
        }
        message.status = venue.executeRequest(message);
        outboxes.get(message.venueIndex).appendMessage(message);
        engine.applyReport(message);
        deliverEvent(message, Defect.LOST_REPORT);
    }

    private void deliverEvent(Message event, Defect loss) {
        event.logIndex = logIndex++;
        if (!consumeDefect(loss)) {
            inboxes.get(event.strategyIndex).appendMessage(event);
        }
    }

    private boolean consumeDefect(Defect defect) {
        if (pendingDefect != defect) {
            return false;
        }
        pendingDefect = null;
        return true;
    }

    private List<MessageFile> openFiles(Job job, Direction direction) {
        return IntStream.range(0, job.countParticipants())
                .mapToObj(index -> direction.openFile(directory, index))
                .toList();
    }

    enum Defect {
        WRONG_ANSWER,
        LOST_ANSWER,
        LOST_REPORT,
        MISSING_AT_VENUE,
        DUPLICATE_AT_VENUE
    }
}
