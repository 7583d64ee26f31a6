package com.rakestone.gateway.adapters.fix;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXTimestamp;
import com.paritytrading.philadelphia.FIXValue;
import com.paritytrading.philadelphia.fix42.FIX42MsgTypes;
import com.paritytrading.philadelphia.fix42.FIX42Tags;
import com.rakestone.config.FixField;
import com.rakestone.config.FixVenueSettings;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.protocol.OutboundMessage;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes an {@link OutboundMessage} as FIX. */
final class MessageEncoder {
    /** Above the longest message that the configuration's limits on constant fields and credentials allow. */
    static final int MAX_MESSAGE_LENGTH = 16 * 1024;

    private static final int MAX_FIELD_COUNT = 24;
    private static final int TIMESTAMP_CAPACITY = 32;

    /** The tags of an order's account, parties and instrument that a cancel also has. A venue may reject any other there. */
    private static final Set<Integer> CANCEL_TAGS = Set.of(
            1, 76, 109, 376, 581, 660, 447, 448, 452, 453, 523, 802, 803, 22, 48, 65, 167, 200, 201, 202, 205, 206, 207,
            231, 460, 461, 541, 762);

    /** The {@link #CANCEL_TAGS} that an OrderStatusRequest lacks: ComplianceID and AccountType. */
    private static final Set<Integer> CANCEL_ONLY_TAGS = Set.of(376, 581);

    private final int heartbeatIntervalSeconds;
    private final SkipSelector skipSelector;
    private final boolean flagsResentRequests;
    private final Framing framing;
    private final RequestEncoder requestEncoder;
    private final TestRequestIds testRequestIds;
    private final byte[] headerFields;
    private final byte[] logonFields;
    private final byte[] orderFields;
    private final byte[] cancelFields;
    private final byte[] statusFields;
    private final FIXMessage fields = new FIXMessage(MAX_FIELD_COUNT, ReceivedFields.MAX_VALUE_LENGTH + 1);
    private final ByteBuffer body = ByteBuffer.allocate(MAX_MESSAGE_LENGTH - Framing.MAX_ENVELOPE_LENGTH);
    private final FIXTimestamp timestamp = new FIXTimestamp();
    private final FIXValue sendingTime = new FIXValue(TIMESTAMP_CAPACITY);
    private final FIXValue originalSendingTime = new FIXValue(TIMESTAMP_CAPACITY);
    private long sendingTimeMs = -1;

    /** A Heartbeat with PossDupFlag consumes exactly its own number, as a GapFill of one slot does. */
    private boolean skipsWithHeartbeat;

    MessageEncoder(int sessionId, SessionProfile profile, TestRequestIds testRequestIds) {
        FixVenueSettings venue = profile.venue();
        this.testRequestIds = testRequestIds;
        heartbeatIntervalSeconds = venue.heartbeatIntervalSeconds();
        skipSelector = new SkipSelector(venue.maxGapFillNumber());
        flagsResentRequests = venue.possibleDuplicates() != FixVenueSettings.PossibleDuplicates.RESEND_UNFLAGGED;
        framing = new Framing(venue.getBeginString());
        requestEncoder = new RequestEncoder(sessionId, venue, new VenueNames(venue.getVenueSymbols()));
        headerFields = encodeFields(Stream.concat(
                Stream.of(
                        new FixField(FIX42Tags.SenderCompID, profile.senderCompId()),
                        new FixField(FIX42Tags.TargetCompID, venue.targetCompId())),
                venue.headerTags().stream().map(FixField::parse)));
        logonFields = encodeFields(
                Stream.concat(venue.logonTags().stream().map(FixField::parse), profile.credentials().stream()));
        orderFields = encodeFields(venue.orderTags().stream().map(FixField::parse));
        cancelFields = encodeFields(
                venue.orderTags().stream().map(FixField::parse).filter(field -> CANCEL_TAGS.contains(field.tag())));
        statusFields = encodeFields(venue.orderTags().stream()
                .map(FixField::parse)
                .filter(field -> CANCEL_TAGS.contains(field.tag()) && !CANCEL_ONLY_TAGS.contains(field.tag())));
    }

    SkipSelector getSkipSelector() {
        return skipSelector;
    }

    /** Appends at most {@link #MAX_MESSAGE_LENGTH} bytes to the heap buffer {@code target}. */
    void encodeMessage(OutboundMessage message, ReferenceSnapshot referenceData, long wallClockNs, ByteBuffer target) {
        if (!requestEncoder.canEncode(message, referenceData)) {
            message.convertToGapFill();
        }
        skipsWithHeartbeat = message.getType() == OutboundMessage.Type.GAP_FILL
                && message.getNextSequenceNumber() == message.getSequenceNumber() + 1
                && skipSelector.selectHeartbeat(message.getSequenceNumber(), wallClockNs);
        body.clear();
        putHeader(message, wallClockNs);
        putBody(message, referenceData);
        framing.putMessage(body.array(), body.position(), target);
    }

    private void putHeader(OutboundMessage message, long wallClockNs) {
        long timeMs = TimeUnit.NANOSECONDS.toMillis(wallClockNs);
        if (timeMs != sendingTimeMs) {
            sendingTimeMs = timeMs;
            setTime(sendingTime, timeMs);
        }
        fields.addField(FIX42Tags.MsgType).setChar(getMessageType(message));
        fields.addField(FIX42Tags.MsgSeqNum).setInt(message.getSequenceNumber());
        fields.addField(FIX42Tags.SendingTime).set(sendingTime);
        if (message.isPossibleDuplicate()) {
            setTime(originalSendingTime, TimeUnit.NANOSECONDS.toMillis(message.getOriginalSendingTimeNs()));
            if (flagsResentRequests || message.getType() == OutboundMessage.Type.GAP_FILL) {
                fields.addField(FIX42Tags.PossDupFlag).setBoolean(true);
                fields.addField(FIX42Tags.OrigSendingTime).set(originalSendingTime);
            }
        }
        flushFields().put(headerFields);
    }

    private void putBody(OutboundMessage message, ReferenceSnapshot referenceData) {
        switch (message.getType()) {
            case LOGON -> putLogon(message.getArgument() != 0);
            case LOGOUT -> {}
            case HEARTBEAT -> addEchoedId(testRequestIds.removeId(message.getArgument()));
            case TEST_REQUEST -> fields.addField(FIX42Tags.TestReqID).setInt(message.getArgument());
            case RESEND_REQUEST -> {
                fields.addField(FIX42Tags.BeginSeqNo).setInt(message.getArgument());
                fields.addField(FIX42Tags.EndSeqNo).setInt(message.getResendEndNumber());
            }
            case GAP_FILL -> {
                if (!skipsWithHeartbeat) {
                    fields.addField(FIX42Tags.GapFillFlag).setBoolean(true);
                    fields.addField(FIX42Tags.NewSeqNo).setInt(message.getNextSequenceNumber());
                }
            }
            case CANCEL -> {
                addRequest(message, referenceData);
                flushFields().put(cancelFields);
            }
            case STATUS_REQUEST -> {
                requestEncoder.addStatusFields(fields, message, referenceData);
                flushFields().put(statusFields);
            }
            case NEW_ORDER, REPLACE -> {
                addRequest(message, referenceData);
                flushFields().put(orderFields);
            }
        }
        flushFields();
    }

    private void putLogon(boolean resetsNumbers) {
        fields.addField(FIX42Tags.EncryptMethod).setInt(0);
        fields.addField(FIX42Tags.HeartBtInt).setInt(heartbeatIntervalSeconds);
        if (resetsNumbers) {
            fields.addField(FIX42Tags.ResetSeqNumFlag).setBoolean(true);
        }
        flushFields().put(logonFields);
    }

    private void addEchoedId(@Nullable String testRequestId) {
        if (testRequestId != null) {
            fields.addField(FIX42Tags.TestReqID).setString(testRequestId);
        }
    }

    private void addRequest(OutboundMessage message, ReferenceSnapshot referenceData) {
        FIXValue transactTime = message.isPossibleDuplicate() ? originalSendingTime : sendingTime;
        requestEncoder.addFields(fields, message, referenceData, transactTime);
    }

    private ByteBuffer flushFields() {
        fields.put(body);
        fields.reset();
        return body;
    }

    private void setTime(FIXValue value, long timeMs) {
        timestamp.setEpochMilli(timeMs);
        value.setTimestampMillis(timestamp);
    }

    private char getMessageType(OutboundMessage message) {
        return switch (message.getType()) {
            case LOGON -> FIX42MsgTypes.Logon;
            case LOGOUT -> FIX42MsgTypes.Logout;
            case HEARTBEAT -> FIX42MsgTypes.Heartbeat;
            case TEST_REQUEST -> FIX42MsgTypes.TestRequest;
            case RESEND_REQUEST -> FIX42MsgTypes.ResendRequest;
            case GAP_FILL -> skipsWithHeartbeat ? FIX42MsgTypes.Heartbeat : FIX42MsgTypes.SequenceReset;
            case NEW_ORDER -> FIX42MsgTypes.OrderSingle;
            case CANCEL -> FIX42MsgTypes.OrderCancelRequest;
            case REPLACE -> FIX42MsgTypes.OrderCancelReplaceRequest;
            case STATUS_REQUEST -> FIX42MsgTypes.OrderStatusRequest;
        };
    }

    private static byte[] encodeFields(Stream<FixField> constants) {
        return constants
                .map(field -> field.tag() + "=" + field.value() + (char) Framing.SEPARATOR)
                .collect(Collectors.joining())
                .getBytes(StandardCharsets.US_ASCII);
    }
}
