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

class FixConfigurationTest {
    private static final String FIX_TABLES = """

            [[venues]]
            id = 9
            name = "ECHO"
            protocol = "fix"
            address = "9876"

            [venues.fix]
            target_comp_id = "ECHO"
            version = "4.2"
            order_tags = ["100=XNAS"]
            trader_tag = 50
            backup_addresses = ["backup:9876"]
            symbols = ["SYM1=ABC"]

            [[sessions]]
            id = 9
            venue = "ECHO"
            group = 1

            [sessions.fix]
            sender_comp_id = "FIRM"
            credentials_file = "echo.credentials"
            """;

    @TempDir
    Path directory;

    @Test
    void fixVenueBesideSimulatedOnesIsWrittenAndReadBack() {
        ClusterConfiguration configuration = readEditedFile("", "");
        configuration.write(directory.resolve("copy.toml"));

        assertThat(ClusterConfiguration.read(directory.resolve("copy.toml"))).isEqualTo(configuration);
        assertThat(configuration.getVenue("ECHO").getFix().getVenueSymbols()).isEqualTo(Map.of("SYM1", "ABC"));
        assertThatThrownBy(configuration.getVenue("ECHO")::getCancelAddress).hasMessageContaining("has no cancel port");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "4.2"            | "5.0"           | venues[4].fix.version: "5.0" is not one of
            trader_tag = 50  | trading_hours = ["MON 8-17"] | trading_hours: "MON 8-17" is not in the format
            trader_tag = 50  | trading_hours = ["MON 08:00-17:00"] | time_zone: required key is missing
            trader_tag = 50  | time_zone = "New York" | time_zone: "New York" is not a time zone
            trader_tag = 50  | holidays = ["2027-01-18"] | holidays: this key needs trading_hours
            100=XNAS         | XNAS            | order_tags[0]: a field must have the format TAG=VALUE
            100=XNAS         | 44=1            | order_tags[0]: tag 44 is set by the gateway
            100=XNAS         | 100=X\\u0001 | the value of tag 100 must have
            trader_tag = 50  | trader_tag = 100 | trader_tag: tag 100 is used twice
            100=XNAS         | 453=2", "448=A", "452=1 | order_tags: tag 453 must be 1, the number of fields with tag 448
            100=XNAS         | 453=1", "452=1", "448=A | order_tags: tag 452 is in no party
            100=XNAS         | 448=A", "453=1", "448=B | order_tags: tag 448 must be in a Parties group
            100=XNAS         | 453=1           | order_tags: no party
            100=XNAS         | 453=1", "448=A", "523=B | order_tags: tag 802 must be 1
            100=XNAS         | 453=1", "448={trader} | order_tags: placeholder {trader} is not
            100=XNAS         | 100={user_tag}  | order_tags: 100={user_tag} has a placeholder, but is no PartyID
            trader_tag = 50  | logon_signature = { text = "{52}" } | sessions[4].fix.signing_key_file: must be set
            trader_tag = 50  | logon_signature = { text = "{time}" } | logon_signature.text: "{time}" has a placeholder
            credentials_file | signing_key_file | signing_key_file: must be set if, and only if, venue ECHO has
            "SYM1=ABC"       | "A=X", "B=X"    | symbols: 'B=X' repeats a name
            protocol = "fix" | ''              | venues[4].fix: this table needs protocol
            venue = "ECHO"   | venue = "ALPHA" | sessions[4].fix: venue ALPHA does not have protocol
            credentials_file = "echo.credentials" | spare_for = 9 | sessions[4].fix.spare_for: 9 is not the ID of a session
            credentials_file = "echo.credentials" | spare_for = 1 | 1 is not the ID of a session of group 1 at venue ECHO
            """)
    void invalidSettingIsNamed(String original, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> readEditedFile(original, replacement))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void partyTagOutsideAGroupIsRefusedUnlessTheVersionHasNoGroup() {
        FixVenueSettings venue = FixVenueSettings.create("VENUE");

        assertThatThrownBy(() -> venue.withOverrides(List.of("user_tag=448", "order_tags=['453=1', '447=D', '452=1']")))
                .hasMessageContainingAll("user_tag: tag 448 belongs in a Parties group", "448={user_tag}");
        assertThatThrownBy(() -> venue.withOverrides(List.of("order_tags=['448=A']")))
                .hasMessageContaining("tag 448 must be in a Parties group");
        assertThat(venue.withOverrides(List.of("version='4.2'", "user_tag=448")).userTag())
                .isEqualTo(448);
    }

    @Test
    void credentialsAreReadAsSavedAndAnErrorOmitsTheirValues() {
        FixSessionSettings session = readEditedFile("", "").sessions().get(4).getFix();
        Path file = directory.resolve("echo.credentials");

        TextFiles.write(file, "\uFEFF553=user\r\n\r\n554=a=b\r\n");
        assertThat(session.loadCredentials()).containsExactly(new FixField(553, "user"), new FixField(554, "a=b"));

        TextFiles.write(file, "553=user\nsecret\n");
        assertThatThrownBy(session::loadCredentials)
                .hasMessageStartingWith(file + ": line 2: ")
                .hasMessageNotContaining("secret");
    }

    @Test
    void documentedExampleIsValid() {
        Path file = directory.resolve("cluster.toml");
        ClusterConfigurationTest.build(new ClusterBuilder().venueNames(List.of("ALPHA")), directory)
                .write(file);
        String example =
                TextFiles.read(Path.of("../../docs/operating/fix-venues.md")).split("```(toml)?", -1)[1];
        TextFiles.write(file, TextFiles.read(file) + example);

        assertThat(ClusterConfiguration.read(file).getVenue("BRAVO").isFix()).isTrue();
    }

    @Test
    void groupWithAFixSessionHasAWatchdogByDefault() {
        ClusterConfiguration configuration = readEditedFile("", "");

        assertThat(configuration.hasWatchdog(1)).isTrue();
        assertThat(configuration.withOverrides(List.of("durability=memory")).hasWatchdog(1))
                .isFalse();
    }

    @Test
    void watchdogIsRefusedWhereAKillLosesData() {
        ClusterConfiguration configuration =
                readEditedFile("", "").withOverrides(List.of("gateway.watchdog_timeout_ms=250"));

        assertThatThrownBy(() -> configuration.withOverrides(List.of("durability=memory")))
                .hasMessageContaining("watchdog_timeout_ms: 250 needs durability");
    }

    @Test
    void standbySessionGetsNoRoute() {
        ClusterConfiguration configuration = ClusterConfigurationTest.build(
                new ClusterBuilder().fixVenues(name -> true, List.of()).fixSpares(true), directory);
        configuration.write(directory.resolve("copy.toml"));

        assertThat(ClusterConfiguration.read(directory.resolve("copy.toml"))).isEqualTo(configuration);
        assertThat(new Routes(configuration.sessions()).getSessions("ACCOUNT1"))
                .extracting(SessionConfiguration::id)
                .containsExactly(1, 3, 5, 7);
    }

    private ClusterConfiguration readEditedFile(String original, String replacement) {
        Path file = directory.resolve("cluster.toml");
        ClusterConfigurationTest.build(new ClusterBuilder(), directory).write(file);
        TextFiles.write(file, TextFiles.read(file) + FIX_TABLES.replace(original, replacement));
        return ClusterConfiguration.read(file);
    }
}
