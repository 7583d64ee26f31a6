package com.rakestone.venue.ledger;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.rakestone.protocol.ExtraFields;
import com.rakestone.protocol.NameTable;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.Varints;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;

/** Builds one block in the {@link BlockFormat}. It grows on demand, because all rows of a request share a block. */
final class BlockEncoder {
    private static final int MAX_RECORD_LENGTH = (1 + LedgerField.COUNT) * Varints.MAX_LENGTH;

    private final long[] previousFields = new long[LedgerField.COUNT];
    private final CRC32C checksum = new CRC32C();
    private byte[] bytes = new byte[1024];
    private ByteBuffer byteBuffer = ByteBuffer.wrap(bytes);
    private final UnsafeBuffer buffer = new UnsafeBuffer(bytes);
    private int length = BlockFormat.HEADER_LENGTH;

    boolean isEmpty() {
        return length == BlockFormat.HEADER_LENGTH;
    }

    void appendName(int tag, NameTable names, int nameId) {
        ensureRecordCapacity();
        length = Varints.putUnsigned(bytes, length, tag);
        names.putName(nameId, buffer, length);
        length += Names.LENGTH;
    }

    private void appendInstructions(OrderInstructions instructions) {
        ensureRecordCapacity();
        length = Varints.putUnsigned(bytes, length, BlockFormat.INSTRUCTIONS_TAG);
        instructions.copyTo(bytes, length);
        length += OrderInstructions.LENGTH;
        if (instructions.hasExtraFields()) {
            ExtraFields fields = instructions.getExtraFields();
            ensureCapacity(MAX_RECORD_LENGTH + ExtraFields.MAX_LENGTH);
            length = Varints.putUnsigned(bytes, length, BlockFormat.EXTRA_FIELDS_TAG);
            System.arraycopy(fields.getBytes(), 0, bytes, length, ExtraFields.MAX_LENGTH);
            length += ExtraFields.MAX_LENGTH;
        }
    }

    void appendMessage(int sessionId, ByteBuffer message) {
        int messageLength = message.remaining();
        ensureCapacity(MAX_RECORD_LENGTH + messageLength);
        length = Varints.putUnsigned(bytes, length, BlockFormat.MESSAGE_TAG);
        length = Varints.putUnsigned(bytes, length, sessionId);
        length = Varints.putUnsigned(bytes, length, messageLength);
        message.get(message.position(), bytes, length, messageLength);
        length += messageLength;
    }

    void appendRow(LedgerRow row) {
        if (!row.getInstructions().isEmpty()) {
            appendInstructions(row.getInstructions());
        }
        ensureRecordCapacity();
        long[] fields = row.fields;
        int mask = 0;
        for (int index = 0; index < LedgerField.COUNT; index++) {
            // The sign bit of (x | -x) is set unless x is 0. A branch here would be mispredicted several times a row.
            long changedBits = fields[index] ^ previousFields[index];
            mask |= (int) ((changedBits | -changedBits) >>> 63) << index;
        }
        int offset = Varints.putUnsigned(bytes, length, mask);
        for (; mask != 0; mask &= mask - 1) {
            int index = Integer.numberOfTrailingZeros(mask);
            long difference = fields[index] - previousFields[index];
            previousFields[index] = fields[index];
            offset = Varints.putSigned(bytes, offset, difference);
        }
        length = offset;
    }

    /** Completes the block and starts an empty one. The result is valid until the next append. */
    ByteBuffer sealBlock() {
        int bodyLength = length - BlockFormat.HEADER_LENGTH;
        checksum.reset();
        checksum.update(bytes, BlockFormat.HEADER_LENGTH, bodyLength);
        buffer.putInt(0, bodyLength, LITTLE_ENDIAN);
        buffer.putInt(BlockFormat.LENGTH_COMPLEMENT_OFFSET, ~bodyLength, LITTLE_ENDIAN);
        buffer.putInt(BlockFormat.CHECKSUM_OFFSET, (int) checksum.getValue(), LITTLE_ENDIAN);
        byteBuffer.clear().limit(length);
        length = BlockFormat.HEADER_LENGTH;
        Arrays.fill(previousFields, 0);
        return byteBuffer;
    }

    private void ensureRecordCapacity() {
        ensureCapacity(MAX_RECORD_LENGTH);
    }

    private void ensureCapacity(int recordLength) {
        while (bytes.length - length < recordLength) {
            bytes = Arrays.copyOf(bytes, Math.multiplyExact(bytes.length, 2));
            byteBuffer = ByteBuffer.wrap(bytes);
            buffer.wrap(bytes);
        }
    }
}
