package com.rakestone.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.rakestone.protocol.sbe.InboundMessageEntryDecoder;
import com.rakestone.protocol.sbe.InboundMessageEntryDecoder.TermsDecoder;
import com.rakestone.protocol.sbe.InboundMessageEntryEncoder;
import com.rakestone.protocol.sbe.InboundReportEntryDecoder;
import com.rakestone.protocol.sbe.InboundReportEntryEncoder;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.ScaledReportEntryDecoder;
import com.rakestone.protocol.sbe.ScaledReportEntryEncoder;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import org.agrona.AsciiSequenceView;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** Converts between an {@link InboundMessage} and the body of an InboundMessageEntry or InboundReportEntry, without allocating. */
public final class InboundMessageCodec {
    /** Longer texts are truncated, so that the entry fits the shortest batch that a journal may be configured with. */
    public static final int MAX_ID_LENGTH = 64;

    public static final int MAX_TEXT_LENGTH = 200;

    static final long MAX_SEQUENCE_NUMBER = 0xFFFF_FFFFL;
    private static final int TEXT_COUNT = 5;
    private static final int TERMS_OFFSET = InboundMessageEntryDecoder.BLOCK_LENGTH + TermsDecoder.sbeHeaderSize();

    private final InboundMessageEntryEncoder encoder = new InboundMessageEntryEncoder();
    private final InboundMessageEntryDecoder decoder = new InboundMessageEntryDecoder();
    private final InboundReportEntryEncoder stateEncoder = new InboundReportEntryEncoder();
    private final InboundReportEntryDecoder stateDecoder = new InboundReportEntryDecoder();
    private final AsciiSequenceView venueOrderId = new AsciiSequenceView();
    private final AsciiSequenceView venueExecutionId = new AsciiSequenceView();
    private final AsciiSequenceView text = new AsciiSequenceView();
    private final AsciiSequenceView unknownAccount = new AsciiSequenceView();
    private final AsciiSequenceView unknownSymbol = new AsciiSequenceView();

    /** Returns whether a venue's ID is printable ASCII that the journal stores in full. */
    public static boolean isValidId(String id) {
        return !id.isEmpty() && id.length() <= MAX_ID_LENGTH && id.chars().allMatch(code -> code >= ' ' && code <= '~');
    }

    public static int getEntryType(InboundMessage message) {
        if (!message.hasOrderState) {
            return InboundMessageEntryEncoder.TEMPLATE_ID;
        }
        return message.scaleCode == Scale.DEFAULT_CODE
                ? InboundReportEntryEncoder.TEMPLATE_ID
                : ScaledReportEntryEncoder.TEMPLATE_ID;
    }

    public static boolean isMessageEntry(int entryType) {
        return entryType == InboundMessageEntryDecoder.TEMPLATE_ID || isReportEntry(entryType);
    }

    public static boolean isReportEntry(int entryType) {
        return entryType == InboundReportEntryDecoder.TEMPLATE_ID || entryType == ScaledReportEntryDecoder.TEMPLATE_ID;
    }

    /** Returns the length of what precedes the fields of an InboundReportEntry in a body of {@code entryType}. */
    private static int getScaleLength(int entryType) {
        return entryType == ScaledReportEntryDecoder.TEMPLATE_ID ? ScaledReportEntryDecoder.BLOCK_LENGTH : 0;
    }

    /** Returns the length of what precedes the fields of an InboundMessageEntry in a body of {@code entryType}. */
    public static int getPrefixLength(int entryType) {
        return isReportEntry(entryType) ? getScaleLength(entryType) + InboundReportEntryDecoder.BLOCK_LENGTH : 0;
    }

    public static int computeBodyLength(InboundMessage message) {
        return getPrefixLength(getEntryType(message))
                + TERMS_OFFSET
                + (hasTerms(message) ? TermsDecoder.sbeBlockLength() : 0)
                + TEXT_COUNT * Short.BYTES
                + Math.min(MAX_ID_LENGTH, message.venueOrderId.length())
                + Math.min(MAX_ID_LENGTH, message.venueExecutionId.length())
                + Math.min(getMaxTextLength(message), message.text.length())
                + getFillAttributesLength(message)
                + getSuffixLength(message)
                + Math.min(Names.LENGTH, message.unknownAccount.length())
                + Math.min(Names.LENGTH, message.unknownSymbol.length());
    }

    /** Returns whether the variable-length fields of a body end exactly at {@code length}. */
    public static boolean isValidBody(int entryType, DirectBuffer buffer, int bodyOffset, int bodyLength) {
        int offset = bodyOffset + getPrefixLength(entryType);
        int length = bodyLength - getPrefixLength(entryType);
        if (length < TERMS_OFFSET) {
            return false;
        }
        int groupOffset = offset + InboundMessageEntryDecoder.BLOCK_LENGTH;
        int termsCount = getLength(buffer, groupOffset + Short.BYTES);
        if (getLength(buffer, groupOffset) != TermsDecoder.sbeBlockLength() || termsCount > 1) {
            return false;
        }
        int end = TERMS_OFFSET + termsCount * TermsDecoder.sbeBlockLength();
        for (int count = 0; count < TEXT_COUNT; count++) {
            if (end + Short.BYTES > length) {
                return false;
            }
            end += Short.BYTES + getLength(buffer, offset + end);
        }
        if (isReportEntry(entryType) && hasSuffix(buffer, bodyOffset + getScaleLength(entryType), offset)) {
            return end < length
                    && end + 1 + (buffer.getByte(offset + end) == 0 ? 0 : OrderInstructions.LENGTH) == length;
        }
        return end == length;
    }

    /** Writes {@link #computeBodyLength} bytes. A sequence number out of range becomes 0, which is always too low. */
    public void encodeBody(int sessionId, InboundMessage message, MutableDirectBuffer buffer, int offset) {
        boolean isInRange = message.sequenceNumber > 0 && message.sequenceNumber <= MAX_SEQUENCE_NUMBER;
        if (message.hasOrderState) {
            // In a report without a scale, the order's state overwrites this byte.
            buffer.putByte(offset, (byte) message.scaleCode);
            encodeOrderState(message, buffer, offset + getScaleLength(getEntryType(message)));
        }
        encoder.wrap(buffer, offset + getPrefixLength(getEntryType(message)))
                .argument(
                        message.isReport()
                                ? message.clientOrderId
                                : message.argument | message.resendEndNumber << Integer.SIZE)
                .transactTimeNs(message.transactTimeNs)
                .sequenceNumber(isInRange ? message.sequenceNumber : 0)
                .tradingDay(message.tradingDay)
                .sessionId(sessionId)
                .strategyId(message.strategyId)
                .type(message.type)
                .isPossibleDuplicate((short) (message.isPossibleDuplicate ? 1 : 0))
                .reason(message.reason)
                .side(message.side);
        if (hasTerms(message)) {
            encoder.termsCount(1)
                    .next()
                    .executionId(message.executionId)
                    .referencedExecutionId(message.referencedExecutionId)
                    .quantity(message.quantity)
                    .price(message.price)
                    .accountId(message.accountId)
                    .symbolId(message.symbolId)
                    .isPossibleResend((short) (message.isPossibleResend ? 1 : 0));
        } else {
            encoder.termsCount(0);
        }
        int textOffset = putText(message.venueOrderId, MAX_ID_LENGTH, buffer, encoder.limit());
        textOffset = putText(message.venueExecutionId, MAX_ID_LENGTH, buffer, textOffset);
        textOffset = putReportText(message, buffer, textOffset);
        textOffset = putText(message.unknownAccount, Names.LENGTH, buffer, textOffset);
        textOffset = putText(message.unknownSymbol, Names.LENGTH, buffer, textOffset);
        if (message.mayHaveInstructions()) {
            buffer.putByte(textOffset, (byte) (message.hasInstructions ? 1 : 0));
            buffer.putBytes(textOffset + 1, message.instructions, 0, getSuffixLength(message) - 1);
        }
    }

    /** Decodes a valid body, and returns its session ID. The texts of {@code message} are views of {@code buffer}. */
    public int decodeBody(int entryType, DirectBuffer buffer, int offset, InboundMessage message) {
        decoder.wrap(buffer, offset + getPrefixLength(entryType), InboundMessageEntryDecoder.BLOCK_LENGTH, 0);
        message.resetNumbers(decoder.sequenceNumber(), decoder.isPossibleDuplicate() != 0);
        if (isReportEntry(entryType)) {
            message.scaleCode = ScaleSuffix.getCode(buffer, offset, getScaleLength(entryType), 0);
            decodeOrderState(buffer, offset + getScaleLength(entryType), message);
        }
        message.setEnums(
                decoder.type(),
                decoder.reason(),
                decoder.side(),
                message.hasOrderState ? stateDecoder.orderStatus() : VenueOrderStatus.ABSENT);
        if (message.isReport()) {
            message.clientOrderId = decoder.argument();
        } else if (message.type == InboundType.RESEND_REQUEST) {
            message.argument = Integer.toUnsignedLong((int) decoder.argument());
            message.resendEndNumber = decoder.argument() >>> Integer.SIZE;
        } else {
            message.argument = decoder.argument();
        }
        message.transactTimeNs = decoder.transactTimeNs();
        message.tradingDay = decoder.tradingDay();
        message.strategyId = decoder.strategyId();
        TermsDecoder terms = decoder.terms();
        if (terms.hasNext()) {
            decodeTerms(terms.next(), message);
        }
        message.setTexts(
                wrapText(venueOrderId, buffer),
                wrapText(venueExecutionId, buffer),
                wrapText(text, buffer),
                wrapText(unknownAccount, buffer),
                wrapText(unknownSymbol, buffer));
        if (message.isExecution()) {
            splitFillAttributes(message);
        }
        if (message.mayHaveInstructions() && buffer.getByte(decoder.limit()) != 0) {
            message.hasInstructions = true;
            buffer.getBytes(decoder.limit() + 1, message.instructions);
        }
        return decoder.sessionId();
    }

    private void encodeOrderState(InboundMessage message, MutableDirectBuffer buffer, int offset) {
        stateEncoder
                .wrap(buffer, offset)
                .requestClientOrderId(message.requestId.getClientOrderId())
                .originalClientOrderId(message.originalId.getClientOrderId())
                .orderQuantity(message.orderQuantity)
                .orderPrice(message.orderPrice)
                .cumulativeQuantity(message.cumulativeQuantity)
                .leavesQuantity(message.leavesQuantity)
                .averagePrice(message.averagePrice)
                .requestTradingDay(message.requestId.getTradingDay())
                .originalTradingDay(message.originalId.getTradingDay())
                .rejectCode(message.rejectCode)
                .requestStrategyId(message.requestId.getStrategyId())
                .originalStrategyId(message.originalId.getStrategyId())
                .orderStatus(message.orderStatus)
                .isPossibleResend((short) (message.isPossibleResend ? 1 : 0));
    }

    private void decodeOrderState(DirectBuffer buffer, int offset, InboundMessage message) {
        InboundReportEntryDecoder entry = stateDecoder.wrap(buffer, offset, InboundReportEntryDecoder.BLOCK_LENGTH, 0);
        message.hasOrderState = true;
        message.requestId.setId(entry.requestTradingDay(), entry.requestStrategyId(), entry.requestClientOrderId());
        message.originalId.setId(entry.originalTradingDay(), entry.originalStrategyId(), entry.originalClientOrderId());
        message.orderQuantity = Math.max(InboundMessage.ABSENT, entry.orderQuantity());
        message.orderPrice = Math.max(InboundMessage.ABSENT, entry.orderPrice());
        message.cumulativeQuantity = Math.max(InboundMessage.ABSENT, entry.cumulativeQuantity());
        message.leavesQuantity = Math.max(InboundMessage.ABSENT, entry.leavesQuantity());
        message.averagePrice = Math.max(InboundMessage.ABSENT, entry.averagePrice());
        message.rejectCode = Math.max(InboundMessage.ABSENT, entry.rejectCode());
        message.isPossibleResend = entry.isPossibleResend() != 0;
    }

    private static void decodeTerms(TermsDecoder terms, InboundMessage message) {
        message.executionId = terms.executionId();
        message.referencedExecutionId = terms.referencedExecutionId();
        message.quantity = terms.quantity();
        message.price = terms.price();
        message.accountId = terms.accountId();
        message.symbolId = terms.symbolId();
        message.isPossibleResend = terms.isPossibleResend() != 0;
    }

    /** Moves the {@link FillAttributes} out of the decoded {@link #text}. */
    private void splitFillAttributes(InboundMessage message) {
        for (int index = 0; index < text.length(); index++) {
            if (text.charAt(index) == FillAttributes.TEXT_SEPARATOR) {
                message.hasFillAttributes = true;
                message.fillAttributes.setLength(0);
                message.fillAttributes.append(text, index + 1, text.length());
                text.wrap(text.buffer(), text.offset(), index);
                return;
            }
        }
    }

    private AsciiSequenceView wrapText(AsciiSequenceView view, DirectBuffer buffer) {
        int length = getLength(buffer, decoder.limit());
        if (length > 0 || view.length() > 0) {
            view.wrap(buffer, decoder.limit() + Short.BYTES, length);
        }
        decoder.limit(decoder.limit() + Short.BYTES + length);
        return view;
    }

    /** Returns {@link InboundMessage#mayHaveInstructions} for the body of an InboundReportEntry. */
    private static boolean hasSuffix(DirectBuffer buffer, int bodyOffset, int messageOffset) {
        int typeCode = buffer.getByte(messageOffset + InboundMessageEntryDecoder.typeEncodingOffset());
        if (typeCode == InboundType.ACCEPTED.value() || typeCode == InboundType.PENDING.value()) {
            return buffer.getByte(messageOffset + InboundMessageEntryDecoder.isPossibleDuplicateEncodingOffset()) != 0;
        }
        return (typeCode == InboundType.BUSTED.value() || typeCode == InboundType.CORRECTED.value())
                && buffer.getLong(bodyOffset + InboundReportEntryDecoder.leavesQuantityEncodingOffset(), LITTLE_ENDIAN)
                        > 0;
    }

    /** The suffix is a flag and, if that is set, the order's instructions. */
    private static int getSuffixLength(InboundMessage message) {
        return message.mayHaveInstructions() ? 1 + (message.hasInstructions ? OrderInstructions.LENGTH : 0) : 0;
    }

    private static int getMaxTextLength(InboundMessage message) {
        return MAX_TEXT_LENGTH
                - getSuffixLength(message)
                - getScaleLength(getEntryType(message))
                - getFillAttributesLength(message);
    }

    /** Includes the separator. */
    private static int getFillAttributesLength(InboundMessage message) {
        return message.hasFillAttributes ? 1 + Math.min(FillAttributes.MAX_LENGTH, message.fillAttributes.length()) : 0;
    }

    /** Writes the Text with any {@link FillAttributes}, and returns the offset after it. */
    private static int putReportText(InboundMessage message, MutableDirectBuffer buffer, int offset) {
        int textEndOffset = putText(message.text, getMaxTextLength(message), buffer, offset);
        if (!message.hasFillAttributes) {
            return textEndOffset;
        }
        int endOffset = textEndOffset + getFillAttributesLength(message);
        buffer.putByte(textEndOffset, (byte) FillAttributes.TEXT_SEPARATOR);
        buffer.putStringWithoutLengthAscii(textEndOffset + 1, message.fillAttributes, 0, endOffset - textEndOffset - 1);
        buffer.putShort(offset, (short) (endOffset - offset - Short.BYTES), LITTLE_ENDIAN);
        return endOffset;
    }

    private static boolean hasTerms(InboundMessage message) {
        return message.isExecution() || message.type == InboundType.RESTATED || message.isResentAcceptance();
    }

    private static int getLength(DirectBuffer buffer, int offset) {
        return Short.toUnsignedInt(buffer.getShort(offset, LITTLE_ENDIAN));
    }

    /** Replaces each character that is not printable ASCII. Returns the offset after the text. */
    private static int putText(CharSequence value, int maxLength, MutableDirectBuffer buffer, int offset) {
        int length = Math.min(maxLength, value.length());
        buffer.putShort(offset, (short) length, LITTLE_ENDIAN);
        if (length >= Long.BYTES && value instanceof TextView view) {
            // The last word overlaps the one before it, so that nothing is written after the text.
            for (int index = 0; index < length; index += Long.BYTES) {
                int wordIndex = Math.min(index, length - Long.BYTES);
                long word = AsciiWords.replaceUnprintableBytes(view.getWord(wordIndex));
                buffer.putLong(offset + Short.BYTES + wordIndex, word, LITTLE_ENDIAN);
            }
        } else {
            for (int index = 0; index < length; index++) {
                char character = value.charAt(index);
                buffer.putByte(
                        offset + Short.BYTES + index, (byte) (character >= ' ' && character <= '~' ? character : '?'));
            }
        }
        return offset + Short.BYTES + length;
    }
}
