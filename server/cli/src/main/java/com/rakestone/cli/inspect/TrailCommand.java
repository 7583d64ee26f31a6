package com.rakestone.cli.inspect;

import com.rakestone.audit.replay.GroupJournal;
import com.rakestone.audit.replay.ReplayOptions;
import com.rakestone.audit.trail.IndexedTrail;
import com.rakestone.audit.trail.ReplayedTrail;
import com.rakestone.audit.trail.Trail;
import com.rakestone.config.InvalidInputException;
import com.rakestone.storage.disk.FileSystemDisk;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that reads the audit trail, from a replay or from an index. */
abstract class TrailCommand extends ReplayCommand {
    @Option(
            names = "--index-dir",
            paramLabel = "DIRECTORY",
            defaultValue = "${env:RAKESTONE_INDEX_DIR}",
            description = "Keep an index of the trail here, and replay only the entries that it lacks."
                    + " RAKESTONE_INDEX_DIR sets the default.")
    @Nullable
    Path indexDirectory;

    @Option(names = "--no-update", description = "Answer from the index alone, without the journal's later entries.")
    boolean skipsUpdate;

    final List<Trail> openTrails(List<GroupJournal> journals, ReplayOptions options) {
        if (indexDirectory == null) {
            if (skipsUpdate) {
                throw new InvalidInputException("--no-update needs --index-dir");
            }
            return ReplayedTrail.ofJournals(journals, options);
        }
        IndexedTrail.Options indexOptions = new IndexedTrail.Options(
                skipsUpdate ? new FileSystemDisk(indexDirectory) : FileSystemDisk.create(indexDirectory),
                !skipsUpdate,
                IndexedTrail.Options.DEFAULT_PART_RECORD_COUNT);
        return journals.stream()
                .<Trail>map(journal -> IndexedTrail.open(journal, options, indexOptions))
                .toList();
    }
}
