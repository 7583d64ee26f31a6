package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.rakestone.client.GatewayClient;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.StrategyClients;
import com.rakestone.config.StrategyConfiguration;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The exit codes and the output of the commands that connect as a strategy. */
@Tag("slow")
class StrategyCommandsTest extends ClusterTestBase {
    @Override
    ClusterBuilder configureCluster(ClusterBuilder builder) {
        List<StrategyConfiguration> strategies = List.of(
                new StrategyConfiguration(1, List.of("ACCOUNT1")),
                new StrategyConfiguration(2, List.of("ACCOUNT2")),
                new StrategyConfiguration(3, List.of("ACCOUNT2", "ACCOUNT3")));
        return builder.strategies(strategies).addOverrides(List.of("gateway.spin=off"));
    }

    @Test
    void orderShowHasARejectedReplaceAndFindsTheOrderByItsId() {
        run("order submit --strategy 2 --id 1 --venue ALPHA --symbol SYM1 --side BUY --quantity 10 --price 95 --post-only --wait 30")
                .expectDone();
        run("order replace --strategy 2 --id 2 --orig-id 1 --quantity 10 --price 105 --wait 30")
                .expectRefusal("REPLACE_REJECTED");

        for (int id = 1; id <= 2; id++) {
            run("order show --strategy 2 --id " + id).expectDone().expectOutput("ACCEPTED", "REPLACE_REJECTED", "OPEN");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"--symbol SYM1", "--account ACCOUNT3 --symbol A_SYMBOL_OF_MORE_THAN_24_CHARACTERS"})
    void usageErrorSupersedesNoInstance(String arguments) {
        try (GatewayClient client = connectStrategy(3)) {
            run("order submit --strategy 3 --venue ALPHA --side BUY --quantity 1 --price 95 --supersede " + arguments)
                    .expectExitCode(ExitCodes.BAD_INPUT);

            assertThatCode(() -> awaitRoundTrip(client)).doesNotThrowAnyException();
        }
    }

    @Test
    void orderCommandLeavesTheRunningInstanceConnected() {
        try (GatewayClient client = connectStrategy(3)) {
            run("order cancel-all --strategy 3 --wait 0.01")
                    .expectErrorLine(ExitCodes.REFUSED, "has a running instance");

            assertThatCode(() -> awaitRoundTrip(client)).doesNotThrowAnyException();
            run("order cancel-all --strategy 3 --wait 0.01 --supersede").expectDone();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"drop-copy --account ACCOUNT1", "drop-copy --account ACCOUNT1 --follow", "events --strategy 1"})
    void failedWriteFailsTheCommand(String commandText) {
        run("order cancel-all --strategy 1 --wait 0.01").expectDone();
        PrintWriter closedOutput = new PrintWriter(new StringWriter());
        closedOutput.close();
        StringWriter errors = new StringWriter();

        int exitCode = Rakestone.execute(
                (commandText + " --config " + cluster.getConfigurationFile()).split(" ", -1),
                closedOutput,
                new PrintWriter(errors));

        assertThat(exitCode).isEqualTo(ExitCodes.REFUSED);
        assertThat(errors.toString()).contains("the output is incomplete");
    }

    private GatewayClient connectStrategy(int strategyId) {
        GatewayClient client = GatewayClient.connect(
                StrategyClients.buildOptions(cluster.getConfiguration(), strategyId)
                        .build(),
                (groupId, event) -> {});
        assertThat(client.awaitReady(TIMEOUT)).isTrue();
        return client;
    }

    private static void awaitRoundTrip(GatewayClient client) {
        client.cancelAll(client.allocateClientOrderId());
        assertThat(client.pollUntil(() -> client.getPendingRequestCount() == 0, TIMEOUT))
                .isTrue();
    }
}
