package com.rakestone.gateway.strategy;

import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.gateway.pipeline.ChunkQueue;
import com.rakestone.gateway.pipeline.Pipeline;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.sbe.CancelAllDecoder;
import com.rakestone.protocol.sbe.CancelAllEntryEncoder;
import com.rakestone.protocol.sbe.CancelEntryEncoder;
import com.rakestone.protocol.sbe.CancelOrderDecoder;
import com.rakestone.protocol.sbe.DeadlineOrderEntryEncoder;
import com.rakestone.protocol.sbe.DisconnectEntryEncoder;
import com.rakestone.protocol.sbe.LogonDecoder;
import com.rakestone.protocol.sbe.LogonEntryEncoder;
import com.rakestone.protocol.sbe.NewOrderDecoder;
import com.rakestone.protocol.sbe.NewOrderEntryEncoder;
import com.rakestone.protocol.sbe.ReplaceEntryEncoder;
import com.rakestone.protocol.sbe.ReplaceOrderDecoder;
import com.rakestone.protocol.sbe.RetryCountsEntryEncoder;
import com.rakestone.protocol.sbe.UnknownNameOrderEntryEncoder;
import com.rakestone.transport.Principal;
import org.agrona.DirectBuffer;

/**
 * Turns strategy messages into journal entries. The strategy ID comes from the connection's key, never from a message.
 * Field values are not checked here: the state machine denies invalid ones, which gives them a durable outcome.
 */
final class RequestJournal {
    private final Pipeline pipeline;
    private final ChunkQueue entries;
    private final NewOrderDecoder newOrder = new NewOrderDecoder();
    private final CancelOrderDecoder cancel = new CancelOrderDecoder();
    private final ReplaceOrderDecoder replace = new ReplaceOrderDecoder();
    private final NewOrderEntryEncoder newOrderEntry = new NewOrderEntryEncoder();
    private final DeadlineOrderEntryEncoder deadlineEntry = new DeadlineOrderEntryEncoder();
    private final UnknownNameOrderEntryEncoder unknownNameEntry = new UnknownNameOrderEntryEncoder();
    private final RetryCountsEntryEncoder retryCountsEntry = new RetryCountsEntryEncoder();
    private final CancelEntryEncoder cancelEntry = new CancelEntryEncoder();
    private final ReplaceEntryEncoder replaceEntry = new ReplaceEntryEncoder();
    private final CancelAllEntryEncoder cancelAllEntry = new CancelAllEntryEncoder();
    private final LogonEntryEncoder logonEntry = new LogonEntryEncoder();
    private final DisconnectEntryEncoder disconnectEntry = new DisconnectEntryEncoder();

    RequestJournal(Pipeline pipeline, ChunkQueue entries) {
        this.pipeline = pipeline;
        this.entries = entries;
    }

    /** Returns whether a frame is a request with a complete body. */
    static boolean isRequest(int type, int bodyLength) {
        return switch (type) {
            case NewOrderDecoder.TEMPLATE_ID -> bodyLength >= NewOrderDecoder.BLOCK_LENGTH;
            case CancelOrderDecoder.TEMPLATE_ID -> bodyLength >= CancelOrderDecoder.BLOCK_LENGTH;
            case ReplaceOrderDecoder.TEMPLATE_ID -> bodyLength >= ReplaceOrderDecoder.BLOCK_LENGTH;
            case CancelAllDecoder.TEMPLATE_ID -> bodyLength >= CancelAllDecoder.BLOCK_LENGTH;
            default -> false;
        };
    }

    /** Every request starts with its client order ID. */
    static long getClientOrderId(DirectBuffer buffer, int offset) {
        return buffer.getLong(offset, NewOrderDecoder.BYTE_ORDER);
    }

    void appendRequest(LogonScope scope, int type, DirectBuffer buffer, int offset) {
        switch (type) {
            case NewOrderDecoder.TEMPLATE_ID ->
                appendNewOrder(scope, newOrder.wrap(buffer, offset, NewOrderDecoder.BLOCK_LENGTH, 0));
            case CancelOrderDecoder.TEMPLATE_ID ->
                appendCancel(scope, cancel.wrap(buffer, offset, CancelOrderDecoder.BLOCK_LENGTH, 0));
            case ReplaceOrderDecoder.TEMPLATE_ID ->
                appendReplace(scope, replace.wrap(buffer, offset, ReplaceOrderDecoder.BLOCK_LENGTH, 0));
            case CancelAllDecoder.TEMPLATE_ID ->
                entries.claimMessage(cancelAllEntry)
                        .clientOrderId(getClientOrderId(buffer, offset))
                        .strategyId(scope.strategyId())
                        .logonNumber(scope.logonNumber());
            default -> throw new IllegalArgumentException("frame type " + type + " is not a request");
        }
    }

    /** The entry starts with the body of the Logon. */
    void appendLogon(LogonDecoder logon, Principal principal, long token) {
        entries.claimMessage(logonEntry)
                .strategyId(principal.id())
                .keyGeneration(principal.keyGeneration())
                .connectionToken(token);
        entries.getBuffer().putBytes(logonEntry.offset(), logon.buffer(), logon.offset(), LogonDecoder.BLOCK_LENGTH);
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

    private void appendNewOrder(LogonScope scope, NewOrderDecoder request) {
        ReferenceSnapshot names = pipeline.referenceData;
        int accountOffset = request.offset() + NewOrderDecoder.accountEncodingOffset();
        int accountId = names.accounts().findId(request.buffer(), accountOffset);
        int symbolId =
                names.symbols().findId(request.buffer(), request.offset() + NewOrderDecoder.symbolEncodingOffset());
        // The two longer entries start with the fields of a NewOrderEntry.
        if (accountId < 0 || symbolId < 0) {
            entries.claimMessage(unknownNameEntry).sendDeadlineNs(request.sendDeadlineNs());
            newOrderEntry.wrap(unknownNameEntry.buffer(), unknownNameEntry.offset());
            int namesOffset = unknownNameEntry.offset() + UnknownNameOrderEntryEncoder.accountNameEncodingOffset();
            entries.getBuffer().putBytes(namesOffset, request.buffer(), accountOffset, 2 * Names.LENGTH);
        } else if (request.sendDeadlineNs() != 0) {
            entries.claimMessage(deadlineEntry).sendDeadlineNs(request.sendDeadlineNs());
            newOrderEntry.wrap(deadlineEntry.buffer(), deadlineEntry.offset());
        } else {
            entries.claimMessage(newOrderEntry);
        }
        newOrderEntry
                .clientOrderId(request.clientOrderId())
                .strategyId(scope.strategyId())
                .logonNumber(scope.logonNumber())
                .accountId(accountId)
                .symbolId(symbolId)
                .quantity(request.quantity())
                .price(request.price())
                .venueId(request.venueId())
                .side(request.side())
                .timeInForce(request.timeInForce());
    }

    private void appendCancel(LogonScope scope, CancelOrderDecoder request) {
        entries.claimMessage(cancelEntry)
                .clientOrderId(request.clientOrderId())
                .strategyId(scope.strategyId())
                .logonNumber(scope.logonNumber())
                .origClientOrderId(request.origClientOrderId());
    }

    private void appendReplace(LogonScope scope, ReplaceOrderDecoder request) {
        entries.claimMessage(replaceEntry)
                .clientOrderId(request.clientOrderId())
                .strategyId(scope.strategyId())
                .logonNumber(scope.logonNumber())
                .origClientOrderId(request.origClientOrderId())
                .quantity(request.quantity())
                .price(request.price());
    }
}
