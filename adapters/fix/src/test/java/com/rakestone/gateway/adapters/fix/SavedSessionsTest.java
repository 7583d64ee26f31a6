package com.rakestone.gateway.adapters.fix;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.Address;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.SessionConfiguration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavedSessionsTest {
    @TempDir
    Path directory;

    private int lastPort = 20_000;
    private ClusterConfiguration original;

    @BeforeEach
    void saveSessionsOfTwoVenues() {
        original = buildConfiguration(1, "ALPHA", "BRAVO");
        createSavedSessions(original).saveSessions();
    }

    @Test
    void sessionKeepsItsSettingsAcrossRestartsAfterItsVenueIsRemoved() {
        SessionConfiguration removed = original.sessions().get(1);
        SavedSessions afterRemoval = createSavedSessions(buildConfiguration(1, "ALPHA"));
        afterRemoval.saveSessions();

        Map<Integer, SessionProfile> profiles = afterRemoval.loadRemovedSessions();

        assertThat(profiles).containsOnlyKeys(removed.id());
        assertThat(profiles.get(removed.id()).senderCompId())
                .isEqualTo(removed.getFix().senderCompId());
        assertThat(profiles.get(removed.id()).venue())
                .isEqualTo(original.getVenue("BRAVO").getFix());
    }

    @Test
    void removedSessionLeavesItsCompIdToTheSessionThatReusesIt() throws IOException {
        Path file = directory.resolve("cluster.toml");
        original.write(file);
        Files.writeString(file, Files.readString(file).replace("[[sessions]]\nid = 2", "[[sessions]]\nid = 3"));
        ClusterConfiguration renumbered = ClusterConfiguration.read(file);

        assertThat(renumbered.listSessionIds("BRAVO")).containsExactly(3);
        assertThat(createSavedSessions(renumbered).loadRemovedSessions()).isEmpty();
    }

    @Test
    void sessionsShareOneFileThatAnUnchangedStartDoesNotWrite() throws IOException {
        Path first = directory.resolve("data/fix-session-1.toml");
        Path link = Files.createLink(directory.resolve("link"), first);

        createSavedSessions(original).saveSessions();

        assertThat(Files.isSameFile(link, first)).isTrue();
        assertThat(Files.isSameFile(link, first.resolveSibling("fix-session-2.toml")))
                .isTrue();
    }

    @Test
    void fileOfAnotherClusterIsIgnored() {
        assertThat(createSavedSessions(buildConfiguration(2, "ALPHA")).loadRemovedSessions())
                .isEmpty();
    }

    @Test
    void damagedFileDoesNotPreventTheStart() throws IOException {
        Files.writeString(directory.resolve("data/fix-session-2.toml"), "[");

        assertThat(createSavedSessions(buildConfiguration(1, "ALPHA")).loadRemovedSessions())
                .isEmpty();
    }

    private SavedSessions createSavedSessions(ClusterConfiguration configuration) {
        return new SavedSessions(configuration, 1, directory.resolve("data"));
    }

    private ClusterConfiguration buildConfiguration(long clusterId, String... venueNames) {
        return new ClusterBuilder()
                .venueNames(List.of(venueNames))
                .fixVenues(name -> true, List.of())
                .build(clusterId, directory, () -> new Address("127.0.0.1", ++lastPort));
    }
}
