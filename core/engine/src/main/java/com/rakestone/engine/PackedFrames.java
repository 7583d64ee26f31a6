package com.rakestone.engine;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.state.StagedLimitsLayout;
import com.rakestone.engine.state.StagingTable;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.StagePrepareEntryEncoder;
import com.rakestone.protocol.sbe.StagedCurrentPositionEncoder;
import com.rakestone.protocol.sbe.StagedCutoffEncoder;
import com.rakestone.protocol.sbe.StagedExtendedSymbolEncoder;
import com.rakestone.protocol.sbe.StagedPositionEncoder;
import com.rakestone.protocol.sbe.StagedSymbolEncoder;
import com.rakestone.protocol.sbe.StagedTickRangeEncoder;
import com.rakestone.protocol.sbe.StagedValuedSymbolEncoder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.agrona.concurrent.UnsafeBuffer;

/** Writes and reads {@link Command.PackedFile#frames}. */
final class PackedFrames {
    /** A client cannot journal any other entry through a file. */
    private static final Map<Integer, Integer> BODY_LENGTHS_BY_TYPE = Map.of(
            StagedSymbolEncoder.TEMPLATE_ID,
            StagedSymbolEncoder.BLOCK_LENGTH,
            StagedValuedSymbolEncoder.TEMPLATE_ID,
            StagedValuedSymbolEncoder.BLOCK_LENGTH,
            StagedExtendedSymbolEncoder.TEMPLATE_ID,
            StagedExtendedSymbolEncoder.BLOCK_LENGTH,
            StagedTickRangeEncoder.TEMPLATE_ID,
            StagedTickRangeEncoder.BLOCK_LENGTH,
            StagedPositionEncoder.TEMPLATE_ID,
            StagedPositionEncoder.BLOCK_LENGTH,
            StagedCurrentPositionEncoder.TEMPLATE_ID,
            StagedCurrentPositionEncoder.BLOCK_LENGTH,
            StagedCutoffEncoder.TEMPLATE_ID,
            StagedCutoffEncoder.BLOCK_LENGTH,
            StagePrepareEntryEncoder.TEMPLATE_ID,
            StagePrepareEntryEncoder.BLOCK_LENGTH);

    private static final long MAX_FRAME_COUNT = 2L * StagingTable.MAX_ROW_COUNT;

    private PackedFrames() {}

    static String packFrames(List<byte[]> frames) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream output = new DeflaterOutputStream(bytes)) {
            for (byte[] frame : frames) {
                output.write(frame);
            }
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
        return Base64.getEncoder().encodeToString(bytes.toByteArray());
    }

    /** Returns a lazy stream that ends before the first invalid frame. The command then fails for its row count. */
    static Stream<byte[]> unpackFrames(String text) {
        DataInputStream input = new DataInputStream(new InflaterInputStream(
                new ByteArrayInputStream(Base64.getDecoder().decode(text))));
        return Stream.generate(() -> readFrame(input))
                .takeWhile(Optional::isPresent)
                .limit(MAX_FRAME_COUNT)
                .map(Optional::orElseThrow);
    }

    private static Optional<byte[]> readFrame(DataInputStream input) {
        try {
            UnsafeBuffer header = new UnsafeBuffer(new byte[Frame.HEADER_LENGTH]);
            input.readFully(header.byteArray());
            int bodyLength = Frame.getBodyLength(header, 0);
            int type = Frame.getType(header, 0);
            if (bodyLength != BODY_LENGTHS_BY_TYPE.getOrDefault(type, -1)
                    && !StagedLimitsLayout.isValidEntry(type, bodyLength)) {
                return Optional.empty();
            }
            byte[] frame = Arrays.copyOf(header.byteArray(), Frame.HEADER_LENGTH + bodyLength);
            input.readFully(frame, Frame.HEADER_LENGTH, bodyLength);
            return Optional.of(frame);
        } catch (IOException endOrDamage) {
            return Optional.empty();
        }
    }
}
