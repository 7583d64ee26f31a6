package com.rakestone.gateway.adapters.fix;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.DurableFiles;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.config.TextFiles;
import com.rakestone.config.toml.Toml;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps, in a replica's data directory, the last configuration that had each FIX session. A removed session must still
 * log on to receive busts, and its removal deletes its CompID from the configuration file.
 */
public final class SavedSessions {
    private static final Logger LOG = LoggerFactory.getLogger(SavedSessions.class);

    private final ClusterConfiguration configuration;
    private final int groupId;
    private final Path directory;

    public SavedSessions(ClusterConfiguration configuration, int groupId, Path directory) {
        this.configuration = configuration;
        this.groupId = groupId;
        this.directory = directory;
    }

    /** The replica must hold the lock of its data directory. A full disk must not keep it from starting. */
    public void saveSessions() {
        saveSessions(sessionId -> true);
    }

    public void saveSessions(IntPredicate isSelectedId) {
        String text = Toml.format(configuration, directory);
        try {
            writeFiles(
                    listFixSessions(configuration).stream()
                            .filter(session -> isSelectedId.test(session.id()))
                            .map(this::getFile)
                            .toList(),
                    text);
        } catch (IOException | UncheckedIOException failure) {
            LOG.warn("The settings of the FIX sessions are not saved: {}", failure.getMessage());
        }
    }

    /** The files are links to one text, whose length also grows with the session count. An unchanged one is not written. */
    private void writeFiles(List<Path> files, String text) throws IOException {
        if (files.isEmpty()) {
            return;
        }
        Path first = files.get(0);
        if (Files.notExists(first) || !Arrays.equals(Files.readAllBytes(first), text.getBytes(UTF_8))) {
            TextFiles.write(first, text);
        }
        Path link = directory.resolve(".fix-session.tmp");
        for (Path file : files) {
            if (Files.notExists(file) || !Files.isSameFile(file, first)) {
                Files.deleteIfExists(link);
                Files.move(Files.createLink(link, first), file, StandardCopyOption.ATOMIC_MOVE);
            }
        }
        DurableFiles.syncFile(first);
    }

    /** Returns the saved sessions that the configuration lacks, by session ID. */
    Map<Integer, SessionProfile> loadRemovedSessions() {
        Map<Integer, SessionProfile> profilesBySession = new HashMap<>();
        if (Files.isDirectory(directory)) {
            try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "fix-session-*.toml")) {
                files.forEach(file -> loadFile(file, profilesBySession));
            } catch (IOException cause) {
                throw new InvalidInputException(directory, cause);
            }
        }
        return profilesBySession;
    }

    private void loadFile(Path file, Map<Integer, SessionProfile> profilesBySession) {
        if (configuration.sessions().stream().anyMatch(session -> file.equals(getFile(session)))) {
            return;
        }
        try {
            ClusterConfiguration saved = ClusterConfiguration.read(file);
            listFixSessions(saved).stream()
                    .filter(session -> saved.clusterId() == configuration.clusterId() && file.equals(getFile(session)))
                    .filter(session -> !isCompIdInUse(session))
                    .forEach(session -> profilesBySession.put(session.id(), SessionProfile.load(saved, session)));
        } catch (InvalidInputException failure) {
            LOG.warn("The removed FIX session of {} cannot log on: {}", file, failure.getMessage());
        }
    }

    /** A venue permits one logon for each CompID, and reports the busts to it. The configured session must get it. */
    private boolean isCompIdInUse(SessionConfiguration removed) {
        return configuration.sessions().stream()
                .filter(session -> session.venue().equals(removed.venue()))
                .flatMap(session -> session.fix().stream())
                .anyMatch(fix -> fix.senderCompId().equals(removed.getFix().senderCompId()));
    }

    private List<SessionConfiguration> listFixSessions(ClusterConfiguration source) {
        return source.getSessionsOfGroup(groupId).stream()
                .filter(session -> session.fix().isPresent())
                .toList();
    }

    private Path getFile(SessionConfiguration session) {
        return directory.resolve("fix-session-" + session.id() + ".toml");
    }
}
