package com.rakestone.admin;

import com.rakestone.engine.api.ResultData;

/**
 * How a request ended in one group. See {@link CommandResult}.
 *
 * @param journalIndex 0 if the request was not journaled
 */
public record GroupResult(
        int groupId,
        Outcome outcome,
        String message,
        long journalIndex,
        long affectedCount,
        boolean isRetry,
        ResultData data) {

    static GroupResult fromReply(int groupId, AdminReply reply) {
        return reply.result()
                .map(result -> new GroupResult(
                        groupId,
                        reply.outcome(),
                        reply.message(),
                        result.journalIndex(),
                        result.affectedCount(),
                        result.isRetry(),
                        result.data()))
                .orElseGet(() -> ofMessage(groupId, reply.outcome(), reply.message()));
    }

    /** Returns the result of a request that was not journaled. */
    public static GroupResult ofMessage(int groupId, Outcome outcome, String message) {
        return new GroupResult(groupId, outcome, message, 0, 0, false, new ResultData.None());
    }

    /** Returns the data, or throws {@link AdminException} if the request was not done. */
    public <T extends ResultData> T getData(Class<T> type) {
        requireDone();
        return type.cast(data);
    }

    public void requireDone() {
        if (outcome != Outcome.DONE) {
            throw new AdminException(outcome, "group " + groupId + ": " + message);
        }
    }
}
