package com.rakestone.gateway.adapters.fix;

import com.paritytrading.philadelphia.fix42.FIX42Tags;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/** Reduces a body of any length, while it arrives, to the first field of each tag that the decoders read. */
final class BodyFilter {
    private static final BitSet DECODED_TAGS = IntStream.of(
                    FIX42Tags.Account,
                    FIX42Tags.AvgPx,
                    FIX42Tags.BeginSeqNo,
                    FIX42Tags.BusinessRejectRefID,
                    FIX42Tags.CheckSum,
                    FIX42Tags.ClOrdID,
                    FIX42Tags.CumQty,
                    FIX42Tags.CxlRejReason,
                    FIX42Tags.CxlRejResponseTo,
                    FIX42Tags.ExecID,
                    FIX42Tags.ExecRefID,
                    FIX42Tags.ExecRestatementReason,
                    FIX42Tags.ExecTransType,
                    FIX42Tags.ExecType,
                    FIX42Tags.GapFillFlag,
                    FIX42Tags.LastPx,
                    FIX42Tags.LastShares,
                    FIX42Tags.LeavesQty,
                    FIX42Tags.MsgSeqNum,
                    FIX42Tags.MsgType,
                    FIX42Tags.NewSeqNo,
                    FIX42Tags.OrdRejReason,
                    FIX42Tags.OrdStatus,
                    FIX42Tags.OrderID,
                    FIX42Tags.OrderQty,
                    FIX42Tags.OrigClOrdID,
                    FIX42Tags.PossDupFlag,
                    FIX42Tags.PossResend,
                    FIX42Tags.Price,
                    FIX42Tags.RefMsgType,
                    FIX42Tags.RefSeqNum,
                    FIX42Tags.ResetSeqNumFlag,
                    FIX42Tags.SenderCompID,
                    FIX42Tags.Side,
                    FIX42Tags.Symbol,
                    FIX42Tags.TargetCompID,
                    FIX42Tags.TestReqID,
                    FIX42Tags.Text,
                    FIX42Tags.TimeInForce,
                    FIX42Tags.TransactTime)
            .collect(BitSet::new, BitSet::set, BitSet::or);

    /** At most {@link ReceivedFields#MAX_VALUE_LENGTH} bytes for each of {@link #DECODED_TAGS}. */
    private final ExpandableArrayBuffer output = new ExpandableArrayBuffer();

    private final BitSet copiedTags = new BitSet();
    private final StringBuilder value = new StringBuilder();
    private int outputLength;
    private int tag;
    private boolean isInValue;
    private boolean isMalformed;
    private long dataLength;

    void reset() {
        copiedTags.clear();
        value.setLength(0);
        outputLength = 0;
        tag = 0;
        isInValue = false;
        isMalformed = false;
        dataLength = 0;
    }

    void appendBytes(byte[] bytes, int startOffset, int endOffset) {
        for (int offset = startOffset; offset < endOffset && !isMalformed; offset++) {
            byte next = bytes[offset];
            if (!isInValue) {
                appendTagByte(next);
            } else if (dataLength > 0 && ReceivedFields.isDataTag(tag)) {
                dataLength--;
            } else if (next == Framing.SEPARATOR) {
                endField();
            } else if (value.length() < ReceivedFields.MAX_VALUE_LENGTH) {
                value.append((char) next);
            }
        }
    }

    /** A body has that field only if its BodyLength is too high, or inside raw data with a user-defined tag. */
    boolean hasChecksumField() {
        return copiedTags.get(FIX42Tags.CheckSum);
    }

    /** Parses the complete fields so far. Returns null, or why the bytes are no complete body. */
    @Nullable
    String parseInto(ReceivedFields fields) {
        fields.parseBody(output.byteArray(), 0, outputLength);
        return isMalformed || tag != 0 ? ReceivedFields.FORMAT_PROBLEM : null;
    }

    private void appendTagByte(byte next) {
        if (next >= '0' && next <= '9' && tag <= ReceivedFields.MAX_TAG / 10) {
            tag = 10 * tag + next - '0';
        } else {
            isInValue = true;
            isMalformed = next != '=' || tag == 0;
        }
    }

    private void endField() {
        if (DECODED_TAGS.get(tag) && !copiedTags.get(tag)) {
            copiedTags.set(tag);
            outputLength += output.putNaturalIntAscii(outputLength, tag);
            output.putByte(outputLength++, (byte) '=');
            for (int index = 0; index < value.length(); index++) {
                output.putByte(outputLength++, (byte) value.charAt(index));
            }
            output.putByte(outputLength++, Framing.SEPARATOR);
        }
        dataLength = ReceivedFields.isDataLengthTag(tag) ? Decimals.parseScaled(value, 0) : 0;
        value.setLength(0);
        tag = 0;
        isInValue = false;
    }
}
