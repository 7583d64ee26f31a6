package com.rakestone.gateway.adapters.fix.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.FixField;
import com.rakestone.gateway.adapters.fix.CodecFixture;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A vertical bar stands for the field separator. The test's thread does the log's work. */
class MessageLogTest {
    private static final int QUEUE_CAPACITY = 1024 * 1024;
    private static final long MAX_BYTE_COUNT = 1024 * 1024;
    private static final String LOGON = frameBody("35=A|34=1|553=user7|554=hunter2|95=3|96=abc|5000=proof|108=30|");
    private static final String MASKED_LOGON =
            "8=FIX.4.4|9=***|35=A|34=1|553=***|554=***|95=***|96=***|5000=***|108=30|10=***|";
    private static final String REPORT = frameBody("35=8|34=2|553=A|110=100|58=10=123|");
    private static final Credentials CREDENTIALS =
            new Credentials(List.of(FixField.parse("553=user7"), FixField.parse("554=hunter2")), List.of(5000));

    private final List<String> problems = new ArrayList<>();
    private Path directory;
    private MessageLog log;
    private SessionRecorder recorder;
    private long timeNs = TimeUnit.SECONDS.toNanos(86_400) + 1000;

    @BeforeEach
    void openLog(@TempDir Path parent) {
        directory = parent.resolve("log");
        restartLog(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 8, 9, 1000})
    void eachMessageIsOneLineWithoutCredentials(int chunkLength) throws IOException {
        recorder.recordConnection();
        String stream = LOGON + REPORT + REPORT;
        for (int index = 0; index < stream.length(); index += chunkLength) {
            recordText(LineType.OUT, stream.substring(index, Math.min(stream.length(), index + chunkLength)));
        }

        assertThat(readLines()).containsExactly("CONNECT ", "OUT " + MASKED_LOGON, "OUT " + REPORT, "OUT " + REPORT);
        assertThat(Files.readString(directory.resolve("fix-000000000001.log")))
                .startsWith("19700102-00:00:00.000001 3 CONNECT \n");
    }

    @Test
    void changedCredentialsAreMaskedWithTheFormerOnes() throws IOException {
        recordText(LineType.OUT, LOGON);
        readLines();
        recorder =
                log.createRecorder(3, new Credentials(List.of(FixField.parse("9407=access")), List.of()), () -> timeNs);

        recordText(LineType.OUT, frameBody("35=A|553=user7|9407=access|"));

        assertThat(readLines()).endsWith("OUT 8=FIX.4.4|9=***|35=A|553=***|9407=***|10=***|");
    }

    @Test
    void credentialThatTheVenueQuotesIsMasked() throws IOException {
        recordText(LineType.IN, frameBody("35=5|58=Password hunter2 of user7 has expired|"));

        assertThat(readLines()).containsExactly("IN 8=FIX.4.4|9=***|35=5|58=Password *** of *** has expired|10=***|");
    }

    @Test
    void garbledInputAndAnInterruptedWriteAreLoggedAtTheNextConnection() throws IOException {
        recordText(LineType.IN, "HTTP/1.1 400\r\n19700101-00:00:00.000000 3 IN \\\u00ff");
        recordText(LineType.OUT, LOGON.substring(0, LOGON.indexOf("er2")));
        recorder.recordConnection();

        assertThat(readLines())
                .containsExactly(
                        "IN HTTP/1.1 400\\x0d\\x0a19700101-00:00:00.000000 3 IN \\x5c\\xff",
                        "OUT 8=FIX.4.4|9=***|35=A|34=1|553=***|554=***",
                        "CONNECT ");
    }

    @Test
    void messageWithoutAnEndIsNotKeptInMemory() throws IOException {
        for (int count = 0; count < 5; count++) {
            recordText(LineType.IN, "x".repeat(MessageSplitter.MAX_LINE_LENGTH / 4));
        }

        assertThat(readLines()).singleElement().asString().hasSizeGreaterThan(MessageSplitter.MAX_LINE_LENGTH);
    }

    @Test
    void fullQueueLosesMessagesVisiblyAndRevealsNoRestOfACredential() throws IOException {
        int recordCount = QUEUE_CAPACITY / REPORT.length();
        for (int count = 0; count < recordCount; count++) {
            recordText(LineType.IN, REPORT);
        }
        int splitIndex = LOGON.indexOf("hunter2");
        recordText(LineType.OUT, REPORT + LOGON.substring(0, splitIndex));
        drainQueue();
        recordText(LineType.OUT, LOGON.substring(splitIndex) + REPORT);

        List<String> lines = readLines();
        int keptCount = lines.size() - 2;
        assertThat(lines.subList(0, keptCount)).containsOnly("IN " + REPORT);
        assertThat(lines)
                .endsWith(
                        "LOST " + (recordCount + 1 - keptCount) + " reads and writes did not fit the queue",
                        "OUT " + REPORT);
    }

    @Test
    void oldestFilesAreDeletedAcrossRestarts() throws IOException {
        List<String> reports = IntStream.range(0, 3000)
                .mapToObj(number -> frameBody("35=8|34=" + number + "|58=" + "x".repeat(1000) + "|"))
                .toList();
        for (int index = 0; index < reports.size(); index++) {
            recordText(LineType.IN, reports.get(index));
            log.doWork();
            if (index % 700 == 0) {
                log.onClose();
                restartLog(0);
            }
        }

        List<String> lines = readLines();
        assertThat(lines)
                .isEqualTo(reports.stream()
                        .skip(reports.size() - lines.size())
                        .map(report -> "IN " + report)
                        .toList());
        assertThat(LogFiles.listFiles(directory).stream()
                        .mapToLong(file -> file.toFile().length())
                        .sum())
                .isBetween(MAX_BYTE_COUNT * 3 / 4, MAX_BYTE_COUNT);
    }

    @Test
    void logResumesWithANoticeOnceItsDirectoryCanBeWritten() throws IOException {
        Files.createFile(directory);
        recordText(LineType.IN, REPORT + REPORT);
        drainQueue();
        Files.delete(directory);
        recordText(LineType.IN, REPORT);
        timeNs += TimeUnit.SECONDS.toNanos(1);
        recordText(LineType.OUT, REPORT);

        assertThat(readLines()).containsExactly("LOST 3 lines could not be written", "OUT " + REPORT);
    }

    @Test
    void logLeavesTheFreeSpaceThatTheJournalNeeds() throws IOException {
        restartLog(Long.MAX_VALUE);
        recordText(LineType.IN, REPORT);

        assertThat(readLines()).isEmpty();
    }

    @Test
    void closedThreadHasWrittenTheQueue() throws IOException {
        recordText(LineType.IN, REPORT + "8=FIX");

        log.startThread().close();

        assertThat(Files.readAllLines(directory.resolve("fix-000000000001.log")))
                .hasSize(2);
    }

    @Test
    void damagedLineIsReportedAndSkipped() throws IOException {
        recordText(LineType.IN, REPORT);
        drainQueue();
        Files.writeString(directory.resolve("fix-000000000000.log"), "19700102-00:0");

        assertThat(readLines()).containsExactly("IN " + REPORT);
        assertThat(problems).singleElement().asString().endsWith("fix-000000000000.log: line 1 is damaged");
    }

    private void restartLog(long minFreeByteCount) {
        log = new MessageLog(new LogFiles(directory, MAX_BYTE_COUNT, minFreeByteCount), QUEUE_CAPACITY);
        recorder = log.createRecorder(3, CREDENTIALS, () -> timeNs);
    }

    private void recordText(LineType direction, String text) {
        ByteBuffer buffer = CodecFixture.toBuffer("?" + text);
        recorder.recordBytes(direction, buffer.position(buffer.limit()), 1);
    }

    /** A cycle that only reaches the end of the queue's buffer reads no record. */
    private void drainQueue() {
        int recordCount;
        do {
            recordCount = log.doWork() + log.doWork();
        } while (recordCount > 0);
    }

    private List<String> readLines() throws IOException {
        drainQueue();
        List<String> lines = new ArrayList<>();
        try (LogReader reader = new LogReader(directory, Instant.EPOCH, problems::add)) {
            for (LogLine line = reader.readLine(); line != null; line = reader.readLine()) {
                lines.add(line.type() + " " + line.text().replace('\1', '|'));
            }
        }
        return lines;
    }

    private static String frameBody(String body) {
        return CodecFixture.frameBody("FIX.4.4", body);
    }
}
