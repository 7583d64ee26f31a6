package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.admin.status.SessionState;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.TextFiles;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The gateways restart with trading hours that exclude today, while an order works at the FIX venue ALPHA. */
@Tag("slow")
class ClosedVenueClusterTest extends ClusterTestBase {
    @Override
    ClusterBuilder configureCluster(ClusterBuilder builder) {
        return builder.fixVenues("ALPHA"::equals, List.of("sequence_reset=never", "time_zone='UTC'"));
    }

    @Test
    void closedVenueIsNoFaultAndDoesNotBlockTheDayRoll() {
        submitRestingOrder(2, 1).expectDone();
        String otherDay =
                LocalDate.now(ZoneOffset.UTC).plusDays(3).getDayOfWeek().name().substring(0, 3);

        restartWithHours("[\"" + otherDay + " 08:00-17:00\"]");

        cluster.awaitStatus(status -> status.groups().get(0).getSessionState(1) == SessionState.CLOSED, TIMEOUT);
        cluster.awaitTrading(TIMEOUT);
        run("session set-numbers --session 1 --inbound 0").expectErrorLine(ExitCodes.BAD_INPUT, "the first is 1");
        run("day close").expectDone().expectOutput("ALPHA");
        openNextDay();
        assertThat(run("status").output()).doesNotContain("SESSION_DOWN");
    }

    private void restartWithHours(String periods) {
        cluster.getGateways().forEach(gateway -> gateway.getChild().terminate());
        cluster.getGateways()
                .forEach(gateway ->
                        assertThat(gateway.getChild().getProcess().onExit()).succeedsWithin(TIMEOUT));
        Path file = cluster.getConfigurationFile();
        TextFiles.write(
                file,
                TextFiles.read(file)
                        .replaceAll("(?m)^trading_hours = .*\n", "")
                        .replace("time_zone =", "trading_hours = " + periods + "\ntime_zone ="));
        startNodes();
    }
}
