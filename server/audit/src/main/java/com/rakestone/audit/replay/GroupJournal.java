package com.rakestone.audit.replay;

import com.rakestone.config.GroupConfiguration;
import com.rakestone.config.InvalidInputException;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.JournalGenerations;
import com.rakestone.protocol.sbe.ClockOffsetEntryDecoder;
import com.rakestone.protocol.sbe.VersionEntryDecoder;
import com.rakestone.storage.LogPosition;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.journal.Batch;
import com.rakestone.storage.journal.JournalSummary;
import com.rakestone.storage.journal.JournalVisitor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/**
 * A group's journal, assembled from its replicas' files. Its end is fixed at construction: with every voter, at
 * the last entry that a majority holds; with fewer, at the last one that they show to be committed.
 */
public final class GroupJournal {
    public static final int UNKNOWN_GROUP = 0;

    private static final int EPOCH_STARTED_TYPE = 0;

    /** A replica that agrees with the highest journal up to {@code lastIndex}. */
    private record Source(ReplicaJournal replica, long lastIndex) {}

    private record Tail(ReplicaJournal replica, JournalSummary summary) {
        LogPosition getPosition() {
            return summary.last();
        }

        /** Of two journals that end in the same epoch, one is a prefix of the other. */
        long findSharedIndex(Tail other) {
            long maxIndex = Math.min(getPosition().index(), other.getPosition().index());
            return getPosition().epoch() == other.getPosition().epoch()
                    ? maxIndex
                    : replica.findSharedIndex(other.replica(), maxIndex);
        }
    }

    private final int groupId;
    private final List<Source> sources = new ArrayList<>();
    private final List<String> tailProblems;
    private final long lastIndex;
    private final long omittedEntryCount;
    private final long generation;

    public GroupJournal(int groupId, List<ReplicaJournal> replicas) {
        this(groupId, replicas, GroupConfiguration.DEFAULT_VOTER_COUNT);
    }

    /** A learner holds only committed entries, so its journal is given alone, with a {@code voterCount} of 1. */
    public GroupJournal(int groupId, List<ReplicaJournal> replicas, int voterCount) {
        int quorumSize = voterCount / 2 + 1;
        this.groupId = groupId;
        List<Tail> tails = replicas.stream()
                .map(replica -> new Tail(replica, replica.readLastFile()))
                .filter(tail -> tail.summary().entryCount() > 0)
                .sorted(Comparator.comparing(Tail::getPosition).reversed())
                .toList();
        if (tails.isEmpty()) {
            throw new InvalidInputException(describeJournal() + " has no readable entry in the directories "
                    + replicas.stream().map(ReplicaJournal::disk).toList());
        }
        Tail highest = tails.get(0);
        generation = JournalGenerations.fromEpoch(highest.getPosition().epoch());
        sources.add(new Source(highest.replica(), highest.getPosition().index()));
        for (Tail tail : tails.subList(1, tails.size())) {
            sources.add(new Source(tail.replica(), highest.findSharedIndex(tail)));
        }
        sources.sort(Comparator.comparingLong(Source::lastIndex).reversed());
        // A damaged replica may have lost its copy of entries that were committed.
        List<Tail> intactTails = tails.stream()
                .filter(tail -> tail.summary().problems().isEmpty())
                .toList();
        // With four voters, during a change, two copies may have committed an entry.
        boolean hasEveryReplica = intactTails.size() == voterCount && voterCount % 2 == 1;
        lastIndex = hasEveryReplica ? sources.get(quorumSize - 1).lastIndex() : findCommitIndex(quorumSize);
        omittedEntryCount = hasEveryReplica ? 0 : sources.get(0).lastIndex() - lastIndex;
        // The damage can hide later entries, unless a quorum is intact or an intact replica ends at the same position.
        boolean isEndConfirmed = intactTails.size() >= quorumSize
                || intactTails.stream().anyMatch(tail -> tail.getPosition().equals(highest.getPosition()));
        tailProblems = isEndConfirmed ? List.of() : highest.summary().problems();
    }

    private long findCommitIndex(int quorumSize) {
        long sharedIndex =
                sources.size() >= quorumSize ? sources.get(quorumSize - 1).lastIndex() : 0;
        return sources.stream()
                .filter(source -> source.lastIndex() > sharedIndex)
                .mapToLong(source -> source.replica().findCommitIndex(source.lastIndex()))
                .reduce(sharedIndex, Math::max);
    }

    /** Returns how many entries after {@link #getLastIndex} only the missing replicas could show to be committed. */
    public long getOmittedEntryCount() {
        return omittedEntryCount;
    }

    public int getGroupId() {
        return groupId;
    }

    /** Returns the journal generation of the last entry. */
    public long getGeneration() {
        return generation;
    }

    /** Returns the archive directories. */
    List<Disk> listArchiveDisks() {
        return sources.stream()
                .flatMap(source -> source.replica().archiveDisks().stream())
                .toList();
    }

    /** Tests the batch that contains {@code index}. */
    boolean testBatch(long index, Predicate<Batch> condition) {
        AtomicBoolean isMatch = new AtomicBoolean();
        readBatches(index, batch -> {
            isMatch.set(condition.test(batch));
            return false;
        });
        return isMatch.get();
    }

    /** Only an election changes the generation, so other batches cannot continue those of another one. */
    static boolean startsEpochAt(Batch batch, long index) {
        return batch.getFirstIndex() == index
                && Frame.getType(batch.getBuffer(), batch.getEntriesOffset()) == EPOCH_STARTED_TYPE;
    }

    public long getLastIndex() {
        return lastIndex;
    }

    /** Returns whether the files show, for each of their entries, whether it is committed. */
    public boolean isCommitted() {
        return omittedEntryCount == 0;
    }

    /** Returns whether the omitted entries are only those with which a new primary starts its epoch. */
    boolean omitsOnlyEpochStarts() {
        Source longest = sources.get(0);
        AtomicLong nextIndex = new AtomicLong(lastIndex + 1);
        longest.replica().readBatches(nextIndex.get(), batch -> {
            int frameOffset = batch.getEntriesOffset();
            for (long index = batch.getFirstIndex(); index <= batch.getLastIndex(); index++) {
                if (index == nextIndex.get() && isEpochStartEntry(Frame.getType(batch.getBuffer(), frameOffset))) {
                    nextIndex.incrementAndGet();
                }
                frameOffset += Frame.getFrameLength(batch.getBuffer(), frameOffset);
            }
            return nextIndex.get() > batch.getLastIndex();
        });
        return nextIndex.get() > longest.lastIndex();
    }

    private static boolean isEpochStartEntry(int entryType) {
        return entryType == EPOCH_STARTED_TYPE
                || entryType == ClockOffsetEntryDecoder.TEMPLATE_ID
                || entryType == VersionEntryDecoder.TEMPLATE_ID;
    }

    public String describeOmission() {
        return "the last " + omittedEntryCount + " entries of " + describeJournal()
                + " are omitted; only the other replicas' files can show whether they are committed";
    }

    /**
     * Visits consecutive batches from the one that contains {@code fromIndex}. Where one replica's files are missing or
     * damaged, it continues in another's.
     *
     * @throws InvalidInputException if no replica has the next batch
     */
    void readBatches(long fromIndex, JournalVisitor visitor) {
        Cursor cursor = new Cursor(fromIndex, visitor);
        while (!cursor.isStopped && cursor.nextIndex <= lastIndex) {
            long startIndex = cursor.nextIndex;
            List<String> problems = new ArrayList<>();
            sources.forEach(source -> problems.addAll(cursor.readSource(source)));
            if (cursor.nextIndex == startIndex) {
                throw createGapError(startIndex, problems);
            }
        }
        if (!cursor.isStopped && !tailProblems.isEmpty()) {
            throw createGapError(lastIndex + 1, tailProblems);
        }
    }

    public String describeJournal() {
        return groupId == UNKNOWN_GROUP ? "the journal" : "the journal of group " + groupId;
    }

    private InvalidInputException createGapError(long index, List<String> problems) {
        return new InvalidInputException(describeJournal() + " lacks index " + index
                + "; restore the archive that holds it, or start from the checkpoint of a later day"
                + (problems.isEmpty() ? "" : " " + problems));
    }

    private final class Cursor {
        private final JournalVisitor visitor;
        private long nextIndex;
        /** Of the previous batch; 0 before the first. */
        private long epoch;

        private boolean isStopped;

        Cursor(long fromIndex, JournalVisitor visitor) {
            this.visitor = visitor;
            nextIndex = fromIndex;
        }

        /** Reads until the source's first gap, and returns the damage found. */
        List<String> readSource(Source source) {
            long endIndex = Math.min(lastIndex, source.lastIndex());
            if (isStopped || nextIndex > endIndex) {
                return List.of();
            }
            return source.replica()
                    .readBatches(nextIndex, batch -> visitBatch(batch) && nextIndex <= endIndex)
                    .problems();
        }

        private boolean visitBatch(Batch batch) {
            if (batch.getFirstIndex() > nextIndex) {
                return false;
            }
            if (epoch != 0
                    && JournalGenerations.fromEpoch(batch.getEpoch()) != JournalGenerations.fromEpoch(epoch)
                    && !startsEpochAt(batch, nextIndex)) {
                throw new InvalidInputException(describeJournal() + " continues at index " + nextIndex
                        + " in journal generation " + JournalGenerations.fromEpoch(batch.getEpoch())
                        + ", whose start it lacks; restore the first archive of that generation");
            }
            epoch = batch.getEpoch();
            nextIndex = batch.getLastIndex() + 1;
            isStopped = !visitor.onBatch(batch);
            return !isStopped;
        }
    }
}
