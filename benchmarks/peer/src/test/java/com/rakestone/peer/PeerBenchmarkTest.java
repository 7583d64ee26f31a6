package com.rakestone.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.bench.workload.TrafficOptions;
import com.rakestone.bench.workload.Workload;
import com.rakestone.peer.harness.Json;
import com.rakestone.peer.orders.OrdersCommand;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.MutableLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class PeerBenchmarkTest {
    private final StringWriter output = new StringWriter();

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "floor --durability disk",
                "floor --durability memory",
                "floor --strategy-processes 3",
                "aeron --term-length-mib 1"
            })
    void runDeliversEveryMessageAndLeavesNoProcessOrFile(String command) {
        assertThat(runCommand(command + " --rate 500 --warmup 0 --duration 1"))
                .as("%s", output)
                .isZero();

        JsonNode measurement =
                Json.parseValue(output.toString(), JsonNode.class).get("measurement");
        assertThat(measurement.get("messages").longValue()).isEqualTo(500);
        assertThat(measurement.get("unanswered").longValue()).isZero();
        assertThat(ProcessHandle.current().children()).isEmpty();
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void orderServiceAnswersEveryRequestOfTheBenchTraceAcrossAFailover() {
        String command = "aeron-orders --rate 500 --warmup 1 --duration 3 --seed 7 --fault KILL";
        assertThat(runCommand(command + " --heartbeat-timeout-ms 2000"))
                .as("%s", output)
                .isZero();

        MutableLong expectedCount = new MutableLong();
        Workload.generate(TrafficOptions.createSteady(500, 3, 7), 60, 3_000)
                .trace()
                .forEachRow(row -> expectedCount.increment());
        OrdersCommand.Result result = Json.parseValue(output.toString(), OrdersCommand.Result.class);
        assertThat(result.leaderChanges()).isPositive();
        assertThat(result.measurement().requests()).isEqualTo(expectedCount.get());
        assertThat(result.measurement().events()).containsKeys("ACKED", "ACCEPTED", "FILLED");
        assertThat(ProcessHandle.current().children()).isEmpty();
        assertThat(directory).isEmptyDirectory();
    }

    @ParameterizedTest
    @CsvSource({
        "aeron-orders --egress-streams 0,--egress-streams 0",
        "floor --sync-cpu first,--sync-cpu first",
        "floor --strategy-processes 0,--strategy-processes 0",
        "floor --rate 0,--rate 0",
        "aeron --term-length-mib 3,power of two",
        "aeron --fault KILL --duration 1,--duration 1"
    })
    void invalidOptionIsAUsageError(String command, String expectedMessage) {
        assertThat(runCommand(command)).isEqualTo(2);
        assertThat(output.toString()).contains(expectedMessage);
        assertThat(directory).isEmptyDirectory();
    }

    private int runCommand(String command) {
        List<String> arguments = new ArrayList<>(List.of(command.split(" ", -1)));
        arguments.addAll(List.of("--threading", "shared", "--data-dir", directory.toString()));
        PrintWriter writer = new PrintWriter(output);
        return PeerBenchmark.createCommandLine()
                .setOut(writer)
                .setErr(writer)
                .execute(arguments.toArray(String[]::new));
    }
}
