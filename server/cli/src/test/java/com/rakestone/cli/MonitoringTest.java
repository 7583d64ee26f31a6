package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.rakestone.admin.AdminJson;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.Layout;
import com.rakestone.config.TextFiles;
import com.rakestone.supervisor.LocalNode;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The HTTP endpoints and the live page of two groups. Odd strategies are in group 1. */
class MonitoringTest extends ClusterTestBase {
    private static final String MARKUP = "<img src=x onerror=document.body.remove()>";

    /** A scrape of a trading primary. After a takeover, a scrape can return a sample cached from before it. */
    private String metrics;

    /** A later scrape of it, with the view key. */
    private String accountMetrics;

    @Override
    ClusterBuilder configureCluster(ClusterBuilder builder) {
        return builder.layout(Layout.PER_ACCOUNT).groupCount(2).venueNames(List.of("ALPHA"));
    }

    /** Puts an account's name into a halt, an alarm and each kind of free text. */
    @BeforeAll
    void createAccountData() {
        submitRestingOrder(1, 1).expectDone();
        run("limits set --account ACCOUNT1 --max-gross-notional 475 --max-long-position 10")
                .expectDone();
        run("limits set --firm --max-open-notional 8800").expectDone();
        run("halt --account ACCOUNT3 --author ACCOUNT3-desk --reason", MARKUP).expectDone();
        transferPrimary("--group 1 --reason ACCOUNT3");
        submitRestingOrder(3, 1).expectRefusal("HALTED");
        metrics = await().atMost(TIMEOUT)
                .until(
                        () -> sendGet(getPrimaryUrl() + "/metrics").body(),
                        body -> body.contains("HALTED")
                                && body.contains("last_takeover")
                                && body.contains("scope_limit_use_max_ratio{")
                                && !findMatches("rakestone_session_trading\\S+ 1", body)
                                        .isEmpty());
        accountMetrics = await().atMost(TIMEOUT)
                .until(
                        () -> sendGet(getPrimaryUrl() + "/metrics", "Authorization", "Bearer " + readKey("view"))
                                .body(),
                        body -> Stream.of(
                                        "account_notional{",
                                        "strategy_open_orders{",
                                        "type=\"DENIED\"} 1.0",
                                        "capacity_margin_ratio{")
                                .allMatch(body::contains));
    }

    @BeforeEach
    void restartKilledGateways() {
        cluster.getGateways().stream().filter(gateway -> !gateway.isRunning()).forEach(LocalNode::start);
        await().atMost(TIMEOUT).untilAsserted(() -> {
            CommandRun status = run("status --json");
            assertThat(status.getJson("/groups/0/problems"))
                    .allMatch(problem -> problem.toString().contains("ACCOUNT"));
            assertThat(status.getJson("/groups/1/problems")).isEmpty();
        });
    }

    @Test
    void metricsShowOrdersControlsAndTakeover() {
        // .ci/check-deploy passes this file to promtool.
        TextFiles.write(Path.of("target/metrics.txt"), accountMetrics);

        assertThat(metrics.replaceAll(",replica=\"\\d\"", "").replace('"', '\''))
                .contains(
                        "rakestone_role{group='1',role='PRIMARY'} 1.0",
                        "rakestone_acked_requests_total{group='1'} 1.0",
                        "rakestone_denied_requests_total{group='1',reason='HALTED'} 1.0",
                        "rakestone_halts{group='1',scope='ACCOUNT'} 1.0",
                        "rakestone_alarms{group='1',kind='OVER_LIMIT'} 1.0",
                        "rakestone_limit_use_max_ratio{group='1',limit='gross_notional'} 2.0",
                        "rakestone_limit_use_max_ratio{group='1',limit='long_position'} 1.0",
                        "rakestone_scope_limit_use_max_ratio{group='1',limit='max_open_notional',scope='FIRM'} 0.25",
                        "rakestone_lag_seconds{group='1'}",
                        "rakestone_session_trading{group='1',session='1',venue='ALPHA'} 1.0",
                        "rakestone_session_state{group='1',session='1',state='UP',venue='ALPHA'} 1.0",
                        "rakestone_last_takeover_step_seconds{group='1',step='election'}")
                .containsPattern("rakestone_commit_latency_seconds_count\\{group='1'} [1-9]");
    }

    @Test
    void alertRulesUseExportedMetricsAndHaveRunbooks() {
        String rules = TextFiles.read(Path.of("../../deploy/prometheus/alerts.yml"));

        assertThat(findMatches("rakestone_\\w+", metrics))
                // PerVenueCommandsTest and CertificateRotationTest check the metrics that only their clusters export.
                .containsAll(findMatches("rakestone_(?!shared_limit|certificate_expiry)\\w+", rules));
        assertThat(findMatches("(?<=# )Rakestone\\w+", TextFiles.read(Path.of("../../docs/operating/runbooks.md"))))
                .containsExactlyInAnyOrderElementsOf(findMatches("(?<=alert: )\\w+", rules));
    }

    @Test
    void dashboardUsesExportedMetrics() {
        Path dashboard = Path.of("../../deploy/grafana/dashboard.json");
        List<String> names = findMatches(
                "rakestone_\\w+", AdminJson.MAPPER.readTree(dashboard).toString());

        assertThat(names).hasSizeGreaterThan(20);
        assertThat(findMatches("(?m)^rakestone_\\w+", metrics + accountMetrics)).containsAll(names);
    }

    @Test
    void metricsNameStrategiesAndWithTheViewKeyAccounts() {
        assertThat(metrics).doesNotContain("rakestone_account_");
        assertThat(accountMetrics.replaceAll(",replica=\"\\d\"", "").replace('"', '\''))
                .contains(
                        "rakestone_account_limit_use_ratio{account='ACCOUNT1',group='1',limit='gross_notional'} 2.0",
                        "rakestone_account_notional{account='ACCOUNT1',group='1',kind='working'} 950.0",
                        "rakestone_strategy_open_orders{group='1',strategy='1'} 1.0",
                        "rakestone_strategy_events_total{group='1',strategy='3',type='DENIED'} 1.0");
        assertThat(sendGet(getUrl(0) + "/metrics", "Authorization", "Bearer text")
                        .statusCode())
                .isEqualTo(401);
    }

    @Test
    void pageSumsManySessionsByVenueAndListsThoseThatAreDownFirst() {
        try (Browser browser = new Browser()) {
            browser.openPage(getUrl(0));
            browser.awaitText(".group-1 .sessions", "ALPHA");
            browser.evaluateScript("""
                    (() => {
                      const parseBody = Response.prototype.json;
                      Response.prototype.json = async function () {
                        const view = await parseBody.call(this);
                        const { trading } = view.groups[0];
                        if (trading) {
                          trading.sessions = Array.from({ length: 512 }, (_, index) => ({
                            ...trading.sessions[0],
                            session_id: index + 1,
                            venue: index % 16 ? `VENUE${index % 16}` : "<img src=x>",
                            state: index === 400 ? "DOWN" : "UP",
                          }));
                        }
                        return view;
                      };
                      return true;
                    })()""");

            browser.awaitText(".group-1 .sessions", "<img src=x>\\s+1 DOWN 31 UP");
            awaitSessionRows(browser, 1 + 16);
            browser.evaluateScript("document.querySelector('.group-1 .sessions summary').click()");
            awaitSessionRows(browser, 1 + 16 + 1 + 512);
            browser.awaitText(".group-1 .sessions details tr:nth-child(2)", "^401\\s.*DOWN");
            assertThat(browser.evaluateScript("document.images.length")).isEqualTo("0");
        }
    }

    @Test
    void onlyCurrentViewKeyRevealsAccounts() {
        String url = getPrimaryUrl() + "/api/replica";
        String viewKey = readKey("view");
        assertThat(sendGet(url, "Authorization", "Bearer " + viewKey).body()).contains("ACCOUNT1", "ACCOUNT3-desk");

        for (String path :
                List.of("/", "/metrics", "/livez", "/readyz", "/api/cluster", "/api/replica", "/api/status")) {
            HttpResponse<String> response = sendGet(getPrimaryUrl() + path);
            assertThat(response.statusCode()).as(path).isEqualTo(200);
            assertThat(response.body()).as(path).doesNotContainPattern("ACCOUNT\\d|onerror|working_notional");
        }
        for (String key : List.of("text", viewKey.replaceFirst("\\w{64}$", "0".repeat(64)), readKey("operate"))) {
            assertThat(sendGet(url, "Authorization", "Bearer " + key).statusCode())
                    .isEqualTo(401);
        }
        run("keys revoke --admin view").expectDone();
        assertThat(sendGet(url, "Authorization", "Bearer " + viewKey).statusCode())
                .isEqualTo(401);
    }

    @Test
    void pagesOfOtherOriginsCannotReadResponses() {
        assertThat(sendGet(getUrl(0) + "/api/replica", "Origin", "http://127.0.0.1:1")
                        .headers()
                        .firstValue("Access-Control-Allow-Origin"))
                .isEmpty();
        assertThat(sendGet(getUrl(0) + "/api/replica", "Origin", getUrl(1))
                        .headers()
                        .firstValue("Access-Control-Allow-Origin"))
                .contains(getUrl(1));
    }

    @Test
    void everyReplicaServesItsMetricsAndTheStateThatStatusPrints() {
        for (String url : List.of(getUrl(0), getUrl(1), getUrl(2))) {
            await().atMost(TIMEOUT).untilAsserted(() -> {
                HttpResponse<String> page = sendGet(url + "/api/status", "Authorization", "Bearer " + readKey("view"));
                JsonNode expected = run("status --json").getJson("/groups/0");
                assertThat(page.body())
                        .contains("\"state\":" + expected.get("state") + ",\"problems\":" + expected.get("problems"));
                assertThat(sendGet(url + "/metrics").body()).contains("rakestone_open_orders");
            });
        }
    }

    @Test
    void pageOutlivesThePrimaryThatServedIt() {
        try (Browser browser = new Browser()) {
            int primaryId = awaitPrimaryId();
            browser.openPage(getUrl(primaryId));
            browser.awaitText(".group-2 h2", "\\bTRADING");
            browser.awaitText(".group-1 .halts", "HALT\\s+ACCOUNT");
            assertThat(browser.evaluateScript("document.body.innerHTML")).doesNotContainPattern("ACCOUNT\\d");
            unlockPage(browser);
            checkPageIsUpdatedInPlace(browser);
            checkSelectionFollowsItsRow(browser);
            checkPageFitsNarrowScreen(browser);
            checkPageWithBlockedGateways(browser);

            cluster.getGateway(1, primaryId).getChild().kill();
            browser.awaitText(".group-1 .replicas", "UNREACHABLE.*PRIMARY|PRIMARY.*UNREACHABLE");
            submitRestingOrder(5, 1).expectDone();
            browser.awaitText(".group-1 .open-orders strong", "^2$");
            browser.awaitText(".group-1 .takeovers tr:nth-child(2) td:nth-child(3)", "^" + awaitPrimaryId() + "$");
            browser.awaitText(".group-1 .sessions", "ALPHA\\s+UP\\s+2 of 3");
            await().atMost(TIMEOUT)
                    .until(() -> browser.evaluateScript(
                                    "import('/chart.js').then(chart => chart.getPlottedData('group-1-rates')[1])")
                            .matches(".*\\d,\\d.*"));
            assertThat(browser.evaluateScript("performance.getEntriesByType('resource').map(entry => entry.name)")
                            .split(",", -1))
                    .allMatch(url -> url.startsWith("http://127.0.0.1:"));

            run("keys revoke --admin view").expectDone();
            browser.awaitText("#key-message", "revoked");
            assertThat(browser.evaluateScript("document.body.innerHTML")).doesNotContainPattern("ACCOUNT\\d");
        }
    }

    @Test
    void replicaWithoutQuorumIsLiveButNotReadyAndShowsNoState() {
        int primaryId = awaitPrimaryId();
        cluster.getGateway(1, (primaryId + 1) % 3).getChild().kill();
        cluster.getGateway(1, (primaryId + 2) % 3).getChild().kill();

        await().atMost(TIMEOUT)
                .until(() -> sendGet(getUrl(primaryId) + "/readyz").statusCode() == 503);
        assertThat(sendGet(getUrl(primaryId) + "/livez").statusCode()).isEqualTo(200);
        await().atMost(TIMEOUT)
                .untilAsserted(
                        () -> assertThat(sendGet(getUrl(primaryId) + "/metrics").body())
                                .contains("rakestone_caught_up")
                                .doesNotContainPattern(
                                        "rakestone_(open_orders|halts|alarms|day_state|limit_use|lag|peer_lag|acked)"));
        assertThat(run("status --json").getJson("/groups/0/replicas/" + (primaryId + 1) % 3 + "/journal"))
                .allMatch(JsonNode::isNull);
        try (Browser browser = new Browser()) {
            browser.openPage(getUrl(primaryId));
            browser.awaitText("#summary", "Group 1\\s+NOT_TRADING\\s+no primary: two of three replicas are needed");
            browser.awaitText(".group-1 .halts", "Unknown");
            browser.awaitText(".group-1 .open-orders strong", "^–$");
            browser.awaitText(".group-1 .acked-rate strong", "^–$");
            checkReplayIsNotPlotted(browser);

            IntStream.range(0, 3)
                    .forEach(replicaId ->
                            cluster.getGateway(2, replicaId).getChild().kill());
            browser.awaitText("#cluster-state", "^NOT_TRADING$");
        }
    }

    /** The counter rises by a million while the state is unknown, and by another million with a new series. */
    private static void checkReplayIsNotPlotted(Browser browser) {
        assertThat(browser.evaluateScript("""
                import("/history.js").then(({ GroupHistory }) => {
                  const history = new GroupHistory();
                  const commit_latency = { upper_bounds_us: [], counts: [] };
                  [["a", 0], [], ["a", 1e6], ["b", 2e6], ["b", 2e6 + 7]].forEach(([series_id, acked_count], second) => {
                    const totals = { series_id, acked_count, time_ms: 1000 * second, commit_latency };
                    history.addView({ replicas: [], trading: series_id ? { totals } : null }, 1000 * second);
                  });
                  return history.points.map((point) => point.ackedRate);
                })""")).isEqualTo(",,,,7");
    }

    private static void checkPageIsUpdatedInPlace(Browser browser) {
        String timeExpression = "document.querySelector('.last-data').innerText";
        browser.evaluateScript("document.querySelector('.replicas a').focus()");
        browser.evaluateScript("getSelection().selectAllChildren(document.querySelector('.group-1 .halts .text'))");
        String previousTime = browser.evaluateScript(timeExpression);

        await().atMost(TIMEOUT)
                .until(() -> !browser.evaluateScript(timeExpression).equals(previousTime));

        assertThat(browser.evaluateScript("document.activeElement.tagName")).isEqualTo("A");
        assertThat(browser.evaluateScript("getSelection()")).isEqualTo(MARKUP);
    }

    /** The selected account moves from the last row to the first, and a halt of the only venue stops its group. */
    private void checkSelectionFollowsItsRow(Browser browser) {
        String lastCell = "document.querySelector('.group-2 .limits tr:last-child span')";
        String account = browser.evaluateScript(lastCell + ".innerText").strip();
        browser.evaluateScript("getSelection().selectAllChildren(" + lastCell + ")");

        submitRestingOrder(Integer.parseInt(account.substring("ACCOUNT".length())), 1)
                .expectDone();
        run("halt --venue ALPHA --reason test").expectDone();

        browser.awaitText(".group-2 .limits td", "^" + account + "\\b");
        assertThat(browser.evaluateScript("getSelection()").strip()).isEqualTo(account);
        browser.awaitText(".group-2 .sessions", "ALPHA\\s+HALTED");
        browser.awaitText(".group-2 .problems", "^OUTAGE.*rakestone resume --venue ALPHA");
        assertThat(sendGet(getPrimaryUrl() + "/api/status").body()).contains("\"state\":\"HALTED\"");
        run("resume --venue ALPHA --reason test").expectDone();
    }

    private static void awaitSessionRows(Browser browser, int rowCount) {
        await().atMost(TIMEOUT)
                .until(() -> browser.evaluateScript("document.querySelectorAll('.group-1 .sessions tr').length")
                        .equals(Integer.toString(rowCount)));
    }

    private static void checkPageFitsNarrowScreen(Browser browser) {
        browser.setViewportWidth(390);

        assertThat(
                        browser.evaluateScript(
                                "[...document.querySelectorAll('html, .panel')]"
                                        + ".filter(node => node.scrollWidth > node.clientWidth).map(node => node.tagName + node.className)"))
                .isEmpty();
    }

    private void checkPageWithBlockedGateways(Browser browser) {
        browser.blockOrigins("http://*");
        browser.awaitText("#summary", "NO DATA\\s+Last data \\d");
        assertThat(browser.evaluateScript("document.getElementById('groups').innerText"))
                .isEmpty();

        browser.blockOrigins(getPrimaryUrl());
        browser.awaitText("#summary", "Group 1\\s+DEGRADED\\s+alarm OVER_LIMIT: account ACCOUNT1");
        browser.awaitText(".group-1 .replicas", "PRIMARY");
        browser.blockOrigins();
    }

    private void unlockPage(Browser browser) {
        browser.submitText("#key-input", readKey("operate"));
        browser.awaitText("#key-message", "Expected the contents of a view key file");
        browser.enterTextAndDoubleClick("#key-input", readKey("view"), "#key-button");
        browser.awaitText(".group-1 .limits", "ACCOUNT1 OVER\\s+950\\s+0\\s+475\\s+0.0%\\s+200.0%\\s+100.0% SYM2");
        browser.awaitText(".group-2 .limits", "ACCOUNT2");
        browser.awaitText(".group-1 .halts", "ACCOUNT3-desk\\s+" + Pattern.quote(MARKUP));
        assertThat(browser.evaluateScript("document.images.length")).isEqualTo("0");
    }

    private String getPrimaryUrl() {
        return getUrl(awaitPrimaryId());
    }

    private String getUrl(int replicaId) {
        return cluster.getConfiguration().getPageUrl(1, replicaId);
    }

    private static List<String> findMatches(String regex, String text) {
        return Pattern.compile(regex)
                .matcher(text)
                .results()
                .map(MatchResult::group)
                .toList();
    }
}
