package com.rakestone.config.csv;

import com.rakestone.config.InvalidInputException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * The header row of a file.
 *
 * @param names the normalized name of each column, which is empty for a column without a name
 */
record CsvHeader(char separator, long lineNumber, List<String> names) {
    private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
    private static final int MAX_SEARCHED_ROWS = 50;
    private static final int MIN_DATA_CELL_COUNT = 3;
    private static final String IGNORED_NAME_PATTERN = "|name|description|comments?|notes?|remarks?";

    /** Returns the first row, under any separator, that names the most required columns. Rows above it are titles. */
    static CsvHeader find(Path file, CsvColumns columns) {
        CsvHeader header = SEPARATORS.stream()
                .flatMap(separator -> readCandidates(file, separator).stream())
                .max(Comparator.comparingLong(candidate -> candidate.countMatches(columns)))
                .filter(candidate -> candidate.countMatches(columns) > 0)
                .orElseThrow(() -> new InvalidInputException(
                        file,
                        1,
                        "no header row; expected UTF-8 CSV with the columns " + String.join(",", columns.required())));
        header.checkColumns(file, columns);
        RowParser.previewRows(file, header.separator, MAX_SEARCHED_ROWS, row -> header.checkTitle(file, columns, row));
        return header;
    }

    boolean isNotesColumn(int index) {
        return names.get(index).matches(IGNORED_NAME_PATTERN);
    }

    /** A sort can move data rows above the header. Unlike a title, such a row has a number and fills several columns. */
    private void checkTitle(Path file, CsvColumns columns, RowParser row) {
        if (row.getLineNumber() >= lineNumber) {
            return;
        }
        List<String> cells = IntStream.range(
                        0, Math.min(names.size(), row.getCells().size()))
                .filter(index -> columns.getNames().contains(names.get(index)))
                .mapToObj(row.getCells()::get)
                .filter(cell -> !cell.isEmpty())
                .toList();
        if (cells.size() >= Math.min(MIN_DATA_CELL_COUNT, columns.required().size())
                && cells.stream().anyMatch(cell -> !CsvNumbers.findMarks(cell).isEmpty())) {
            throw new InvalidInputException(
                    file,
                    row.getLineNumber(),
                    "the row looks like data, but precedes the header in line " + lineNumber
                            + "; move the header above it, or delete it if it is a title");
        }
    }

    private static List<CsvHeader> readCandidates(Path file, char separator) {
        List<CsvHeader> candidates = new ArrayList<>();
        RowParser.previewRows(
                file,
                separator,
                MAX_SEARCHED_ROWS,
                row -> candidates.add(new CsvHeader(
                        separator,
                        row.getLineNumber(),
                        row.getCells().stream().map(CsvHeader::normalizeName).toList())));
        return candidates;
    }

    private static String normalizeName(String cell) {
        return cell.toLowerCase(Locale.ROOT).replaceAll("[\\s-]+", "_");
    }

    private long countMatches(CsvColumns columns) {
        return columns.required().stream().filter(names::contains).count();
    }

    private void checkColumns(Path file, CsvColumns columns) {
        List<String> knownNames = columns.getNames();
        for (String name : names) {
            if (knownNames.contains(name) && Collections.frequency(names, name) > 1) {
                throw new InvalidInputException(file, lineNumber, "column '" + name + "' appears twice");
            }
            if (!knownNames.contains(name) && !name.matches(IGNORED_NAME_PATTERN) && !columns.allowsUnknown()) {
                throw new InvalidInputException(
                        file, lineNumber, "unknown column '" + name + "'; expected " + String.join(",", knownNames));
            }
        }
        for (String name : columns.required()) {
            if (!names.contains(name)) {
                throw new InvalidInputException(file, lineNumber, "column '" + name + "' is missing");
            }
        }
    }
}
