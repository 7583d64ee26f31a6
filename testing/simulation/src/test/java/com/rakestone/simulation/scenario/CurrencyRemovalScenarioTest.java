package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.admin.GroupResult;
import com.rakestone.admin.change.SymbolLoad;
import com.rakestone.config.SymbolsFile;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.reference.Valuation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CurrencyRemovalScenarioTest extends GroupChangeScenario {
    @Test
    void onlyAnExplicitRateOfOneRemovesACurrency(@TempDir Path directory) throws IOException {
        startUncheckedCluster();
        Path file = directory.resolve("symbols.csv");
        applyValuation(file, "EUR,1.08");

        assertThatThrownBy(() -> applyValuation(file, ",")).hasMessageContaining("the file has no currency");
        applyValuation(file, ",1");

        assertThat(queryGroup(1, new Command.QuerySymbols("AAA"), ResultData.SymbolRows.class)
                        .rows()
                        .get(0)
                        .valuation())
                .isEqualTo(Valuation.IDENTITY);
    }

    private void applyValuation(Path file, String cells) throws IOException {
        Files.writeString(
                file,
                "symbol,reference_price,tick_size,lot_size,price_band_percent,currency,exchange_rate\nAAA,100,0.01,1,10,"
                        + cells + "\n");
        SymbolLoad.applySymbols(createRequests(), SymbolsFile.readRows(file), createOrigin())
                .forEach(GroupResult::requireDone);
    }
}
