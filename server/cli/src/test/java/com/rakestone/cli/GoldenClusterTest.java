package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.rakestone.admin.AdminJson;
import com.rakestone.admin.status.ClusterStatus;
import com.rakestone.config.TextFiles;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.Versions;
import com.rakestone.supervisor.ClusterDirectory;
import com.rakestone.supervisor.LocalCluster;
import com.rakestone.supervisor.LoopbackPorts;
import com.rakestone.venue.ledger.LedgerReader;
import com.rakestone.venue.ledger.LedgerRow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Starts this build on the directories that a release left, each with that release's answers
 * to commands. Their keys were generated for these files and protect nothing.
 */
class GoldenClusterTest {
    @TempDir
    Path directory;

    @Test
    void killedClusterOfVersion4GivesRecordedAnswers() throws IOException {
        checkCluster("v4/shared-killed");
    }

    @ParameterizedTest
    @Tag("slow")
    @ValueSource(
            strings = {
                "v1/shared-stopped",
                "v1/shared-killed",
                "v2/shared-stopped",
                "v2/shared-killed",
                "v3/shared-stopped",
                "v3/shared-fix-killed",
                "v3/shared-killed",
                "v3/per-venue-stopped",
                "v4/shared-fix-stopped",
                "v4/shared-fix-killed",
                "v4/per-venue-killed",
                "v4/per-account-stopped",
                "v4/shared-fix-unconfirmed-restore"
            })
    void clusterOfReleaseGivesRecordedAnswers(String name) throws IOException {
        checkCluster(name);
    }

    @ParameterizedTest
    @Tag("slow")
    @ValueSource(
            strings = {
                "shared-fix-killed",
                "per-venue-ouch-killed",
                "per-account-stopped",
                "shared-fix-unconfirmed-restore"
            })
    void clusterOfVersion5GivesRecordedAnswers(String name) throws IOException {
        checkCluster("v5/" + name);
    }

    private void checkCluster(String name) throws IOException {
        extractFiles(name);
        relocateNodes();
        JsonNode answers = AdminJson.MAPPER.readTree(directory.resolve("answers.json"));
        assertAnswers(answers.get("offline"));

        LocalCluster cluster = LocalCluster.open(directory);
        try {
            cluster.getNodes().forEach(node -> {
                node.addJvmOptions(ClusterTestBase.NODE_JVM_OPTIONS);
                node.start();
            });
            cluster.awaitStatus(ClusterStatus::isEveryNodeUp, ClusterTestBase.TIMEOUT);
            // A replica's stages answer one after another, so the engine's part of that status can be older.
            ClusterStatus status = cluster.awaitStatus(ClusterStatus::isEveryNodeUp, ClusterTestBase.TIMEOUT);
            JsonNode primary =
                    AdminJson.MAPPER.valueToTree(status.findPrimary(1).orElseThrow());

            assertFields(primary.at("/engine/halts"), answers.at("/halts/0"), "halts");
            assertAnswers(answers.get("online"));
            assertThat(status.groups())
                    .allMatch(group -> group.findActiveVersion().orElseThrow() == Versions.V5);
            // The sessions of later releases have journaled the addresses from before relocateNodes.
            if (name.startsWith("v1/")) {
                assertThat(runCommand("preflight").output()).doesNotContain("sessions or capacities are not in force");
            }
            if (name.endsWith("unconfirmed-restore")) {
                confirmRestore(cluster);
            } else {
                runCommand("day close").expectDone();
                runCommand("reconcile").expectDone();
            }
        } finally {
            cluster.delete();
        }
    }

    /** A primary that served before the conversion would see no restore in the state, and journal a second one. */
    private void confirmRestore(LocalCluster cluster) throws IOException {
        runCommand("status --timeout 10").expectOutput("new orders are blocked until the restore is confirmed");
        String confirmation = ClusterTestBase.formatRestoreConfirmation(cluster) + " --commands-repeated";
        runCommand(confirmation).expectExitCode(ExitCodes.REFUSED);
        runCommand("session confirm-cancels --venue ALPHA").expectDone();
        Path statement = writeStatement();
        await().atMost(ClusterTestBase.TIMEOUT)
                .untilAsserted(() -> runCommand("executions import --as-of " + Instant.now() + " ALPHA=" + statement)
                        .expectDone());
        runCommand("executions import ALPHA=" + statement).expectDone().expectOutput("booked_count: 0");
        await().atMost(ClusterTestBase.TIMEOUT)
                .untilAsserted(() -> runCommand(confirmation).expectDone());
        // The release has replayed every fill, so the statement must have booked none again.
        assertAnswers(
                AdminJson.MAPPER.readTree(directory.resolve("answers.json")).get("online"));
        assertThat(runCommand("journal dump --group 1 --replica 0 --from 1").output())
                .containsOnlyOnce("RestoreEntry");
    }

    private Path writeStatement() throws IOException {
        List<String> lines = new ArrayList<>(List.of("execution_id,type,cl_ord_id,symbol,side,quantity,price"));
        try (LedgerReader ledger = LedgerReader.open(directory.resolve("data/venue-1/ledger.bin"))) {
            for (LedgerRow row = ledger.readRow(); row != null; row = ledger.readRow()) {
                if (row.getType().isExecution() && row.getSessionId() != 0) {
                    lines.add("%d,%s,%s,%s,%s,%d,%s"
                            .formatted(
                                    row.getExecutionId(),
                                    row.getType(),
                                    FixOrderId.format(row.getTradingDay(), row.getStrategyId(), row.getClientOrderId()),
                                    ledger.getNames().symbols().getNameOrEmpty(row.getSymbolId()),
                                    row.getSide(),
                                    row.getQuantity(),
                                    Scale.DEFAULT.toPriceDecimal(row.getPrice()).toPlainString()));
                }
            }
        }
        assertThat(lines).hasSizeGreaterThan(1);
        return Files.write(directory.resolve("statement.csv"), lines);
    }

    private void assertAnswers(JsonNode answersByCommand) {
        answersByCommand.forEachEntry((command, expected) -> {
            assertAnswer(command, expected);
            if (command.startsWith("order explain")) {
                assertAnswer(command + " --index-dir {directory}/index", expected);
            }
        });
    }

    private void assertAnswer(String command, JsonNode expected) {
        CommandRun run = runCommand(command + " --json");
        assertThat(run.output()).as("output of %s", run).isNotEmpty();
        String objects = run.output().replace("}\n{", "},{");
        assertFields(AdminJson.MAPPER.readTree("[" + objects + "]"), expected, command + " ");
    }

    private CommandRun runCommand(String command) {
        return CommandRun.execute(
                command.replace("{directory}", directory.toString()),
                "--config=" + ClusterDirectory.getConfigurationFile(directory));
    }

    /** An object of {@code actual} may have additional keys. */
    private static void assertFields(JsonNode actual, JsonNode expected, String path) {
        if (expected.isObject()) {
            expected.forEachEntry((key, value) -> assertFields(actual.path(key), value, path + "/" + key));
        } else if (expected.isArray() && actual.isArray() && actual.size() == expected.size()) {
            IntStream.range(0, expected.size())
                    .forEach(index -> assertFields(actual.get(index), expected.get(index), path + "/" + index));
        } else {
            assertThat(actual.toString()).as(path).isEqualTo(expected.toString());
        }
    }

    private void extractFiles(String name) throws IOException {
        try (ZipInputStream input = new ZipInputStream(getClass().getResourceAsStream("/golden/" + name + ".zip"))) {
            for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
                Path path = directory.resolve(entry.getName());
                if (entry.isDirectory()) {
                    Files.createDirectories(path);
                } else {
                    Files.copy(input, path);
                    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rw-------"));
                }
            }
        }
    }

    /** Concurrent builds on one host must share neither the ports nor the sync markers of this cluster ID. */
    private void relocateNodes() {
        Path file = ClusterDirectory.getConfigurationFile(directory);
        String text = Pattern.compile("127\\.0\\.0\\.1:\\d+")
                .matcher(TextFiles.read(file))
                .replaceAll(address -> LoopbackPorts.allocateAddress().toString());
        TextFiles.write(file, text.replace("[gateway]", "[gateway]\nwitness_directory = '" + directory + "'"));
    }
}
