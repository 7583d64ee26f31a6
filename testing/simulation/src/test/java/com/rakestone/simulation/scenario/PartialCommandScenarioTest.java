package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.admin.GroupCommands;
import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.admin.change.ConfigurationChange;
import com.rakestone.admin.change.GroupComparison;
import com.rakestone.admin.change.LimitLoad;
import com.rakestone.admin.change.LimitShares;
import com.rakestone.admin.status.TradingState;
import com.rakestone.config.Layout;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.KeyIdentity;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.reference.SymbolLimits;
import com.rakestone.protocol.reference.Valuation;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.simulation.cluster.ClusterOptions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A command reaches only some groups, or one of its steps fails. */
class PartialCommandScenarioTest extends GroupChangeScenario {
    @Test
    void changeThatOneGroupLacksIsADifferenceUntilItIsRepeated() {
        options.builder.layout(Layout.PER_VENUE);
        startUncheckedCluster();
        for (Command change : List.of(
                createLimitChange(LimitType.MAX_ORDER_QUANTITY),
                new Command.SetLimits(LimitValues.ofSymbol(new SymbolLimits("ACCOUNT1", "AAA", 77, 0))),
                new Command.SetScopeLimits(HaltTarget.ofStrategy(1), Map.of(ScopeLimitType.MAX_IDENTICAL_ORDERS, 5L)),
                new Command.ApplySymbols(List.of(ClusterOptions.SYMBOLS
                        .get(0)
                        .withValuation(new Valuation(Valuation.IDENTITY.multiplier(), "EUR", 2 * Valuation.UNIT)))))) {
            executeCommand(change);
            assertThat(new GroupComparison(createRequests()).listDifferences(""))
                    .singleElement()
                    .asString()
                    .contains("repeat the last");

            cluster.getOperator().executeInEveryGroup(change);
            assertThat(new GroupComparison(createRequests()).listDifferences(""))
                    .isEmpty();
        }
    }

    @Test
    void statusShowsAChangeThatOneGroupLacks() {
        options.builder.layout(Layout.PER_VENUE);
        startUncheckedCluster();

        executeCommand(createLimitChange(LimitType.MAX_ORDER_QUANTITY));
        cluster.runUntilSettled();

        assertThat(getStatus().problems()).as("the problems").isNotEmpty();
        assertThat(getStatus().state()).isEqualTo(TradingState.DEGRADED);
        cluster.getOperator().executeInEveryGroup(createLimitChange(LimitType.MAX_ORDER_QUANTITY));
        cluster.runUntilSettled();
        assertThat(getStatus().problems()).isEmpty();
    }

    @Test
    void comparisonOfSomeGroupsNeedsNoOther() {
        options.builder.layout(Layout.PER_VENUE);
        startUncheckedCluster();
        setReachableByOperator(2, false);

        assertThat(new GroupComparison(createRequests(), List.of(1)).listDifferences("ACCOUNT1"))
                .isEmpty();
    }

    /** Version 3 does not check the modes itself. */
    @Test
    void groupWhoseLimitsCannotBeReadKeepsItsMode() {
        startUncheckedCluster();
        executeCommand(createLimitChange(LimitType.REDUCE_ONLY));
        LimitTable file = new LimitTable(List.of(ClusterOptions.createAmpleLimits("ACCOUNT1")), List.of());

        GroupRequests requests = new GroupRequests(
                cluster.getConfiguration(),
                cluster.getOperator().getClient(),
                Duration.ofSeconds(1),
                this::createOrigin,
                command -> {
                    setReachableByOperator(1, !(command instanceof Command.QueryLimits));
                    return command;
                });

        assertThat(LimitLoad.replaceLimits(requests, file, false, createOrigin()))
                .extracting(GroupResult::outcome)
                .containsExactly(Outcome.UNKNOWN);

        setReachableByOperator(1, true);
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(awaitOutcome(sendOrder()).reason).isEqualTo(Reason.REDUCE_ONLY);
    }

    @Test
    void keysThatWouldBeRefusedRefuseTheWholeConfiguration() {
        startCluster();
        List<KeyIdentity> keys = GroupCommands.listKeys(cluster.getConfiguration());
        executeCommand(new Command.ApplyKeys(
                keys.stream().filter(key -> key.role() != Role.ADMIN_VIEW).toList()));

        assertThatThrownBy(() -> new ConfigurationChange(createRequests(), Set.of()))
                .hasMessageContainingAll("was revoked", "nothing was changed");
    }

    @Test
    void moveCannotLeaveAGroupWithAShareOfZero() {
        options.builder.layout(Layout.PER_ACCOUNT);
        startUncheckedCluster();
        executeCommand(LimitShares.createCommand(
                cluster.getConfiguration(),
                HaltTarget.ofStrategy(1),
                Map.of(ScopeLimitType.MAX_ORDERS_PER_SECOND, 1L),
                Map.of()));
        closeDay();
        GroupRequests requests = createVenueMove(2);

        assertThatThrownBy(() -> new ConfigurationChange(requests, Set.of())).hasMessageContaining("so that none is 0");
    }

    private static Command createLimitChange(LimitType type) {
        return new Command.SetLimits(
                LimitValues.of("ACCOUNT1", LimitValues.ALL_SYMBOLS, other -> other == type ? 1 : LimitValues.UNSET));
    }
}
