package com.rakestone.admin.change;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.SymbolScales;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The scales of the journaled symbols. It asks the groups at the first call for a symbol, so a report without one costs nothing. */
public final class GroupScales implements SymbolScales {
    /** Exceeds a failover. A group that is down delays the result by this long, if another one answers. */
    private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(2);

    private final GroupRequests requests;
    private final Collection<Integer> groupIds;
    private final Map<Integer, Map<String, Scale>> formerScalesByDay = new HashMap<>();
    private @Nullable Map<String, Scale> scalesBySymbol;

    public GroupScales(GroupRequests requests, Collection<Integer> groupIds) {
        this.requests = requests;
        this.groupIds = groupIds;
    }

    /** Throws {@link AdminException} if no group answers, or if two have different scales for a symbol. */
    @Override
    public Scale getScale(String symbol) {
        return symbol.equals(LimitValues.ALL_SYMBOLS)
                ? Scale.DEFAULT
                : getScalesBySymbol().getOrDefault(symbol, Scale.DEFAULT);
    }

    /** Returns the scale of the amounts that the groups have stored on {@code tradingDay}. Each new day costs a query. */
    public Scale getScale(String symbol, int tradingDay) {
        return formerScalesByDay
                .computeIfAbsent(tradingDay, day -> queryScales(Command.QuerySymbols.selectFormerScales(day)))
                .getOrDefault(symbol, getScale(symbol));
    }

    /** Returns the scales other than the default. */
    public Map<String, Scale> getScalesBySymbol() {
        if (scalesBySymbol == null) {
            scalesBySymbol = queryScales(Command.QuerySymbols.SCALED);
        }
        return scalesBySymbol;
    }

    private Map<String, Scale> queryScales(Command.QuerySymbols query) {
        List<GroupResult> answers =
                groupIds.size() > 1 ? queryGroups(requests.limitTimeout(LOOKUP_TIMEOUT), query) : List.of();
        return mergeAnswers(answers.isEmpty() ? queryGroups(requests, query) : answers);
    }

    private List<GroupResult> queryGroups(GroupRequests timedRequests, Command.QuerySymbols query) {
        return timedRequests.queryGroups(groupIds, query).stream()
                .filter(result -> result.outcome() != Outcome.UNKNOWN)
                .toList();
    }

    private static Map<String, Scale> mergeAnswers(List<GroupResult> answers) {
        if (answers.isEmpty()) {
            throw new AdminException(
                    Outcome.UNKNOWN,
                    "no group has a primary that answers with its symbols' decimals; nothing was changed");
        }
        Map<String, Scale> scales = new HashMap<>();
        answers.stream()
                .flatMap(answer -> answer.data() instanceof ResultData.SymbolRows symbols
                        ? symbols.rows().stream()
                        : Stream.empty())
                .forEach(row -> {
                    if (!scales.computeIfAbsent(
                                    row.symbol(), key -> row.getTerms().scale())
                            .equals(row.getTerms().scale())) {
                        throw new AdminException(
                                Outcome.REFUSED,
                                "the groups have different decimals for symbol '" + row.symbol()
                                        + "'; repeat 'symbols apply'");
                    }
                });
        return scales;
    }
}
