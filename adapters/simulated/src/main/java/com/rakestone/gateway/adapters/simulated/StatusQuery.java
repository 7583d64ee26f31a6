package com.rakestone.gateway.adapters.simulated;

import com.rakestone.engine.api.VenueQueue;
import com.rakestone.gateway.session.RequestStream;
import com.rakestone.gateway.session.SessionJournal;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.sbe.GroupSizeEncodingDecoder;
import com.rakestone.protocol.sbe.RequestStatus;
import com.rakestone.protocol.sbe.VenueStatusQueryEncoder;
import com.rakestone.protocol.sbe.VenueStatusReplyDecoder;
import com.rakestone.transport.Connection;
import org.agrona.DirectBuffer;

/** Asks the venue in bulk about the requests in doubt, and checks its answers against its answer to the logon. */
final class StatusQuery {
    private static final int MAX_REQUESTS_PER_QUERY = 1024;
    private static final int QUERY_HEADER_LENGTH = VenueStatusQueryEncoder.RequestsEncoder.sbeHeaderSize();
    private static final int QUERY_ROW_LENGTH = VenueStatusQueryEncoder.RequestsEncoder.sbeBlockLength();

    private final Connection connection;
    private final RequestStream stream;
    private final WithheldOrders withheldOrders;

    /** Later requests were made after every earlier connection had ended, so they cannot have been sent. */
    private final long lastInDoubtNumber;

    private long lastReceivedNumber;
    private int outstandingCount;
    private int notReceivedCount;

    StatusQuery(Connection connection, SessionJournal journal) {
        this.connection = connection;
        lastInDoubtNumber = journal.getLastRequestNumber();
        stream = journal.openRequestStream(0, connection.getSendBuffer().capacity() / QUERY_ROW_LENGTH);
        withheldOrders = new WithheldOrders(journal, connection.getProtocolVersion());
    }

    static boolean isWellFormedReply(DirectBuffer buffer, int offset, int length) {
        GroupSizeEncodingDecoder header = new GroupSizeEncodingDecoder().wrap(buffer, offset);
        int rowLength = VenueStatusReplyDecoder.RequestsDecoder.sbeBlockLength();
        return length >= header.encodedLength()
                && header.blockLength() == rowLength
                && length == header.encodedLength() + header.numInGroup() * rowLength;
    }

    void setLastReceivedNumber(long number) {
        lastReceivedNumber = number;
    }

    /**
     * Excludes the requests up to a replayed answer from the query. The venue answers in request order, so it has not
     * received those between two answers; their omission entries, which an earlier primary did not commit, are repeated.
     * Returns false if it must be called again, because the stream lacks some of these requests.
     */
    boolean trySkipAnsweredRequests(long answeredNumber) {
        long lastNumber = Math.min(answeredNumber, lastInDoubtNumber);
        boolean isComplete = stream.isFilledThrough(lastNumber);
        long[] words = stream.getWords();
        long endPosition = stream.getHead() + countRequests(lastNumber, Integer.MAX_VALUE);
        for (long position = stream.getHead(); position < endPosition; position++) {
            int offset = stream.getOffset(position);
            boolean isAnswered = RequestRecord.getNumber(words, offset) == answeredNumber;
            if (!isAnswered && withheldOrders.mayBeOmitted(words, offset)) {
                withheldOrders.recordOmission(words, offset);
            } else {
                withheldOrders.recordSend(words, offset);
            }
        }
        stream.setHead(endPosition);
        return isComplete;
    }

    /** Sends as many queries as the connection takes. Returns whether every request in doubt has its answer. */
    boolean sendQueries() {
        boolean isComplete = stream.isFilledThrough(lastInDoubtNumber);
        while (countRequests(lastInDoubtNumber, 1) > 0) {
            int rowCapacity =
                    (connection.getSendSpace() - Frame.HEADER_LENGTH - QUERY_HEADER_LENGTH) / QUERY_ROW_LENGTH;
            if (rowCapacity <= 0) {
                return false;
            }
            sendQuery(countRequests(lastInDoubtNumber, Math.min(rowCapacity, MAX_REQUESTS_PER_QUERY)));
        }
        return isComplete && outstandingCount == 0;
    }

    /** Returns the number of a request whose status contradicts the logon, or {@link VenueQueue#NO_REQUEST}. */
    long checkReply(DirectBuffer buffer, int offset) {
        VenueStatusReplyDecoder reply =
                new VenueStatusReplyDecoder().wrap(buffer, offset, VenueStatusReplyDecoder.BLOCK_LENGTH, 0);
        for (VenueStatusReplyDecoder.RequestsDecoder request : reply.requests()) {
            boolean isReceived = request.requestNumber() <= lastReceivedNumber;
            if (request.status() != (isReceived ? RequestStatus.RECEIVED : RequestStatus.NOT_RECEIVED)) {
                return request.requestNumber();
            }
            outstandingCount--;
            notReceivedCount += isReceived ? 0 : 1;
        }
        return VenueQueue.NO_REQUEST;
    }

    long getLastInDoubtNumber() {
        return lastInDoubtNumber;
    }

    int getNotReceivedCount() {
        return notReceivedCount;
    }

    /** Counts the stream's records up to {@code lastNumber}. */
    private int countRequests(long lastNumber, int maxCount) {
        long head = stream.getHead();
        long availableCount = Math.min(maxCount, stream.getTail() - head);
        int count = 0;
        while (count < availableCount
                && RequestRecord.getNumber(stream.getWords(), stream.getOffset(head + count)) <= lastNumber) {
            count++;
        }
        return count;
    }

    private void sendQuery(int requestCount) {
        int offset = connection.claim(
                VenueStatusQueryEncoder.TEMPLATE_ID, QUERY_HEADER_LENGTH + requestCount * QUERY_ROW_LENGTH);
        VenueStatusQueryEncoder.RequestsEncoder requests = new VenueStatusQueryEncoder()
                .wrap(connection.getSendBuffer(), offset)
                .requestsCount(requestCount);
        long[] words = stream.getWords();
        long head = stream.getHead();
        for (int index = 0; index < requestCount; index++) {
            int record = stream.getOffset(head + index);
            requests.next()
                    .requestNumber(RequestRecord.getNumber(words, record))
                    .clientOrderId(RequestRecord.getClientOrderId(words, record))
                    .strategyId(RequestRecord.getStrategyId(words, record));
        }
        stream.setHead(head + requestCount);
        outstandingCount += requestCount;
    }
}
