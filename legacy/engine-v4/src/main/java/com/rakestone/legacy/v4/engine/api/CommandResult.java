package com.rakestone.legacy.v4.engine.api;

/**
 * The answer to a {@link Command}.
 *
 * @param journalIndex the index at which the command was first applied
 * @param detail why the command was not applied; otherwise empty
 * @param affectedCount how many rows, limits, orders or sessions the command changed
 * @param isRetry whether this is the remembered result of an earlier entry; it then has no {@code data}
 */
public record CommandResult(
        long commandId,
        long journalIndex,
        Status status,
        String detail,
        long affectedCount,
        boolean isRetry,
        ResultData data) {
    public enum Status {
        APPLIED,
        /** Nothing changed. A refusal is not remembered, so the same command ID may be sent again. */
        REFUSED,
        /** Staged rows were lost, or work that must precede the command is in progress. Send every frame again. */
        INCOMPLETE
    }
}
