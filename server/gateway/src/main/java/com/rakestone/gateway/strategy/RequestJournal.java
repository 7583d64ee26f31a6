package com.rakestone.gateway.strategy;

import static com.rakestone.protocol.LittleEndian.getInt;
import static com.rakestone.protocol.LittleEndian.putInt;
import static com.rakestone.protocol.LittleEndian.putLong;
import static com.rakestone.protocol.LittleEndian.putShort;

import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.gateway.pipeline.ChunkQueue;
import com.rakestone.gateway.pipeline.ExpiredEntries;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.ScaleSuffix;
import com.rakestone.protocol.sbe.CancelAllDecoder;
import com.rakestone.protocol.sbe.CancelAllEntryEncoder;
import com.rakestone.protocol.sbe.CancelEntryEncoder;
import com.rakestone.protocol.sbe.CancelOrderDecoder;
import com.rakestone.protocol.sbe.DeadlineOrderEntryEncoder;
import com.rakestone.protocol.sbe.DisconnectEntryEncoder;
import com.rakestone.protocol.sbe.ExpiredOrderEntryEncoder;
import com.rakestone.protocol.sbe.ExpiredReplaceEntryEncoder;
import com.rakestone.protocol.sbe.LogonDecoder;
import com.rakestone.protocol.sbe.LogonEntryEncoder;
import com.rakestone.protocol.sbe.NewOrderDecoder;
import com.rakestone.protocol.sbe.NewOrderEntryEncoder;
import com.rakestone.protocol.sbe.NoteEntryEncoder;
import com.rakestone.protocol.sbe.OvertakenRequestEntryEncoder;
import com.rakestone.protocol.sbe.OvertakenShedRunEntryEncoder;
import com.rakestone.protocol.sbe.ReplaceEntryEncoder;
import com.rakestone.protocol.sbe.ReplaceOrderDecoder;
import com.rakestone.protocol.sbe.RetryCountsEntryEncoder;
import com.rakestone.protocol.sbe.ShedRunDecoder;
import com.rakestone.protocol.sbe.ShedRunEntryEncoder;
import com.rakestone.protocol.sbe.UnknownNameOrderEntryEncoder;
import com.rakestone.transport.Principal;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;

/**
 * Turns strategy messages into journal entries. The strategy ID comes from the connection's key, never from a message.
 * Field values are not checked here: the state machine denies invalid ones, which gives them a durable outcome.
 */
final class RequestJournal {
    private static final long NOT_EXPIRED = -1;

    private final Supplier<ReferenceSnapshot> referenceData;
    private final ChunkQueue entries;
    private final RetryCountsEntryEncoder retryCountsEntry = new RetryCountsEntryEncoder();
    private final LogonEntryEncoder logonEntry = new LogonEntryEncoder();
    private final DisconnectEntryEncoder disconnectEntry = new DisconnectEntryEncoder();

    RequestJournal(Supplier<ReferenceSnapshot> referenceData, ChunkQueue entries) {
        this.referenceData = referenceData;
        this.entries = entries;
    }

    void appendRequest(LogonScope scope, Request request) {
        switch (request.type) {
            case NewOrderDecoder.TEMPLATE_ID -> appendNewOrder(scope, request, NOT_EXPIRED);
            case CancelOrderDecoder.TEMPLATE_ID -> appendCancel(scope, request);
            case ReplaceOrderDecoder.TEMPLATE_ID ->
                appendReplace(scope, request, ReplaceEntryEncoder.TEMPLATE_ID, ReplaceEntryEncoder.BLOCK_LENGTH);
            case ShedRunDecoder.TEMPLATE_ID -> appendShedRun(scope, request);
            default ->
                claimEntry(scope, request, CancelAllEntryEncoder.TEMPLATE_ID, CancelAllEntryEncoder.BLOCK_LENGTH);
        }
    }

    /** {@code request} must be a new order or a replace. */
    void appendExpiredRequest(LogonScope scope, Request request, long ageNs, long maxAgeNs) {
        long ageFields = ExpiredEntries.packAgeFields(ageNs, maxAgeNs);
        if (request.type == NewOrderDecoder.TEMPLATE_ID) {
            appendNewOrder(scope, request, ageFields);
        } else {
            int offset = appendReplace(
                    scope, request, ExpiredReplaceEntryEncoder.TEMPLATE_ID, ExpiredReplaceEntryEncoder.BLOCK_LENGTH);
            putLong(entries.getBytes(), offset + ExpiredReplaceEntryEncoder.ageMsEncodingOffset(), ageFields);
        }
    }

    /** The entry starts with the body of the Logon. */
    void appendLogon(LogonDecoder logon, Principal principal, long token, boolean isSameGeneration) {
        entries.claimMessage(logonEntry)
                .strategyId(principal.id())
                .keyGeneration(principal.keyGeneration())
                .connectionToken(token);
        entries.getBuffer().putBytes(logonEntry.offset(), logon.buffer(), logon.offset(), LogonDecoder.BLOCK_LENGTH);
        logonEntry.flags().sameGeneration(isSameGeneration);
    }

    void appendOvertakenRequest(LogonScope scope, Request request) {
        if (request.isShedRun()) {
            entries.claimMessage(new OvertakenShedRunEntryEncoder())
                    .clientOrderId(request.getClientOrderId())
                    .strategyId(scope.strategyId())
                    .logonNumber(scope.logonNumber())
                    .firstClientOrderId(request.getLong(ShedRunDecoder.firstClientOrderIdEncodingOffset()));
        } else {
            entries.claimMessage(new OvertakenRequestEntryEncoder())
                    .clientOrderId(request.getClientOrderId())
                    .strategyId(scope.strategyId())
                    .logonNumber(scope.logonNumber())
                    .origClientOrderId(request.isReplace() ? request.getTargetId() : 0)
                    .isCancelAll((short) (request.type == CancelAllDecoder.TEMPLATE_ID ? 1 : 0));
        }
    }

    /** Copies the body of a Note. */
    void appendNote(LogonScope scope, DirectBuffer buffer, int noteOffset, int noteLength) {
        int prefixLength = NoteEntryEncoder.clientOrderIdEncodingOffset();
        int offset = entries.claimFrame(NoteEntryEncoder.TEMPLATE_ID, prefixLength + noteLength);
        putShort(entries.getBytes(), offset + NoteEntryEncoder.strategyIdEncodingOffset(), scope.strategyId());
        putShort(entries.getBytes(), offset + NoteEntryEncoder.logonNumberEncodingOffset(), scope.logonNumber());
        buffer.getBytes(noteOffset, entries.getBytes(), offset + prefixLength, noteLength);
    }

    void appendDisconnect(LogonScope scope) {
        entries.claimMessage(disconnectEntry).strategyId(scope.strategyId()).logonNumber(scope.logonNumber());
    }

    void appendRetryCounts(LogonScope scope, int retryCount, int conflictCount, long lastConflictId) {
        entries.claimMessage(retryCountsEntry)
                .strategyId(scope.strategyId())
                .tradingDay(scope.tradingDay())
                .retryCount(retryCount)
                .conflictCount(conflictCount)
                .lastConflictId(lastConflictId);
    }

    /** {@code ageFields} is NOT_EXPIRED, or the fields ageMs and maxAgeMs as one word. */
    private void appendNewOrder(LogonScope scope, Request request, long ageFields) {
        ReferenceSnapshot names = referenceData.get();
        int accountId = names.accounts().findId(request.bytes, NewOrderDecoder.accountEncodingOffset());
        int symbolId = names.symbols().findId(request.bytes, NewOrderDecoder.symbolEncodingOffset());
        int instructionsLength = request.hasInstructions
                ? OrderInstructions.LENGTH + request.getExtraFields().getLength()
                : 0;
        int offset = claimOrderEntry(scope, request, accountId < 0 || symbolId < 0, ageFields, instructionsLength);
        byte[] bytes = entries.getBytes();
        putInt(bytes, offset + NewOrderEntryEncoder.accountIdEncodingOffset(), accountId);
        putInt(bytes, offset + NewOrderEntryEncoder.symbolIdEncodingOffset(), symbolId);
        copyLong(
                request,
                NewOrderDecoder.quantityEncodingOffset(),
                offset + NewOrderEntryEncoder.quantityEncodingOffset());
        copyLong(request, NewOrderDecoder.priceEncodingOffset(), offset + NewOrderEntryEncoder.priceEncodingOffset());
        // The attributes from the venue ID on have the same layout in both messages.
        putInt(
                bytes,
                offset + NewOrderEntryEncoder.venueIdEncodingOffset(),
                getInt(request.bytes, NewOrderDecoder.venueIdEncodingOffset()));
    }

    /** Claims the shortest entry that holds the order, and writes the fields that follow those of a NewOrderEntry. */
    private int claimOrderEntry(
            LogonScope scope, Request request, boolean hasUnknownName, long ageFields, int instructionsLength) {
        long sendDeadlineNs = request.getLong(NewOrderDecoder.sendDeadlineNsEncodingOffset());
        int offset;
        if (hasUnknownName) {
            offset = claimOrderBody(
                    scope,
                    request,
                    UnknownNameOrderEntryEncoder.TEMPLATE_ID,
                    UnknownNameOrderEntryEncoder.BLOCK_LENGTH,
                    instructionsLength);
            int namesOffset = offset + UnknownNameOrderEntryEncoder.accountNameEncodingOffset();
            System.arraycopy(
                    request.bytes,
                    NewOrderDecoder.accountEncodingOffset(),
                    entries.getBytes(),
                    namesOffset,
                    2 * Names.LENGTH);
        } else if (ageFields != NOT_EXPIRED) {
            offset = claimOrderBody(
                    scope,
                    request,
                    ExpiredOrderEntryEncoder.TEMPLATE_ID,
                    ExpiredOrderEntryEncoder.BLOCK_LENGTH,
                    instructionsLength);
            putLong(entries.getBytes(), offset + ExpiredOrderEntryEncoder.ageMsEncodingOffset(), ageFields);
        } else if (sendDeadlineNs != 0) {
            offset = claimOrderBody(
                    scope,
                    request,
                    DeadlineOrderEntryEncoder.TEMPLATE_ID,
                    DeadlineOrderEntryEncoder.BLOCK_LENGTH,
                    instructionsLength);
        } else {
            return claimOrderBody(
                    scope,
                    request,
                    NewOrderEntryEncoder.TEMPLATE_ID,
                    NewOrderEntryEncoder.BLOCK_LENGTH,
                    instructionsLength);
        }
        putLong(entries.getBytes(), offset + DeadlineOrderEntryEncoder.sendDeadlineNsEncodingOffset(), sendDeadlineNs);
        return offset;
    }

    private int claimOrderBody(
            LogonScope scope, Request request, int entryType, int blockLength, int instructionsLength) {
        int offset = claimEntry(scope, request, entryType, blockLength + instructionsLength);
        if (instructionsLength != 0) {
            System.arraycopy(
                    request.bytes,
                    NewOrderDecoder.instructionsEncodingOffset(),
                    entries.getBytes(),
                    offset + blockLength,
                    OrderInstructions.LENGTH);
            System.arraycopy(
                    request.getExtraFields().getBytes(),
                    0,
                    entries.getBytes(),
                    offset + blockLength + OrderInstructions.LENGTH,
                    instructionsLength - OrderInstructions.LENGTH);
        }
        return offset;
    }

    private void appendCancel(LogonScope scope, Request request) {
        int offset = claimEntry(scope, request, CancelEntryEncoder.TEMPLATE_ID, CancelEntryEncoder.BLOCK_LENGTH);
        copyLong(
                request,
                CancelOrderDecoder.origClientOrderIdEncodingOffset(),
                offset + CancelEntryEncoder.origClientOrderIdEncodingOffset());
    }

    private void appendShedRun(LogonScope scope, Request request) {
        int offset = claimEntry(scope, request, ShedRunEntryEncoder.TEMPLATE_ID, ShedRunEntryEncoder.BLOCK_LENGTH);
        copyLong(
                request,
                ShedRunDecoder.firstClientOrderIdEncodingOffset(),
                offset + ShedRunEntryEncoder.firstClientOrderIdEncodingOffset());
        entries.getBytes()[offset + ShedRunEntryEncoder.endsWithOrderEncodingOffset()] =
                request.bytes[ShedRunDecoder.endsWithOrderEncodingOffset()];
    }

    /** Returns the offset of the body. */
    private int appendReplace(LogonScope scope, Request request, int entryType, int blockLength) {
        int offset = claimEntry(scope, request, entryType, blockLength + ScaleSuffix.getLength(request.getScaleCode()));
        ScaleSuffix.putCode(entries.getBytes(), offset + blockLength, request.getScaleCode());
        copyLong(
                request,
                ReplaceOrderDecoder.origClientOrderIdEncodingOffset(),
                offset + ReplaceEntryEncoder.origClientOrderIdEncodingOffset());
        copyLong(
                request,
                ReplaceOrderDecoder.quantityEncodingOffset(),
                offset + ReplaceEntryEncoder.quantityEncodingOffset());
        copyLong(
                request, ReplaceOrderDecoder.priceEncodingOffset(), offset + ReplaceEntryEncoder.priceEncodingOffset());
        return offset;
    }

    /** Writes the fields that every request entry starts with, and returns the offset of the body. */
    private int claimEntry(LogonScope scope, Request request, int entryType, int bodyLength) {
        int frameOffset = entries.claim(Frame.HEADER_LENGTH + bodyLength);
        byte[] bytes = entries.getBytes();
        int offset = Frame.putHeader(bytes, frameOffset, entryType, bodyLength);
        if (ExpiredEntries.canExpire(entryType)) {
            entries.setRecordTime(frameOffset, request.creationTimeNs);
        }
        putLong(bytes, offset + CancelAllEntryEncoder.clientOrderIdEncodingOffset(), request.getClientOrderId());
        putShort(bytes, offset + CancelAllEntryEncoder.strategyIdEncodingOffset(), scope.strategyId());
        putShort(bytes, offset + CancelAllEntryEncoder.logonNumberEncodingOffset(), scope.logonNumber());
        return offset;
    }

    private void copyLong(Request request, int fieldOffset, int destinationOffset) {
        putLong(entries.getBytes(), destinationOffset, request.getLong(fieldOffset));
    }
}
