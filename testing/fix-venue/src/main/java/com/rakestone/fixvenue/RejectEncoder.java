package com.rakestone.fixvenue;

import quickfix.FixVersions;
import quickfix.field.BusinessRejectReason;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.RefMsgType;
import quickfix.field.RefSeqNum;
import quickfix.field.RefTagID;
import quickfix.field.SessionRejectReason;
import quickfix.field.Text;

/** Writes the bodies of Reject and BusinessMessageReject messages, with QuickFIX/J's fields and texts. */
final class RejectEncoder {
    private final int maxSessionReason;

    RejectEncoder(String beginString) {
        maxSessionReason = beginString.equals(FixVersions.BEGINSTRING_FIX42)
                ? SessionRejectReason.INVALID_MSGTYPE
                : SessionRejectReason.OTHER;
    }

    /** {@code tag} is 0 if the reason concerns no single field. */
    void encodeSessionReject(InboundMessage message, int reason, int tag, String text, FieldWriter body) {
        body.putLong(RefSeqNum.FIELD, message.getInteger(MsgSeqNum.FIELD)).putString(Text.FIELD, text);
        if (tag > 0 || reason == SessionRejectReason.INVALID_TAG_NUMBER) {
            body.putLong(RefTagID.FIELD, tag);
        }
        if (message.getLength(MsgType.FIELD) > 0) {
            body.putString(RefMsgType.FIELD, message.getString(MsgType.FIELD));
        }
        if (reason <= maxSessionReason) {
            body.putLong(SessionRejectReason.FIELD, reason);
        }
    }

    /** {@code missingTag} is 0 if the venue does not support the message's type. */
    void encodeBusinessReject(InboundMessage message, int missingTag, FieldWriter body) {
        boolean isUnsupported = missingTag == 0;
        body.putString(RefSeqNum.FIELD, message.getString(MsgSeqNum.FIELD))
                .putString(
                        Text.FIELD,
                        isUnsupported
                                ? "Unsupported Message Type"
                                : "Conditionally Required Field Missing, field=" + missingTag)
                .putString(RefMsgType.FIELD, message.getString(MsgType.FIELD))
                .putLong(
                        BusinessRejectReason.FIELD,
                        isUnsupported
                                ? BusinessRejectReason.UNSUPPORTED_MESSAGE_TYPE
                                : BusinessRejectReason.CONDITIONALLY_REQUIRED_FIELD_MISSING);
    }
}
