package com.rakestone.client;

import com.rakestone.client.RiskNotice.Halted;
import com.rakestone.client.RiskNotice.LimitsChanged;
import com.rakestone.client.RiskNotice.Resumed;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.sbe.HaltNoticeDecoder;
import com.rakestone.protocol.sbe.HaltScope;
import com.rakestone.protocol.sbe.LimitsNoticeDecoder;
import com.rakestone.protocol.sbe.RiskStatusEndDecoder;
import com.rakestone.protocol.sbe.ScopeLimitNoticeDecoder;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One group's halts and limits. Each logon repeats them all, and only the differences become notices. */
final class RiskStatus {
    private final GroupRoute route;
    private final Set<Halted> halts = new LinkedHashSet<>();

    /** The halts of the previous logon that the current one has not repeated yet. */
    private final Set<Halted> unconfirmedHalts = new LinkedHashSet<>();

    private final Map<String, LimitsChanged> limitsByAccount = new HashMap<>();
    private final Map<Map.Entry<HaltScope, ScopeLimitType>, Long> scopeLimits = new HashMap<>();
    private final ArrayDeque<RiskNotice> undeliveredNotices = new ArrayDeque<>();
    private long wallClockOffsetNs;

    RiskStatus(GroupRoute route) {
        this.route = route;
    }

    void onLogonAccepted() {
        unconfirmedHalts.addAll(halts);
    }

    /** Returns false if {@code frame} is of another kind. */
    boolean tryApplyFrame(InboundFrame frame) {
        switch (frame.getKind()) {
            case HALT_NOTICE -> onHaltNotice(frame.haltNotice);
            case LIMITS_NOTICE -> onLimitsNotice(frame.limitsNotice);
            case SCOPE_LIMIT_NOTICE -> onScopeLimitNotice(frame.scopeLimitNotice);
            case RISK_STATUS_END -> onStatusEnd(frame.riskStatusEnd);
            default -> {
                return false;
            }
        }
        return true;
    }

    private void onHaltNotice(HaltNoticeDecoder notice) {
        HaltScope scope = HaltScope.get(notice.scope());
        if (scope != HaltScope.VENUE) {
            setHalted(new Halted(scope, notice.targetName()), notice.isHalted() != 0);
            return;
        }
        route.venueIds().forEach((venue, venueId) -> {
            if (venueId == notice.venueId()) {
                setHalted(new Halted(scope, venue), notice.isHalted() != 0);
            }
        });
    }

    private void onLimitsNotice(LimitsNoticeDecoder notice) {
        Map<LimitType, Long> limits = new EnumMap<>(LimitType.class);
        LimitsNoticeDecoder.LimitsDecoder amounts = notice.limits();
        for (LimitType type : LimitType.ALL) {
            if (amounts.hasNext() && amounts.next().amount() != LimitType.UNSET) {
                limits.put(type, amounts.amount());
            }
        }
        LimitsChanged change =
                new LimitsChanged(notice.account(), Collections.unmodifiableMap(limits), notice.revision());
        if (!change.equals(limitsByAccount.put(change.account(), change))) {
            undeliveredNotices.add(change);
        }
    }

    /** Ignores a type of a later release. */
    private void onScopeLimitNotice(ScopeLimitNoticeDecoder notice) {
        if (notice.typeIndex() >= ScopeLimitType.ALL.size()) {
            return;
        }
        HaltScope scope = HaltScope.get(notice.scope());
        ScopeLimitType type = ScopeLimitType.ALL.get(notice.typeIndex());
        Long previous = scopeLimits.put(Map.entry(scope, type), notice.amount());
        if (notice.amount() != Objects.requireNonNullElse(previous, LimitType.UNSET)) {
            undeliveredNotices.add(new RiskNotice.ScopeLimitChanged(scope, type, notice.amount()));
        }
    }

    private void onStatusEnd(RiskStatusEndDecoder end) {
        wallClockOffsetNs = end.wallClockOffsetNs();
        List.copyOf(unconfirmedHalts).forEach(halt -> setHalted(halt, false));
    }

    @Nullable
    RiskNotice pollNotice() {
        return undeliveredNotices.poll();
    }

    long toWallClockNs(long journalTimeNs) {
        return journalTimeNs + wallClockOffsetNs;
    }

    boolean isHalted(String venue, String account, String symbol) {
        return !halts.isEmpty()
                && route.venueIds().containsKey(venue)
                && (halts.contains(new Halted(HaltScope.FIRM, ""))
                        || halts.contains(new Halted(HaltScope.STRATEGY, ""))
                        || halts.contains(new Halted(HaltScope.VENUE, venue))
                        || halts.contains(new Halted(HaltScope.ACCOUNT, account))
                        || halts.contains(new Halted(HaltScope.SYMBOL, symbol)));
    }

    private void setHalted(Halted halt, boolean isHalted) {
        unconfirmedHalts.remove(halt);
        if (isHalted ? halts.add(halt) : halts.remove(halt)) {
            undeliveredNotices.add(isHalted ? halt : new Resumed(halt.scope(), halt.target()));
        }
    }
}
