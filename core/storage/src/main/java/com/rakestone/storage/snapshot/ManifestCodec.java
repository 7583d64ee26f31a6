package com.rakestone.storage.snapshot;

import com.rakestone.protocol.sbe.SnapshotManifestDecoder;
import com.rakestone.protocol.sbe.SnapshotManifestDigestDecoder;
import com.rakestone.protocol.sbe.SnapshotManifestDigestEncoder;
import com.rakestone.protocol.sbe.SnapshotManifestEncoder;
import com.rakestone.protocol.sbe.SnapshotManifestFileDecoder;
import com.rakestone.protocol.sbe.SnapshotManifestFileEncoder;
import com.rakestone.protocol.sbe.SnapshotManifestOwnerDecoder;
import com.rakestone.protocol.sbe.SnapshotManifestOwnerEncoder;
import com.rakestone.storage.FormatVersion;
import com.rakestone.storage.LogPosition;
import com.rakestone.storage.disk.Checksum;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Encodes a {@link Snapshot} for its manifest file and for the start of a transfer. */
final class ManifestCodec {
    static final int HEADER_LENGTH = SnapshotManifestEncoder.BLOCK_LENGTH;
    private static final int MAX_LENGTH = 64 << 20;

    private ManifestCodec() {}

    static byte[] encode(Snapshot snapshot, Manifest.Owner owner) {
        ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
        SnapshotManifestFileEncoder fileEncoder = new SnapshotManifestFileEncoder();
        int length = HEADER_LENGTH;
        for (DerivedFile file : snapshot.derivedFiles()) {
            length += fileEncoder
                    .wrap(buffer, length)
                    .fileLength(file.length())
                    .fileName(file.name())
                    .encodedLength();
        }
        List<FileDigest> digests =
                snapshot.derivedFiles().stream().map(DerivedFile::digest).toList();
        boolean hasDigests = snapshot.allowsFileReuse() && digests.stream().anyMatch(digest -> digest.length() > 0);
        length = encodeDigests(
                hasDigests ? digests : Collections.nCopies(digests.size(), FileDigest.EMPTY), buffer, length);
        length += new SnapshotManifestOwnerEncoder()
                .wrap(buffer, length)
                .clusterId(owner.clusterId())
                .groupId(owner.groupId())
                .encodedLength();
        if (!snapshot.allowsFileReuse()) {
            // Release 0.3.0 would reuse a file by any digest that it reads, and it reads none after the owner.
            length = encodeDigests(digests, buffer, length);
        }
        new SnapshotManifestEncoder()
                .wrap(buffer, 0)
                .formatVersion(hasDigests ? FormatVersion.DIGESTED_MANIFEST : FormatVersion.CURRENT)
                .manifestLength(length)
                .derivedFileCount(snapshot.derivedFiles().size())
                .generation(snapshot.generation())
                .epoch(snapshot.position().epoch())
                .lastIndex(snapshot.position().index())
                .journalTimeNs(snapshot.journalTimeNs())
                .stateLength(snapshot.stateLength())
                .stateChecksum(snapshot.stateChecksum());
        new Checksum().seal(buffer, 0, length);
        return Arrays.copyOf(buffer.byteArray(), length);
    }

    /** Returns the length of the manifest that starts with {@code bytes}. */
    static int getLength(byte[] bytes) throws IOException {
        int length =
                bytes.length < HEADER_LENGTH ? bytes.length : wrapHeader(bytes).manifestLength();
        if (length < HEADER_LENGTH || length > MAX_LENGTH) {
            throw new IOException("The manifest has an invalid length of " + length);
        }
        return length;
    }

    /** Throws {@link IOException} if {@code bytes} is not exactly one intact manifest. */
    static Manifest decode(long number, byte[] bytes) throws IOException {
        if (getLength(bytes) != bytes.length || !new Checksum().isIntact(new UnsafeBuffer(bytes), 0, bytes.length)) {
            throw new IOException("The manifest does not match its checksum");
        }
        SnapshotManifestDecoder header = wrapHeader(bytes);
        FormatVersion.require(
                SnapshotFiles.getManifestName(number), header.formatVersion(), FormatVersion.DIGESTED_MANIFEST);
        List<DerivedFile> files = new ArrayList<>();
        int ownerOffset = decodeFiles(header, files);
        int ownerEndOffset = ownerOffset + SnapshotManifestOwnerDecoder.BLOCK_LENGTH;
        boolean hasTrailingDigests = !files.isEmpty()
                && ownerEndOffset + files.size() * SnapshotManifestDigestDecoder.BLOCK_LENGTH <= bytes.length;
        if (hasTrailingDigests) {
            decodeDigests(header.buffer(), ownerEndOffset, files);
        }
        Snapshot snapshot = new Snapshot(
                number,
                header.generation(),
                new LogPosition(header.epoch(), header.lastIndex()),
                header.journalTimeNs(),
                header.stateLength(),
                header.stateChecksum(),
                List.copyOf(files),
                !hasTrailingDigests);
        return new Manifest(snapshot, decodeOwner(header.buffer(), ownerOffset));
    }

    private static Manifest.@Nullable Owner decodeOwner(DirectBuffer buffer, int offset) {
        int length = SnapshotManifestOwnerDecoder.BLOCK_LENGTH;
        if (offset + length > buffer.capacity()) {
            return null;
        }
        SnapshotManifestOwnerDecoder decoder = new SnapshotManifestOwnerDecoder()
                .wrap(buffer, offset, length, SnapshotManifestOwnerDecoder.SCHEMA_VERSION);
        return new Manifest.Owner(decoder.clusterId(), decoder.groupId());
    }

    /** Fills {@code files}, and returns the offset after their digests. */
    private static int decodeFiles(SnapshotManifestDecoder header, List<DerivedFile> files) throws IOException {
        SnapshotManifestFileDecoder decoder = new SnapshotManifestFileDecoder();
        try {
            int offset = HEADER_LENGTH;
            for (; files.size() < header.derivedFileCount(); offset = decoder.limit()) {
                decoder.wrap(
                        header.buffer(),
                        offset,
                        SnapshotManifestFileDecoder.BLOCK_LENGTH,
                        SnapshotManifestFileDecoder.SCHEMA_VERSION);
                files.add(new DerivedFile(decoder.fileName(), decoder.fileLength()));
            }
            if (offset < header.buffer().capacity()) {
                decodeDigests(header.buffer(), offset, files);
            }
            return offset + files.size() * SnapshotManifestDigestDecoder.BLOCK_LENGTH;
        } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
            throw new IOException("The manifest has an invalid derived file at index " + files.size(), e);
        }
    }

    /** Returns the offset after the digests. */
    private static int encodeDigests(List<FileDigest> digests, ExpandableArrayBuffer buffer, int startOffset) {
        SnapshotManifestDigestEncoder encoder = new SnapshotManifestDigestEncoder();
        int offset = startOffset;
        for (FileDigest digest : digests) {
            offset += encoder.wrap(buffer, offset)
                    .digestedLength(digest.length())
                    .hash(digest.hash())
                    .lastSectorChecksum(digest.lastSectorChecksum())
                    .encodedLength();
        }
        return offset;
    }

    private static void decodeDigests(DirectBuffer buffer, int offset, List<DerivedFile> files) {
        SnapshotManifestDigestDecoder decoder = new SnapshotManifestDigestDecoder();
        int length = SnapshotManifestDigestDecoder.BLOCK_LENGTH;
        for (int i = 0; i < files.size(); i++) {
            decoder.wrap(buffer, offset + i * length, length, SnapshotManifestDigestDecoder.SCHEMA_VERSION);
            FileDigest digest = new FileDigest(decoder.digestedLength(), decoder.hash(), decoder.lastSectorChecksum());
            files.set(i, files.get(i).withDigest(digest));
        }
    }

    private static SnapshotManifestDecoder wrapHeader(byte[] bytes) {
        return new SnapshotManifestDecoder()
                .wrap(new UnsafeBuffer(bytes), 0, HEADER_LENGTH, SnapshotManifestDecoder.SCHEMA_VERSION);
    }
}
