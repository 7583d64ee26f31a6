package com.rakestone.cli.replica;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.AdminRequest;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.GroupOption;
import com.rakestone.cli.OutputFiles;
import com.rakestone.cli.Report;
import com.rakestone.cli.admin.AdminSession;
import com.rakestone.cli.admin.ChangeCommand;
import com.rakestone.config.AdminRole;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.engine.api.Command;
import com.rakestone.eventstore.EventStoreOptions;
import com.rakestone.gateway.Backup;
import com.rakestone.storage.ReplicaIdentity;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.FileSystemDisk;
import com.rakestone.storage.journal.OfflineJournalReader;
import com.rakestone.storage.snapshot.Snapshot;
import com.rakestone.supervisor.Polling;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rakestone backup}. */
@CommandLine.Command(name = "backup", description = "Take a snapshot and copy it from a running replica on this host.")
public final class BackupCommand extends ChangeCommand {
    @Mixin
    final GroupOption groupOption = new GroupOption();

    @Option(names = "--replica", required = true, paramLabel = "ID", description = "The replica on this host.")
    int replicaId;

    @Option(names = "--output", required = true, paramLabel = "DIRECTORY", description = "A new or empty directory.")
    Path outputDirectory = Path.of("");

    BackupCommand() {
        super(AdminRole.OPERATE);
    }

    @Override
    protected int runRequests(AdminSession session, Report report) {

        GroupConfiguration group = groupOption.selectGroup(configuration.get());
        Path dataDirectory = group.getReplica(replicaId).dataDirectory();
        Disk dataDisk = new FileSystemDisk(dataDirectory);
        OfflineJournalReader.requireGroup(
                dataDisk, OptionalLong.of(configuration.get().clusterId()), group.id());
        OutputFiles.requireEmptyDirectory(outputDirectory);
        AdminRequest request = new AdminRequest.Execute(createOrigin(report), new Command.TakeSnapshot());
        GroupResult result = session.client()
                .sendToPrimaries(Map.of(group.id(), request), timeout)
                .get(0);
        if (result.outcome() != Outcome.DONE) {
            throw new AdminException(result.outcome(), result.message());
        }
        Snapshot snapshot = Polling.pollUntil(
                        () -> Backup.findSnapshot(dataDisk, result.journalIndex()), Optional::isPresent, timeout)
                .orElseThrow(() -> new AdminException(
                        Outcome.UNKNOWN,
                        dataDirectory + " has no snapshot at index " + result.journalIndex()
                                + " yet; check the replica's status, or raise --timeout"));
        Backup backup = Backup.writeBackup(
                FileSystemDisk.create(outputDirectory),
                Backup.ReplicaDisks.create(configuration.get(), group.id(), replicaId),
                snapshot,
                snapshot.position().index(),
                new ReplicaIdentity(configuration.get().clusterId(), group.id(), replicaId),
                EventStoreOptions.defaults());
        if (backup.hasJournalGap()) {
            throw new AdminException(
                    Outcome.REFUSED,
                    "the journal in " + dataDirectory + " is damaged, so the backup in " + outputDirectory
                            + " can restore the state but lacks part of the audit trail; back up another replica, and see 'rakestone journal verify'");
        }
        report.addValue("journal_index", snapshot.position().index());
        report.addValue("bytes", snapshot.getContentLength());
        return ExitCodes.DONE;
    }
}
