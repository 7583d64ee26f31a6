package com.rakestone.client;

/** A client has stopped for good. The outcome of each request that was still pending is unknown. */
public final class ClientTerminatedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final TerminationReason reason;
    private final int groupId;

    ClientTerminatedException(TerminationReason reason, int groupId, String detail) {
        super(reason + ": " + reason.description + " (group " + groupId + (detail.isEmpty() ? "" : ": " + detail)
                + ")");
        this.reason = reason;
        this.groupId = groupId;
    }

    /** Returns the group that ended the client. */
    public int getGroupId() {
        return groupId;
    }

    public TerminationReason getReason() {
        return reason;
    }
}
