package com.rakestone.cli.admin;

import com.rakestone.config.ClusterConfiguration;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.Names;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mutually exclusive options that select the orders of a kill, halt or resume. */
final class ScopeOptions {
    @Option(names = "--firm", description = "Every order.")
    boolean isFirm;

    @Option(names = "--account", paramLabel = "NAME", description = "One account's orders.")
    @Nullable
    String account;

    @Option(names = "--strategy", paramLabel = "ID", description = "One strategy's orders.")
    @Nullable
    Integer strategyId;

    @Option(names = "--venue", paramLabel = "NAME", description = "The orders at one venue.")
    @Nullable
    String venue;

    @Option(names = "--symbol", paramLabel = "NAME", description = "The orders in one symbol.")
    @Nullable
    String symbol;

    HaltTarget toTarget(ClusterConfiguration configuration) {
        if (account != null) {
            Names.requireValid("--account", account);
            return HaltTarget.ofAccount(account);
        }
        if (symbol != null) {
            Names.requireValid("--symbol", symbol);
            return HaltTarget.ofSymbol(symbol);
        }
        if (strategyId != null) {
            return HaltTarget.ofStrategy(strategyId);
        }
        return venue == null
                ? HaltTarget.FIRM
                : HaltTarget.ofVenue(configuration.getVenue(venue).id());
    }
}
