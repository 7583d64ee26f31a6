package com.rakestone.bench.spool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.bench.workload.TrafficOptions;
import com.rakestone.bench.workload.Workload;
import com.rakestone.checker.history.RowSource;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolTest {
    @TempDir
    Path directory;

    @Test
    void eachStrategyReadsBackItsOwnRequests() {
        RowSource<TraceRow> trace = Workload.generate(
                        new TrafficOptions(
                                1_500, 1, 1, false, true, 0, 0, 0, TrafficOptions.DEFAULT_REPLACE_PERCENT, false),
                        3,
                        50)
                .trace();
        Spool spool = new Spool(directory);

        TraceSummary summary = spool.splitTrace(trace);

        assertThat(summary.strategies()).extracting(TraceSummary.Strategy::id).containsExactly(1, 2, 3);
        for (TraceSummary.Strategy strategy : summary.strategies()) {
            List<TraceRow> expected = copyRows(trace).stream()
                    .filter(row -> row.strategyId == strategy.id())
                    .toList();
            assertThat(copyRows(spool.getRequests(strategy.id(), summary)))
                    .usingRecursiveComparison()
                    .isEqualTo(expected);
            assertThat(strategy.requestCount()).isEqualTo(expected.size());
            assertThat(strategy.accounts())
                    .hasSameElementsAs(expected.stream().map(row -> row.account).toList());
        }
    }

    @Test
    void emptyTraceIsRefused() {
        assertThatThrownBy(() -> new Spool(directory).splitTrace(RowSource.of(List.of())))
                .hasMessage("the workload has no requests");
    }

    @Test
    void eventsWithExtremeValuesSurviveAPipeThatIsSmallerThanTheFile() {
        Spool spool = new Spool(directory);
        RandomGenerator random = new SplittableRandom(1);
        List<String> expected = new ArrayList<>();
        try (AsyncFileIo fileIo = new AsyncFileIo();
                EventWriter writer = new EventWriter(fileIo.writeBehind(spool.createEventFile(9), 0))) {
            for (int timeNs = 0; timeNs < 20_000; timeNs++) {
                Event event = new Event().reset(EventType.FILLED, random.nextLong());
                event.sequence = random.nextLong();
                event.journalIndex = random.nextLong();
                event.journalTimeNs = random.nextLong();
                event.quantity = Long.MIN_VALUE;
                event.price = Long.MAX_VALUE;
                event.executionId = random.nextLong();
                writer.writeEvent(timeNs, 2, event);
                expected.add(describeEvent(timeNs + 5L, 2, event));
            }
        }

        List<String> actual = new ArrayList<>();
        spool.getEvents(9, 5).forEachRow(row -> actual.add(describeEvent(row.receiveTimeNs, row.groupId, row.event)));
        assertThat(actual).isEqualTo(expected);
    }

    @Test
    void readAheadDeliversAFileThatIsLargerThanThePipe() throws IOException {
        byte[] bytes = new byte[1_000_003];
        new SplittableRandom(1).nextBytes(bytes);
        try (AsyncFileIo fileIo = new AsyncFileIo()) {
            assertThat(fileIo.readAhead(new ByteArrayInputStream(bytes), 0).readAllBytes())
                    .isEqualTo(bytes);
        }
    }

    private static String describeEvent(long timeNs, int groupId, Event event) {
        return List.of(timeNs, groupId, event.journalIndex, event.journalTimeNs, event)
                .toString();
    }

    private static List<TraceRow> copyRows(RowSource<TraceRow> source) {
        List<TraceRow> rows = new ArrayList<>();
        source.forEachRow(row -> rows.add(new TraceRow().copyFrom(row)));
        return rows;
    }
}
