package com.rakestone.gateway.pipeline;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.rakestone.protocol.Frame;
import com.rakestone.protocol.LittleEndian;
import com.rakestone.protocol.sbe.DeadlineOrderEntryEncoder;
import com.rakestone.protocol.sbe.ExpiredOrderEntryEncoder;
import com.rakestone.protocol.sbe.ExpiredReplaceEntryEncoder;
import com.rakestone.protocol.sbe.NewOrderEntryEncoder;
import com.rakestone.protocol.sbe.ReplaceEntryEncoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Converts the entry of an order or a replace that has become too old on its way to the journal. */
public final class ExpiredEntries {
    private ExpiredEntries() {}

    public static boolean canExpire(int entryType) {
        return entryType == NewOrderEntryEncoder.TEMPLATE_ID
                || entryType == DeadlineOrderEntryEncoder.TEMPLATE_ID
                || entryType == ReplaceEntryEncoder.TEMPLATE_ID;
    }

    /** Returns the fields ageMs and maxAgeMs as one word. */
    public static long packAgeFields(long ageNs, long maxAgeNs) {
        return Math.min(NANOSECONDS.toMillis(ageNs), Integer.MAX_VALUE)
                | (NANOSECONDS.toMillis(maxAgeNs) << Integer.SIZE);
    }

    /** Returns a buffer with exactly the expired form of the frame, whose type {@link #canExpire}. */
    public static DirectBuffer convertFrame(DirectBuffer buffer, int frameOffset, long ageNs, long maxAgeNs) {
        boolean isReplace = Frame.getType(buffer, frameOffset) == ReplaceEntryEncoder.TEMPLATE_ID;
        int bodyLength = Frame.getBodyLength(buffer, frameOffset);
        int fieldsLength = switch (Frame.getType(buffer, frameOffset)) {
            case ReplaceEntryEncoder.TEMPLATE_ID -> ReplaceEntryEncoder.BLOCK_LENGTH;
            case DeadlineOrderEntryEncoder.TEMPLATE_ID -> DeadlineOrderEntryEncoder.BLOCK_LENGTH;
            default -> NewOrderEntryEncoder.BLOCK_LENGTH;
        };
        int suffixLength = bodyLength - fieldsLength;
        int blockLength = isReplace ? ExpiredReplaceEntryEncoder.BLOCK_LENGTH : ExpiredOrderEntryEncoder.BLOCK_LENGTH;
        byte[] frame = new byte[Frame.HEADER_LENGTH + blockLength + suffixLength];
        int type = isReplace ? ExpiredReplaceEntryEncoder.TEMPLATE_ID : ExpiredOrderEntryEncoder.TEMPLATE_ID;
        int offset = Frame.putHeader(frame, 0, type, blockLength + suffixLength);
        int sourceOffset = frameOffset + Frame.HEADER_LENGTH;
        // Each expired entry starts with the fields of the others, and ends with the age fields.
        buffer.getBytes(sourceOffset, frame, offset, fieldsLength);
        LittleEndian.putLong(frame, offset + blockLength - Long.BYTES, packAgeFields(ageNs, maxAgeNs));
        buffer.getBytes(sourceOffset + fieldsLength, frame, offset + blockLength, suffixLength);
        return new UnsafeBuffer(frame);
    }
}
