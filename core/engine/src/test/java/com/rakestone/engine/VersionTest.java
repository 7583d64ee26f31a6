package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.UnsupportedJournalException;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.sbe.CommandEntryEncoder;
import com.rakestone.protocol.sbe.VersionEntryEncoder;
import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VersionTest {
    private static final int NEXT_VERSION = Versions.SUPPORTED.max() + 1;

    private final EngineFixture fixture = new EngineFixture();

    @ParameterizedTest
    @ValueSource(ints = {0x01FFFFFF, 0x01000000, 0x1E000000, 0xEE000000})
    void entryOfUnknownTypeOrLengthHaltsEngine(int header) {
        byte[] frame = ByteBuffer.allocate(4)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(header)
                .array();
        assertHalts(() -> fixture.applyFrame(frame), "type " + (header >>> 24));
    }

    @ParameterizedTest
    @ValueSource(ints = {254, 255})
    void commandOfUnknownTypeHaltsEngine(int type) {
        fixture.frameMutator =
                frame -> frame[Frame.HEADER_LENGTH + CommandEntryEncoder.typeEncodingOffset()] = (byte) type;
        assertHalts(() -> fixture.sendCommand(new Command.TakeSnapshot()), "command type " + type);
    }

    @Test
    void versionEntryOfLaterVersionHaltsEngine() {
        VersionEntryEncoder entry =
                new VersionEntryEncoder().wrap(fixture.body, 0).version(NEXT_VERSION);
        assertHalts(() -> fixture.applyEntry(entry), "version " + NEXT_VERSION);
    }

    @Test
    void onlyLaterBuildAppliesActivationAndLoadsItsSnapshot() {
        assertHalts(() -> fixture.sendCommand(new Command.ActivateVersion(NEXT_VERSION)), "version " + NEXT_VERSION);

        Engine later = new Engine(Capacities.MINIMAL, new MemoryHistory(), new RecordingOutput(), NEXT_VERSION);
        fixture.journal.forEach(entry -> entry.applyTo(later));

        assertThat(later.getActiveVersion()).isEqualTo(NEXT_VERSION);
        assertHalts(
                () -> fixture.engine.loadSnapshot(new ByteArrayInputStream(Snapshots.takeSnapshot(later))),
                "version " + NEXT_VERSION);
    }

    @Test
    void activeVersionIsNeverLowered() {
        CommandResult result = fixture.sendCommand(new Command.ActivateVersion(Versions.SUPPORTED.max() - 1));
        assertThat(result.status()).isEqualTo(CommandResult.Status.REFUSED);
        assertThat(fixture.applyCommand(new Command.ActivateVersion(Versions.SUPPORTED.max()))
                        .affectedCount())
                .isZero();
    }

    private void assertHalts(ThrowingCallable call, String expectedDetail) {
        assertThatThrownBy(call)
                .isInstanceOf(UnsupportedJournalException.class)
                .hasMessageContainingAll("journal index " + fixture.journal.size(), expectedDetail);
    }
}
