package com.rakestone.legacy.v4.engine.admin;

import static com.rakestone.legacy.v4.engine.table.SlotTable.NO_ROW;

import com.rakestone.legacy.v4.engine.api.EngineSummary.LimitsHash;
import com.rakestone.legacy.v4.engine.state.AccountTable;
import com.rakestone.legacy.v4.engine.state.GroupTable;
import com.rakestone.legacy.v4.engine.state.OverrideTable;
import com.rakestone.legacy.v4.engine.state.PositionTable;
import com.rakestone.legacy.v4.engine.state.State;
import com.rakestone.legacy.v4.engine.table.Hashes;
import com.rakestone.legacy.v4.protocol.reference.LimitType;
import com.rakestone.legacy.v4.protocol.reference.ScopeLimitType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Hashes the limits that several groups must agree on. Names enter by their hashes, because each group has its own IDs. */
final class LimitsHashes {
    private final State state;

    // The overrides can have 262,144 rows, so the accounts are hashed only after a change.
    private List<LimitsHash> accountHashes = List.of();
    private List<Long> hashedVersion = List.of();

    LimitsHashes(State state) {
        this.state = state;
    }

    /** A sole group has none, nor has one without accounts. */
    List<LimitsHash> listHashes() {
        if (state.routes.size() == 0
                || (state.registeredGroups.listIds().size() < 2
                        && !state.group.isSet(GroupTable.HAS_SHARED_ACCOUNTS))) {
            return List.of();
        }
        List<LimitsHash> hashes = new ArrayList<>(listAccountHashes());
        hashes.add(hashScopeLimits("the firm", state.scopeLimits.findFirmRow()));
        state.strategies
                .streamIds()
                .forEach(strategyId -> hashes.add(
                        hashScopeLimits("strategy " + strategyId, state.scopeLimits.findStrategyRow(strategyId))));
        return hashes;
    }

    private LimitsHash hashScopeLimits(String scope, int row) {
        long hash = 0;
        for (ScopeLimitType type : ScopeLimitType.ALL) {
            boolean hasLimit = row != NO_ROW && state.scopeLimits.hasLimit(row, type);
            hash = Hashes.combineHash(hash, hasLimit ? state.scopeLimits.getLimit(row, type) : LimitType.NONE);
        }
        return new LimitsHash(scope, Long.toHexString(hash));
    }

    private List<LimitsHash> listAccountHashes() {
        List<Long> version = List.of(state.limitHistory.getDigest(), state.shared.accountGroups.getDigest());
        if (!version.equals(hashedVersion)) {
            hashedVersion = version;
            accountHashes = hashSharedAccounts();
        }
        return accountHashes;
    }

    /** Returns one hash for the accounts of each set of groups. */
    private List<LimitsHash> hashSharedAccounts() {
        long[] overrideHashes = hashOverrides();
        Map<String, Long> hashesByScope = new TreeMap<>();
        for (int accountId = 0; accountId < state.accounts.size(); accountId++) {
            if (state.accounts.isSet(accountId, AccountTable.IS_SHARED)) {
                long hash = Hashes.combineHash(state.accounts.getLongNameHash(accountId), overrideHashes[accountId]);
                for (LimitType type : LimitType.ALL) {
                    hash = Hashes.combineHash(hash, state.limits.getAccountLimit(accountId, type));
                }
                Set<Integer> groupIds = new TreeSet<>(state.shared.accountGroups.listGroupIds(accountId));
                hashesByScope.merge("the accounts of groups " + groupIds, hash, Long::sum);
            }
        }
        return hashesByScope.entrySet().stream()
                .map(entry -> new LimitsHash(entry.getKey(), Long.toHexString(entry.getValue())))
                .toList();
    }

    /** Returns a sum for each account ID, which does not depend on the order of the rows. */
    private long[] hashOverrides() {
        long[] hashes = new long[state.accounts.size()];
        OverrideTable overrides = state.limits.getActiveOverrides();
        for (int row = 1; row <= overrides.size(); row++) {
            int position = overrides.getInt(row, OverrideTable.POSITION);
            long hash = state.symbols.getLongNameHash(state.positions.getInt(position, PositionTable.SYMBOL_ID));
            hash = Hashes.combineHash(hash, overrides.getLimit(position, LimitType.MAX_LONG_POSITION));
            hashes[overrides.getInt(row, OverrideTable.ACCOUNT_ID)] +=
                    Hashes.combineHash(hash, overrides.getLimit(position, LimitType.MAX_SHORT_POSITION));
        }
        return hashes;
    }
}
