package com.rakestone.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OuchConfigurationTest {
    private static final String OUCH_TABLES = """

            [[venues]]
            id = 9
            name = "ECHO"
            protocol = "ouch"
            address = "9876"

            [venues.ouch]
            capacity = "agency"
            firm = "ABCD"
            group_ids = ["ACCOUNT1=7"]

            [[sessions]]
            id = 9
            venue = "ECHO"
            group = 1
            ouch = { username = "USER1", password_file = "echo.password" }

            [[sessions]]
            id = 10
            venue = "ECHO"
            group = 1
            standby = true
            ouch = { username = "USER2" }
            """;

    @TempDir
    Path directory;

    @Test
    void ouchVenueIsWrittenAndReadBack() {
        ClusterConfiguration configuration = readEditedFile("", "");
        configuration.write(directory.resolve("copy.toml"));

        assertThat(ClusterConfiguration.read(directory.resolve("copy.toml"))).isEqualTo(configuration);
        assertThat(configuration.getVenue("ECHO").getOuch().getGroupIdsByAccount())
                .isEqualTo(Map.of("ACCOUNT1", 7));
        assertThatThrownBy(configuration.getVenue("ECHO")::getCancelAddress)
                .hasMessageContaining("\"ouch\", which has no cancel port");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            capacity = "agency" | '' | venues[1].ouch.capacity: required key is missing
            ABCD | abcde | firm: 'abcde' is not 1 to 4
            ACCOUNT1=7 | ACCOUNT1=65536 | group_ids: 'ACCOUNT1=65536' is not in the format
            ACCOUNT1=7 | A=1", "A=2 | group_ids: 'A=2' repeats
            firm = "ABCD" | time_zone = "New York" | time_zone: "New York" is not a time zone
            USER2 | user1 | sessions[2].ouch.username: user1 is used twice at venue ECHO
            USER2 | LONGUSER | username: 'LONGUSER' is not 1 to 6
            ouch = { username = "USER2" } | '' | sessions[2].ouch: required
            protocol = "ouch" | '' | venues[1].ouch: this table needs protocol
            venue = "ECHO" | venue = "ALPHA" | sessions[1].ouch: venue ALPHA does not have protocol
            """)
    void invalidSettingIsNamed(String original, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> readEditedFile(original, replacement))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void passwordIsReadAsSavedAndAnErrorOmitsIt() {
        OuchSessionSettings session = readEditedFile("", "").sessions().get(1).getOuch();
        Path file = directory.resolve("echo.password");

        TextFiles.write(file, "\uFEFFsecret\r\n\r\n");
        assertThat(session.loadPassword()).isEqualTo("secret");

        TextFiles.write(file, "secret-too-long\n");
        assertThatThrownBy(session::loadPassword)
                .hasMessageStartingWith(file + ": line 1: ")
                .hasMessageNotContaining("secret");
    }

    @Test
    void builderGivesEachAccountAGroupId() {
        ClusterConfiguration configuration = ClusterConfigurationTest.build(
                new ClusterBuilder()
                        .venueNames(List.of("ALPHA"))
                        .strategies(ClusterBuilder.createStrategies(2))
                        .ouchVenues(name -> true, List.of("firm=ABCD")),
                directory);

        assertThat(configuration.getVenue("ALPHA").getOuch().getGroupIdsByAccount())
                .isEqualTo(Map.of("ACCOUNT1", 1, "ACCOUNT2", 2));
        assertThat(configuration.sessions().get(0).getOuch().username()).isEqualTo("U1");
    }

    @Test
    void documentedExampleIsValid() {
        Path file = directory.resolve("cluster.toml");
        ClusterConfigurationTest.build(new ClusterBuilder().venueNames(List.of("ALPHA")), directory)
                .write(file);
        String example =
                TextFiles.read(Path.of("../../docs/operating/ouch-venues.md")).split("```(toml)?", -1)[1];
        TextFiles.write(file, TextFiles.read(file) + example);

        assertThat(ClusterConfiguration.read(file).getVenue("BRAVO").isOuch()).isTrue();
    }

    private ClusterConfiguration readEditedFile(String original, String replacement) {
        Path file = directory.resolve("cluster.toml");
        ClusterConfigurationTest.build(new ClusterBuilder().venueNames(List.of("ALPHA")), directory)
                .write(file);
        TextFiles.write(file, TextFiles.read(file) + OUCH_TABLES.replace(original, replacement));
        return ClusterConfiguration.read(file);
    }
}
