package com.rakestone.cli.strategy;

import com.rakestone.protocol.Event;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Prints the events of the selected accounts, and records what it cannot print. */
final class DropCopyPrinter {
    /** Exceeds the events of any day, so the lines of a date that is opened again follow those of its earlier opening. */
    private static final long SEQUENCES_PER_OPENING = 1_000_000_000_000L;

    /** With {@code symbols}, an event without an order is omitted. One without a time is in every range. */
    record Filter(Set<String> symbols, long fromNs, long toNs) {
        boolean matchesEvent(Event event) {
            String symbol = event.executedOrder != null
                    ? event.executedOrder.symbol()
                    : event.order == null ? "" : event.order.symbol();
            return (symbols.isEmpty() || symbols.contains(symbol))
                    && (event.wallClockNs == 0 || (event.wallClockNs >= fromNs && event.wallClockNs < toNs));
        }
    }

    private final Set<String> accounts;
    private final Filter filter;
    private final PrintWriter output;
    private final PrintWriter errors;
    private final Map<Integer, Long> unattributedCountsByStrategy = new TreeMap<>();
    private final Set<String> gaps = new LinkedHashSet<>();

    DropCopyPrinter(Set<String> accounts, Filter filter, PrintWriter output, PrintWriter errors) {
        this.filter = filter;
        this.accounts = accounts;
        this.output = output;
        this.errors = errors;
    }

    /** Returns whether {@code event} is of the accounts. {@code strategyAccounts} are those that its strategy may trade. */
    boolean printEvent(
            int strategyId,
            Set<String> strategyAccounts,
            int groupId,
            int tradingDay,
            long formerOpeningCount,
            Event event) {
        boolean isSelected;
        if (event.executedOrder != null) {
            isSelected = accounts.contains(event.executedOrder.account());
        } else if (event.order != null) {
            isSelected = accounts.contains(event.order.account());
        } else {
            boolean hasSelectedAccount = strategyAccounts.stream().anyMatch(accounts::contains);
            isSelected = hasSelectedAccount && accounts.containsAll(strategyAccounts);
            if (hasSelectedAccount && !isSelected && !event.isOutcome() && event.clientOrderId != 0) {
                countUnattributedEvent(strategyId, groupId, event);
            }
        }
        if (isSelected && filter.matchesEvent(event)) {
            long sequence = formerOpeningCount * SEQUENCES_PER_OPENING + event.sequence;
            // The command flushes after each poll.
            output.append(EventJson.formatEvent(
                            groupId,
                            event,
                            sequence,
                            json -> json.writeNumberProperty("strategy", strategyId)
                                    .writeNumberProperty("trading_day", tradingDay)))
                    .append('\n');
        }
        return isSelected;
    }

    void printWarning(String message) {
        errors.println("rakestone: " + message);
    }

    void recordGap(String description) {
        gaps.add(description);
    }

    boolean hasGap() {
        return !gaps.isEmpty();
    }

    /** Returns an empty list if the output is complete. */
    List<String> listOmissions() {
        List<String> omissions = new ArrayList<>(gaps);
        unattributedCountsByStrategy.forEach((strategyId, count) -> omissions.add(
                count + " events of strategy " + strategyId + " were omitted, because their account is unknown"));
        return omissions;
    }

    private void countUnattributedEvent(int strategyId, int groupId, Event event) {
        if (unattributedCountsByStrategy.merge(strategyId, 1L, Long::sum) == 1) {
            printWarning(
                    "the events of strategy " + strategyId + " whose account is unknown are omitted, such as those of"
                            + " orders from before version 3; 'audit export' has them. The first is " + event
                            + " group=" + groupId);
        }
    }
}
