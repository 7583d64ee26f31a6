package com.rakestone.acceptor;

/** A well-framed message breaks a session rule, so it gets a Reject. */
final class MessageRejection extends Exception {
    private static final long serialVersionUID = 1;

    /** SessionRejectReason. */
    final int reasonCode;

    /** 0 for none. */
    final int tag;

    MessageRejection(int reasonCode, int tag, String problem) {
        super(problem, null, false, false);
        this.reasonCode = reasonCode;
        this.tag = tag;
    }
}
