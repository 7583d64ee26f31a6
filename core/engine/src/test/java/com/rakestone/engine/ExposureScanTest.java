package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.admin.ExposureScan;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ExposureReport;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData.PositionExposure;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolLimits;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ExposureScanTest {
    private final EngineFixture fixture = new EngineFixture();

    @BeforeEach
    void openOrders() {
        fixture.setLimit(LimitType.MAX_LONG_POSITION, 1000);
        fixture.applyCommand(new Command.SetLimits(LimitValues.ofSymbol(new SymbolLimits("MAIN", "XYZ", 100, 0))));
        fixture.openOrder(buy(1, 100, 20));
        fixture.openOrder(buy(2, 900, 20).withNames("MAIN", "ABC"));
    }

    @Test
    void positionIsRankedByItsOwnLimitWithoutChangingTheState() {
        long expectedDigest = fixture.engine.getSummary().digest();

        assertThat(completeScan(fixture).accounts().get(0).positions())
                .containsExactly(new PositionExposure("XYZ", 0, 100, 0, 100, 0));
        assertThat(fixture.engine.getSummary().digest()).isEqualTo(expectedDigest);
    }

    @Test
    void longAndShortLimitsAreRankedSeparately() {
        fixture.openOrder(sell(3, 10, 20).withNames("MAIN", "ABC"));

        assertThat(completeScan(fixture).accounts().get(0).positions())
                .map(PositionExposure::symbol)
                .containsExactly("XYZ", "ABC");
    }

    @Test
    void sharedAccountKeepsItsLargestPositionsAndBoundsTheOthers() {
        GroupsFixture groups = new GroupsFixture();
        EngineFixture group = groups.getGroup(GroupsFixture.HOME);
        List<Integer> quantities = IntStream.rangeClosed(1, ExposureScan.MAX_SHARED_POSITIONS + 100)
                .boxed()
                .toList();
        groups.setLimit(LimitType.MAX_LONG_POSITION, 10_000);
        groups.applyCommand(new Command.ApplySymbols(quantities.stream()
                .map(quantity -> new SymbolDefinition("S" + quantity, 20, 1, 1, 5000))
                .toList()));
        quantities.forEach(
                quantity -> group.openOrder(buy(quantity, quantity, 20).withNames("MAIN", "S" + quantity)));

        ExposureReport report = completeScan(group);

        assertThat(report.accounts().get(0).positions())
                .hasSize(ExposureScan.MAX_SHARED_POSITIONS)
                .allMatch(position -> position.workingBuyQuantity() > 100);
        assertThat(report.maxOmittedRatio()).isEqualTo(0.01);
    }

    private static ExposureReport completeScan(EngineFixture fixture) {
        ExposureScan scan = fixture.engine.startExposureScan();
        return Stream.generate(scan::runStep)
                .flatMap(Optional::stream)
                .findFirst()
                .orElseThrow();
    }
}
