package com.rakestone.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolLimits;
import com.rakestone.protocol.reference.Valuation;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReferenceFilesTest {
    private static final String SYMBOLS_HEADER = "symbol,reference_price,tick_size,lot_size\n";

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                SYMBOLS_HEADER + "ABC,1234.5,0.01,100",
                "\uFEFFsymbol,reference_price,tick_size,lot_size\r\n\r\n,,,\r\n ABC , 1234.50 ,0.01,100.0\r\n",
                "Symbols, as of Monday\n\nSymbol;Reference Price;TICK_SIZE;lot-size;\nABC;1.234,5;0,01;100;\n",
                "lot_size\tsymbol\ttick_size\treference_price\n1E+02\tABC\t0.01\t1,234.50\n",
                "\"symbol\";\"reference_price\";\"tick_size\";\"lot_size\"\n\"ABC\";\"1234.5\";\"0.01\";\"100\"\n"
            })
    void spreadsheetVariantsGiveSameSymbols(String text) {
        assertThat(SymbolsFile.read(writeFile(text)))
                .containsExactly(new SymbolDefinition("ABC", 12_345_000, 100, 100, 1000));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            B,abc,0.01,1 | reference_price 'abc' is not a number
            B,1.00001,0.01,1 | reference_price '1.00001' is not a number in range with at most 4 decimal places
            B,999999999999999,0.01,1 | reference_price '999999999999999' is not a number in range
            B,"1,234","0,01",1 | reference_price '1,234' is ambiguous; write 1234 or 1.2340
            B,10,0,1 | tick_size '0' must be at least 0.0001
            B,10,0.01,5.9 | lot_size '5.9' is not a 64-bit integer
            B,10,0.01 | lot_size '' is empty
            B,1,234.5,0.01,1 | cell 5 '1' has no column in the header
            A,10,0.01,1 | symbol 'A' appears twice
            Total,10,0.01,1 | symbol 'Total' in the last row looks like a totals row
            GRAND TOTAL,10,0.01,1 | symbol 'GRAND TOTAL' in the last row looks like a totals row
            Total,,,300       | 'Total' looks like a totals row; delete the row. As data, its reference_price '' is empty
            ,Subtotal,,300    | 'Subtotal' looks like a totals row
            B,10%,0.01,1      | reference_price '10%' is not a number
            B,1$0,0.01,1      | reference_price '1$0' is not a number
            B,10,0.01,$1      | lot_size '$1' is not a 64-bit integer
            B,10,0.01,-1-     | lot_size '-1-' is not a 64-bit integer
            B,10,0.01,"1,000 000" | lot_size '1,000 000' is not a 64-bit integer
            B,"10,0.01,1      | invalid CSV
            """)
    void errorNamesFileLineColumnAndValue(String row, String expectedMessage) {
        Path file = writeFile(SYMBOLS_HEADER + "A,10,0.01,1\r\n\n" + row + "\n");

        assertThatThrownBy(() -> SymbolsFile.read(file))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageStartingWith(file + ": line 4: " + expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        A;12.125;0.005;1;first | 121250
        A;12,125;0,005;1;first | 121250
        A;12.125;0,005;1;first | 121250000
        A;12,125;0.005;1;first | 121250000
            A;25 000,500;1;1;first | 250005000
            A;25'000.500;1;1;first | 250005000
            A;$227.52;$0.01;1;first | 2275200
            A;1.250 €;0,01 €;1;first | 12500000
        """)
    void otherCellsDetermineDecimalMark(String row, long expectedPrice) {
        Path file = writeFile("symbol;reference_price;tick_size;lot_size;Notes\n" + row);

        assertThat(SymbolsFile.read(file).get(0).referencePrice()).isEqualTo(expectedPrice);
    }

    @ParameterizedTest
    @ValueSource(strings = {"-1500", "\u22121500", "(1500)", "1500-", "1 500-"})
    void shortPositionIsReadInEachNotation(String position) {
        assertThat(PositionsFile.read(writeFile("account,symbol,position\nA,XYZ," + position)))
                .containsExactly(new OpeningPosition("A", "XYZ", -1500));
    }

    @Test
    void pointGroupsThousandsInTabSeparatedFileWithDecimalCommas() {
        Path file = writeFile(SYMBOLS_HEADER.replace(',', '\t') + "A\t1.250\t0,01\t1\n");

        assertThat(SymbolsFile.read(file).get(0).referencePrice()).isEqualTo(12_500_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"5", "5%", "5.00 %"})
    void priceBandIsReadWithOrWithoutPercentSign(String band) {
        Path file = writeFile("symbol,reference_price,tick_size,lot_size,price_band_percent\nA,10,0.01,1," + band);

        assertThat(SymbolsFile.read(file).get(0).priceBandBasisPoints()).isEqualTo(500);
    }

    @Test
    void positionsFileWithoutRowsIsRefused() {
        Path file = writeFile("account,symbol,position\n,,\n");

        assertThatThrownBy(() -> PositionsFile.read(file)).hasMessageStartingWith(file + " has no rows");
    }

    @Test
    void symbolNamedTotalIsReadAboveTheLastRow() {
        assertThat(SymbolsFile.read(writeFile(SYMBOLS_HEADER + "TOTAL,10,0.01,1\nA,10,0.01,1\n")))
                .map(SymbolDefinition::symbol)
                .containsExactly("TOTAL", "A");
    }

    @Test
    void misspeltOptionalColumnIsRefused() {
        Path file = writeFile("symbol,reference_price,tick_size,lot_size,price_band\nA,10,0.01,1,5\n");

        assertThatThrownBy(() -> SymbolsFile.read(file)).hasMessageContaining("line 1: unknown column 'price_band'");
    }

    @Test
    void symbolRowRequiresAccountRow() {
        Path file = writeFile(String.join(",", LimitsFile.COLUMNS.required()) + "\nA,XYZ,,1,2,,,\n");

        assertThatThrownBy(() -> LimitsFile.read(file))
                .hasMessageEndingWith("line 2: account 'A' has no row with symbol '*'");
    }

    @Test
    void writtenFilesAreReadBackUnchanged() {
        Path file = directory.resolve("file.csv");
        List<SymbolDefinition> symbols = List.of(new SymbolDefinition("A,\"B", 12_340, 10, 1000, 250));
        LimitTable limits = new LimitTable(
                List.of(new AccountLimits("A", Long.MAX_VALUE, 2, 3, 4, 5, 6)),
                List.of(new SymbolLimits("A", "XYZ", 7, 8)));

        SymbolsFile.write(file, symbols);
        assertThat(SymbolsFile.read(file)).isEqualTo(symbols);
        LimitsFile.write(file, limits);
        assertThat(LimitsFile.read(file)).isEqualTo(limits);
    }

    @Test
    void formulaIsWrittenAsText() {
        Path file = directory.resolve("symbols.csv");
        List<SymbolDefinition> symbols = List.of(new SymbolDefinition("=1+1", 1_000_000, 100, 1, 1000));

        SymbolsFile.write(file, symbols);

        assertThat(file).content().endsWith("\n'=1+1,100,0.01,1,10,1,,\n");
        assertThat(SymbolsFile.read(file)).isEqualTo(symbols);
    }

    private Path writeFile(String text) {
        Path file = directory.resolve("input.csv");
        TextFiles.write(file, text);
        return file;
    }

    @Test
    void optionalLimitsAndNoneSurviveARoundTrip() {
        Path file = writeFile(String.join(",", LimitsFile.COLUMNS.required())
                + ",max_open_notional,reduce_only\nA,*,None,1,2,3,4,5,7.5,TRUE\n");
        LimitTable limits = LimitsFile.read(file);
        assertThat(limits.accounts().get(0).values())
                .containsEntry(LimitType.MAX_GROSS_NOTIONAL, LimitType.NONE)
                .containsEntry(LimitType.MAX_OPEN_NOTIONAL, 75_000L)
                .containsEntry(LimitType.REDUCE_ONLY, 1L);

        LimitsFile.write(file, limits);
        assertThat(file).content().contains("A,*,7.5,none,1,2,3,4,5,true");
        assertThat(LimitsFile.read(file)).isEqualTo(limits);
    }

    @Test
    void valuationSurvivesARoundTrip() {
        Path file = writeFile(
                "symbol,reference_price,tick_size,lot_size,multiplier,currency,exchange_rate\nNK,38000,5,1,500,jpy,0.006712\nES,6100,0.25,1,50,,\nA,1,1,1,,,\n");
        List<SymbolDefinition> symbols = SymbolsFile.read(file);
        assertThat(symbols)
                .map(symbol -> symbol.valuation().orElse(Valuation.IDENTITY))
                .containsExactly(
                        new Valuation(5_000_000, "JPY", 671_200),
                        new Valuation(500_000, "", Valuation.UNIT),
                        Valuation.IDENTITY);

        SymbolsFile.write(file, symbols);
        assertThat(SymbolsFile.read(file)).isEqualTo(symbols);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "GBP,|needs an exchange_rate",
                ",2|needs a currency",
                "EUR,1.2|differs from",
                "GBP,0|must be positive",
                "E1,1|letters"
            })
    void invalidValuationNamesItsCause(String cells, String expectedCause) {
        Path file =
                writeFile("symbol,reference_price,tick_size,lot_size,currency,exchange_rate\nA,1,1,1,EUR,1.1\nB,1,1,1,"
                        + cells + "\n");

        assertThatThrownBy(() -> SymbolsFile.read(file))
                .hasMessageContaining("line 3")
                .hasMessageContaining(expectedCause);
    }
}
