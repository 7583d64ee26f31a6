package com.rakestone.audit.trail;

import com.rakestone.audit.replay.Replay;
import com.rakestone.engine.api.HaltTarget;
import java.util.stream.Collectors;

/** Queries the engine of a replay, which must be at the current record. */
record EngineRisk(Replay replay) implements RiskSource {
    @Override
    public UsageSample getUsages(TrailRecord current, TrailRecord order) {
        if (!order.hasAccountAndSymbol()) {
            return UsageSample.EMPTY;
        }
        return UsageSample.fromRisk(
                replay.getEngine().getOrderRisk(order.strategyId, order.account, order.symbol),
                order,
                replay.getReferenceData().getScale(order.symbol));
    }

    @Override
    public String describeHalts(TrailRecord current, TrailRecord order) {
        return replay.getEngine().listHalts().stream()
                .filter(halt -> coversOrder(halt.target(), order))
                .map(halt -> "%s %s at index %d by %s: %s"
                        .formatted(
                                halt.target().scope(),
                                halt.isKill() ? "killed" : "halted",
                                halt.attribution().journalIndex(),
                                halt.attribution().describeAuthor(),
                                halt.attribution().reason()))
                .collect(Collectors.joining("; "));
    }

    private boolean coversOrder(HaltTarget target, TrailRecord order) {
        return switch (target.scope()) {
            case ACCOUNT -> target.name().equals(order.account);
            case SYMBOL -> target.name().equals(order.symbol);
            case STRATEGY -> target.id() == order.strategyId;
            case VENUE ->
                VenueNames.findByVenueId(replay.getReferenceData(), target.id()).equals(order.venue);
            default -> true;
        };
    }
}
