package com.rakestone.storage.metadata;

import com.rakestone.protocol.sbe.MetadataAddedMembersDecoder;
import com.rakestone.protocol.sbe.MetadataAddedMembersEncoder;
import com.rakestone.protocol.sbe.MetadataMembersDecoder;
import com.rakestone.protocol.sbe.MetadataMembersEncoder;
import com.rakestone.protocol.sbe.MetadataSlotDecoder;
import com.rakestone.protocol.sbe.MetadataSlotEncoder;
import com.rakestone.protocol.sbe.MetadataVoterAddressesDecoder;
import com.rakestone.protocol.sbe.MetadataVoterAddressesEncoder;
import com.rakestone.storage.FormatVersion;
import com.rakestone.storage.ReplicaIdentity;
import com.rakestone.storage.disk.Checksum;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.OpenMode;
import com.rakestone.storage.disk.StorageException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Two checksummed sectors that are written alternately. An update is one synced write with no rename, and a torn
 * update leaves the previous one intact.
 */
final class MetadataFile implements AutoCloseable {
    static final String NAME = "replica.meta";
    private static final int SLOT_COUNT = 2;
    private static final int SLOT_LENGTH = MetadataSlotEncoder.BLOCK_LENGTH;

    private static final int MEMBERS_LENGTH = MetadataMembersEncoder.BLOCK_LENGTH;
    private static final int ADDRESSES_OFFSET = SLOT_LENGTH + MEMBERS_LENGTH;
    private static final int ADDRESSES_LENGTH = MetadataVoterAddressesEncoder.BLOCK_LENGTH;
    private static final int ADDED_OFFSET = ADDRESSES_OFFSET + ADDRESSES_LENGTH;
    private static final int ADDED_LENGTH = MetadataAddedMembersEncoder.BLOCK_LENGTH;

    private final Disk disk;
    /** Null only for {@link #inspect}. */
    private final @Nullable ReplicaIdentity identity;

    private final ByteBuffer sector;
    private final UnsafeBuffer buffer;
    private final Checksum checksum = new Checksum();
    private final MetadataSlotEncoder encoder = new MetadataSlotEncoder();
    private @Nullable DiskFile file;
    private long nextUpdateNumber;

    MetadataFile(Disk disk, @Nullable ReplicaIdentity identity) {
        this.disk = disk;
        this.identity = identity;
        sector = disk.allocateBuffer(ADDED_OFFSET + ADDED_LENGTH);
        buffer = new UnsafeBuffer(sector);
    }

    /** Returns the latest intact update, or {@link ReplicaMetadata#EMPTY} if there is none. */
    ReplicaMetadata read() {
        if (!disk.exists(NAME)) {
            return ReplicaMetadata.EMPTY;
        }
        ReplicaMetadata latest;
        try (DiskFile existingFile = disk.open(NAME, OpenMode.WRITE_DIRECT)) {
            // The previous process may have crashed inside a write.
            existingFile.sync();
            latest = readLatestSlot(existingFile);
        }
        file = disk.open(NAME, OpenMode.WRITE_DIRECT_SYNC);
        return latest;
    }

    /** As {@link #read}, for any replica's directory and without write access. */
    static ReplicaMetadata inspect(Disk disk) {
        if (!disk.exists(NAME)) {
            return ReplicaMetadata.EMPTY;
        }
        try (DiskFile existingFile = disk.open(NAME, OpenMode.READ)) {
            return new MetadataFile(disk, null).readLatestSlot(existingFile);
        }
    }

    private ReplicaMetadata readLatestSlot(DiskFile existingFile) {
        ReplicaMetadata latest = ReplicaMetadata.EMPTY;
        for (long slotIndex = 0; slotIndex < SLOT_COUNT; slotIndex++) {
            if (existingFile.read(slotIndex * sector.capacity(), sector.clear()) >= SLOT_LENGTH + MEMBERS_LENGTH
                    && checksum.isIntact(buffer, 0, SLOT_LENGTH)
                    && isAbsentOrIntact(SLOT_LENGTH, MEMBERS_LENGTH)
                    && isAbsentOrIntact(ADDED_OFFSET, ADDED_LENGTH)) {
                latest = decodeIfLater(latest);
            }
        }
        return latest;
    }

    private ReplicaMetadata decodeIfLater(ReplicaMetadata latest) {
        MetadataSlotDecoder slot =
                new MetadataSlotDecoder().wrap(buffer, 0, SLOT_LENGTH, MetadataSlotDecoder.SCHEMA_VERSION);
        FormatVersion.require(disk + "/" + NAME, slot.formatVersion());
        ReplicaIdentity owner = new ReplicaIdentity(slot.clusterId(), slot.groupId(), slot.replicaId());
        if (identity != null && !owner.equals(identity)) {
            throw new StorageException("Data directory %s belongs to %s; expected %s".formatted(disk, owner, identity));
        }
        if (slot.updateNumber() < nextUpdateNumber) {
            return latest;
        }
        nextUpdateNumber = slot.updateNumber() + 1;
        MetadataMembersDecoder members = new MetadataMembersDecoder()
                .wrap(buffer, SLOT_LENGTH, MEMBERS_LENGTH, MetadataMembersDecoder.SCHEMA_VERSION);
        MetadataVoterAddressesDecoder addresses = new MetadataVoterAddressesDecoder()
                .wrap(buffer, ADDRESSES_OFFSET, ADDRESSES_LENGTH, MetadataVoterAddressesDecoder.SCHEMA_VERSION);
        boolean hasAddresses = checksum.isIntact(buffer, ADDRESSES_OFFSET, ADDRESSES_LENGTH);
        MetadataAddedMembersDecoder added = new MetadataAddedMembersDecoder()
                .wrap(buffer, ADDED_OFFSET, ADDED_LENGTH, MetadataAddedMembersDecoder.SCHEMA_VERSION);
        boolean hasAdded = checksum.isIntact(buffer, ADDED_OFFSET, ADDED_LENGTH);
        return new ReplicaMetadata(
                slot.promisedEpoch(),
                slot.rebuilding() != 0,
                slot.cleanStop() != 0,
                MemberTable.create(
                        members::values,
                        replicaId -> hasAddresses ? addresses.values(replicaId) : 0,
                        hasAdded ? added::values : MemberTable.NO_ADDED_MEMBERS),
                Exclusion.fromCode(members.exclusion()));
    }

    /** An older build writes zeros in place of the record. */
    private boolean isAbsentOrIntact(int offset, int length) {
        return checksum.isIntact(buffer, offset, length)
                || IntStream.range(0, length).allMatch(index -> buffer.getByte(offset + index) == 0);
    }

    void write(ReplicaMetadata metadata) {
        ReplicaIdentity owner = Objects.requireNonNull(identity);
        if (file == null) {
            file = disk.open(NAME, OpenMode.WRITE_DIRECT_SYNC);
            disk.syncDirectory();
        }
        encoder.wrap(buffer, 0)
                .formatVersion(FormatVersion.CURRENT)
                .updateNumber(nextUpdateNumber)
                .clusterId(owner.clusterId())
                .promisedEpoch(metadata.promisedEpoch())
                .groupId(owner.groupId())
                .replicaId(owner.replicaId())
                .rebuilding((byte) (metadata.rebuilding() ? 1 : 0))
                .cleanStop((byte) (metadata.cleanStop() ? 1 : 0));
        checksum.seal(buffer, 0, SLOT_LENGTH);
        MetadataMembersEncoder members = new MetadataMembersEncoder()
                .wrap(buffer, SLOT_LENGTH)
                .exclusion(metadata.exclusion().getCode());
        for (int index = 0; index < MemberTable.VOTER_ADDRESSES_OFFSET; index++) {
            members.values(index, metadata.members().values().get(index));
        }
        checksum.seal(buffer, SLOT_LENGTH, MEMBERS_LENGTH);
        MetadataVoterAddressesEncoder addresses = new MetadataVoterAddressesEncoder().wrap(buffer, ADDRESSES_OFFSET);
        for (int replicaId = 0; replicaId < MetadataVoterAddressesEncoder.valuesLength(); replicaId++) {
            addresses.values(replicaId, metadata.members().getVoterAddress(replicaId));
        }
        checksum.seal(buffer, ADDRESSES_OFFSET, ADDRESSES_LENGTH);
        MetadataAddedMembersEncoder added = new MetadataAddedMembersEncoder().wrap(buffer, ADDED_OFFSET);
        for (int index = 0; index < MetadataAddedMembersEncoder.valuesLength(); index++) {
            added.values(index, metadata.members().values().get(MemberTable.ADDED_MEMBERS_OFFSET + index));
        }
        checksum.seal(buffer, ADDED_OFFSET, ADDED_LENGTH);
        file.write((nextUpdateNumber % SLOT_COUNT) * sector.capacity(), sector.clear());
        nextUpdateNumber++;
    }

    /** Writes every slot, so that later damage to one cannot restore the previous update. */
    void writeAllSlots(ReplicaMetadata metadata) {
        for (int i = 0; i < SLOT_COUNT; i++) {
            write(metadata);
        }
    }

    @Override
    public void close() {
        CloseHelper.close(file);
    }
}
