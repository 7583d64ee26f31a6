package com.rakestone.client;

import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.sbe.HaltScope;
import java.util.Map;

/** A change of the halts or limits that apply to a strategy in one group. */
public sealed interface RiskNotice {
    /**
     * New orders and replaces in the scope are denied.
     *
     * @param target the name of the account, venue or symbol; empty for the firm and for the strategy itself
     */
    record Halted(HaltScope scope, String target) implements RiskNotice {}

    /** The halt with this scope and target has ended. Another may still apply. */
    record Resumed(HaltScope scope, String target) implements RiskNotice {}

    /**
     * An account's limits, at the first logon and after a change of them or of an override for a symbol.
     *
     * @param limits the account-wide limits that are set
     * @param revision changes with any limit of the group
     */
    record LimitsChanged(String account, Map<LimitType, Long> limits, int revision) implements RiskNotice {}

    /**
     * The group's share of a limit of the strategy or of the firm, at the first logon and after a change.
     *
     * @param limit {@link LimitType#UNSET} if it was removed
     */
    record ScopeLimitChanged(HaltScope scope, ScopeLimitType type, long limit) implements RiskNotice {}
}
