package com.rakestone.config.csv;

import com.rakestone.protocol.FixedPoint;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.Scale;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import tools.jackson.core.JsonGenerator;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvWriteFeature;

/** Streams rows as comma-separated UTF-8. Add each cell of a row in order, then call {@link #endRow}. */
public final class CsvWriter implements AutoCloseable {
    private static final CsvMapper MAPPER =
            CsvMapper.builder().enable(CsvWriteFeature.STRICT_CHECK_FOR_QUOTING).build();

    private static final Pattern NEGATIVE_DECIMAL = Pattern.compile("-\\d*\\.?\\d+");

    private final JsonGenerator generator;
    private boolean isRowOpen;

    /** Writes the header to {@code output}, which {@link #close} closes. */
    public CsvWriter(Writer output, CsvColumns columns) {
        generator = MAPPER.createGenerator(output);
        columns.getNames().forEach(this::addText);
        endRow();
    }

    public static CsvWriter create(Path file, CsvColumns columns) {
        try {
            return new CsvWriter(Files.newBufferedWriter(file), columns);
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot write " + file, cause);
        }
    }

    /** Adds a cell that a spreadsheet displays as text, even if it looks like a formula. */
    public CsvWriter addText(String text) {
        openRow().writeString(FormulaEscaping.escape(text));
        return this;
    }

    /** As {@link #addText}, but a negative decimal stays a number. */
    public CsvWriter addTextOrNumber(String text) {
        if (!text.startsWith("-") || !NEGATIVE_DECIMAL.matcher(text).matches()) {
            return addText(text);
        }
        openRow().writeNumber(text);
        return this;
    }

    public CsvWriter addEmpty() {
        return addText("");
    }

    public CsvWriter addLong(long value) {
        openRow().writeNumber(value);
        return this;
    }

    /** Adds a price or a notional amount, given in units of 0.0001, as a decimal. */
    public CsvWriter addPrice(long price) {
        return addDecimal(price, Prices.DECIMAL_PLACES);
    }

    public CsvWriter addPrice(long price, Scale scale) {
        return addDecimal(price, scale.priceDecimals());
    }

    public CsvWriter addQuantity(long quantity, Scale scale) {
        return addDecimal(quantity, scale.quantityDecimals());
    }

    /** Adds {@code value} divided by 10 to the power of {@code decimalPlaces}. */
    public CsvWriter addDecimal(long value, int decimalPlaces) {
        if (decimalPlaces == 0) {
            return addLong(value);
        }
        openRow().writeNumber(FixedPoint.formatDecimal(value, decimalPlaces));
        return this;
    }

    public void endRow() {
        openRow().writeEndArray();
        isRowOpen = false;
    }

    private JsonGenerator openRow() {
        if (!isRowOpen) {
            generator.writeStartArray();
            isRowOpen = true;
        }
        return generator;
    }

    @Override
    public void close() {
        generator.close();
    }
}
