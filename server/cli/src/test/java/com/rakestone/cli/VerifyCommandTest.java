package com.rakestone.cli;

import com.rakestone.config.TextFiles;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
}
