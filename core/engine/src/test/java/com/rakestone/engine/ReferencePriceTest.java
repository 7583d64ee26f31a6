package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.sell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.reference.Valuation;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ReferencePriceTest {
    @Test
    void priceUpdateMovesTheBandAndRevaluesWorkingSells() {
        EngineFixture fixture = new EngineFixture();
        fixture.openOrder(sell(1, 10, 20));

        fixture.applyCommand(new Command.SetReferencePrices(Map.of("XYZ", 40L)));

        assertThat(fixture.applyCommand(new Command.QuerySymbols("")).data())
                .isEqualTo(new ResultData.SymbolRows(List.of(
                        new ResultData.SymbolRow("XYZ", 40, 20, 60, 1, 1, Valuation.IDENTITY, 5000, Optional.empty()),
                        new ResultData.SymbolRow(
                                "ABC", 20, 10, 30, 1, 1, Valuation.IDENTITY, 5000, Optional.empty()))));
        assertThat(fixture.getExposure().workingNotional()).isEqualTo(600);
    }

    @Test
    void unknownSymbolOrInvalidPriceRefusesTheWholeUpdate() {
        EngineFixture fixture = new EngineFixture();
        ResultData expected = fixture.applyCommand(new Command.QuerySymbols("")).data();

        for (Map<String, Long> prices :
                List.of(Map.of("XYZ", 40L, "NONE", 5L), Map.of("XYZ", 40L, "ABC", 0L), Map.of("XYZ", Long.MAX_VALUE))) {
            assertThat(fixture.sendCommand(new Command.SetReferencePrices(prices))
                            .status())
                    .isEqualTo(CommandResult.Status.REFUSED);
        }
        assertThat(fixture.applyCommand(new Command.QuerySymbols("")).data()).isEqualTo(expected);
    }
}
