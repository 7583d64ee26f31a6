package com.rakestone.config.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.config.InvalidInputException;
import com.rakestone.config.PositionsFile;
import com.rakestone.config.SymbolsFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In each file's text, a slash stands for a line feed. */
class AmbiguousCsvTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(
            delimiterString = " -> ",
            quoteCharacter = '"',
            value = {
                "account;symbol;position;comment/A;X;5.000;/A;Y;300;4.2 -> '5.000' is ambiguous",
                "Bestand;08.01;/account;symbol;position/A;X;5.000 -> '5.000' is ambiguous",
                "account;symbol;position/A;4.2;5.000 -> '5.000' is ambiguous",
                "account,symbol,position,notes/A,X,1,500, -> the row has 5 cells and the header 4",
                "account,symbol,position,notes/A,X,1,500 -> position '1' and notes '500' look like one number",
                "A,X,700/account,symbol,position/B,X,5 -> looks like data, but precedes the header in line 2"
            })
    void ambiguousFileIsRefused(String text, String expectedMessage) throws IOException {
        Path file = writeFile(text);

        assertThatThrownBy(() -> PositionsFile.read(file))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "account,symbol,position/A,X,1500,",
                "account,symbol,position,notes/A,X,1500,500",
                "Positions,Desk A,2027-01-08/Rows,1/account,symbol,position/A,X,1500",
                "account\tsymbol\tposition/A\tX\t1.500/A\tY\t2,0"
            })
    void unambiguousFileIsRead(String text) throws IOException {
        assertThat(PositionsFile.read(writeFile(text)).get(0).position()).isEqualTo(1500);
    }

    @ParameterizedTest
    @ValueSource(chars = {'\t', '|'})
    void unsettledPointIsRefusedWithoutCommasAsSeparators(char separator) throws IOException {
        Path file = writeFile("symbol;reference_price;tick_size;lot_size/X;1.000;5;1".replace(';', separator));

        assertThatThrownBy(() -> SymbolsFile.read(file)).hasMessageContaining("'1.000' is ambiguous");
    }

    @Test
    void fileThatCannotBeReadTwiceIsRefused() {
        assertThatThrownBy(() -> PositionsFile.read(Path.of("/dev/null")))
                .hasMessageContaining("is a pipe or a device");
    }

    private Path writeFile(String text) throws IOException {
        return Files.writeString(directory.resolve("positions.csv"), text.replace('/', '\n'));
    }
}
