package com.rakestone.acceptor;

import com.paritytrading.philadelphia.fix42.FIX42Tags;
import com.rakestone.fix.BodyFilter;
import com.rakestone.fix.Decimals;
import com.rakestone.fix.GarbledMessageException;
import com.rakestone.fix.ReceivedFields;
import com.rakestone.fix.TagSet;
import com.rakestone.fix.TimestampParser;
import com.rakestone.protocol.TextView;
import java.util.stream.IntStream;

/** The fields of the client's current message. A getter rejects a value that is absent or malformed. */
final class InboundMessage {
    /** Each changes what an order trades or how, so an order that has one is rejected instead of being misread. */
    static final int[] UNSUPPORTED_TAGS = {
        FIX42Tags.SymbolSfx, FIX42Tags.MinQty, FIX42Tags.ExpireTime, FIX42Tags.CashOrderQty, FIX42Tags.EffectiveTime,
        FIX42Tags.MaturityMonthYear, FIX42Tags.PutOrCall, FIX42Tags.StrikePrice, FIX42Tags.DiscretionInst,
                Fix.MATURITY_DATE
    };

    private static final int[] READ_TAGS = IntStream.concat(
                    IntStream.of(UNSUPPORTED_TAGS),
                    IntStream.of(
                            FIX42Tags.MsgType,
                            FIX42Tags.MsgSeqNum,
                            FIX42Tags.SenderCompID,
                            FIX42Tags.TargetCompID,
                            FIX42Tags.SendingTime,
                            FIX42Tags.OrigSendingTime,
                            FIX42Tags.PossDupFlag,
                            FIX42Tags.PossResend,
                            FIX42Tags.EncryptMethod,
                            FIX42Tags.HeartBtInt,
                            FIX42Tags.ResetSeqNumFlag,
                            Fix.PASSWORD,
                            FIX42Tags.TestReqID,
                            FIX42Tags.BeginSeqNo,
                            FIX42Tags.EndSeqNo,
                            FIX42Tags.NewSeqNo,
                            FIX42Tags.GapFillFlag,
                            FIX42Tags.ClOrdID,
                            FIX42Tags.OrigClOrdID,
                            FIX42Tags.Account,
                            FIX42Tags.Symbol,
                            FIX42Tags.Side,
                            FIX42Tags.OrderQty,
                            FIX42Tags.OrdType,
                            FIX42Tags.Price,
                            FIX42Tags.StopPx,
                            FIX42Tags.TimeInForce,
                            FIX42Tags.ExecInst,
                            FIX42Tags.ExDestination,
                            FIX42Tags.MaxFloor,
                            FIX42Tags.PegDifference,
                            Fix.MASS_CANCEL_REQUEST_TYPE,
                            Fix.ORD_STATUS_REQ_ID))
            .toArray();

    private static final TagSet TAGS = new TagSet(READ_TAGS);
    private static final int SECONDS_TIMESTAMP_LENGTH = "YYYYMMDD-HH:MM:SS".length();

    private final ReceivedFields fields = new ReceivedFields(TAGS);
    private final BodyFilter filter = new BodyFilter(fields);
    private final TimestampParser timestamps = new TimestampParser();
    private byte[] body = {};
    private int bodyStartOffset;
    private int bodyEndOffset;

    /** The body must be followed by its trailer, and must not change while it is in use. */
    void parseBody(byte[] bytes, int startOffset, int endOffset) throws GarbledMessageException {
        if (bytes[startOffset] != '3' || bytes[startOffset + 1] != '5' || bytes[startOffset + 2] != '=') {
            throw new GarbledMessageException("MsgType is not the third field");
        }
        body = bytes;
        bodyStartOffset = startOffset;
        bodyEndOffset = endOffset;
        if (fields.tryParseBody(bytes, startOffset, endOffset)) {
            return;
        }
        filter.reset();
        filter.appendBytes(bytes, startOffset, endOffset);
        String problem = filter.parseFields();
        if (problem != null) {
            throw new GarbledMessageException(problem);
        }
    }

    void checkTags(TagChecker checker) throws MessageRejection {
        checker.checkBody(getType(), body, bodyStartOffset, bodyEndOffset);
    }

    /** Returns {@link ReceivedFields#NO_CODE} for a type of several characters. */
    char getType() {
        return fields.getCode(FIX42Tags.MsgType);
    }

    /** Returns a negative value if MsgSeqNum is absent or invalid. */
    long findNumber() {
        long number = fields.findCount(FIX42Tags.MsgSeqNum);
        return number > Integer.MAX_VALUE ? Decimals.INVALID : number;
    }

    boolean hasTag(int tag) {
        return fields.hasTag(tag);
    }

    boolean hasFlag(int tag) {
        return fields.hasFlag(tag);
    }

    /** Returns an empty text for an absent tag. */
    TextView findText(int tag) {
        return fields.getText(tag);
    }

    TextView getText(int tag) throws MessageRejection {
        if (fields.getText(tag).length() == 0) {
            throw new MessageRejection(Fix.REQUIRED_TAG_MISSING, tag, "tag " + tag + " is missing");
        }
        return fields.getText(tag);
    }

    char getCode(int tag) throws MessageRejection {
        if (getText(tag).length() != 1) {
            throw createRejection(Fix.INCORRECT_DATA_FORMAT, tag, "one character");
        }
        return fields.getCode(tag);
    }

    long getCount(int tag) throws MessageRejection {
        getText(tag);
        long count = fields.findCount(tag);
        if (count == Decimals.INVALID || count > Integer.MAX_VALUE) {
            throw createRejection(Fix.INCORRECT_DATA_FORMAT, tag, "a whole number up to " + Integer.MAX_VALUE);
        }
        return count;
    }

    /** Returns {@link Decimals#INVALID} for a decimal that needs rounding, or overflows. */
    long getDecimal(int tag, int decimalPlaces) throws MessageRejection {
        TextView text = getText(tag);
        long value = Decimals.parseScaled(text, decimalPlaces);
        if (value == Decimals.INVALID && Decimals.parseScaled(text, 0) == Decimals.INVALID) {
            throw createRejection(Fix.INCORRECT_DATA_FORMAT, tag, "a decimal of up to 17 whole digits");
        }
        return Decimals.needsRounding(text, decimalPlaces) ? Decimals.INVALID : value;
    }

    /** Returns Unix time. */
    long getTimeNs(int tag) throws MessageRejection {
        long timeNs = timestamps.parseTimeNs(getText(tag));
        if (timeNs == 0) {
            throw createRejection(Fix.INCORRECT_DATA_FORMAT, tag, "a UTCTimestamp");
        }
        return timeNs;
    }

    boolean hasFraction(int timeTag) {
        return fields.getText(timeTag).length() > SECONDS_TIMESTAMP_LENGTH;
    }

    /** Appends an ID that a note can store unchanged. */
    void copyId(int tag, StringBuilder target) throws MessageRejection {
        TextView text = getText(tag);
        boolean isValid = text.length() <= Note.MAX_ID_LENGTH;
        for (int index = 0; isValid && index < text.length(); index++) {
            isValid = text.charAt(index) >= ' ' && text.charAt(index) <= '~';
        }
        if (!isValid) {
            throw createRejection(
                    Fix.VALUE_INCORRECT, tag, "up to " + Note.MAX_ID_LENGTH + " printable ASCII characters");
        }
        target.append(text);
    }

    MessageRejection createRejection(int reasonCode, int tag, String expected) {
        return new MessageRejection(
                reasonCode, tag, "tag " + tag + " must be " + expected + ", not " + fields.getText(tag));
    }
}
