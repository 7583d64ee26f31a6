package com.rakestone.storage.snapshot;

import com.rakestone.storage.disk.ChunkVerifier;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskInputStream;
import com.rakestone.storage.disk.DiskOutputStream;
import com.rakestone.storage.disk.NumberedFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Names, reads and verifies snapshot files. It never changes or locks them, so offline tools use it too. An {@link
 * IOException} describes damage; a failed disk operation throws {@link StorageException}.
 */
public final class SnapshotFiles {
    static final String PREFIX = "snapshot-";
    static final String DERIVED_PREFIX = "derived-";

    /** An obsolete state file, which the next snapshot overwrites instead of allocating blocks. */
    static final String SPARE_STATE_NAME = "spare-state";

    private static final String AUDIT_BASE_PREFIX = "archive-base-";
    private static final String MANIFEST_SUFFIX = ".manifest";
    private static final String STATE_SUFFIX = ".state";

    private final Disk disk;

    public SnapshotFiles(Disk disk) {
        this.disk = disk;
    }

    public static String getManifestName(long number) {
        return NumberedFiles.getName(PREFIX, number, MANIFEST_SUFFIX);
    }

    public static String getStateName(long number) {
        return NumberedFiles.getName(PREFIX, number, STATE_SUFFIX);
    }

    static boolean isStateName(String name) {
        return name.startsWith(PREFIX) && name.endsWith(STATE_SUFFIX);
    }

    static String getDerivedPrefix(long generation) {
        return DERIVED_PREFIX + generation + "-";
    }

    /** Returns the state file and then the derived files, under their names in the data directory. */
    static List<StoredFile> listContent(Snapshot snapshot) {
        List<StoredFile> content = new ArrayList<>();
        content.add(new StoredFile(getStateName(snapshot.number()), snapshot.stateLength()));
        String prefix = getDerivedPrefix(snapshot.generation());
        snapshot.derivedFiles().forEach(file -> content.add(new StoredFile(prefix + file.name(), file.length())));
        return content;
    }

    /** Returns the number of each snapshot that has a manifest file, oldest first. */
    public List<Long> listNumbers() {
        return NumberedFiles.listNumbers(disk, PREFIX, MANIFEST_SUFFIX);
    }

    /** Returns whether the latest state file has no manifest, as while it is being written. */
    public boolean hasIncompleteSnapshot() {
        List<Long> numbers = NumberedFiles.listNumbers(disk, PREFIX, STATE_SUFFIX);
        return !numbers.isEmpty() && !disk.exists(getManifestName(numbers.get(numbers.size() - 1)));
    }

    public Snapshot readManifest(long number) throws IOException {
        return decodeManifest(number).snapshot();
    }

    Manifest decodeManifest(long number) throws IOException {
        String name = getManifestName(number);
        try (InputStream input = new DiskInputStream(disk, name, disk.getFileLength(name), allocateChunk())) {
            return ManifestCodec.decode(number, input.readAllBytes());
        }
    }

    /**
     * Checks the state's checksum, and each derived file's length and last digested sector, which detects a replaced file
     * with one read. The derived files' owner checks their other contents.
     */
    public void verify(Snapshot snapshot) throws IOException {
        verifyLengths(snapshot);
        DigestReader reader = new DigestReader(disk, snapshot.generation(), name -> ChunkVerifier.NONE);
        for (DerivedFile file : snapshot.derivedFiles()) {
            if (file.digest().length() > 0 && !reader.hasMatchingLastSector(file)) {
                throw createDigestMismatch(snapshot, file);
            }
        }
        try (InputStream state = openState(snapshot)) {
            state.transferTo(OutputStream.nullOutputStream());
        }
    }

    /** Compares every digested byte of the derived files with the manifest. Call it after {@link #verify}. */
    public void verifyDigests(Snapshot snapshot) throws IOException {
        verifyDigests(snapshot, snapshot.derivedFiles());
    }

    /** As {@link #verifyDigests}, for the files that have changed since the manifest: normally only the last event file. */
    void verifyChangedFiles(Snapshot snapshot) throws IOException {
        String prefix = getDerivedPrefix(snapshot.generation());
        verifyDigests(
                snapshot,
                snapshot.derivedFiles().stream()
                        .filter(file -> disk.hasChangedSince(prefix + file.name(), getManifestName(snapshot.number())))
                        .toList());
    }

    private void verifyDigests(Snapshot snapshot, List<DerivedFile> files) throws IOException {
        DigestReader reader = new DigestReader(disk, snapshot.generation(), name -> ChunkVerifier.NONE);
        for (DerivedFile file : files) {
            DerivedFile prefix = new DerivedFile(file.name(), file.digest().length());
            FileDigest digest = FileDigest.EMPTY;
            try {
                while (digest.length() < prefix.length()) {
                    digest = reader.extendDigest(prefix, digest);
                }
            } catch (DerivedFileCorruptedException e) {
                throw new IOException(e.getMessage(), e);
            }
            if (!digest.equals(file.digest())) {
                throw createDigestMismatch(snapshot, file);
            }
        }
    }

    private static IOException createDigestMismatch(Snapshot snapshot, DerivedFile file) {
        return new IOException(
                "%s%s does not match its digest in %s: it is damaged, or belongs to another group or cluster"
                        .formatted(
                                getDerivedPrefix(snapshot.generation()),
                                file.name(),
                                getManifestName(snapshot.number())));
    }

    void verifyLengths(Snapshot snapshot) throws IOException {
        for (StoredFile file : listContent(snapshot)) {
            if (!disk.exists(file.name()) || disk.getFileLength(file.name()) < file.length()) {
                throw new IOException("%s is missing or shorter than %d bytes".formatted(file.name(), file.length()));
            }
        }
    }

    /** Opens the state. The read that reaches its last byte throws if the checksum does not match. */
    public InputStream openState(Snapshot snapshot) {
        return new StateInputStream(
                new DiskInputStream(disk, getStateName(snapshot.number()), snapshot.stateLength(), allocateChunk()),
                snapshot);
    }

    /** Durably copies a snapshot with its derived files to {@code target}, the manifest last. */
    public void copySnapshot(Snapshot snapshot, Disk target) throws IOException {
        for (StoredFile file : listContent(snapshot)) {
            copyFile(file, target, file.name());
        }
        target.syncDirectory();
        String manifestName = getManifestName(snapshot.number());
        copyFile(manifestName, target, manifestName);
        target.syncDirectory();
    }

    /** Copies a whole file. The caller syncs the directory of {@code target}. */
    public void copyFile(String name, Disk target, String targetName) throws IOException {
        copyFile(new StoredFile(name, disk.getFileLength(name)), target, targetName);
    }

    /** Copies the state to the archives, where audits start from it if the journal before a restore is incomplete. */
    public void copyAuditBase(Snapshot snapshot, Disk target) throws IOException {
        String name =
                NumberedFiles.getName(AUDIT_BASE_PREFIX, snapshot.position().index(), STATE_SUFFIX);
        copyFile(new StoredFile(getStateName(snapshot.number()), snapshot.stateLength()), target, name);
    }

    /** Returns the journal index of each result of {@link #copyAuditBase}, ascending. */
    public List<Long> listAuditBaseIndexes() {
        return NumberedFiles.listNumbers(disk, AUDIT_BASE_PREFIX, STATE_SUFFIX);
    }

    public InputStream openAuditBase(long index) {
        String name = NumberedFiles.getName(AUDIT_BASE_PREFIX, index, STATE_SUFFIX);
        return new DiskInputStream(disk, name, disk.getFileLength(name), allocateChunk());
    }

    /** The file gets its name only when it is complete. */
    private void copyFile(StoredFile file, Disk target, String targetName) throws IOException {
        String temporaryName = "copy.tmp";
        try (InputStream input = new DiskInputStream(disk, file.name(), file.length(), allocateChunk());
                OutputStream output =
                        new DiskOutputStream(target, temporaryName, target.allocateBuffer(target.getChunkLength()))) {
            input.transferTo(output);
        }
        target.rename(temporaryName, targetName);
    }

    /** Returns the derived files under the names that the manifest lists. */
    public Disk getDerivedDisk(Snapshot snapshot) {
        return new PrefixedDisk(disk, getDerivedPrefix(snapshot.generation()));
    }

    private ByteBuffer allocateChunk() {
        return disk.allocateBuffer(disk.getChunkLength());
    }

    /** The first {@code length} bytes of a file of the data directory. */
    record StoredFile(String name, long length) {}
}
