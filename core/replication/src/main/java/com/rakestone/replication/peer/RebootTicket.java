package com.rakestone.replication.peer;

import com.rakestone.protocol.sbe.RebootTicketReportDecoder;
import com.rakestone.storage.LogPosition;

/**
 * What a replica had synced when it stopped for a planned reboot. One peer keeps it in memory, in place of the sync marker,
 * until it learns of a later generation of that replica. See journal/planned-reboot.md.
 */
public record RebootTicket(
        int replicaId, long generation, long promisedEpoch, LogPosition position, long membersRevision) {
    public static RebootTicket decode(RebootTicketReportDecoder report) {
        return new RebootTicket(
                report.replicaId(),
                report.generation(),
                report.promisedEpoch(),
                new LogPosition(report.lastEpoch(), report.lastIndex()),
                report.membersRevision());
    }

    /** Returns whether a disk in the state {@code disk} has everything that this ticket records, and no later recovery. */
    public boolean isSatisfiedBy(RebootTicket disk) {
        return disk.generation == generation
                && disk.promisedEpoch >= promisedEpoch
                && disk.position.compareTo(position) >= 0
                && disk.membersRevision >= membersRevision;
    }
}
