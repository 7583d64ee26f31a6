package com.rakestone.legacy.v4;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.legacy.v4.GoldenJournal.Step;
import com.rakestone.legacy.v4.engine.api.AcceptedLogon;
import com.rakestone.legacy.v4.engine.api.Alarm;
import com.rakestone.legacy.v4.engine.api.CommandResult;
import com.rakestone.legacy.v4.engine.api.EngineOutput;
import com.rakestone.legacy.v4.engine.api.ReferenceSnapshot;
import com.rakestone.legacy.v4.protocol.Event;
import com.rakestone.legacy.v4.protocol.EventHistory;
import com.rakestone.legacy.v4.protocol.EventRecord;
import com.rakestone.legacy.v4.protocol.VenueDetails;
import com.rakestone.legacy.v4.protocol.sbe.LogoutReason;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Shows that the frozen engine does what each release did. The venue requests and allocation messages in the files are
 * read from tables, so the digests of the recorded snapshots cover them.
 */
class GoldenJournalTest {
    private static final Set<String> KINDS = Set.of("event", "alarm", "logout", "logon", "result");

    @ParameterizedTest
    @MethodSource("com.rakestone.legacy.v4.GoldenJournal#listNames")
    void replayFromStartAndFromEachSnapshotGivesRecordedOutputsAndState(String name) throws IOException {
        GoldenJournal journal = GoldenJournal.readResource(name);
        Replay fromStart = new Replay();
        List<Replay> replays = new ArrayList<>(List.of(fromStart));

        for (Step step : journal.steps()) {
            replays.forEach(replay -> replay.applyStep(step));
            byte[] snapshot = journal.snapshotsByIndex().get(step.index());
            if (snapshot != null) {
                Replay restored = new Replay();
                restored.outcomes.putAll(fromStart.outcomes);
                restored.engine.loadSnapshot(new ByteArrayInputStream(snapshot));
                assertThat(fromStart.engine.getDigest())
                        .as("digest at index %d", step.index())
                        .isEqualTo(restored.engine.getDigest());
                replays.add(restored);
            }
        }

        Step last = journal.steps().get(journal.steps().size() - 1);
        for (Replay replay : replays) {
            replay.engine.beginBatch(last.epoch(), last.journalTimeNs(), last.wallClockNs());
            replay.engine.activateVersion4(last.index() + 1);
        }
        assertThat(replays)
                .hasSizeGreaterThan(1)
                .map(replay -> replay.engine.getDigest())
                .containsOnly(fromStart.engine.getDigest());
    }

    private static final class Replay implements EngineOutput, EventHistory {
        private record RequestKey(int strategyId, long clientOrderId) {}

        private record Logout(long connectionToken, LogoutReason reason) {}

        final FrozenEngine engine = new FrozenEngine(this, this);
        final Map<RequestKey, long[]> outcomes = new HashMap<>();

        /** A file has the lines of one entry in the order of these lists. */
        private final List<String> eventLines = new ArrayList<>();

        private final List<String> logoutLines = new ArrayList<>();
        private final List<String> logonLines = new ArrayList<>();
        private final List<String> resultLines = new ArrayList<>();

        void applyStep(Step step) {
            engine.beginBatch(step.epoch(), step.journalTimeNs(), step.wallClockNs());
            engine.applyEntries(step.index(), step.frame(), 0, step.frame().length);
            List<List<String>> lists = List.of(eventLines, logoutLines, logonLines, resultLines);
            List<String> actual = lists.stream().flatMap(List::stream).toList();
            List<String> expected = OutputLines.selectKinds(step.lines(), KINDS);
            if (!OutputLines.matchLines(actual, expected)) {
                assertThat(actual).as("index %d", step.index()).isEqualTo(expected);
            }
            lists.forEach(List::clear);
        }

        @Override
        public void onEventRecord(long[] words, VenueDetails details) {
            int strategyId = EventRecord.getStrategyId(words[EventRecord.HEADER]);
            Event event = EventRecord.decodeEvent(words, 0, new Event());
            if (event.sequence != 0 && event.isOutcome()) {
                outcomes.put(new RequestKey(strategyId, event.clientOrderId), words.clone());
            }
            eventLines.add(OutputLines.describeEvent(strategyId, event));
        }

        @Override
        public void onAlarm(Alarm alarm) {
            eventLines.add("alarm " + alarm.kind());
        }

        @Override
        public void onLogout(long connectionToken, int strategyId, LogoutReason reason, String detail) {
            logoutLines.add(OutputLines.describeRecord("logout", new Logout(connectionToken, reason)));
        }

        @Override
        public void onLogonAccepted(AcceptedLogon logon) {
            logonLines.add(OutputLines.describeRecord("logon", logon));
        }

        @Override
        public void onCommandResult(CommandResult result) {
            resultLines.add(OutputLines.describeRecord("result", result));
        }

        @Override
        public void onReferenceDataChanged(ReferenceSnapshot referenceData) {}

        @Override
        public long findOutcome(int strategyId, long clientOrderId, Event outcome) {
            long[] words = outcomes.get(new RequestKey(strategyId, clientOrderId));
            if (words == null) {
                return NOT_FOUND;
            }
            EventRecord.decodeEvent(words, 0, outcome);
            return words[EventRecord.FINGERPRINT];
        }

        @Override
        public void startDay(int tradingDay) {
            outcomes.clear();
        }
    }
}
