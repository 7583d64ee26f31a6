package com.rakestone.engine;

import com.rakestone.protocol.AnswerRunReader;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.InboundMessageCodec;
import com.rakestone.protocol.OuchRunReader;
import com.rakestone.protocol.ReportRunReader;
import com.rakestone.protocol.sbe.AnswerRunEntryDecoder;
import com.rakestone.protocol.sbe.InboundMessageEntryDecoder;
import com.rakestone.protocol.sbe.OuchReportRunEntryDecoder;
import com.rakestone.protocol.sbe.ReportRunEntryDecoder;
import java.util.regex.Pattern;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/** Renders journal entries for people. Any thread may call it. */
public final class EntryFormatter {
    private static final ThreadLocal<EntryDecoders> DECODERS = ThreadLocal.withInitial(EntryDecoders::new);

    /** The start of a generated decoder's text: the message name in brackets, then the schema details. */
    private static final Pattern PREFIX = Pattern.compile("^\\[(\\w+)]\\([^)]*\\):");

    private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}]");

    private EntryFormatter() {}

    /** Returns one line, such as {@code SessionDownEntry sessionId=2}, for any frame, valid or not. */
    public static String formatEntry(DirectBuffer buffer, int frameOffset) {
        EntryDecoders decoders = DECODERS.get();
        if (!decoders.wrapFrame(buffer, frameOffset)) {
            return EntryDecoders.describeHeader(buffer, frameOffset);
        }
        int type = Frame.getType(buffer, frameOffset);
        MessageDecoderFlyweight decoder = CommandFrames.isCommand(type)
                ? CommandFrames.decodeCommand(buffer, frameOffset)
                : decoders.getDecoder(type);
        if (decoder == null) {
            return "EpochStarted";
        }
        String text = PREFIX.matcher(decoder.toString()).replaceFirst("$1 ")
                + (InboundMessageCodec.isReportEntry(type) ? formatMessageFields(buffer, frameOffset) : "")
                + CommandFrames.decodeKey(buffer, frameOffset)
                        .map(key -> "|key=" + key)
                        .orElse("")
                + (type == ReportRunEntryDecoder.TEMPLATE_ID
                        ? "|reports=" + ReportRunReader.describeReports(buffer, frameOffset)
                        : "")
                + (type == AnswerRunEntryDecoder.TEMPLATE_ID
                        ? "|reports=" + AnswerRunReader.describeMessages(buffer, frameOffset)
                        : "")
                + (type == OuchReportRunEntryDecoder.TEMPLATE_ID
                        ? "|reports=" + OuchRunReader.describeReports(buffer, frameOffset)
                        : "");
        return CONTROL_CHARACTER.matcher(text).replaceAll("?").strip();
    }

    private static String formatMessageFields(DirectBuffer buffer, int frameOffset) {
        int offset = frameOffset
                + Frame.HEADER_LENGTH
                + InboundMessageCodec.getPrefixLength(Frame.getType(buffer, frameOffset));
        InboundMessageEntryDecoder decoder =
                new InboundMessageEntryDecoder().wrap(buffer, offset, InboundMessageEntryDecoder.BLOCK_LENGTH, 0);
        return PREFIX.matcher(decoder.toString()).replaceFirst("|");
    }
}
