package com.rakestone.checker.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.checker.HistoryRecorder;
import com.rakestone.checker.history.RowSource;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.config.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TraceCsvTest {
    private static final String HEADER =
            "time_us,strategy,action,client_order_id,orig_client_order_id,venue,account,symbol,side,quantity,price,time_in_force\n";

    @TempDir
    Path directory;

    @Test
    void rowsThatTheGatewayMustDenyAreValid() throws IOException {
        assertThat(readRows("""
                0,1,NEW,1,,ALPHA,NOBODY,NOTHING,BUY,0,0,DAY
                0,1,new,2,,ALPHA,FUND,ACME,sell,-5,-1.5,ioc
                1,1,REPLACE,3,99,ALPHA,FUND,ACME,BUY,9223372036854775807,922337203685477.5807,DAY
                2,1,CANCEL,9223372036854775807,99,ALPHA,,,,,,
                """))
                .containsExactly(
                        "NEW 1 0 0",
                        "NEW 2 -5 -15000",
                        "REPLACE 3 9223372036854775807 9223372036854775807",
                        "CANCEL 9223372036854775807 0 0");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            4,1,NEW,2,,ALPHA,FUND,ACME,BUY,1,20,DAY       | time_us '4' is below
            5,0,NEW,2,,ALPHA,FUND,ACME,BUY,1,20,DAY       | strategy '0'
            5,1,AMEND,2,,ALPHA,FUND,ACME,BUY,1,20,DAY     | action 'AMEND'
            5,1,NEW,0,,ALPHA,FUND,ACME,BUY,1,20,DAY       | client_order_id '0'
            5,1,CANCEL,2,,ALPHA,FUND,ACME,BUY,1,20,DAY    | orig_client_order_id ''
            5,1,NEW,2,,ALPHA,FUND,ACME,HOLD,1,20,DAY      | side 'HOLD'
            5,1,NEW,2,,ALPHA,FUND,ACME,BUY,ten,20,DAY     | quantity 'ten'
            5,1,NEW,2,,ALPHA,FUND,ACME,BUY,1,20.00001,DAY | price '20.00001'
            5,1,NEW,2,,ALPHA,FUND,ACME,BUY,1,20           | time_in_force ''
            """)
    void errorNamesTheFileLineFieldAndValue(String row, String expectedMessage) {
        assertThatThrownBy(() -> readRows("5,1,NEW,1,,ALPHA,FUND,ACME,BUY,1,20,DAY\n" + row))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("trace.csv: line 3: " + expectedMessage);
    }

    @Test
    void writerMergesSourcesByTime() {
        HistoryRecorder history = new HistoryRecorder();
        LongStream.rangeClosed(1, 3).forEach(history::sendNew);
        List<TraceRow> rows = history.trace;
        Path file = directory.resolve("trace.csv");
        new TraceCsv()
                .writeRows(
                        file,
                        List.of(RowSource.of(List.of(rows.get(1))), RowSource.of(List.of(rows.get(0), rows.get(2)))));

        List<Long> ids = new ArrayList<>();
        new TraceCsv().getSource(file).forEachRow(row -> ids.add(row.clientOrderId));
        assertThat(ids).containsExactly(1L, 2L, 3L);
    }

    private List<String> readRows(String text) throws IOException {
        List<String> rows = new ArrayList<>();
        new TraceCsv()
                .getSource(Files.writeString(directory.resolve("trace.csv"), HEADER + text))
                .forEachRow(
                        row -> rows.add(row.action + " " + row.clientOrderId + " " + row.quantity + " " + row.price));
        return rows;
    }
}
