package com.rakestone.replication;

/** Whether a replica accepted an operator's command, with its effect or the reason for the refusal. */
public record CommandReply(boolean isAccepted, String message) {
    /** Starts the message about an incomplete archive, in every release. The rest changes only with its progress. */
    public static final String ARCHIVE_PREFIX = "archived through index ";
}
