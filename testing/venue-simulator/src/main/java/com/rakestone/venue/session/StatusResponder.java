package com.rakestone.venue.session;

import com.rakestone.protocol.sbe.GroupSizeEncodingDecoder;
import com.rakestone.protocol.sbe.RequestStatus;
import com.rakestone.protocol.sbe.VenueStatusQueryDecoder;
import com.rakestone.protocol.sbe.VenueStatusReplyEncoder;
import com.rakestone.transport.Connection;
import com.rakestone.venue.ledger.LedgerReader;
import com.rakestone.venue.ledger.LedgerRow;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Answers bulk status queries: from memory for recent requests, otherwise by one forward scan of the ledger. */
public final class StatusResponder {
    private static final int MAX_REQUEST_COUNT = 1024;

    private final VenueStatusQueryDecoder queryDecoder = new VenueStatusQueryDecoder();
    private final VenueStatusReplyEncoder replyEncoder = new VenueStatusReplyEncoder();
    private final GroupSizeEncodingDecoder groupHeader = new GroupSizeEncodingDecoder();
    private final RecentRequests scannedRequest = new RecentRequests(1);
    private @Nullable LedgerReader ledgerReader;
    private long scannedRequestNumber;

    /** Returns whether a query's length agrees with its count, and its request numbers are positive and ascending. */
    public boolean isValidQuery(DirectBuffer buffer, int offset, int length) {
        int entryLength = VenueStatusQueryDecoder.RequestsDecoder.sbeBlockLength();
        int entriesLength = length - GroupSizeEncodingDecoder.ENCODED_LENGTH;
        groupHeader.wrap(buffer, offset);
        if (entriesLength < 0
                || groupHeader.blockLength() != entryLength
                || groupHeader.numInGroup() > Math.min(MAX_REQUEST_COUNT, entriesLength / entryLength)) {
            return false;
        }
        long previousNumber = 0;
        for (VenueStatusQueryDecoder.RequestsDecoder request : decodeRequests(buffer, offset)) {
            if (request.requestNumber() <= previousNumber) {
                return false;
            }
            previousNumber = request.requestNumber();
        }
        return true;
    }

    /** Appends the reply to a valid query. Returns false if the send buffer has no room for it. */
    public boolean answerQuery(Session session, DirectBuffer buffer, int offset, Connection connection) {
        VenueStatusQueryDecoder.RequestsDecoder requests = decodeRequests(buffer, offset);
        int replyLength = GroupSizeEncodingDecoder.ENCODED_LENGTH
                + requests.count() * VenueStatusReplyEncoder.RequestsEncoder.sbeBlockLength();
        int replyOffset = connection.claim(VenueStatusReplyEncoder.TEMPLATE_ID, replyLength);
        if (replyOffset == Connection.BACK_PRESSURED) {
            return false;
        }
        VenueStatusReplyEncoder.RequestsEncoder replies =
                replyEncoder.wrap(connection.getSendBuffer(), replyOffset).requestsCount(requests.count());
        for (VenueStatusQueryDecoder.RequestsDecoder request : requests) {
            replies.next().requestNumber(request.requestNumber()).status(findStatus(session, request));
        }
        ledgerReader = null;
        return true;
    }

    private VenueStatusQueryDecoder.RequestsDecoder decodeRequests(DirectBuffer buffer, int offset) {
        return queryDecoder
                .wrap(buffer, offset, VenueStatusQueryDecoder.BLOCK_LENGTH, VenueStatusQueryDecoder.SCHEMA_VERSION)
                .requests();
    }

    private RequestStatus findStatus(Session session, VenueStatusQueryDecoder.RequestsDecoder request) {
        long requestNumber = request.requestNumber();
        if (requestNumber > session.getLastRequestNumber()) {
            return RequestStatus.NOT_RECEIVED;
        }
        RecentRequests source = session.recentRequests;
        if (!source.coversRequest(requestNumber)) {
            scanLedger(session, requestNumber);
            source = scannedRequest;
        }
        return source.findStatus(requestNumber, request.strategyId(), request.clientOrderId());
    }

    /** Advances to the session's first request whose number is at least {@code requestNumber}. */
    private void scanLedger(Session session, long requestNumber) {
        if (ledgerReader == null) {
            session.getLedger().commit();
            ledgerReader = session.getLedger().createReader(session.ledgerIndex.findOffsetOfRequest(requestNumber));
            scannedRequestNumber = 0;
        }
        while (scannedRequestNumber < requestNumber) {
            LedgerRow row =
                    Objects.requireNonNull(ledgerReader.readRow(), "the ledger lacks the session's last request");
            if (row.getSessionId() == session.getId() && row.getType().isArrival()) {
                scannedRequestNumber = row.getRequestNumber();
                scannedRequest.addRequest(row);
            }
        }
    }
}
