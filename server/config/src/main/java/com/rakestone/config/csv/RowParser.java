package com.rakestone.config.csv;

import com.rakestone.config.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvSchema;

/** Streams the non-empty rows of a file as trimmed cells. Jackson handles the byte-order mark, quotes and line ends. */
final class RowParser implements AutoCloseable {
    private static final CsvMapper MAPPER = new CsvMapper();

    private final JsonParser parser;
    private final List<String> cells = new ArrayList<>();
    private long lineNumber = 1;

    RowParser(Path file, char separator) {
        try {
            if (Files.isDirectory(file)) {
                throw new InvalidInputException(file + ": is a directory; expected a CSV file");
            }
            // The header search and the number sample read the file again, which would consume a pipe's first rows.
            if (Files.exists(file) && !Files.isRegularFile(file)) {
                throw new InvalidInputException(
                        file + ": is a pipe or a device; save the CSV to a regular file, and pass that file");
            }
            parser = MAPPER.reader(CsvSchema.emptySchema().withColumnSeparator(separator))
                    .createParser(Files.newInputStream(file));
        } catch (IOException cause) {
            throw new InvalidInputException(file, cause);
        }
    }

    /** Passes the first rows of a file to {@code consumer}, up to the first syntax error. */
    static void previewRows(Path file, char separator, int maxRowCount, Consumer<RowParser> consumer) {
        try (RowParser rows = new RowParser(file, separator)) {
            for (int rowCount = 0; rowCount < maxRowCount && rows.readRow(); rowCount++) {
                consumer.accept(rows);
            }
        } catch (JacksonException ignored) {
            // Quoted cells do not parse under the wrong separator. Under the right one, CsvReader reports the error.
        }
    }

    /** Advances to the next row that has a non-empty cell. Throws {@link JacksonException} on a syntax error. */
    boolean readRow() {
        while (parser.nextToken() == JsonToken.START_ARRAY) {
            cells.clear();
            lineNumber = parser.currentLocation().getLineNr();
            boolean hasContent = false;
            while (parser.nextToken() == JsonToken.VALUE_STRING) {
                String cell = parser.getString().replace('\u00A0', ' ').strip();
                hasContent |= !cell.isEmpty();
                cells.add(cell);
            }
            if (hasContent) {
                return true;
            }
        }
        return false;
    }

    /** Returns the current row. The list is reused for the next one. */
    List<String> getCells() {
        return cells;
    }

    long getLineNumber() {
        return lineNumber;
    }

    @Override
    public void close() {
        parser.close();
    }
}
