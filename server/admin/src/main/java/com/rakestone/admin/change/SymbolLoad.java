package com.rakestone.admin.change;

import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.SymbolsFile;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.SymbolBatches;
import com.rakestone.protocol.reference.SymbolOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Applies a file of symbols, unless an empty cell would reset a symbol's own value to the default. */
public final class SymbolLoad {
    private SymbolLoad() {}

    /**
     * Throws {@link InvalidInputException} for such a cell. A group whose symbols cannot be read keeps them. A file that exceeds one
     * command is sent in parts, and a group gets no part after one that fails.
     */
    public static List<GroupResult> applySymbols(
            GroupRequests requests, List<SymbolsFile.Row> rows, CommandOrigin origin) {
        GroupStates states = GroupStates.read(requests);
        List<Integer> groupIds = new ArrayList<>();
        for (GroupResult result : queryResettableSymbols(requests, states.getGroupIds(), rows)) {
            if (result.outcome() == Outcome.UNKNOWN) {
                states.failures().add(result);
                continue;
            }
            groupIds.add(result.groupId());
            // Version 2 refuses the query, and has no valuations.
            if (result.data() instanceof ResultData.SymbolRows current) {
                requireNoImplicitReset(current.rows(), rows);
            }
        }
        List<Command.ApplySymbols> parts = SymbolBatches.splitSymbols(
                rows.stream().map(SymbolsFile.Row::toExplicitDefinition).toList());
        return states.mergeFailures(applyParts(requests, groupIds, parts, origin));
    }

    /** Lists the symbols that have a value for a column with an empty cell or, in a group before version 5, every symbol. */
    private static List<GroupResult> queryResettableSymbols(
            GroupRequests requests, Collection<Integer> groupIds, List<SymbolsFile.Row> rows) {
        Set<String> emptyColumns = rows.stream()
                .map(SymbolsFile.Row::emptyColumns)
                .distinct()
                .flatMap(List::stream)
                .collect(Collectors.toSet());
        int optionMask = Stream.of(SymbolOption.values())
                .filter(option -> emptyColumns.contains(option.getColumnName()))
                .mapToInt(SymbolOption::getMask)
                .sum();
        return requests.queryGroups(groupIds, Command.QuerySymbols.selectCustomized(optionMask)).stream()
                .map(result -> result.outcome() == Outcome.REFUSED
                        ? requests.queryGroups(List.of(result.groupId()), new Command.QuerySymbols(""))
                                .get(0)
                        : result)
                .toList();
    }

    private static void requireNoImplicitReset(List<ResultData.SymbolRow> currentSymbols, List<SymbolsFile.Row> rows) {
        Map<String, ResultData.SymbolRow> symbolsByName =
                currentSymbols.stream().collect(Collectors.toMap(ResultData.SymbolRow::symbol, symbol -> symbol));
        for (SymbolsFile.Row row : rows) {
            ResultData.SymbolRow current = symbolsByName.get(row.symbol().symbol());
            if (current != null) {
                row.findImplicitReset(GroupSymbols.getBasisPoints(current), current.valuation(), current.getTerms())
                        .ifPresent(problem -> {
                            throw new InvalidInputException(problem);
                        });
            }
        }
    }

    private static List<GroupResult> applyParts(
            GroupRequests requests, List<Integer> groupIds, List<Command.ApplySymbols> parts, CommandOrigin origin) {
        Map<Integer, GroupResult> resultsByGroupId = new TreeMap<>();
        List<Integer> remainingIds = new ArrayList<>(groupIds);
        CompletableFuture<Command> nextPart = CompletableFuture.completedFuture(parts.get(0));
        for (int index = 0; index < parts.size() && !remainingIds.isEmpty(); index++) {
            Command part = nextPart.join();
            if (index + 1 < parts.size()) {
                Command unpackedPart = parts.get(index + 1);
                nextPart = CompletableFuture.supplyAsync(
                        () -> requests.filePacker().apply(unpackedPart));
            }
            for (GroupResult result :
                    requests.executeInGroups(remainingIds, origin.derivePart(index), groupId -> part)) {
                resultsByGroupId.merge(result.groupId(), result, SymbolLoad::addPart);
                if (result.outcome() != Outcome.DONE) {
                    remainingIds.remove(Integer.valueOf(result.groupId()));
                }
            }
        }
        return List.copyOf(resultsByGroupId.values());
    }

    private static GroupResult addPart(GroupResult earlier, GroupResult part) {
        String message = part.outcome() == Outcome.DONE
                ? part.message()
                : part.message() + "; the file's first " + earlier.affectedCount() + " symbols are applied";
        return new GroupResult(
                part.groupId(),
                part.outcome(),
                message,
                part.journalIndex(),
                earlier.affectedCount() + part.affectedCount(),
                earlier.isRetry() && part.isRetry(),
                part.data());
    }
}
