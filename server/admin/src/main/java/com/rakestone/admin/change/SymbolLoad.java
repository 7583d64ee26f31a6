package com.rakestone.admin.change;

import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.SymbolsFile;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ResultData;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Applies a file of symbols, unless an empty cell would reset a symbol's own value to the default. */
public final class SymbolLoad {
    private SymbolLoad() {}

    /** Throws {@link InvalidInputException} for such a cell. A group whose symbols cannot be read keeps them. */
    public static List<GroupResult> applySymbols(
            GroupRequests requests, List<SymbolsFile.Row> rows, CommandOrigin origin) {
        GroupStates states = GroupStates.read(requests);
        Map<String, SymbolsFile.Row> rowsBySymbol =
                rows.stream().collect(Collectors.toMap(row -> row.symbol().symbol(), row -> row));
        List<Integer> groupIds = new ArrayList<>();
        for (GroupResult result : requests.queryGroups(states.getGroupIds(), new Command.QuerySymbols(""))) {
            if (result.outcome() == Outcome.UNKNOWN) {
                states.failures().add(result);
                continue;
            }
            groupIds.add(result.groupId());
            // Version 2 refuses the query, and has no valuations.
            if (result.data() instanceof ResultData.SymbolRows current) {
                current.rows()
                        .forEach(symbol -> Optional.ofNullable(rowsBySymbol.get(symbol.symbol()))
                                .flatMap(row -> row.findImplicitReset(
                                        GroupSymbols.getBasisPoints(symbol), symbol.valuation(), symbol.getTerms()))
                                .ifPresent(problem -> {
                                    throw new InvalidInputException(problem);
                                }));
            }
        }
        return states.mergeFailures(requests.executeInGroups(groupIds, origin, groupId -> buildCommand(rows)));
    }

    private static Command buildCommand(List<SymbolsFile.Row> rows) {
        return new Command.ApplySymbols(
                rows.stream().map(SymbolsFile.Row::toExplicitDefinition).toList());
    }
}
