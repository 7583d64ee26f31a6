package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.KeyDirectory;
import com.rakestone.config.Layout;
import com.rakestone.config.StrategyConfiguration;
import com.rakestone.config.TextFiles;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.transport.ClusterSecret;
import com.rakestone.transport.Principal;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Admin commands, monitoring and audit in the per-venue layout, in which group 1 serves ALPHA and is the home group. */
class PerVenueCommandsTest extends ClusterTestBase {
    private static final String SUBMIT = "order submit --strategy 1 --symbol SYM2 --side BUY --price 95 --wait 30";

    @Override
    ClusterBuilder configureCluster(ClusterBuilder builder) {
        // Transfers between JVMs that have just started can be slow on two cores.
        List<StrategyConfiguration> strategies = builder.getStrategies().stream()
                .map(strategy -> new StrategyConfiguration(
                        strategy.id(), strategy.accounts(), strategy.keyGeneration(), Optional.of(10_000)))
                .toList();
        return builder.layout(Layout.PER_VENUE)
                .strategies(strategies)
                .addOverrides(List.of("capacities.max_allocation_wait_ms=8000"));
    }

    /** Each group then uses 47.5% of the gross notional limit. */
    @BeforeAll
    void tradeAtBothVenues() {
        run("limits set --account ACCOUNT1 --max-long-position 400 --max-gross-notional 70000")
                .expectDone()
                .expectOutput("limit_state: CONFIRMED");
        run("positions load", writeFile("positions.csv", "account,symbol,position\nACCOUNT1,SYM2,50\n"))
                .expectDone();

        run(SUBMIT + " --venue BRAVO --id 1 --quantity 350").expectDone().expectOutput("ACKED", "group=2");
        run(SUBMIT + " --venue ALPHA --id 1 --quantity 1")
                .expectRefusal("POSITION_LIMIT limit=400 used=400 requested=1");

        run(SUBMIT.replace("SYM2", "SYM3") + " --venue ALPHA --id 2 --quantity 350")
                .expectDone();
    }

    @Test
    void exposureIsFirmWide() {
        CommandRun exposure = run("exposure --account ACCOUNT1 --json").expectDone();
        assertThat(exposure.getJson("/positions").findValuesAsString("symbol")).containsExactly("SYM3", "SYM2");
        assertThat(exposure.getJson("/positions/1/position").asLong()).isEqualTo(50);
        assertThat(exposure.getJson("/positions/1/long_headroom").asLong()).isZero();
        assertThat(exposure.getJson("/allocations/0/home_group").asInt()).isEqualTo(1);
    }

    @Test
    void openNotionalIsFirmWide() {
        String order = "order submit --strategy 5 --symbol SYM1 --wait 30 --venue ";
        run("limits set --account ACCOUNT5 --max-open-notional 150000").expectDone();
        run(order + "BRAVO --side BUY --quantity 1000 --price 91").expectDone();

        run(order + "ALPHA --side BUY --quantity 500 --price 91")
                .expectRefusal("open notional 110000 plus 55000 exceeds max_open_notional 150000");
        run(order + "BRAVO --side BUY --quantity 100 --price 91").expectDone();
        assertThat(run("exposure --account ACCOUNT5").output()).containsPattern("ACCOUNT5 +121000 +150000");
    }

    @Test
    void rateOfTheFirmIsDividedByTheWeights() {
        assertThat(run("limits set --firm --max-orders-per-second 1000 --weights 1=3")
                        .expectDone()
                        .output())
                .containsPattern(
                        "(?s)1 +FIRM +max_orders_per_second +1000 +750 .*2 +FIRM +max_orders_per_second +1000 +250");
        run("limits set --firm --max-orders-per-second 1 --weights 9=1")
                .expectErrorLine(ExitCodes.BAD_INPUT, "--weights has 9=1");
        run("limits set --firm --max-orders-per-second none").expectDone();
    }

    @Test
    void ratesOfAStrategyAreDividedByTheWeights() {
        String command =
                "limits set --strategy 4 --max-orders-per-second %1$s --max-denials-per-second %1$s --max-identical-orders %1$s";
        assertThat(run(command.formatted("1000") + " --weights 1=3")
                        .expectDone()
                        .output())
                .containsPattern("(?s)max_orders_per_second +1000 +750 .*max_orders_per_second +1000 +250")
                .containsPattern("(?s)max_denials_per_second +1000 +750 .*max_denials_per_second +1000 +250")
                .containsPattern("max_identical_orders +1000 +1000");
        run(command.formatted("none")).expectDone();
    }

    @Test
    void shareOfZeroNeedsWeightsOrALimitOfZero() {
        run("limits set --strategy 4 --max-orders-per-second 1")
                .expectErrorLine(ExitCodes.BAD_INPUT, "--max-orders-per-second 1 is divided among 2 groups");
        run("limits set --strategy 4 --max-denials-per-second 1")
                .expectErrorLine(ExitCodes.BAD_INPUT, "expected at least 2");
        assertThat(run("limits show").expectDone().output()).doesNotContain("STRATEGY 4");

        run("limits set --strategy 4 --max-orders-per-second 1 --weights 2=1").expectDone();
        run("limits set --strategy 4 --max-orders-per-second 0").expectDone();
        run("limits set --strategy 4 --max-orders-per-second none").expectDone();
    }

    @Test
    void allocatedIdIsAboveTheIdsOfEveryGroup() {
        String cancel = "order cancel --strategy 2 --orig-id 1 --json --venue ";
        run(cancel + "ALPHA --id 70").expectRefusal("UNKNOWN_ORDER");

        assertThat(run(cancel + "BRAVO").getJson("/client_order_id").asLong()).isEqualTo(71);
    }

    @Test
    void revocationCoversAGenerationThatOnlyOneGroupHasSeen() {
        Path keyFile = writeKey(new Principal(Role.STRATEGY, 3, 5));
        String cancel = "order cancel --strategy 3 --id 2 --orig-id 1 --key " + keyFile + " --venue ";
        run(cancel + "ALPHA").expectRefusal("UNKNOWN_ORDER");

        run("keys revoke --strategy 3").expectDone().expectOutput("key_generation: 6");

        run(cancel + "BRAVO").expectErrorLine(ExitCodes.REFUSED, "KEY_REVOKED");
    }

    @Test
    void adminKeyIsValidOnlyWhileTheAppliedConfigurationListsIt() {
        String originalText = TextFiles.read(cluster.getConfigurationFile());
        String setLimit = "limits set --account ACCOUNT2 --max-long-position 7 --author ana --key "
                + writeKey(new Principal(Role.ADMIN_RISK, 9, 1));
        run(setLimit).expectRefusal("a new key needs 'config apply'");

        writeFile("cluster.toml", originalText + "\n[[admin_keys]]\nid = 9\nname = 'desk'\nrole = 'risk'\n");
        run("config apply").expectDone();
        run(setLimit).expectDone().expectOutput("ana", "desk:ADMIN_RISK:9:1");

        writeFile("cluster.toml", originalText);
        run("config apply").expectDone().expectOutput("revoked_key_count: 1");
        run(setLimit).expectRefusal("is revoked");
    }

    @Test
    void groupsExportAnAccountsUseUnderOnePseudonym() {
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(findUsedSeries(1)).hasSize(1).isEqualTo(findUsedSeries(2)));
        assertThat(sendGet(getUrl(1) + "/metrics").body())
                .contains("rakestone_shared_limits{")
                .doesNotContain("ACCOUNT1");
    }

    @Test
    void pageShowsFirmWideLimitUse() {
        try (Browser browser = new Browser()) {
            browser.openPage(getUrl(1));
            browser.awaitText(".group-2 .limits", "Enter the view key");
            browser.submitText("#key-input", readKey("view"));
            browser.awaitText(".group-1 .limits", "100.0% SYM2");
            browser.awaitText(".group-2 .limits", "ACCOUNT1\\s.*95.0%.*summed over 2 of 2 groups");
        }
    }

    @Test
    void auditCoversEveryGroup() {
        run("reconcile").expectDone().expectOutput("break_count: 0", "ALPHA", "BRAVO");
        run("order explain --strategy 1 --id 1")
                .expectDone()
                .expectOutput("POSITION_LIMIT", "limit 400, used 400, requested 1", "ACCEPTED");

        Path export = directory.resolve("audit.csv");
        run("audit export", "--output=" + export).expectDone();
        CommandRun.assertContainsInOrder(
                TextFiles.read(export),
                "LOAD_POSITIONS",
                "risk:ADMIN_RISK:2:1",
                "POSITION_LIMIT",
                "LOAD_POSITIONS",
                "ACCEPTED");
    }

    private List<String> findUsedSeries(int groupId) {
        return sendGet(getUrl(groupId) + "/metrics")
                .body()
                .lines()
                .filter(line -> line.startsWith("rakestone_shared_limit_use_ratio") && line.endsWith(" 0.475"))
                .map(line -> line.replace("group=\"" + groupId + "\"", ""))
                .toList();
    }

    private Path writeKey(Principal principal) {
        ClusterSecret secret = new KeyDirectory(cluster.getConfiguration()).loadClusterSecret();
        return writeFile("derived.key", secret.deriveCredential(principal).format());
    }

    private String getUrl(int groupId) {
        return cluster.getConfiguration().getPageUrl(groupId, 0);
    }
}
