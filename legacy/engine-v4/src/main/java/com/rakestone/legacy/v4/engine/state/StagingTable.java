package com.rakestone.legacy.v4.engine.state;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.rakestone.legacy.v4.engine.table.BytesColumn;
import com.rakestone.legacy.v4.engine.table.Column;
import com.rakestone.legacy.v4.engine.table.Hashes;
import com.rakestone.legacy.v4.engine.table.ListTable;
import com.rakestone.legacy.v4.engine.table.RowLayout;
import com.rakestone.legacy.v4.protocol.Frame;
import com.rakestone.legacy.v4.protocol.sbe.StagedLimitsDecoder;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/** The rows of the one admin command that is being journaled. */
public final class StagingTable extends ListTable {
    public static final int MAX_ROW_COUNT = 262_144;

    private static final RowLayout LAYOUT = new RowLayout();
    private static final BytesColumn BODY = LAYOUT.addBytes("body", StagedLimitsLayout.MAX_LENGTH);
    public static final Column ENTRY_TYPE = LAYOUT.addBits("entry_type", Byte.SIZE);

    /** The symbol ID or the position of a prepared row. */
    public static final Column TARGET = LAYOUT.addRowNumber("target");

    public final StagingStatusTable status = new StagingStatusTable();
    private final UnsafeBuffer body = new UnsafeBuffer(new byte[BODY.getLength()]);

    /** The first and the last row of each entry type, so that a few rows are found without a scan of a large file. */
    private final int[] firstRowsByType = new int[1 << Byte.SIZE];

    private final int[] lastRowsByType = new int[1 << Byte.SIZE];

    StagingTable(int initialCapacity) {
        super(LAYOUT, initialCapacity);
    }

    /** Discards the rows of any earlier command. */
    public void beginCommand(long commandId, long journalIndex) {
        truncateRows();
        rebuildIndexes();
        status.resetStatus(commandId, journalIndex);
    }

    public boolean isStaging(long commandId) {
        return status.isSet(StagingStatusTable.BEGIN_INDEX) && status.get(StagingStatusTable.COMMAND_ID) == commandId;
    }

    /** Returns the new row. */
    public int appendFrame(DirectBuffer buffer, int frameOffset) {
        int row = appendRow();
        int type = Frame.getType(buffer, frameOffset);
        body.setMemory(0, body.capacity(), (byte) 0);
        body.putBytes(0, buffer, frameOffset + Frame.HEADER_LENGTH, Frame.getBodyLength(buffer, frameOffset));
        setBytes(row, BODY, body, 0);
        set(row, ENTRY_TYPE, type);
        indexRow(row);
        int hashedLength = Math.max(StagedLimitsDecoder.BLOCK_LENGTH, Frame.getBodyLength(buffer, frameOffset));
        status.set(
                StagingStatusTable.FINGERPRINT,
                hashBody(status.get(StagingStatusTable.FINGERPRINT), type, hashedLength));
        return row;
    }

    /** Extends {@code hash} with a row of a topology, none of which is longer than the required limits. */
    public long hashRow(long hash, int row) {
        getBytes(row, BODY, body.byteArray(), 0);
        return hashBody(hash, getInt(row, ENTRY_TYPE), StagedLimitsDecoder.BLOCK_LENGTH);
    }

    private long hashBody(long initialHash, int type, int length) {
        long hash = Hashes.combineHash(initialHash, type);
        for (int offset = 0; offset < length; offset += Long.BYTES) {
            hash = Hashes.combineHash(hash, body.getLong(offset, LITTLE_ENDIAN));
        }
        return hash;
    }

    /** Points {@code decoder} at offset 0 of a copy of the row, which is valid until the next call. */
    public <D extends MessageDecoderFlyweight> D decodeRow(int row, D decoder) {
        getBytes(row, BODY, body.byteArray(), 0);
        decoder.wrap(body, 0, decoder.sbeBlockLength(), 0);
        return decoder;
    }

    /** Converts the rows of the decoder's message type, in journal order. */
    public <D extends MessageDecoderFlyweight, R> List<R> decodeRows(D decoder, Function<D, R> converter) {
        int type = decoder.sbeTemplateId();
        return IntStream.rangeClosed(Math.max(1, firstRowsByType[type]), lastRowsByType[type])
                .filter(row -> getInt(row, ENTRY_TYPE) == type)
                .mapToObj(row -> converter.apply(decodeRow(row, decoder)))
                .toList();
    }

    /** Returns the column of the field at {@code fieldOffset}, a multiple of 8, in a row's message. */
    public static Column getFieldColumn(int fieldOffset) {
        return BODY.getWordColumn(fieldOffset / Long.BYTES);
    }

    @Override
    protected void rebuildIndexes() {
        Arrays.fill(firstRowsByType, 0);
        Arrays.fill(lastRowsByType, 0);
        IntStream.rangeClosed(1, size()).forEach(this::indexRow);
    }

    private void indexRow(int row) {
        int type = getInt(row, ENTRY_TYPE);
        if (firstRowsByType[type] == 0) {
            firstRowsByType[type] = row;
        }
        lastRowsByType[type] = row;
    }
}
