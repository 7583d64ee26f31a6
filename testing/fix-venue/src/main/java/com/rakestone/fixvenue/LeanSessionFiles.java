package com.rakestone.fixvenue;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/** Carries the lean sessions' sequence numbers and stored messages from a clean stop to the next start. */
record LeanSessionFiles(Path directory, List<LeanSession> sessions) {
    /** Deletes each loaded file, because its numbers would be outdated after a crash. */
    void loadSessions() {
        for (LeanSession session : sessions) {
            Path path = getPath(session);
            if (Files.exists(path)) {
                try (DataInputStream file = new DataInputStream(new BufferedInputStream(Files.newInputStream(path)))) {
                    session.inbound.setExpectedSequence(file.readInt());
                    session.output.loadState(file);
                    Files.delete(path);
                } catch (IOException cause) {
                    throw new UncheckedIOException("cannot load " + path, cause);
                }
            }
        }
    }

    void saveSessions() throws IOException {
        Path temporaryPath = Files.createDirectories(directory).resolve("lean-session.tmp");
        for (LeanSession session : sessions) {
            try (DataOutputStream file =
                    new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(temporaryPath)))) {
                file.writeInt(session.inbound.getExpectedSequence());
                session.output.saveState(file);
            }
            Files.move(temporaryPath, getPath(session), StandardCopyOption.ATOMIC_MOVE);
        }
    }

    private Path getPath(LeanSession session) {
        return directory.resolve("lean-session-" + session.id + ".bin");
    }
}
