package com.rakestone.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.rakestone.bench.fault.FaultFile;
import com.rakestone.checker.HistoryChecker;
import com.rakestone.checker.csv.HistoryDirectory;
import com.rakestone.config.Address;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.LimitsFile;
import com.rakestone.config.PositionsFile;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.config.VenueSwitches;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.transport.ClusterSecret;
import com.rakestone.transport.Credential;
import com.rakestone.transport.Principal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.provider.MethodSource;

/** A text file is either read, or refused with an {@link InvalidInputException}. */
class TextFileFuzzTest {
    private static final List<SessionConfiguration> SESSIONS =
            List.of(new SessionConfiguration(1, "ALPHA", 1, List.of()));
    private static final Map<String, String> VALID_FILES = new TreeMap<>(Map.of(
            "symbols.csv", "symbol,reference_price,tick_size,lot_size,price_band_percent\nAAA,100,0.01,1,10\n",
            "limits.csv",
                    String.join(",", LimitsFile.COLUMNS.required()) + "\nA,*,\"1,000.5\",9,9,9,9,999\nA,AAA,,5,5,,,\n",
            "positions.csv", "\uFEFFTitle\r\n\r\nAccount;Symbol;Position\r\nA;AAA;-5\r\n",
            "faults.csv", "time_us,action,target,duration_us\n1,KILL,primary:ALPHA,2\n9,KILL_ALL,all,2\n",
            "history.json",
                    "{\"version\": 1, \"start_time_ns\": 0, \"group_by_venue\": {\"ALPHA\": 1}, \"opening_positions\": [{\"account\": \"A\", \"symbol\": \"AAA\", \"position\": 1}]}",
            "trace.csv", """
            time_us,strategy,action,client_order_id,orig_client_order_id,venue,account,symbol,side,quantity,price,time_in_force
            0,1,NEW,1,,ALPHA,A,AAA,BUY,2,100,DAY
            0,1,REPLACE,2,1,ALPHA,A,AAA,BUY,3,100,DAY
            """,
            "events.csv", """
            receive_time_ns,strategy,group,sequence,journal_index,journal_time_ns,type,client_order_id,execution_id,quantity,price,reason
            5,1,1,1,1,1,ACKED,1,,,,
            6,1,1,2,2,2,FILLED,1,7,2,100,
            7,1,1,3,3,3,DENIED,2,,,,UNKNOWN_ORDER
            """,
            "venue.csv", """
            time_ns,venue,session,epoch,type,strategy,client_order_id,orig_client_order_id,account,symbol,side,quantity,price,execution_id
            1,ALPHA,1,1,LOGON,,,,,,,,,
            2,ALPHA,1,1,NEW,1,1,,A,AAA,BUY,2,100,
            3,ALPHA,1,1,FILLED,1,1,,A,AAA,BUY,2,100,7
            """));

    @TempDir
    static Path directory;

    /** An input is the files in name order, separated by zero bytes. */
    static Stream<byte[]> createDataFiles() {
        return Stream.of(String.join("\0", VALID_FILES.values()).getBytes(UTF_8));
    }

    static Stream<byte[]> createConfigurations() throws IOException {
        Path file = directory.resolve("cluster.toml");
        AtomicInteger lastPort = new AtomicInteger();
        new ClusterBuilder()
                .venueNames(List.of("ALPHA"))
                .strategies(ClusterBuilder.createStrategies(1))
                .venueSwitches(VenueSwitches.DEFAULTS.withOverrides(List.of("reject_probability=0.5")))
                .addOverrides(List.of("gateway.spin=off"))
                .build(1, directory, () -> Address.ofLoopback(lastPort.incrementAndGet()))
                .write(file);
        return Stream.of(Files.readAllBytes(file));
    }

    static Stream<byte[]> createKeys() {
        ClusterSecret secret = ClusterSecret.generate(1, new SplittableRandom(1));
        return Stream.of(
                        secret.format(),
                        secret.deriveCredential(new Principal(Role.STRATEGY, 1, 1))
                                .format())
                .map(text -> text.getBytes(UTF_8));
    }

    @MethodSource("createConfigurations")
    @FuzzTest
    void configurationIsReadOrRefused(byte[] data) throws IOException {
        Path file = Files.write(directory.resolve("cluster.toml"), data);
        ExpectedFailures.allowFailure(
                InvalidInputException.class,
                () -> ClusterConfiguration.read(file).deriveLayout());
    }

    @MethodSource("createDataFiles")
    @FuzzTest
    void dataFileIsReadOrRefused(byte[] data) throws IOException {
        Iterator<String> contents =
                List.of(new String(data, ISO_8859_1).split("\0", -1)).iterator();
        for (String name : VALID_FILES.keySet()) {
            Files.deleteIfExists(directory.resolve(name));
            Files.writeString(directory.resolve(name), contents.hasNext() ? contents.next() : "", ISO_8859_1);
        }
        ExpectedFailures.allowFailure(InvalidInputException.class, () -> {
            PositionsFile.read(directory.resolve("positions.csv"));
            FaultFile.read(directory.resolve("faults.csv"), SESSIONS);
            new HistoryChecker().checkHistory(HistoryDirectory.readHistory(directory));
        });
    }

    @MethodSource("createKeys")
    @FuzzTest
    void keyIsParsedOrRefused(byte[] data) {
        String text = new String(data, UTF_8);
        ExpectedFailures.allowFailure(IllegalArgumentException.class, () -> Credential.parse(text));
        ExpectedFailures.allowFailure(
                IllegalArgumentException.class,
                () -> assertThat(ClusterSecret.parse(text).format()).isEqualToIgnoringCase(text.strip()));
    }
}
