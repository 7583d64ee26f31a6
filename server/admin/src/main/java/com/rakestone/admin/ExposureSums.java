package com.rakestone.admin;

import com.rakestone.engine.api.ResultData;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Sums the exposure of an account that spans groups. */
public final class ExposureSums {
    private ExposureSums() {}

    /** The sum has the limits of {@code first}. */
    public static ResultData.AccountExposure addExposures(
            ResultData.AccountExposure first, ResultData.AccountExposure second) {
        Map<String, ResultData.PositionExposure> positions = new LinkedHashMap<>();
        Stream.concat(first.positions().stream(), second.positions().stream())
                .forEach(position -> positions.merge(position.symbol(), position, ExposureSums::addPositions));
        return new ResultData.AccountExposure(
                first.account(),
                first.workingNotional() + second.workingNotional(),
                first.filledNotional() + second.filledNotional(),
                first.maxGrossNotional(),
                first.ordersInLastSecond() + second.ordersInLastSecond(),
                first.maxOrdersPerSecond(),
                first.isOverLimit() || second.isOverLimit(),
                List.copyOf(positions.values()),
                first.openNotional().or(second::openNotional));
    }

    private static ResultData.PositionExposure addPositions(
            ResultData.PositionExposure first, ResultData.PositionExposure second) {
        return new ResultData.PositionExposure(
                first.symbol(),
                first.position() + second.position(),
                first.workingBuyQuantity() + second.workingBuyQuantity(),
                first.workingSellQuantity() + second.workingSellQuantity(),
                first.maxLongPosition(),
                first.maxShortPosition());
    }
}
