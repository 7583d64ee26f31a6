package com.rakestone.client;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventCodec;
import com.rakestone.protocol.sbe.ClockProbeDecoder;
import com.rakestone.protocol.sbe.CurrentTradingDayDecoder;
import com.rakestone.protocol.sbe.HaltNoticeDecoder;
import com.rakestone.protocol.sbe.HeartbeatExtensionDecoder;
import com.rakestone.protocol.sbe.ImageEndDecoder;
import com.rakestone.protocol.sbe.ImageOrderDecoder;
import com.rakestone.protocol.sbe.ImagePositionDecoder;
import com.rakestone.protocol.sbe.ImageReplaceDecoder;
import com.rakestone.protocol.sbe.JournalGenerationDecoder;
import com.rakestone.protocol.sbe.LimitsNoticeDecoder;
import com.rakestone.protocol.sbe.LogonAcceptedDecoder;
import com.rakestone.protocol.sbe.LogoutDecoder;
import com.rakestone.protocol.sbe.NamedAckEventDecoder;
import com.rakestone.protocol.sbe.OrderSearchStatusDecoder;
import com.rakestone.protocol.sbe.PermissionNoticeDecoder;
import com.rakestone.protocol.sbe.RemovedGroupNoticeDecoder;
import com.rakestone.protocol.sbe.RiskStatusEndDecoder;
import com.rakestone.protocol.sbe.RoleAnnouncementDecoder;
import com.rakestone.protocol.sbe.ScopeLimitNoticeDecoder;
import com.rakestone.protocol.sbe.SendWindowDecoder;
import com.rakestone.protocol.sbe.SymbolRulesDecoder;
import com.rakestone.protocol.sbe.WallClockOffsetDecoder;
import com.rakestone.transport.FrameHandler;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/**
 * The last frame received from a gateway, checked and ready to decode. It is valid until its connection is polled again.
 *
 * <p>The session acts on a frame only after the connection has consumed it. So a listener that throws, or that closes the
 * client, cannot cause a second delivery.
 */
final class InboundFrame implements FrameHandler {
    enum Kind {
        ROLE_ANNOUNCEMENT,
        HEARTBEAT_EXTENSION,
        CLOCK_PROBE,
        JOURNAL_GENERATION,
        CURRENT_TRADING_DAY,
        PERMISSION_NOTICE,
        REMOVED_GROUP_NOTICE,
        LOGON_ACCEPTED,
        LOGOUT,
        SEND_WINDOW,
        SYMBOL_RULES,
        ORDER_SEARCH_STATUS,
        HALT_NOTICE,
        LIMITS_NOTICE,
        SCOPE_LIMIT_NOTICE,
        RISK_STATUS_END,
        WALL_CLOCK_OFFSET,
        IMAGE_ORDER,
        IMAGE_REPLACE,
        IMAGE_POSITION,
        IMAGE_END,
        EVENT,
        MALFORMED
    }

    final RoleAnnouncementDecoder announcement = new RoleAnnouncementDecoder();
    final HeartbeatExtensionDecoder heartbeatExtension = new HeartbeatExtensionDecoder();
    final LogonAcceptedDecoder logonAccepted = new LogonAcceptedDecoder();
    final JournalGenerationDecoder generation = new JournalGenerationDecoder();
    final CurrentTradingDayDecoder currentTradingDay = new CurrentTradingDayDecoder();
    final PermissionNoticeDecoder permissionNotice = new PermissionNoticeDecoder();
    final ClockProbeDecoder clockProbe = new ClockProbeDecoder();
    final ImageReplaceDecoder imageReplace = new ImageReplaceDecoder();
    final SendWindowDecoder sendWindow = new SendWindowDecoder();
    final LogoutDecoder logout = new LogoutDecoder();
    final ImageOrderDecoder imageOrder = new ImageOrderDecoder();
    final ImagePositionDecoder imagePosition = new ImagePositionDecoder();
    final HaltNoticeDecoder haltNotice = new HaltNoticeDecoder();
    final LimitsNoticeDecoder limitsNotice = new LimitsNoticeDecoder();
    final ScopeLimitNoticeDecoder scopeLimitNotice = new ScopeLimitNoticeDecoder();
    final RiskStatusEndDecoder riskStatusEnd = new RiskStatusEndDecoder();
    final WallClockOffsetDecoder wallClockOffset = new WallClockOffsetDecoder();
    final NamedAckEventDecoder namedAck = new NamedAckEventDecoder();
    final SymbolRulesDecoder symbolRules = new SymbolRulesDecoder();
    final OrderSearchStatusDecoder searchStatus = new OrderSearchStatusDecoder();
    final Event event = new Event();

    private final EventCodec eventCodec = new EventCodec();
    private Kind kind = Kind.MALFORMED;
    private int frameType;
    private int bodyLength;

    Kind getKind() {
        return kind;
    }

    boolean isNamedAck() {
        return frameType == NamedAckEventDecoder.TEMPLATE_ID;
    }

    int getBodyLength() {
        return bodyLength;
    }

    @Override
    public boolean onFrame(int type, DirectBuffer buffer, int offset, int length) {
        frameType = type;
        bodyLength = length;
        kind = switch (type) {
            case RoleAnnouncementDecoder.TEMPLATE_ID -> wrapBody(announcement, buffer, offset, Kind.ROLE_ANNOUNCEMENT);
            case HeartbeatExtensionDecoder.TEMPLATE_ID ->
                wrapBody(heartbeatExtension, buffer, offset, Kind.HEARTBEAT_EXTENSION);
            case LogonAcceptedDecoder.TEMPLATE_ID -> wrapBody(logonAccepted, buffer, offset, Kind.LOGON_ACCEPTED);
            case JournalGenerationDecoder.TEMPLATE_ID -> wrapBody(generation, buffer, offset, Kind.JOURNAL_GENERATION);
            case CurrentTradingDayDecoder.TEMPLATE_ID ->
                wrapBody(currentTradingDay, buffer, offset, Kind.CURRENT_TRADING_DAY);
            case PermissionNoticeDecoder.TEMPLATE_ID ->
                wrapBody(permissionNotice, buffer, offset, Kind.PERMISSION_NOTICE);
            case ClockProbeDecoder.TEMPLATE_ID -> wrapBody(clockProbe, buffer, offset, Kind.CLOCK_PROBE);
            case ImageReplaceDecoder.TEMPLATE_ID -> wrapBody(imageReplace, buffer, offset, Kind.IMAGE_REPLACE);
            case SendWindowDecoder.TEMPLATE_ID -> wrapBody(sendWindow, buffer, offset, Kind.SEND_WINDOW);
            case LogoutDecoder.TEMPLATE_ID -> wrapLogout(buffer, offset);
            case ImageOrderDecoder.TEMPLATE_ID -> wrapBody(imageOrder, buffer, offset, Kind.IMAGE_ORDER);
            case ImagePositionDecoder.TEMPLATE_ID -> wrapBody(imagePosition, buffer, offset, Kind.IMAGE_POSITION);
            case HaltNoticeDecoder.TEMPLATE_ID -> wrapBody(haltNotice, buffer, offset, Kind.HALT_NOTICE);
            case SymbolRulesDecoder.TEMPLATE_ID -> wrapSymbolRules(buffer, offset);
            case OrderSearchStatusDecoder.TEMPLATE_ID ->
                wrapBody(searchStatus, buffer, offset, Kind.ORDER_SEARCH_STATUS);
            case LimitsNoticeDecoder.TEMPLATE_ID -> wrapLimitsNotice(buffer, offset);
            case ScopeLimitNoticeDecoder.TEMPLATE_ID ->
                wrapBody(scopeLimitNotice, buffer, offset, Kind.SCOPE_LIMIT_NOTICE);
            case RiskStatusEndDecoder.TEMPLATE_ID -> wrapBody(riskStatusEnd, buffer, offset, Kind.RISK_STATUS_END);
            case WallClockOffsetDecoder.TEMPLATE_ID ->
                wrapBody(wallClockOffset, buffer, offset, Kind.WALL_CLOCK_OFFSET);
            case NamedAckEventDecoder.TEMPLATE_ID ->
                eventCodec.decodeBody(type, buffer, offset, length, event)
                        ? wrapBody(namedAck, buffer, offset, Kind.EVENT)
                        : Kind.MALFORMED;
            case RemovedGroupNoticeDecoder.TEMPLATE_ID -> Kind.REMOVED_GROUP_NOTICE;
            case ImageEndDecoder.TEMPLATE_ID -> Kind.IMAGE_END;
            default -> eventCodec.decodeBody(type, buffer, offset, length, event) ? Kind.EVENT : Kind.MALFORMED;
        };
        return true;
    }

    @Override
    public String toString() {
        return kind + " frame (type " + frameType + ", body length " + bodyLength + ")";
    }

    private Kind wrapBody(MessageDecoderFlyweight decoder, DirectBuffer buffer, int offset, Kind validKind) {
        decoder.wrap(buffer, offset, decoder.sbeBlockLength(), decoder.sbeSchemaVersion());
        return bodyLength >= decoder.sbeBlockLength() ? validKind : Kind.MALFORMED;
    }

    private Kind wrapLimitsNotice(DirectBuffer buffer, int offset) {
        limitsNotice.wrap(buffer, offset, LimitsNoticeDecoder.BLOCK_LENGTH, LimitsNoticeDecoder.SCHEMA_VERSION);
        int minLength = LimitsNoticeDecoder.BLOCK_LENGTH + LimitsNoticeDecoder.LimitsDecoder.sbeHeaderSize();
        return bodyLength >= minLength && bodyLength >= limitsNotice.sbeDecodedLength()
                ? Kind.LIMITS_NOTICE
                : Kind.MALFORMED;
    }

    private Kind wrapSymbolRules(DirectBuffer buffer, int offset) {
        symbolRules.wrap(buffer, offset, SymbolRulesDecoder.BLOCK_LENGTH, SymbolRulesDecoder.SCHEMA_VERSION);
        int minLength = SymbolRulesDecoder.BLOCK_LENGTH + SymbolRulesDecoder.TickRangesDecoder.sbeHeaderSize();
        return bodyLength >= minLength && bodyLength >= symbolRules.sbeDecodedLength()
                ? Kind.SYMBOL_RULES
                : Kind.MALFORMED;
    }

    private Kind wrapLogout(DirectBuffer buffer, int offset) {
        logout.wrap(buffer, offset, LogoutDecoder.BLOCK_LENGTH, LogoutDecoder.SCHEMA_VERSION);
        int detailLength = bodyLength - LogoutDecoder.BLOCK_LENGTH - LogoutDecoder.detailHeaderLength();
        return detailLength >= 0 && logout.detailLength() <= detailLength ? Kind.LOGOUT : Kind.MALFORMED;
    }
}
