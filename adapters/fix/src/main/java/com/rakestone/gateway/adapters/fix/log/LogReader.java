package com.rakestone.gateway.adapters.fix.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads one replica's log from its oldest line. The replica may be running. */
public final class LogReader implements Closeable {
    /** A file system's clock is coarse, and may be another host's. */
    private static final long MODIFICATION_TIME_TOLERANCE_SECONDS = 60;

    private final Queue<Path> files;
    private final Instant startTime;
    private final Consumer<String> problemHandler;
    private BufferedReader reader = new BufferedReader(Reader.nullReader());
    private @Nullable Path file;
    private long lineNumber;

    /** Skips the files that end before {@code startTime}, and tells {@code problemHandler} of what it cannot read. */
    public LogReader(Path directory, Instant startTime, Consumer<String> problemHandler) throws IOException {
        files = new ArrayDeque<>(LogFiles.listFiles(directory));
        this.startTime = startTime;
        this.problemHandler = problemHandler;
    }

    /** Returns null at the end of the log. */
    public @Nullable LogLine readLine() throws IOException {
        while (true) {
            String text = reader.readLine();
            if (text == null) {
                if (files.isEmpty()) {
                    return null;
                }
                openNextFile();
                continue;
            }
            lineNumber++;
            LogLine line = LogLine.parse(text);
            if (line != null) {
                return line;
            }
            problemHandler.accept(file + ": line " + lineNumber + " is damaged");
        }
    }

    @Override
    public void close() throws IOException {
        reader.close();
    }

    private void openNextFile() throws IOException {
        file = files.remove();
        try {
            Instant endTime = Files.getLastModifiedTime(file).toInstant();
            if (!endTime.plusSeconds(MODIFICATION_TIME_TOLERANCE_SECONDS).isBefore(startTime)) {
                BufferedReader nextReader = Files.newBufferedReader(file, ISO_8859_1);
                reader.close();
                reader = nextReader;
                lineNumber = 0;
            }
        } catch (NoSuchFileException deleted) {
            problemHandler.accept(file + " was deleted during the search");
        }
    }
}
