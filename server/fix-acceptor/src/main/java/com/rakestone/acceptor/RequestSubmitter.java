package com.rakestone.acceptor;

import com.paritytrading.philadelphia.fix42.FIX42Tags;
import com.rakestone.client.GatewayClient;
import com.rakestone.client.SendResult;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.VenueDetails;
import com.rakestone.protocol.sbe.Reason;
import java.util.function.Supplier;
import org.agrona.concurrent.EpochNanoClock;

/** Sends the notes of a connection, and after the note of a new and valid request, that request. */
final class RequestSubmitter {
    /** A message causes at most two notes and a request. */
    private static final int MAX_PENDING_COUNT = UncommittedRequests.CAPACITY - 8;

    private final InboundMessage message;
    private final SessionOptions options;
    private final GroupLink link;
    private final EpochNanoClock wallClock;
    private final Supplier<ReferenceSnapshot> referenceData;
    private final UncommittedRequests uncommitted;
    private final OrderDecoder decoder;
    private final Note request = new Note();
    private final Note original = new Note();
    private final VenueDetails texts = new VenueDetails();

    /** Selects the only route. */
    private final String anyVenue;

    /** The ID of a request whose note is queued, and which the client has not taken yet; or 0. */
    private long waitingRequestId;

    private long creationTimeNs;

    RequestSubmitter(
            InboundMessage message, SessionOptions options, GroupLink link, AcceptorContext context, IdHasher hasher) {
        this.message = message;
        this.options = options;
        this.link = link;
        wallClock = context.wallClock();
        referenceData = context.referenceData();
        uncommitted = new UncommittedRequests(hasher);
        decoder = new OrderDecoder(message, request, options, new SymbolScales(context.referenceData())::getScale);
        anyVenue = options.route().venueIds().keySet().iterator().next();
    }

    /** Starts another connection. */
    void clear() {
        uncommitted.clear();
        waitingRequestId = 0;
    }

    /** Returns whether another message may be handled. */
    boolean pollCapacity() {
        if (waitingRequestId != 0) {
            offerRequest();
        }
        GatewayClient client = link.getClient();
        return waitingRequestId == 0
                && client.getPendingRequestCount() < MAX_PENDING_COUNT
                && client.hasCapacity(link.getGroupId());
    }

    boolean hasUnansweredRequest() {
        return waitingRequestId != 0 || link.getClient().getPendingRequestCount() > 0;
    }

    /** Returns the note's ID. The ID below it is reserved for its request. */
    long submitNote(Note note, long nextInboundNumber) {
        GatewayClient client = link.getClient();
        client.allocateClientOrderId();
        long noteId = client.allocateClientOrderId();
        note.nextInboundNumber = nextInboundNumber;
        note.timeNs = wallClock.nanoTime();
        note.encodeTexts(texts);
        SendResult result = client.submitNote(link.getGroupId(), noteId, note.quantity, note.price, texts);
        if (result != SendResult.QUEUED) {
            throw new IllegalStateException("note " + noteId + " is " + result);
        }
        return noteId;
    }

    /** Submits the current message, which is a request. It submits nothing if it throws. */
    void submitRequest(long nextInboundNumber, long newCreationTimeNs) throws MessageRejection {
        request.reset(message.getType());
        message.copyId(FIX42Tags.ClOrdID, request.clientId);
        decodeRequest();
        if (message.hasFlag(FIX42Tags.PossDupFlag) || message.hasFlag(FIX42Tags.PossResend)) {
            request.flags |= Note.RESENT;
        }
        boolean canTrade = request.kind == Fix.NEW_ORDER || request.kind == Fix.REPLACE;
        if ((request.kind == Fix.STATUS_REQUEST || (canTrade && request.hasFlag(Note.RESENT)))
                && referenceData.get().isRestoredDay()) {
            request.flags |= Note.MAY_BE_LOST;
        }
        if (canTrade && link.getUsedBytes() > options.maxBytes()) {
            decoder.refuseRequest(Reason.CAPACITY, SessionOptions.FULL_TEXT);
        }
        boolean isUnknownId = !request.hasFlag(Note.MAY_BE_LOST)
                && link.getState().rows.findByText(request.clientId) == Arena.NONE
                && uncommitted.findByText(request.clientId) == UncommittedRequests.NO_SLOT;
        if (isUnknownId && isRefusedWithoutStorage(nextInboundNumber - 1)) {
            char type = request.kind;
            request.reset(Note.REFUSAL).orderType = type;
            request.quantity = nextInboundNumber - 1;
            submitNote(request, nextInboundNumber);
            return;
        }
        boolean isFirstUse = isUnknownId && request.kind != Fix.STATUS_REQUEST;
        if (isFirstUse && request.reasonCode == 0) {
            request.flags |= Note.SUBMITTED;
        }
        long requestId = submitNote(request, nextInboundNumber) - 1;
        if (isFirstUse) {
            uncommitted.addRequest(requestId, request, texts);
        }
        if (request.hasFlag(Note.SUBMITTED)) {
            waitingRequestId = requestId;
            creationTimeNs = newCreationTimeNs;
            offerRequest();
        }
    }

    /** Only a request that could do nothing anyway: the rest of the memory is for the working orders' cancels and reports. */
    private boolean isRefusedWithoutStorage(long number) {
        return link.getUsedBytes() > options.getMaxRejectionBytes()
                && number <= MessageStore.MAX_REFUSED_NUMBER
                && request.kind != Fix.MASS_CANCEL
                && (request.kind != Fix.CANCEL || request.orderId == 0);
    }

    private void decodeRequest() throws MessageRejection {
        switch (request.kind) {
            case Fix.NEW_ORDER -> decoder.decodeNewOrder();
            case Fix.CANCEL, Fix.REPLACE -> decodeAmendment();
            case Fix.MASS_CANCEL -> decodeMassCancel();
            default -> {
                decoder.decodeSymbolAndSide();
                if (message.hasTag(Fix.ORD_STATUS_REQ_ID)) {
                    message.copyId(Fix.ORD_STATUS_REQ_ID, request.originalId);
                }
            }
        }
    }

    private void decodeAmendment() throws MessageRejection {
        message.copyId(FIX42Tags.OrigClOrdID, request.originalId);
        request.orderId = findOrderId(request.originalId);
        if (request.orderId == 0) {
            decoder.refuseRequest(Reason.UNKNOWN_ORDER, "");
        } else if (request.kind == Fix.REPLACE) {
            SessionState state = link.getState();
            int order = state.rows.findById(request.orderId);
            decoder.decodeReplace(
                    order == Arena.NONE
                            ? uncommitted.loadRequest(request.orderId, original)
                            : state.notes.loadNote(state.rows.getInt(order, RequestRows.NOTE), original));
        }
    }

    /** A filter would make it cancel more than the client has asked for. */
    private void decodeMassCancel() throws MessageRejection {
        request.orderType = message.getCode(Fix.MASS_CANCEL_REQUEST_TYPE);
        if (request.orderType < '1' || request.orderType > Fix.CANCEL_ALL_ORDERS) {
            throw message.createRejection(Fix.VALUE_INCORRECT, Fix.MASS_CANCEL_REQUEST_TYPE, "from 1 to 7");
        }
        if (request.orderType != Fix.CANCEL_ALL_ORDERS || message.hasTag(FIX42Tags.Side)) {
            decoder.refuseRequest(Reason.INVALID_ORDER, "only MassCancelRequestType 7 without Side is supported");
        }
    }

    /** Returns the native ID of the order that has had {@code clientId}, or 0. */
    private long findOrderId(StringBuilder clientId) {
        RequestRows rows = link.getState().rows;
        int row = rows.findByText(clientId);
        if (row == Arena.NONE) {
            int slot = uncommitted.findByText(clientId);
            return slot == UncommittedRequests.NO_SLOT ? 0 : uncommitted.getOrderId(slot);
        }
        int order = rows.getInt(row, RequestRows.ORDER);
        return order == Arena.NONE ? 0 : rows.getLong(order, RequestRows.ID);
    }

    private void offerRequest() {
        GatewayClient client = link.getClient();
        SendResult result = switch (request.kind) {
            case Fix.NEW_ORDER ->
                client.submitOrder(
                        decoder.getOrder().setClientOrderId(waitingRequestId).setCreationTimeNs(creationTimeNs));
            case Fix.CANCEL -> client.cancelOrder(anyVenue, waitingRequestId, request.orderId);
            case Fix.REPLACE ->
                client.replaceOrder(
                        anyVenue,
                        waitingRequestId,
                        request.orderId,
                        request.quantity,
                        request.price,
                        Scale.ofCode(request.scaleCode),
                        creationTimeNs);
            default -> client.cancelAll(waitingRequestId);
        };
        if (result == SendResult.QUEUED) {
            waitingRequestId = 0;
        }
    }
}
