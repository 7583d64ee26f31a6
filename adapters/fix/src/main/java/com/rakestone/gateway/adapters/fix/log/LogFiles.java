package com.rakestone.gateway.adapters.fix.log;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** The numbered files of one replica's log. Before it starts a file, it deletes the oldest ones to make room for it. */
final class LogFiles implements AutoCloseable {
    private static final int FILE_COUNT = 16;
    private static final long MAX_FILE_LENGTH = 64 * 1024 * 1024;
    private static final Pattern FILE_NAME = Pattern.compile("fix-\\d{12}\\.log");

    private final Path directory;
    private final long maxByteCount;
    private final long minFreeByteCount;
    private @Nullable OutputStream output;
    private long remainingLength;

    /** The files together have at most {@code maxByteCount}, and leave {@code minFreeByteCount} of their file system. */
    LogFiles(Path directory, long maxByteCount, long minFreeByteCount) {
        this.directory = directory;
        this.maxByteCount = maxByteCount;
        this.minFreeByteCount = minFreeByteCount;
    }

    /** Returns the oldest file first. */
    static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file ->
                            FILE_NAME.matcher(file.getFileName().toString()).matches())
                    .sorted()
                    .toList();
        }
    }

    /** After a failure, the next lines start another file, because the last line may be incomplete. */
    void appendLines(byte[] lines, int length) throws IOException {
        try {
            OutputStream current = output == null || length > remainingLength ? startFile(length) : output;
            current.write(lines, 0, length);
            remainingLength -= length;
        } catch (IOException cause) {
            close();
            throw cause;
        }
    }

    @Override
    public void close() {
        CloseHelper.quietClose(output);
        output = null;
    }

    private OutputStream startFile(int minLength) throws IOException {
        close();
        remainingLength = Math.max(minLength, Math.min(MAX_FILE_LENGTH, maxByteCount / FILE_COUNT));
        List<Path> files = listFiles(Files.createDirectories(directory));
        long byteCount = remainingLength;
        for (int index = files.size() - 1; index >= 0; index--) {
            byteCount += Files.size(files.get(index));
            if (byteCount > maxByteCount) {
                Files.delete(files.get(index));
            }
        }
        if (Files.getFileStore(directory).getUsableSpace() - remainingLength < minFreeByteCount) {
            throw new IOException("another file would leave under " + minFreeByteCount + " bytes free in " + directory);
        }
        long number = files.isEmpty() ? 1 : parseNumber(files.get(files.size() - 1)) + 1;
        output = Files.newOutputStream(
                directory.resolve("fix-%012d.log".formatted(number)), StandardOpenOption.CREATE_NEW);
        return output;
    }

    private static long parseNumber(Path file) {
        return Long.parseLong(file.getFileName().toString().replaceAll("\\D", ""));
    }
}
