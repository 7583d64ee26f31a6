package com.rakestone.checker;

import com.rakestone.checker.history.History;
import com.rakestone.checker.history.LimitChange;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.SymbolLimits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** The successive limits of one account. */
final class LimitSchedule {
    /** The value of every limit of an account that has none. */
    static final long UNDEFINED = Long.MIN_VALUE;

    private final boolean hasCommonClock;
    private final List<Version> versions = new ArrayList<>(1);

    LimitSchedule(boolean hasCommonClock) {
        this.hasCommonClock = hasCommonClock;
    }

    /** Returns the schedule of each account that has limits at any time. */
    static Map<String, LimitSchedule> createSchedules(History history) {
        List<LimitChange> changes = new ArrayList<>(history.metadata().limitChanges());
        changes.add(0, new LimitChange(Long.MIN_VALUE, Long.MIN_VALUE, 0, history.limits()));
        Map<String, LimitSchedule> schedules = new HashMap<>();
        for (LimitChange change : changes) {
            Map<String, Map<String, SymbolLimits>> overridesByAccount = change.limits().overrides().stream()
                    .collect(Collectors.groupingBy(
                            SymbolLimits::account, Collectors.toMap(SymbolLimits::symbol, Function.identity())));
            for (AccountLimits limits : change.limits().accounts()) {
                schedules
                        .computeIfAbsent(
                                limits.account(),
                                key -> new LimitSchedule(history.metadata().commonClock()))
                        .versions
                        .add(new Version(change, limits, overridesByAccount.getOrDefault(limits.account(), Map.of())));
            }
        }
        return schedules;
    }

    boolean isEverEnabled(LimitType optionalType) {
        return versions.stream().anyMatch(version -> optionalType.isEnabledBy(version.limits.getLimit(optionalType)));
    }

    /** Returns whether every version that can have been in force for {@code admission} enables the mode. */
    boolean isCertainlyEnabled(Admission admission, LimitType mode) {
        return getLimit(admission, version -> version.limits.getLimit(mode) > 0 ? 0 : 1) == 0;
    }

    /** Returns the highest value of {@code limit} among the versions that can have been in force for {@code admission}. */
    long getLimit(Admission admission, ToLongFunction<Version> limit) {
        long highest = UNDEFINED;
        for (int index = versions.size() - 1; index >= 0; index--) {
            Version version = versions.get(index);
            LimitChange change = version.change;
            if (change.journalIndex() > 0 && admission.journalIndex() > 0) {
                if (change.journalIndex() <= admission.journalIndex()) {
                    return Math.max(highest, limit.applyAsLong(version));
                }
            } else if (!hasCommonClock || change.requestTimeNs() <= admission.latestTimeNs()) {
                highest = Math.max(highest, limit.applyAsLong(version));
                if (hasCommonClock && change.confirmTimeNs() < admission.earliestTimeNs()) {
                    break;
                }
            }
        }
        return highest;
    }

    /** The limits of the account after {@code change}. */
    record Version(LimitChange change, AccountLimits limits, Map<String, SymbolLimits> overrides) {
        /** Returns {@link LimitType#NONE} if the limit is not set. */
        long getOptionalLimit(LimitType type) {
            return limits.values().getOrDefault(type, LimitType.NONE);
        }

        private boolean isReduceOnly() {
            return limits.getLimit(LimitType.REDUCE_ONLY) > 0;
        }

        long getMaxLongPosition(String symbol, Scale scale) {
            SymbolLimits override = overrides.get(symbol);
            if (isReduceOnly()) {
                return 0;
            }
            return override == null ? scale.fromWholeQuantity(limits.maxLongPosition()) : override.maxLongPosition();
        }

        long getMaxShortPosition(String symbol, Scale scale) {
            SymbolLimits override = overrides.get(symbol);
            if (isReduceOnly()) {
                return 0;
            }
            return override == null ? scale.fromWholeQuantity(limits.maxShortPosition()) : override.maxShortPosition();
        }
    }
}
