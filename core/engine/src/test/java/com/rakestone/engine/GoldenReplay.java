package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.upgrade.VersionedEngine;
import com.rakestone.legacy.v4.GoldenJournal.Step;
import com.rakestone.legacy.v4.OutputLines;
import com.rakestone.protocol.Versions;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** Applies a golden journal as a replica does: with the frozen engine until the state is converted. */
final class GoldenReplay {
    final VersionedEngine engine;
    final Transcript transcript;
    private final String journalName;
    private final MemoryHistory history;

    GoldenReplay(String journalName) {
        this(journalName, new MemoryHistory());
    }

    private GoldenReplay(String journalName, MemoryHistory history) {
        this.journalName = journalName;
        this.history = history;
        transcript = new Transcript(journalName);
        engine = new VersionedEngine(Capacities.MINIMAL, history, transcript, Versions.SUPPORTED.max());
    }

    static void assertLines(Step step, List<String> actual, List<String> expected, String origin) {
        if (!OutputLines.matchLines(actual, expected)) {
            assertThat(actual)
                    .as(
                            "%s, index %d: %s",
                            origin, step.index(), EntryFormatter.formatEntry(new UnsafeBuffer(step.frame()), 0))
                    .isEqualTo(expected);
        }
    }

    /** Returns the lines that the entry caused. Only the live engine has lines for its venue requests and messages. */
    List<String> applyStep(Step step) {
        engine.getLiveEngine().getPrefetcher().addEntries(step.frame(), 0, step.frame().length);
        engine.getLiveEngine().getPrefetcher().loadRows();
        engine.beginBatch(step.epoch(), step.journalTimeNs(), step.wallClockNs());
        engine.applyEntries(step.index(), step.frame(), 0, step.frame().length);
        return engine.isLive() ? transcript.drainLines(engine.getLiveEngine()) : transcript.drainOutputs();
    }

    byte[] takeSnapshot() {
        ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
        UnsafeBuffer chunk = new UnsafeBuffer(new byte[4096]);
        engine.writeSnapshot(chunk, length -> snapshot.write(chunk.byteArray(), 0, length));
        return snapshot.toByteArray();
    }

    /** Returns another replica, with this one's event history and the state in {@code snapshot}. */
    GoldenReplay startReplica(byte[] snapshot) throws IOException {
        GoldenReplay replica = new GoldenReplay(journalName, history.copy());
        replica.engine.loadSnapshot(new ByteArrayInputStream(snapshot));
        return replica;
    }
}
