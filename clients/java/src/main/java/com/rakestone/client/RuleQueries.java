package com.rakestone.client;

import com.rakestone.protocol.Frame;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.TickRange;
import com.rakestone.protocol.reference.TradingRules;
import com.rakestone.protocol.sbe.SymbolQueryEncoder;
import com.rakestone.protocol.sbe.SymbolRulesDecoder;
import com.rakestone.transport.Connection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One group's unanswered queries for a symbol's rules. Each logon sends them again. */
final class RuleQueries {
    private final Map<String, CompletableFuture<Optional<TradingRules>>> resultsBySymbol = new LinkedHashMap<>();
    private final Deque<String> unsentSymbols = new ArrayDeque<>();
    private boolean isClosed;

    CompletableFuture<Optional<TradingRules>> addQuery(String symbol) {
        CompletableFuture<Optional<TradingRules>> result = resultsBySymbol.computeIfAbsent(symbol, key -> {
            unsentSymbols.add(key);
            return new CompletableFuture<>();
        });
        if (isClosed) {
            cancelQueries();
        }
        return result;
    }

    void rewindQueries() {
        unsentSymbols.clear();
        unsentSymbols.addAll(resultsBySymbol.keySet());
    }

    void sendQueries(Connection connection) {
        while (!unsentSymbols.isEmpty()
                && connection.getSendSpace() >= Frame.HEADER_LENGTH + SymbolQueryEncoder.BLOCK_LENGTH) {
            String symbol = unsentSymbols.removeFirst();
            if (connection.getProtocolVersion() >= Scale.STRATEGY_PROTOCOL_VERSION) {
                connection.claimMessage(new SymbolQueryEncoder()).symbol(symbol);
            } else {
                Objects.requireNonNull(resultsBySymbol.remove(symbol))
                        .completeExceptionally(new UnsupportedOperationException(
                                "the gateway's release has only the default scale, and answers no query"));
            }
        }
    }

    void onAnswer(SymbolRulesDecoder answer) {
        CompletableFuture<Optional<TradingRules>> result = resultsBySymbol.remove(answer.symbol());
        unsentSymbols.remove(answer.symbol());
        List<TickRange> tickTable = new ArrayList<>();
        answer.tickRanges().forEach(range -> tickTable.add(new TickRange(range.minPrice(), range.tickSize())));
        if (result != null) {
            result.complete(Optional.of(new TradingRules(
                            Scale.ofCode(answer.scale()), answer.tickSize(), answer.lotSize(), List.copyOf(tickTable)))
                    .filter(rules -> rules.tickSize() != 0));
        }
    }

    void cancelQueries() {
        isClosed = true;
        List<CompletableFuture<?>> results = List.copyOf(resultsBySymbol.values());
        resultsBySymbol.clear();
        unsentSymbols.clear();
        results.forEach(result -> result.cancel(false));
    }
}
