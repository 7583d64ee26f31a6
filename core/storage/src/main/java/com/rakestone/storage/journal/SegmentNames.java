package com.rakestone.storage.journal;

import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.NumberedFiles;
import java.util.List;

/** The names of segment files in each state. */
final class SegmentNames {
    /** Files that are being zeroed or await reuse. Their contents never matter. */
    static final String UNUSED_PREFIX = "unused-";

    static final String ZEROING = UNUSED_PREFIX + "zeroing.seg";

    private static final String PREFIX = "journal-";
    private static final String SUFFIX = ".seg";

    private SegmentNames() {}

    static String getName(long number) {
        return NumberedFiles.getName(PREFIX, number, SUFFIX);
    }

    static String getRecycledName(long number) {
        return NumberedFiles.getName(UNUSED_PREFIX, number, SUFFIX);
    }

    static String getQuarantinedName(long number) {
        return NumberedFiles.getName("quarantined-", number, SUFFIX);
    }

    static List<Long> listNumbers(Disk disk) {
        return NumberedFiles.listNumbers(disk, PREFIX, SUFFIX);
    }
}
