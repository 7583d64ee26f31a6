package com.rakestone.client;

import com.rakestone.protocol.FixedPoint;
import com.rakestone.protocol.Scale;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Positions by account and symbol, each in the scale of its last change. */
final class PositionSums {
    private record PositionKey(String account, String symbol) {}

    private final Map<PositionKey, StateImage.Position> positions = new LinkedHashMap<>();

    void addPosition(StateImage.Position change) {
        positions.merge(new PositionKey(change.account(), change.symbol()), change, PositionSums::sumPositions);
    }

    Optional<StateImage.Position> findPosition(String account, String symbol) {
        return Optional.ofNullable(positions.get(new PositionKey(account, symbol)));
    }

    List<StateImage.Position> listOpenPositions() {
        return positions.values().stream()
                .filter(position -> position.quantity() != 0)
                .toList();
    }

    void clear() {
        positions.clear();
    }

    /** A symbol's scale can change while its accounts are flat, although their strategies are not. */
    private static StateImage.Position sumPositions(StateImage.Position sum, StateImage.Position change) {
        Scale scale = change.scale();
        long quantity =
                FixedPoint.rescaleRounded(sum.quantity(), sum.scale().quantityDecimals(), scale.quantityDecimals());
        return new StateImage.Position(sum.account(), sum.symbol(), quantity + change.quantity(), scale);
    }
}
