package com.rakestone.peer.harness;

import java.nio.file.Path;
import org.agrona.IoUtil;
import org.agrona.concurrent.UnsafeBuffer;

/** Maps the files that a run's processes share. Every page is touched, so that none faults during the measurement. */
public final class MappedFiles {
    private MappedFiles() {}

    public static UnsafeBuffer createFile(Path file, long length) {
        return new UnsafeBuffer(IoUtil.mapNewFile(file.toFile(), length));
    }

    public static UnsafeBuffer openFile(Path file) {
        return new UnsafeBuffer(
                IoUtil.mapExistingFile(file.toFile(), "shared file").load());
    }
}
