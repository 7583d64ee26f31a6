package com.rakestone.storage.snapshot;

import com.rakestone.protocol.sbe.SnapshotManifestDecoder;
import com.rakestone.protocol.sbe.SnapshotManifestEncoder;
import com.rakestone.protocol.sbe.SnapshotManifestFileDecoder;
import com.rakestone.protocol.sbe.SnapshotManifestFileEncoder;
import com.rakestone.storage.FormatVersion;
import com.rakestone.storage.LogPosition;
import com.rakestone.storage.disk.Checksum;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Encodes a {@link Snapshot} for its manifest file and for the start of a transfer. */
final class ManifestCodec {
    static final int HEADER_LENGTH = SnapshotManifestEncoder.BLOCK_LENGTH;
    private static final int MAX_LENGTH = 64 << 20;

    private ManifestCodec() {}

    static byte[] encode(Snapshot snapshot) {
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
        new SnapshotManifestEncoder()
                .wrap(buffer, 0)
                .formatVersion(FormatVersion.CURRENT)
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
    static Snapshot decode(long number, byte[] bytes) throws IOException {
        if (getLength(bytes) != bytes.length || !new Checksum().isIntact(new UnsafeBuffer(bytes), 0, bytes.length)) {
            throw new IOException("The manifest does not match its checksum");
        }
        SnapshotManifestDecoder header = wrapHeader(bytes);
        FormatVersion.require(SnapshotFiles.getManifestName(number), header.formatVersion());
        return new Snapshot(
                number,
                header.generation(),
                new LogPosition(header.epoch(), header.lastIndex()),
                header.journalTimeNs(),
                header.stateLength(),
                header.stateChecksum(),
                decodeFiles(header));
    }

    private static List<DerivedFile> decodeFiles(SnapshotManifestDecoder header) throws IOException {
        List<DerivedFile> files = new ArrayList<>();
        SnapshotManifestFileDecoder decoder = new SnapshotManifestFileDecoder();
        try {
            for (int offset = HEADER_LENGTH; files.size() < header.derivedFileCount(); offset = decoder.limit()) {
                decoder.wrap(
                        header.buffer(),
                        offset,
                        SnapshotManifestFileDecoder.BLOCK_LENGTH,
                        SnapshotManifestFileDecoder.SCHEMA_VERSION);
                files.add(new DerivedFile(decoder.fileName(), decoder.fileLength()));
            }
        } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
            throw new IOException("The manifest has an invalid derived file at index " + files.size(), e);
        }
        return List.copyOf(files);
    }

    private static SnapshotManifestDecoder wrapHeader(byte[] bytes) {
        return new SnapshotManifestDecoder()
                .wrap(new UnsafeBuffer(bytes), 0, HEADER_LENGTH, SnapshotManifestDecoder.SCHEMA_VERSION);
    }
}
