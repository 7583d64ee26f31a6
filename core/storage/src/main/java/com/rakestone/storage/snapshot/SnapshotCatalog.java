package com.rakestone.storage.snapshot;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which snapshots are kept and which files are garbage. Thread-safe: the order path reads only {@link
 * #getKept()}, which takes no lock, and no I/O happens under the lock.
 */
final class SnapshotCatalog {
    private static final long NO_GENERATION = 0;

    /** Snapshots whose files a job reads or links. */
    private final List<Snapshot> pinned = new ArrayList<>();

    /** Installed snapshots that the state machine may yet load, even if a later installation replaced them. */
    private final List<Snapshot> loadable = new ArrayList<>();

    /** The numbers of the snapshots that are being written or received. */
    private final Set<Long> incompleteNumbers = new HashSet<>();

    /** Files of the attached generation that their owner no longer uses. */
    private final Set<String> releasedNames = new HashSet<>();

    private volatile List<Snapshot> kept;
    private long attachedGeneration = NO_GENERATION;

    /** Generations are drawn from this sequence too. */
    private long lastNumber;

    SnapshotCatalog(List<Snapshot> kept, long lastNumber) {
        this.kept = List.copyOf(kept);
        this.lastNumber = lastNumber;
    }

    /** Returns up to two snapshots, latest first. */
    List<Snapshot> getKept() {
        return kept;
    }

    @Nullable
    Snapshot getLatest() {
        List<Snapshot> snapshots = kept;
        return snapshots.isEmpty() ? null : snapshots.get(0);
    }

    /** Gives the state machine the generation of {@code snapshot}, or a new one, and returns it. */
    synchronized long attach(@Nullable Snapshot snapshot) {
        attachedGeneration = snapshot == null ? ++lastNumber : snapshot.generation();
        loadable.removeIf(installed -> installed.generation() < attachedGeneration);
        releasedNames.clear();
        if (snapshot != null) {
            // The owner starts from the snapshot's list, so it would never release a file that only the other lists.
            releasedNames.addAll(listFileNames(kept.stream()));
            releasedNames.removeAll(listFileNames(Stream.of(snapshot)));
        }
        return attachedGeneration;
    }

    synchronized long getAttachedGeneration() {
        return attachedGeneration;
    }

    synchronized void release(String derivedName) {
        releasedNames.add(SnapshotFiles.getDerivedPrefix(attachedGeneration) + derivedName);
    }

    synchronized long reserveNumber() {
        incompleteNumbers.add(++lastNumber);
        return lastNumber;
    }

    synchronized void releaseNumber(long number) {
        incompleteNumbers.remove(number);
    }

    synchronized void addWritten(Snapshot snapshot) {
        kept = Stream.concat(Stream.of(snapshot), kept.stream().limit(1)).toList();
        loadable.removeIf(installed -> installed.generation() <= snapshot.generation());
    }

    /** Replaces every kept snapshot: the journal is about to be reset, so it will not continue them. */
    synchronized void addInstalled(Snapshot snapshot) {
        kept = List.of(snapshot);
        loadable.add(snapshot);
    }

    synchronized void discard(Snapshot snapshot) {
        kept = kept.stream()
                .filter(other -> other.number() != snapshot.number())
                .toList();
        loadable.remove(snapshot);
    }

    synchronized @Nullable Snapshot pinLatest(long maxIndex) {
        Snapshot latest = kept.stream()
                .filter(snapshot -> snapshot.position().index() <= maxIndex)
                .findFirst()
                .orElse(null);
        if (latest != null) {
            pinned.add(latest);
        }
        return latest;
    }

    synchronized void pin(Snapshot snapshot) {
        pinned.add(snapshot);
    }

    synchronized void unpin(Snapshot snapshot) {
        pinned.remove(snapshot);
    }

    /** Returns those of {@code names} that the caller must now delete. */
    synchronized List<String> takeGarbage(List<String> names) {
        Set<String> neededNames =
                listFileNames(Stream.of(kept, pinned, loadable).flatMap(List::stream));
        kept.forEach(snapshot -> neededNames.add(SnapshotFiles.getManifestName(snapshot.number())));
        List<String> garbage = names.stream()
                .filter(name -> !neededNames.contains(name) && !isInUse(name))
                .toList();
        garbage.forEach(releasedNames::remove);
        return garbage;
    }

    private boolean isInUse(String name) {
        if (name.startsWith(SnapshotFiles.getDerivedPrefix(attachedGeneration))) {
            // An incomplete snapshot may list a file that was released after the snapshot began.
            return !releasedNames.contains(name) || !incompleteNumbers.isEmpty();
        }
        return incompleteNumbers.stream()
                .anyMatch(number -> name.equals(SnapshotFiles.getStateName(number))
                        || name.startsWith(SnapshotFiles.getDerivedPrefix(number)));
    }

    private static Set<String> listFileNames(Stream<Snapshot> snapshots) {
        return snapshots
                .flatMap(snapshot -> SnapshotFiles.listContent(snapshot).stream())
                .map(SnapshotFiles.StoredFile::name)
                .collect(Collectors.toCollection(HashSet::new));
    }
}
