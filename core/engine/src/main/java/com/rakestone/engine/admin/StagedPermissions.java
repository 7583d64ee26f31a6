package com.rakestone.engine.admin;

import com.rakestone.engine.api.Topology;
import com.rakestone.engine.state.PermissionTable;
import com.rakestone.engine.state.StagingTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.protocol.sbe.StagedPermissionDecoder;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;

/** The permissions of the staged topology. There can be 262,144, so it creates no object for one. */
final class StagedPermissions {
    private final State state;
    private final StagingTable staging;
    private final PermissionTable permissions;
    private final StagedPermissionDecoder decoder = new StagedPermissionDecoder();
    private final IntArrayList strategyIds = new IntArrayList();
    private final Set<String> newAccounts = new LinkedHashSet<>();

    /** The rows of {@link #permissions} that the staged topology lacks. */
    private final BitSet removedRows = new BitSet();

    private int rowCount;

    /** Throws {@link CommandRefusal} at the first invalid row. */
    StagedPermissions(State state) {
        this.state = state;
        staging = state.staging;
        permissions = state.permissions;
        permissions.forEachRow(removedRows::set);
        BitSet seenIds = new BitSet();
        for (int row = findNextRow(0); row != 0; row = findNextRow(row)) {
            int strategyId = Validation.requireId("strategyId", decoder.strategyId());
            if (!seenIds.get(strategyId)) {
                seenIds.set(strategyId);
                strategyIds.addInt(strategyId);
            }
            int accountId = findAccountId();
            if (accountId >= 0) {
                removedRows.clear(permissions.findRow(strategyId, accountId));
            } else if (!decoder.account().isEmpty()) {
                newAccounts.add(Validation.requireName("account", decoder.account()));
            }
            rowCount++;
        }
    }

    int getRowCount() {
        return rowCount;
    }

    /** Returns the strategies in the order of their first rows. */
    List<Integer> listStrategyIds() {
        return strategyIds;
    }

    Stream<String> streamNewAccounts() {
        return newAccounts.stream();
    }

    /** Returns the first row of the lowest strategy ID that loses a permission. It must precede {@link #replacePermissions}. */
    Optional<Topology.Permission> findRemoval() {
        return removedRows.stream()
                .reduce((first, second) -> getStrategyId(second) < getStrategyId(first) ? second : first)
                .stream()
                .mapToObj(row -> new Topology.Permission(
                        getStrategyId(row),
                        state.accounts.getName(permissions.getInt(row, PermissionTable.ACCOUNT_ID))))
                .findFirst();
    }

    boolean hasRemoval() {
        return !removedRows.isEmpty();
    }

    void replacePermissions() {
        removedRows.stream().forEach(this::recordLostAccount);
        newAccounts.forEach(state.accounts::internName);
        permissions.deleteAllRows();
        for (int row = findNextRow(0); row != 0; row = findNextRow(row)) {
            int accountId = findAccountId();
            if (accountId >= 0) {
                permissions.findOrInsertRow(decoder.strategyId(), accountId);
            }
        }
    }

    private void recordLostAccount(int permissionRow) {
        int strategyId = getStrategyId(permissionRow);
        state.strategies.setFlag(strategyId, StrategyTable.HAS_KEPT_ACCOUNTS, false);
        if (state.strategies.isSet(strategyId, StrategyTable.LAST_SEQUENCE)) {
            state.formerPermissions.findOrInsertRow(
                    strategyId, permissions.getInt(permissionRow, PermissionTable.ACCOUNT_ID));
        }
    }

    private int getStrategyId(int permissionRow) {
        return permissions.getInt(permissionRow, PermissionTable.STRATEGY_ID);
    }

    /** Points {@link #decoder} at the first permission after the staged {@code row}, and returns its row or 0. */
    private int findNextRow(int row) {
        for (int nextRow = row + 1; nextRow <= staging.size(); nextRow++) {
            if (staging.getInt(nextRow, StagingTable.ENTRY_TYPE) == StagedPermissionDecoder.TEMPLATE_ID) {
                staging.decodeRow(nextRow, decoder);
                return nextRow;
            }
        }
        return 0;
    }

    private int findAccountId() {
        int accountId = state.accounts.findId(decoder.buffer(), StagedPermissionDecoder.accountEncodingOffset());
        // A malformed field can have bytes after the end of its name.
        return accountId >= 0 ? accountId : state.accounts.findId(decoder.account());
    }
}
