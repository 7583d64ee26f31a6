package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FastPathTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void everyEntryHasTheEffectThatTheGeneralHandlersGiveIt(long seed) {
        RandomTrading trading = new RandomTrading(seed);
        trading.runSteps(1500);
        RecordingOutput generalOutput = new RecordingOutput();
        Engine general = new Engine(Capacities.MINIMAL, new MemoryHistory(), generalOutput);
        general.disableFastPaths();
        Engine fast = new Engine(Capacities.MINIMAL, new MemoryHistory(), new RecordingOutput());

        for (EngineFixture.JournalEntry entry : trading.fixture.journal) {
            entry.applyAsBatch(fast);
            entry.applyTo(general);
            assertThat(fast.getDigest())
                    .as(() -> EntryFormatter.formatEntry(entry.frame(), 0))
                    .isEqualTo(general.getDigest());
        }

        assertThat(trading.fixture.output.events).hasToString(generalOutput.events.toString());
    }
}
