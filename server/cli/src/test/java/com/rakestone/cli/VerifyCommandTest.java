package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.rakestone.admin.AdminJson;
import com.rakestone.config.TextFiles;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class VerifyCommandTest {
    private static final Map<String, String> HEADERS_BY_FILE = Map.of(
            "trace.csv",
                    "time_us,strategy,action,client_order_id,orig_client_order_id,venue,account,symbol,side,quantity,price,time_in_force",
            "symbols.csv", "symbol,reference_price,tick_size,lot_size",
            "limits.csv",
                    "account,symbol,max_gross_notional,max_long_position,max_short_position,max_orders_per_second,max_order_quantity,max_order_notional",
            "events.csv",
                    "receive_time_ns,strategy,group,sequence,journal_index,journal_time_ns,type,client_order_id,execution_id,quantity,price,reason",
            "venue.csv",
                    "time_ns,venue,session,epoch,type,strategy,client_order_id,orig_client_order_id,account,symbol,side,quantity,price,execution_id");

    @Test
    void historyWithoutRequestsDoesNotPass(@TempDir Path directory) {
        HEADERS_BY_FILE.forEach((name, header) -> TextFiles.write(directory.resolve(name), header + "\n"));
        TextFiles.write(directory.resolve("history.json"), "{\"version\": 1, \"start_time_ns\": 0}");

        CommandRun.execute("verify", directory).expectErrorLine(ExitCodes.BAD_INPUT, "nothing was checked");
    }

    @Test
    void latenciesSeparateNewOrdersFromALateCancel(@TempDir Path directory) {
        Map<String, String> rowsByFile = Map.of(
                "trace.csv", "0,1,NEW,1,,ALPHA,A,XYZ,BUY,10,99,DAY\n1000000,1,CANCEL,2,1,ALPHA,,,,,,\n",
                "symbols.csv", "XYZ,100,0.01,1\n",
                "limits.csv", "A,*,100000,100,100,100,100,10000\n",
                "events.csv", """
                        3000000,1,1,1,1,1,ACKED,1,,,,
                        4000000,1,1,2,2,2,ACCEPTED,1,,,,
                        1003000000,1,1,3,3,3,ACKED,2,,,,
                        1502000000,1,1,4,4,4,CANCELED,1,,,,
                        """,
                "venue.csv", """
                        2000000,ALPHA,1,0,NEW,1,1,,A,XYZ,BUY,10,99,
                        2000000,ALPHA,1,0,ACCEPTED,1,1,,A,XYZ,BUY,10,99,
                        1500000000,ALPHA,1,0,CANCEL,1,2,1,A,XYZ,BUY,,,
                        1500000000,ALPHA,1,0,CANCELED,1,1,,A,XYZ,BUY,10,99,
                        """);
        HEADERS_BY_FILE.forEach(
                (name, header) -> TextFiles.write(directory.resolve(name), header + "\n" + rowsByFile.get(name)));
        Path file = directory.resolve("latencies.json");
        TextFiles.write(directory.resolve("history.json"), "{\"version\": 1, \"start_time_ns\": 0}");
        CommandRun.execute("verify", directory, "--latencies", file)
                .expectErrorLine(ExitCodes.BAD_INPUT, "end_time_ns");
        TextFiles.write(
                directory.resolve("history.json"),
                "{\"version\": 1, \"start_time_ns\": 0, \"end_time_ns\": 2000000000}");

        CommandRun.execute("verify", directory, "--latencies", file).expectDone();

        JsonNode latencies = AdminJson.MAPPER.readTree(file);
        assertThat(latencies.at("/latency_us/new_to_venue/max").asDouble()).isCloseTo(2_000, withinPercentage(1));
        assertThat(latencies.at("/series/1/wait_us/max").asDouble()).isCloseTo(500_000, withinPercentage(1));
        assertThat(latencies.at("/new_order_series/0/offered").asInt()).isOne();
        assertThat(latencies.at("/new_order_series/1/offered").asInt()).isZero();
    }
}
