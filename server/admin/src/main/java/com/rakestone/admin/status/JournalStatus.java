package com.rakestone.admin.status;

/** How far one replica has stored, committed, applied and snapshotted its journal. */
public record JournalStatus(long lastIndex, long commitIndex, long appliedIndex, long snapshotIndex) {}
