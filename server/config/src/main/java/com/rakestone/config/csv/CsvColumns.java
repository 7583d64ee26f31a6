package com.rakestone.config.csv;

import java.util.List;
import java.util.stream.Stream;

/**
 * The columns of a CSV format, in lower snake case.
 *
 * @param allowsUnknown whether other columns are ignored. If not, any but a column of notes is an error, so that a misspelt optional column is noticed.
 */
public record CsvColumns(List<String> required, List<String> optional, boolean allowsUnknown) {
    public static CsvColumns of(String... required) {
        return new CsvColumns(List.of(required), List.of(), false);
    }

    public CsvColumns withOptional(String... names) {
        return new CsvColumns(required, List.of(names), allowsUnknown);
    }

    public CsvColumns withUnknownAllowed() {
        return new CsvColumns(required, optional, true);
    }

    public List<String> getNames() {
        return Stream.concat(required.stream(), optional.stream()).toList();
    }
}
