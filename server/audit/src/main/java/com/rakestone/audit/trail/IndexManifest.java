package com.rakestone.audit.trail;

import com.rakestone.audit.replay.ReplayEnd;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.zip.Deflater;

/**
 * What an index covers. Its file is one of the {@link Blocks}, which starts with the format version. It is replaced last,
 * so an interrupted update leaves the former index.
 *
 * @param unansweredRequests those that {@link OrderFields} had at the end
 */
record IndexManifest(ReplayEnd end, List<IndexPart> parts, List<TrailRecord> unansweredRequests) {
    private static final int VERSION = 1;

    /** Returns empty if the file is missing or has another format version, so that the index is built anew. */
    static Optional<IndexManifest> readManifest(IndexFiles files) {
        if (!files.disk().exists(files.getManifestName())) {
            return Optional.empty();
        }
        try (Blocks.Reader file = new Blocks.Reader(files.disk(), files.getManifestName())) {
            DataInputStream input = new DataInputStream(new ByteArrayInputStream(file.readBlock(0)));
            if (input.readInt() != VERSION) {
                return Optional.empty();
            }
            ReplayEnd end = ReplayEnd.readFrom(input);
            List<IndexPart> parts = new ArrayList<>();
            for (int count = input.readInt(); count > 0; count--) {
                parts.add(IndexPart.readFrom(input));
            }
            List<TrailRecord> requests = new ArrayList<>();
            RecordCodec.decodeRecords(input.readAllBytes(), files.groupId(), requests::add);
            return Optional.of(new IndexManifest(end, parts, requests));
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot read " + files.disk() + "/" + files.getManifestName(), cause);
        }
    }

    void writeManifest(IndexFiles files) {
        ByteArrayOutputStream contents = new ByteArrayOutputStream();
        try (DataOutputStream output = new DataOutputStream(contents)) {
            output.writeInt(VERSION);
            end.writeTo(output);
            output.writeInt(parts.size());
            for (IndexPart part : parts) {
                part.writeTo(output);
            }
            output.write(RecordCodec.encodeRecords(unansweredRequests));
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot encode " + files.getManifestName(), cause);
        }
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        Deflater deflater = new Deflater();
        Blocks.appendBlock(contents.toByteArray(), deflater, file);
        deflater.end();
        String temporaryName = files.getManifestName() + ".tmp";
        files.writeFile(temporaryName, ByteBuffer.wrap(file.toByteArray()));
        files.disk().syncDirectory();
        files.disk().rename(temporaryName, files.getManifestName());
        files.disk().syncDirectory();
    }
}
