package com.rakestone.cli.admin;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.Outcome;
import com.rakestone.cli.ExitCodes;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.Scale;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Sends a feed's prices to one group, on a thread of its own, so that a group that is down delays no other. */
final class GroupFeed {
    /** A frozen replica delays one update by this long. The next one asks another replica. */
    private static final Duration STATUS_TIMEOUT = Duration.ofMillis(700);

    record Price(long value, Scale scale) {}

    private final int groupId;
    private final Duration interval;
    private final Consumer<String> warningPrinter;
    private final KnownSymbols symbols = new KnownSymbols();

    /** The reader thread overwrites a price that is not sent yet, so an outage leaves no backlog of old prices. */
    private final Map<String, Price> unsentPrices = new ConcurrentHashMap<>();

    private volatile boolean isAnswering = true;
    private long updateCount;
    private int statusReplicaId;

    GroupFeed(int groupId, Duration interval, Consumer<String> warningPrinter) {
        this.groupId = groupId;
        this.interval = interval;
        this.warningPrinter = warningPrinter;
    }

    int getGroupId() {
        return groupId;
    }

    boolean isAnswering() {
        return isAnswering;
    }

    /** Requires that {@link #sendUpdates} has returned. */
    long getUpdateCount() {
        return updateCount;
    }

    void putPrice(String symbol, Price price) {
        unsentPrices.put(symbol, price);
    }

    /** Returns the exit code of the last update, after the input's end. Throws {@link AdminException} if the group refuses one. */
    int sendUpdates(GroupRequests requests, BooleanSupplier isInputEnded) {
        int exitCode = ExitCodes.DONE;
        for (boolean isLastUpdate = false; !isLastUpdate; ) {
            LockSupport.parkNanos(interval.toNanos());
            isLastUpdate = isInputEnded.getAsBoolean();
            if (!unsentPrices.isEmpty()) {
                exitCode = trySendPrices(requests);
            }
        }
        return exitCode;
    }

    /** Keeps the prices for the next update if the group does not answer. */
    private int trySendPrices(GroupRequests requests) {
        try {
            int exitCode = sendPrices(requests);
            isAnswering = true;
            return exitCode;
        } catch (AdminException failure) {
            if (failure.getOutcome() == Outcome.REFUSED) {
                throw failure;
            }
            isAnswering = false;
            warningPrinter.accept("group " + groupId + " has old prices: " + failure.getMessage());
            return ExitCodes.UNKNOWN_OUTCOME;
        }
    }

    private int sendPrices(GroupRequests requests) {
        requireCurrentFile(requests);
        Map<String, Price> prices = new TreeMap<>(unsentPrices);
        Map<String, Price> knownPrices = new TreeMap<>(prices);
        knownPrices
                .keySet()
                .removeIf(symbol -> !symbols.contains(
                        symbol, () -> Optional.of(requests.executeStep(groupId, new Command.QuerySymbols("")))));
        if (!knownPrices.isEmpty()) {
            requests.executeStep(groupId, createCommand(knownPrices));
            updateCount++;
        }
        knownPrices.forEach(unsentPrices::remove);
        prices.keySet().removeAll(knownPrices.keySet());
        prices.keySet().stream()
                .findFirst()
                .ifPresent(symbol -> warningPrinter.accept("group " + groupId + " lacks " + prices.size()
                        + " symbols that another group has (first: " + symbol + "); repeat 'symbols apply'"));
        return prices.isEmpty() ? ExitCodes.DONE : ExitCodes.REFUSED;
    }

    private static Command createCommand(Map<String, Price> prices) {
        Map<String, Long> valuesBySymbol = new TreeMap<>();
        Map<String, Scale> scalesBySymbol = new TreeMap<>();
        prices.forEach((symbol, price) -> {
            valuesBySymbol.put(symbol, price.value());
            if (!price.scale().isDefault()) {
                scalesBySymbol.put(symbol, price.scale());
            }
        });
        return new Command.SetReferencePrices(valuesBySymbol, scalesBySymbol);
    }

    private void requireCurrentFile(GroupRequests requests) {
        for (int otherId : listRegisteredGroupIds(requests)) {
            if (requests.configuration().groups().stream().noneMatch(group -> group.id() == otherId)) {
                throw new AdminException(
                        Outcome.REFUSED,
                        "the journal lists group " + otherId
                                + ", but the configuration file omits it; repeat the command with the current file");
            }
        }
    }

    /** The first update reads the journal. Later ones read a replica's status, which does not list the whole topology. */
    private List<Integer> listRegisteredGroupIds(GroupRequests requests) {
        if (updateCount == 0) {
            return requests.executeStep(groupId, new Command.QueryGroupState())
                    .getData(ResultData.GroupState.class)
                    .registeredGroupIds();
        }
        Optional<EngineSummary> engine = requests.client()
                .getReplicaStatus(groupId, statusReplicaId, STATUS_TIMEOUT)
                .findCurrentEngine();
        if (engine.isEmpty()) {
            statusReplicaId = (statusReplicaId + 1)
                    % requests.configuration().getGroup(groupId).replicas().size();
        }
        return engine.map(EngineSummary::registeredGroupIds).orElse(List.of());
    }
}
