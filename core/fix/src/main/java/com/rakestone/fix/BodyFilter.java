package com.rakestone.fix;

import com.paritytrading.philadelphia.fix42.FIX42Tags;
import com.rakestone.protocol.TextView;
import java.util.BitSet;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The general parser, a byte at a time. It reduces a body of any length and content, while it arrives, to the first
 * field of each tag that its {@link ReceivedFields} index.
 */
public final class BodyFilter {
    private static final int MAX_TAG = 999_999_999;

    private final ReceivedFields fields;

    /** At most {@link ReceivedFields#MAX_VALUE_LENGTH} bytes for each tag of {@link #fields}. */
    private final ExpandableArrayBuffer output = new ExpandableArrayBuffer();

    private final BitSet copiedIndexes = new BitSet();
    private final byte[] value = new byte[ReceivedFields.MAX_VALUE_LENGTH + TextView.PADDING_LENGTH];
    private final TextView valueView = new TextView();
    private int valueLength;
    private int outputLength;
    private int tag;
    private boolean isInValue;
    private boolean isMalformed;
    private boolean hasChecksumField;
    private long dataLength;

    public BodyFilter(ReceivedFields fields) {
        this.fields = fields;
    }

    public void reset() {
        copiedIndexes.clear();
        valueLength = 0;
        outputLength = 0;
        tag = 0;
        isInValue = false;
        isMalformed = false;
        hasChecksumField = false;
        dataLength = 0;
    }

    public void appendBytes(byte[] bytes, int startOffset, int endOffset) {
        for (int offset = startOffset; offset < endOffset && !isMalformed; offset++) {
            byte next = bytes[offset];
            if (!isInValue) {
                appendTagByte(next);
            } else if (dataLength > 0 && TagSet.isDataTag(tag)) {
                dataLength--;
            } else if (next == Framing.SEPARATOR) {
                endField();
            } else if (valueLength < ReceivedFields.MAX_VALUE_LENGTH) {
                value[valueLength++] = next;
            }
        }
    }

    /** A body has that field only if its BodyLength is too high, or inside raw data with a user-defined tag. */
    public boolean hasChecksumField() {
        return hasChecksumField;
    }

    /** Indexes the complete fields so far. Returns null, or why the bytes are no complete body. */
    public @Nullable String parseFields() {
        output.checkLimit(outputLength + TextView.PADDING_LENGTH);
        fields.tryParseBody(output.byteArray(), 0, outputLength);
        return isMalformed || tag != 0 ? "a field is not in the format TAG=VALUE" : null;
    }

    private void appendTagByte(byte next) {
        if (next >= '0' && next <= '9' && tag <= MAX_TAG / 10) {
            tag = 10 * tag + next - '0';
        } else {
            isInValue = true;
            isMalformed = next != '=' || tag == 0;
        }
    }

    private void endField() {
        int index = fields.getTags().getIndex(tag);
        if (index > TagSet.SPECIAL_INDEX && !copiedIndexes.get(index)) {
            copiedIndexes.set(index);
            outputLength += output.putNaturalIntAscii(outputLength, tag);
            output.putByte(outputLength++, (byte) '=');
            output.putBytes(outputLength, value, 0, valueLength);
            outputLength += valueLength;
            output.putByte(outputLength++, Framing.SEPARATOR);
        }
        hasChecksumField |= tag == FIX42Tags.CheckSum;
        dataLength = TagSet.isDataLengthTag(tag) ? Decimals.parseScaled(valueView.wrap(value, 0, valueLength), 0) : 0;
        valueLength = 0;
        tag = 0;
        isInValue = false;
    }
}
