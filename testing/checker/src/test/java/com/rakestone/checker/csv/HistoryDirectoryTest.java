package com.rakestone.checker.csv;

import static com.rakestone.checker.HistoryRecorder.ACCOUNT;
import static com.rakestone.checker.HistoryRecorder.START_TIME_NS;
import static com.rakestone.checker.HistoryRecorder.SYMBOL;
import static com.rakestone.checker.HistoryRecorder.toPrice;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.checker.HistoryChecker;
import com.rakestone.checker.HistoryRecorder;
import com.rakestone.checker.history.Exemption;
import com.rakestone.checker.history.LimitChange;
import com.rakestone.checker.history.RowSource;
import com.rakestone.checker.history.RunMetadata;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.checker.history.VenueRowType;
import com.rakestone.checker.result.Check;
import com.rakestone.checker.result.CheckResult;
import com.rakestone.config.InvalidInputException;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.reference.ExposureAmounts;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryDirectoryTest {
    private final HistoryRecorder history = new HistoryRecorder();

    @TempDir
    Path directory;

    @BeforeEach
    void writeHistoryWithALostFill() {
        history.recordSessionRow(VenueRowType.LOGON, 1);
        TraceRow order = history.sendNew(1);
        history.advanceTimeMs(5000);
        history.completeFill(history.completeRequest(order), 10);
        TraceRow replace = history.completeRequest(history.sendReplace(2, order, 50, toPrice(21)));
        history.receiveDenial(history.sendNew(3, "BRAVO", Side.SELL, -1), Reason.INVALID_ORDER).symbol = "=A,\"B\"";
        history.receiveRetryAnswer(history.sendRetry(order), EventType.ACKED);
        history.recordFill(replace, 5, Prices.parse("20.125"));
        history.metadata
                .groupByVenue(Map.of("ALPHA", 1))
                .exemptions(List.of(new Exemption(START_TIME_NS, history.timeNs, "", "KILL_ALL")))
                .limitChanges(List.of(new LimitChange(1, 2, 3, history.limits)))
                .openingPositions(List.of(new OpeningPosition(ACCOUNT, SYMBOL, -4)))
                .gatewayExposure(List.of(new ExposureAmounts(
                        ACCOUNT, 1, 2, List.of(new ExposureAmounts.SymbolExposure(SYMBOL, 3, 4, 5)))));
        HistoryDirectory.writeHistory(directory, history.toHistory(), Runnable::run);
    }

    @Test
    void directoryGivesTheSameResultAsTheRecordedRows() {
        assertThat(HistoryDirectory.readHistory(directory).metadata()).isEqualTo(history.metadata.build());
        assertThat(checkDirectory()).isEqualTo(history.checkHistory());
        assertThat(checkDirectory().violationCounts()).containsOnlyKeys(Check.LOST_REPORT, Check.EXPOSURE_MISMATCH);
    }

    @Test
    void subdirectoriesSupplyTheFilesOfEachHost() throws IOException {
        Files.move(
                directory.resolve("venue.csv"),
                Files.createDirectory(directory.resolve("host1")).resolve("venue.csv"));
        Files.delete(directory.resolve("events.csv"));
        new EventsCsv()
                .writeRows(directory.resolve("host1/events.csv"), List.of(RowSource.of(history.events.subList(0, 2))));
        new EventsCsv()
                .writeRows(
                        Files.createDirectory(directory.resolve("host2")).resolve("events.csv"),
                        List.of(RowSource.of(history.events.subList(2, history.events.size()))));
        assertThat(checkDirectory()).isEqualTo(history.checkHistory());
    }

    @Test
    void partialDayOfOneHostAppliesToTheWholeHistory() throws IOException {
        Files.writeString(
                Files.createDirectory(directory.resolve("host1")).resolve("history.json"),
                "{\"version\": 1, \"start_time_ns\": 0, \"partial_day\": true}");

        assertThat(HistoryDirectory.readHistory(directory).metadata())
                .isEqualTo(history.metadata.partialDay(true).build());
    }

    @Test
    void startTimeComesFromTheReportIfThereIsNoMetadataFile() throws IOException {
        Files.delete(directory.resolve("history.json"));
        Files.writeString(directory.resolve("report.json"), "{\"start_time_ns\": 42, \"layout\": \"shared\"}");
        assertThat(HistoryDirectory.readHistory(directory).metadata())
                .isEqualTo(RunMetadata.builder(42).build());
    }

    @Test
    void omittedMetadataKeysHaveDefaults() throws IOException {
        Files.writeString(
                directory.resolve("history.json"), "{\"version\": 1, \"start_time_ns\": 42, \"common_clock\": false}");
        assertThat(HistoryDirectory.readHistory(directory).metadata())
                .isEqualTo(RunMetadata.builder(42).build().withoutCommonClock());
    }

    @Test
    void exemptionOfAnEarlierReleaseCoversEveryStrategy() throws IOException {
        Files.writeString(directory.resolve("history.json"), """
                {"version": 1, "start_time_ns": 0,
                 "exemptions": [{"start_time_ns": 1, "end_time_ns": 2, "venue": "", "cause": "KILL_ALL"}]}
                """);

        assertThat(HistoryDirectory.readHistory(directory).metadata().exemptions())
                .containsExactly(new Exemption(1, 2, "", Exemption.EVERY_STRATEGY, "KILL_ALL"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"version": 2, "start_time_ns": 0}                     | version 2
            {"version": 1, "start_time_ns": 0.5}                   | start_time_ns '0.5'
            {"version": 1, "start_time_ns": 0, "exemption": []}    | exemption
            {"version": 1, "start_time_ns": 0, "exemptions": null} | exemptions
            {"version": 1, "start_time_ns": 0, "exemptions": [{}]} | start_time_ns
            {"version": 1,                                         | end-of-input
            []                                                     | version
            """)
    void invalidMetadataIsRefused(String json, String expectedMessage) throws IOException {
        Files.writeString(directory.resolve("history.json"), json);
        assertThatThrownBy(this::checkDirectory)
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContainingAll("history.json", expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(strings = {"trace.csv", "events.csv", "venue.csv", "symbols.csv", "limits.csv", "history.json"})
    void missingFileIsAnInputError(String fileName) throws IOException {
        Files.delete(directory.resolve(fileName));
        assertThatThrownBy(this::checkDirectory)
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(fileName + ": no such file");
    }

    @ParameterizedTest
    @CsvSource({"events.csv,4", "venue.csv,5"})
    void invalidRowIsAnInputError(String fileName, int lineNumber) throws IOException {
        Path file = directory.resolve(fileName);
        Files.writeString(file, Files.readString(file).replace("FILLED", "FILED"));
        assertThatThrownBy(this::checkDirectory)
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(fileName + ": line " + lineNumber + ": type 'FILED'");
    }

    private CheckResult checkDirectory() {
        return new HistoryChecker().checkHistory(HistoryDirectory.readHistory(directory));
    }
}
