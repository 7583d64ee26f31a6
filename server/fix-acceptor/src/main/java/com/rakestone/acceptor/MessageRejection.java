package com.rakestone.acceptor;

/** A well-framed message breaks a session rule, so it gets a Reject. */
final class MessageRejection extends Exception {
    private static final long serialVersionUID = 1;

    /** The MsgType of the answer: a Reject, or a BusinessMessageReject. */
    final char messageType;

    /** SessionRejectReason or BusinessRejectReason. */
    final int reasonCode;

    /** 0 for none. */
    final int tag;

    MessageRejection(int reasonCode, int tag, String problem) {
        this(Fix.REJECT, reasonCode, tag, problem);
    }

    MessageRejection(char messageType, int reasonCode, int tag, String problem) {
        super(problem, null, false, false);
        this.messageType = messageType;
        this.reasonCode = reasonCode;
        this.tag = tag;
    }
}
