package com.rakestone.engine;

import static com.rakestone.engine.EngineFixture.SECOND_NS;
import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.table.SnapshotCursor;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotTest {
    /** Differs from the fixture's, because the preallocation must not affect the state. */
    private static final Capacities PREALLOCATION = new Capacities(999, 9, 9, 9, 9, 9, 9, 9, 9);

    /** A snapshot is taken while fills arrive, after one that was abandoned. With the tail it equals a full replay. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void snapshotAndTailHaveDigestOfFullReplay(long seed) throws IOException {
        RandomTrading trading = new RandomTrading(seed);
        EngineFixture fixture = trading.fixture;
        SnapshotCursor abandoned = fixture.engine.startSnapshot();
        trading.runSteps(200);
        int snapshotIndex = fixture.journal.size();
        int eventCount = fixture.output.events.size();
        RecordingOutput restoredOutput = new RecordingOutput();
        Engine restored = new Engine(PREALLOCATION, fixture.history.copy(), restoredOutput);
        byte[] snapshot = Snapshots.takeSnapshot(fixture.engine, () -> {
            abandoned.close();
            trading.runSteps(10);
            trading.fillAnyOrder();
        });

        restored.loadSnapshot(new ByteArrayInputStream(snapshot));
        assertThat(restored.getAppliedIndex()).isEqualTo(snapshotIndex);
        fixture.journal.stream().skip(snapshotIndex).forEach(entry -> entry.applyAsBatch(restored));

        assertThat(restored.getSummary()).isEqualTo(fixture.engine.getSummary());
        assertThat(restoredOutput.events)
                .anyMatch(event -> event.type == EventType.FILLED)
                .map(Event::toString)
                .isEqualTo(fixture.output.events.stream()
                        .skip(eventCount)
                        .map(Event::toString)
                        .toList());
    }

    @Test
    void snapshotAtAnyIndexOfBootstrapKeepsStagedRows() throws IOException {
        EngineFixture fixture = new EngineFixture();
        Engine reloaded = new Engine(PREALLOCATION, new MemoryHistory(), new RecordingOutput());
        for (EngineFixture.JournalEntry entry : fixture.journal) {
            reloaded.loadSnapshot(new ByteArrayInputStream(Snapshots.takeSnapshot(reloaded)));
            entry.applyTo(reloaded);
        }
        assertThat(reloaded.getDigest()).isEqualTo(fixture.engine.getDigest());
    }

    @Test
    void sizeFollowsOpenOrders() {
        EngineFixture fixture = new EngineFixture();
        int emptyLength = Snapshots.takeSnapshot(fixture.engine).length;
        LongStream.rangeClosed(1, 10_000).forEach(id -> fixture.openOrder(buy(id, 10, 20)));
        fixture.advanceTime(SECOND_NS);
        assertThat(Snapshots.takeSnapshot(fixture.engine).length).isBetween(10_000 * 30, 10_000 * 60);
        fixture.applyCommand(new Command.Kill(HaltTarget.FIRM));
        fixture.finishPendingWork();
        assertThat(fixture.getVenue(1).confirmRequests()).hasSize(10_000);
        assertThat(Snapshots.takeSnapshot(fixture.engine).length).isLessThan(emptyLength + 300);
    }

    @Test
    void everyFlippedOrMissingByteIsDetected() {
        Engine engine = new EngineFixture().engine;
        byte[] snapshot = Snapshots.takeSnapshot(engine);
        for (int index = 0; index < snapshot.length; index++) {
            byte[] flipped = snapshot.clone();
            flipped[index] ^= (byte) (1 << (index % Byte.SIZE));
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(snapshot, index))) {
                assertThatIOException().isThrownBy(() -> engine.loadSnapshot(new ByteArrayInputStream(damaged)));
                assertThat(engine.getDigest()).isZero();
            }
        }
    }

    @Test
    void loadReadsNoByteBeyondSnapshot() throws IOException {
        Engine engine = new EngineFixture().engine;
        byte[] snapshot = Snapshots.takeSnapshot(engine);
        ByteArrayInputStream input = new ByteArrayInputStream(Arrays.copyOf(snapshot, snapshot.length + 5));
        engine.loadSnapshot(input);
        assertThat(input.available()).isEqualTo(5);
    }

    @Test
    void digestCoversState() {
        Stream<TestOrder> orders = Stream.of(buy(1, 10, 20), buy(1, 20, 10), sell(1, 10, 20), buy(1, 10, 98));
        assertThat(orders.map(order -> {
                    EngineFixture fixture = new EngineFixture();
                    fixture.submitOrder(order);
                    return fixture.engine.getDigest();
                }))
                .doesNotHaveDuplicates();
    }
}
