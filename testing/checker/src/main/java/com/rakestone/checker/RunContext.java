package com.rakestone.checker;

import com.rakestone.checker.history.Exemption;
import com.rakestone.checker.history.History;
import com.rakestone.checker.history.ImportedEvent;
import com.rakestone.checker.history.RunMetadata;
import com.rakestone.checker.result.Check;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.SymbolDefinition;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What every check of one history shares. Thread-safe. */
final class RunContext {
    /** The checks that need the orders and fills of the whole trading day. */
    static final Set<Check> WHOLE_DAY_CHECKS = Set.of(
            Check.UNAUTHORIZED_ARRIVAL,
            Check.LOST_REPORT,
            Check.UNREPORTED_EVENT,
            Check.LEDGER_EXPOSURE,
            Check.JOURNAL_EXPOSURE,
            Check.FINAL_EXPOSURE,
            Check.FIRM_LIMIT,
            Check.EXPOSURE_MISMATCH,
            Check.LIFECYCLE,
            Check.REPORT_ORDER);

    final RunMetadata metadata;
    final NameDictionary names;
    final ViolationLog violations;
    final long endTimeNs;
    final boolean hasLedgers;
    final boolean hasSelfTradePrevention;

    /** Whether there are ledger times that compare with the strategies' times. */
    final boolean hasArrivalTimes;

    /** Sorted by start time. */
    final List<Exemption> exemptions;

    private final Map<String, SymbolRules> symbols;
    private final Map<String, SymbolRules> raisedSymbols = new HashMap<>();
    private final boolean hasValuationsOrTerms;
    private final Set<ImportedEvent> importedEvents;
    private final Map<String, LimitSchedule> schedules;

    RunContext(
            History history,
            Set<ImportedEvent> importedEvents,
            NameDictionary names,
            ViolationLog violations,
            long lastTimeNs) {
        this.importedEvents = importedEvents;
        this.names = names;
        this.violations = violations;
        metadata = history.metadata();
        endTimeNs = Math.max(metadata.endTimeNs(), lastTimeNs);
        hasLedgers = !history.ledgers().isEmpty();
        hasArrivalTimes = hasLedgers && metadata.commonClock();
        exemptions = metadata.exemptions().stream()
                .sorted(Comparator.comparingLong(Exemption::startTimeNs))
                .toList();
        symbols = history.symbols().stream().collect(Collectors.toMap(SymbolDefinition::symbol, SymbolRules::of));
        for (SymbolDefinition symbol : history.symbols()) {
            Long price = metadata.raisedReferencePrices().get(symbol.symbol());
            if (price != null) {
                raisedSymbols.put(symbol.symbol(), SymbolRules.of(symbol.withReferencePrice(price)));
            }
        }
        hasValuationsOrTerms = history.symbols().stream()
                .anyMatch(symbol ->
                        symbol.valuation().isPresent() || symbol.terms().isPresent());
        schedules = LimitSchedule.createSchedules(history);
        hasSelfTradePrevention =
                schedules.values().stream().anyMatch(schedule -> schedule.isEverEnabled(LimitType.PREVENT_SELF_TRADES));
    }

    boolean isImported(int strategyId, Event event) {
        return !importedEvents.isEmpty() && importedEvents.contains(ImportedEvent.fromEvent(strategyId, event));
    }

    @Nullable
    SymbolRules findSymbol(String symbol) {
        return symbols.get(symbol);
    }

    /** Returns the rules while the symbol had its raised reference price, if it had one. */
    @Nullable
    SymbolRules findRaisedSymbol(String symbol) {
        return raisedSymbols.get(symbol);
    }

    /** An unknown symbol has no multiplier. */
    long computeNotional(String symbol, long quantity, long price) {
        SymbolRules rules = hasValuationsOrTerms ? symbols.get(symbol) : null;
        return rules == null ? quantity * price : rules.computeNotional(quantity, rules.toUnitValue(price));
    }

    /** Returns what a working order reserves. It is valued at the band's top if a fill's price can have a higher magnitude than {@code price}. */
    long computeReservation(String symbol, long quantity, long price, boolean isProtectedBuy) {
        SymbolRules rules = isProtectedBuy && !hasValuationsOrTerms ? null : symbols.get(symbol);
        if (rules == null) {
            return quantity * price;
        }
        return rules.computeNotional(
                quantity, isProtectedBuy && !rules.isSigned() ? rules.toUnitValue(price) : rules.getBandTopValue());
    }

    Scale getScale(String symbol) {
        SymbolRules rules = hasValuationsOrTerms ? symbols.get(symbol) : null;
        return rules == null ? Scale.DEFAULT : rules.rules().scale();
    }

    long toPositivePrice(String symbol, long price) {
        SymbolRules rules = symbols.get(symbol);
        return rules == null ? price : rules.toPositivePrice(price);
    }

    LimitSchedule getLimits(String account) {
        LimitSchedule schedule = schedules.get(account);
        return schedule != null ? schedule : new LimitSchedule(metadata.commonClock());
    }

    Set<Check> getSkippedChecks() {
        Set<Check> skipped = EnumSet.noneOf(Check.class);
        if (!hasLedgers) {
            skipped.addAll(EnumSet.range(Check.LOST_REQUEST, Check.STALE_EPOCH));
            skipped.addAll(List.of(Check.FINAL_EXPOSURE, Check.REPORT_ORDER));
        }
        if (!hasArrivalTimes) {
            skipped.addAll(List.of(Check.LEDGER_EXPOSURE, Check.WAIT));
        }
        if (!metadata.commonClock()) {
            skipped.add(Check.CROSS_GROUP_RATE_LIMIT);
        }
        if (metadata.gatewayExposure() == null || !hasLedgers) {
            skipped.add(Check.EXPOSURE_MISMATCH);
        }
        if (metadata.partialDay()) {
            skipped.addAll(WHOLE_DAY_CHECKS);
        }
        return skipped;
    }
}
