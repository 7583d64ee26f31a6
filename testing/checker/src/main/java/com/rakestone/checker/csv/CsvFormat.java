package com.rakestone.checker.csv;

import com.rakestone.checker.history.RowReader;
import com.rakestone.checker.history.RowSource;
import com.rakestone.config.csv.CsvColumns;
import com.rakestone.config.csv.CsvReader;
import com.rakestone.config.csv.CsvWriter;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts between rows of type {@code R} and one of the CSV files of a history. */
public abstract class CsvFormat<R> {
    private final CsvColumns columns;

    CsvFormat(String header) {
        columns = CsvColumns.of(header.split(",", -1)).withUnknownAllowed();
    }

    /** Returns the rows of {@code file}. Its readers throw {@link InvalidInputException} for a missing or invalid file. */
    public RowSource<R> getSource(Path file) {
        return () -> new RowReader<>() {
            private final CsvReader reader = CsvReader.open(file, columns);
            private final R row = createRow();

            @Override
            public @Nullable R readRow() {
                if (!reader.readRow()) {
                    return null;
                }
                parseRow(reader, row);
                return row;
            }

            @Override
            public void close() {
                reader.close();
            }
        };
    }

    /** Writes the rows of {@code sources} to {@code file}, one source after another. */
    public void writeRows(Path file, List<RowSource<R>> sources) {
        try (CsvWriter writer = CsvWriter.create(file, columns)) {
            for (RowSource<R> source : sources) {
                source.forEachRow(row -> {
                    formatRow(row, writer);
                    writer.endRow();
                });
            }
        }
    }

    abstract R createRow();

    /** Overwrites {@code row}, which still holds the file's previous row, with the current row of {@code reader}. */
    abstract void parseRow(CsvReader reader, R row);

    abstract void formatRow(R row, CsvWriter writer);
}
