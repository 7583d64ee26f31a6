package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.UnsupportedJournalException;
import com.rakestone.engine.table.SnapshotValues;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.sbe.ColdStartEntryEncoder;
import com.rakestone.protocol.sbe.CommandEntryEncoder;
import com.rakestone.protocol.sbe.VersionEntryEncoder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VersionTest {
    private static final int NEXT_VERSION = Versions.SUPPORTED.max() + 1;
    private static final String[] COLUMNS_MIGRATED_FROM_VERSION_1 = {
        "unanswered_cancel_count", "unanswered_admission_count", "alias_count", "last_unrecorded_day"
    };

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
        CommandResult result = fixture.sendCommand(new Command.ActivateVersion(Versions.V1));

        assertThat(result.status()).isEqualTo(CommandResult.Status.REFUSED);
        assertThat(fixture.applyCommand(new Command.ActivateVersion(Versions.SUPPORTED.max()))
                        .affectedCount())
                .isZero();
    }

    @Test
    void activationFromVersion1RunsItsMigrations() throws IOException {
        assertThat(listChangesOfActivation(Versions.V1)).contains(COLUMNS_MIGRATED_FROM_VERSION_1);
    }

    @Test
    void activationFromVersion2DoesNotRepeatMigrationsOfVersion1() throws IOException {
        assertThat(listChangesOfActivation(Versions.V2))
                .contains("active_version")
                .doesNotContain(COLUMNS_MIGRATED_FROM_VERSION_1);
    }

    @ParameterizedTest
    @ValueSource(ints = {Versions.V2, Versions.V3})
    void venueAheadAfterColdStartStartsGenerationFromVersion3(int version) {
        EngineFixture group = new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS), version);
        group.applyEntry(new ColdStartEntryEncoder().wrap(group.body, 0));

        group.getVenue(1).reconcileSession(5);

        assertThat(group.engine.getJournalGeneration() > 0).isEqualTo(version == Versions.V3);
    }

    /** Activates version 3 in a group with a settled replace, an unanswered replace and an unanswered cancel. */
    private static String listChangesOfActivation(int previousVersion) throws IOException {
        EngineFixture group = new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS), previousVersion);
        group.submitOrder(TestOrder.buy(1, 10, 20));
        group.replaceOrder(TestOrder.buy(2, 11, 20), 1);
        group.getVenue(1).confirmRequests();
        group.replaceOrder(TestOrder.buy(3, 12, 20), 2);
        group.cancelOrder(4, 3);
        byte[] before = Snapshots.takeSnapshot(group.engine);

        group.applyCommand(new Command.ActivateVersion(Versions.V3));

        return SnapshotValues.listDifferences(before, Snapshots.takeSnapshot(group.engine))
                .toString();
    }

    private void assertHalts(ThrowingCallable call, String expectedDetail) {
        assertThatThrownBy(call)
                .isInstanceOf(UnsupportedJournalException.class)
                .hasMessageContainingAll("journal index " + fixture.journal.size(), expectedDetail);
    }
}
