package com.rakestone.replication;

/** Whether a replica accepted an operator's command, with its effect or the reason for the refusal. */
public record CommandReply(boolean isAccepted, String message) {}
