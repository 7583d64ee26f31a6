package com.rakestone.engine.api;

import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.TickRange;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Splits a list of symbols into commands that each fit the rows that a group stages. */
public final class SymbolBatches {
    /** The rows of one command: one for each symbol, and one for each range of each distinct tick table. */
    private static final int MAX_ROW_COUNT = 262_144;

    /** The last entry of a command applies all its rows in one step, during which orders wait. */
    private static final int ROWS_PER_PART = 32_768;

    private SymbolBatches() {}

    /** Returns one command, which is atomic, if all {@code symbols} fit. */
    public static List<Command.ApplySymbols> splitSymbols(List<SymbolDefinition> symbols) {
        return symbols.size() <= MAX_ROW_COUNT
                        && splitRows(symbols, MAX_ROW_COUNT).size() == 1
                ? List.of(new Command.ApplySymbols(symbols))
                : splitRows(symbols, ROWS_PER_PART);
    }

    private static List<Command.ApplySymbols> splitRows(List<SymbolDefinition> symbols, int maxRowCount) {
        List<Command.ApplySymbols> commands = new ArrayList<>();
        Set<List<TickRange>> tickTables = new HashSet<>();
        int startIndex = 0;
        int rowCount = 0;
        for (int index = 0; index < symbols.size(); index++) {
            List<TickRange> tickTable = symbols.get(index).getTerms().tickTable();
            if (rowCount + 1 + (tickTables.contains(tickTable) ? 0 : tickTable.size()) > maxRowCount) {
                commands.add(new Command.ApplySymbols(symbols.subList(startIndex, index)));
                tickTables.clear();
                startIndex = index;
                rowCount = 0;
            }
            rowCount += 1 + (tickTables.add(tickTable) ? tickTable.size() : 0);
        }
        commands.add(new Command.ApplySymbols(symbols.subList(startIndex, symbols.size())));
        return commands;
    }
}
