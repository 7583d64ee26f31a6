package com.rakestone.storage.snapshot;

import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.OpenMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Syncs the derived files of a new snapshot, and extends their digests from those of the previous snapshot. */
final class DerivedFileSync {
    private final Disk derivedDisk;
    private final DigestReader digestReader;
    private final List<DerivedFile> files = new ArrayList<>();
    private final List<DerivedFile> unsyncedFiles = new ArrayList<>();
    private int digestedFileCount;

    DerivedFileSync(
            Disk derivedDisk,
            DigestReader digestReader,
            List<DerivedFile> listedFiles,
            List<DerivedFile> previousFiles) {
        this.derivedDisk = derivedDisk;
        this.digestReader = digestReader;
        Map<String, DerivedFile> previousByName =
                previousFiles.stream().collect(Collectors.toMap(DerivedFile::name, Function.identity()));
        for (DerivedFile file : listedFiles) {
            DerivedFile previous = previousByName.get(file.name());
            files.add(
                    previous == null || previous.length() > file.length() ? file : file.withDigest(previous.digest()));
            if (previous == null || previous.length() != file.length()) {
                unsyncedFiles.add(file);
            }
        }
    }

    /** Syncs one file or reads one chunk. Returns false if nothing remained to do. */
    boolean runStep() {
        if (unsyncedFiles.isEmpty()) {
            return digestNextChunk();
        }
        syncFile(unsyncedFiles.remove(unsyncedFiles.size() - 1));
        return true;
    }

    List<DerivedFile> getFiles() {
        return List.copyOf(files);
    }

    private boolean digestNextChunk() {
        for (; digestedFileCount < files.size(); digestedFileCount++) {
            DerivedFile file = files.get(digestedFileCount);
            if (file.digest().length() < file.length()) {
                files.set(digestedFileCount, file.withDigest(digestReader.extendDigest(file, file.digest())));
                return true;
            }
        }
        return false;
    }

    private void syncFile(DerivedFile derivedFile) {
        try (DiskFile file = derivedDisk.open(derivedFile.name(), OpenMode.WRITE)) {
            if (file.getLength() < derivedFile.length()) {
                throw new IllegalStateException("%s has length %d; the snapshot lists %d"
                        .formatted(derivedFile.name(), file.getLength(), derivedFile.length()));
            }
            file.sync();
        }
    }
}
