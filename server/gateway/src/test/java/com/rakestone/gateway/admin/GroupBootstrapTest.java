package com.rakestone.gateway.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.admin.AdminReply;
import com.rakestone.admin.AdminRequest;
import com.rakestone.admin.Outcome;
import com.rakestone.config.LimitsFile;
import com.rakestone.config.SymbolsFile;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.SymbolLimits;
import com.rakestone.protocol.sbe.RestoreEntryEncoder;
import com.rakestone.protocol.sbe.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GroupBootstrapTest {
    @TempDir
    private Path directory;

    @Test
    void failoverAtAnyEntryLeavesTheCompleteConfiguration() {
        AdminFixture undisturbed = new AdminFixture(directory);
        undisturbed.becomePrimary(3);
        long entryCount = undisturbed.gateway.engine.getAppliedIndex();
        List<ResultData> expected = queryConfiguration(undisturbed);
        assertThat(((ResultData.LimitRows) expected.get(1)).rows()).hasSize(1);

        LongStream.range(1, entryCount).forEach(failoverIndex -> {
            AdminFixture fixture = new AdminFixture(directory);
            fixture.gateway.changeEpoch(3);
            fixture.runUntil(() -> fixture.gateway.engine.getAppliedIndex() == failoverIndex);

            fixture.becomePrimary(6);

            assertThat(queryConfiguration(fixture)).isEqualTo(expected);
            assertThat(fixture.gateway.getReferenceData().symbols().size()).isEqualTo(3);
        });
    }

    @Test
    void laterPrimaryDoesNotJournalTheConfigurationAgain() {
        AdminFixture fixture = new AdminFixture(directory);
        fixture.becomePrimary(3);
        long entryCount = fixture.gateway.engine.getAppliedIndex();

        fixture.becomePrimary(6);
        AdminReply reply = fixture.connect(Role.ADMIN_VIEW).executeCommand(new Command.QueryTopology());

        assertThat(reply.result().orElseThrow().journalIndex()).isEqualTo(entryCount + 1);
    }

    @Test
    void commandDuringTheBootstrapIsToldToRetry() {
        AdminFixture fixture = new AdminFixture(directory);
        AdminFixture.Client client = fixture.connect(Role.ADMIN_RISK);
        fixture.gateway.changeEpoch(3);

        assertThat(client.executeCommand(new Command.Halt(HaltTarget.FIRM)).outcome())
                .isEqualTo(Outcome.UNKNOWN);
    }

    @Test
    void missingFileRaisesAnAlarmUntilItIsRestored() throws IOException {
        AdminFixture fixture = new AdminFixture(directory);
        Files.delete(fixture.configuration.symbolsFile());
        fixture.gateway.changeEpoch(3);
        assertThat(getAlarms(fixture)).singleElement().asString().contains("cannot initialize group 1", "symbols.csv");

        SymbolsFile.write(fixture.configuration.symbolsFile(), AdminFixture.createSymbols(1));
        fixture.becomePrimary(3);

        assertThat(getAlarms(fixture)).isEmpty();
    }

    @Test
    void refusedLimitsKeepTheDayClosed() {
        AdminFixture fixture = new AdminFixture(directory);
        List<AccountLimits> accounts =
                LimitsFile.read(fixture.configuration.limitsFile()).accounts();
        SymbolLimits override = new SymbolLimits(accounts.get(0).account(), "UNLISTED", 1, 1);
        LimitsFile.write(fixture.configuration.limitsFile(), new LimitTable(accounts, List.of(override)));

        fixture.gateway.changeEpoch(3);
        fixture.runUntil(() -> !getAlarms(fixture).isEmpty());

        assertThat(getAlarms(fixture)).singleElement().asString().contains("UNLISTED");
        assertThat(fixture.gateway.engine.getTradingDay()).isZero();
    }

    @Test
    void keysAfterARestoreAreSubmittedAgainIfTheSameReplicaIsReelected() {
        AdminFixture fixture = new AdminFixture(directory);
        fixture.becomePrimary(3);
        byte[] frame = new byte[Frame.HEADER_LENGTH + RestoreEntryEncoder.BLOCK_LENGTH];
        Frame.putHeader(new UnsafeBuffer(frame), 0, RestoreEntryEncoder.TEMPLATE_ID, RestoreEntryEncoder.BLOCK_LENGTH);
        fixture.gateway.offerEntry(3, frame);
        fixture.gateway.applyNextEntry();
        long restoreIndex = fixture.gateway.engine.getAppliedIndex();
        fixture.runUntil(() -> fixture.gateway.engine.getAppliedIndex() > restoreIndex);

        fixture.gateway.changeEpoch(6);

        fixture.runUntil(() -> !fixture.gateway.getReferenceData().hasStaleKeys());
    }

    private static List<String> getAlarms(AdminFixture fixture) {
        return fixture.connect(Role.ADMIN_VIEW)
                .sendRequest(new AdminRequest.GetStatus())
                .status()
                .orElseThrow()
                .alarms();
    }

    private static List<ResultData> queryConfiguration(AdminFixture fixture) {
        AdminFixture.Client client = fixture.connect(Role.ADMIN_VIEW);
        return Stream.of(new Command.QueryTopology(), new Command.QueryLimits(""))
                .map(query ->
                        client.executeCommand(query).result().orElseThrow().data())
                .toList();
    }
}
