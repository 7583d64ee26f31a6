package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.TextFiles;
import com.rakestone.protocol.FixOrderId;
import java.nio.file.Path;
import java.time.Instant;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replica 0 is the primary before and after replica 1. Each line's second identifies it. */
class FixLogCommandTest {
    @TempDir
    Path directory;

    @BeforeEach
    void writeLogs() {
        writeFile("group-1-replica-0/fix-000000000009.log", """
                20270111-14:30:01.000000 1 CONNECT\s
                20270111-14:30:02.000000 1 OUT 8=FIX.4.4|35=D|11=%1$s|38=10|10=000|
                """);
        writeFile("group-1-replica-1/fix-000000000001.log", """
                20270111-14:30:03.000000 1 OUT 8=FIX.4.4|35=F|11=%2$s|41=%1$s|38=100|10=000|
                20270111-14:30:04.000000 2 LOST 5 reads and writes did not fit the queue
                20270111-14:30:05.000000 2 IN 8=FIX.4.4|35=8|11=%3$s|138=10|10=000|
                """);
        writeFile("group-1-replica-0/fix-000000000010.log", """
                20270111-14:30:06.000000 1 IN 8=FIX.4.4|35=8|11=%2$s|41=%1$s|38=10|10=000|
                """);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            '',                                                     1 2 3 5 6
            --session 2,                                            5
            --field 38=10,                                          2 6
            --field 38=10 --field 35=8,                             6
            --strategy 8,                                           5
            --strategy 7 --id 1,                                    2 3 6
            --strategy 7 --id 2,                                    3 6
            --from 2027-01-11T14:30:02Z --to 2027-01-11T14:30:03Z,  2 3
            """)
    void matchesOfAllReplicasArePrintedByTime(String options, String expectedSeconds) {
        String output = runSearch(options).expectDone().output();

        assertThat(Pattern.compile(":0(\\d)\\.").matcher(output).results().map(match -> match.group(1)))
                .containsExactly(expectedSeconds.split(" ", -1));
    }

    @Test
    void lossIsReportedAlthoughNoFilterCanMatchIt() {
        assertThat(runSearch("--field 35=D").expectOutput("|35=D|").errors())
                .contains("messages are missing: 20270111-14:30:04");
        assertThat(runSearch("--session 1 --raw").expectOutput("\00135=D\001").errors())
                .isEmpty();
    }

    @Test
    void searchWithoutAMatchOrWithABadOptionFails() {
        runSearch("--session 3").expectErrorLine(ExitCodes.REFUSED, "no line in");
        runSearch("--field 35").expectErrorLine(ExitCodes.BAD_INPUT, "--field 35 is not in the format TAG=VALUE");
        runSearch("--id 1").expectErrorLine(ExitCodes.BAD_INPUT, "--id 1 needs --strategy");
        runSearch("--to 9999-01-01T00:00:00Z").expectErrorLine(ExitCodes.BAD_INPUT, "are no range");
        CommandRun.execute("fix-log --dir", directory.resolve("absent")).expectErrorLine(ExitCodes.BAD_INPUT, "absent");
    }

    private CommandRun runSearch(String options) {
        return CommandRun.execute(("fix-log " + options).strip(), "--dir", directory);
    }

    private void writeFile(String name, String template) {
        Path file = directory.resolve(name);
        TextFiles.write(
                file,
                template.formatted(formatId(7, 1), formatId(7, 2), formatId(8, 1))
                        .replace('|', '\1'));
        assertThat(file.toFile()
                        .setLastModified(Instant.parse("2027-01-11T14:30:06Z").toEpochMilli()))
                .isTrue();
    }

    private static String formatId(int strategyId, long clientOrderId) {
        return FixOrderId.format(2027_01_11, strategyId, clientOrderId);
    }
}
