package com.rakestone.audit.trail;

import com.rakestone.protocol.TradingDays;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.OpenMode;
import java.nio.ByteBuffer;
import java.util.List;

/** Names the files of the index of one group and one selection of days. */
record IndexFiles(Disk disk, int groupId, int tradingDay) {
    String getManifestName() {
        return getPrefix() + "manifest";
    }

    String getPartName(int partIndex) {
        return getPrefix() + "part-" + partIndex;
    }

    /** The engine's snapshot, from which the next update continues. */
    String getStateName(long journalIndex) {
        return getPrefix() + "state-" + journalIndex;
    }

    List<String> listStateNames() {
        return disk.list(getPrefix() + "state-");
    }

    void writeFile(String name, ByteBuffer contents) {
        disk.delete(name);
        try (DiskFile file = disk.open(name, OpenMode.WRITE)) {
            file.write(0, contents);
            file.sync();
        }
    }

    private String getPrefix() {
        return "trail-" + groupId + "-" + (tradingDay == TradingDays.ALL ? "all" : Integer.toString(tradingDay)) + ".";
    }
}
