package com.rakestone.engine.state;

import com.rakestone.engine.api.ReferenceSnapshot.Permission;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The set of (strategy ID, account ID) pairs that may trade. */
public final class PermissionTable extends KeyedTable {
    public static final Column STRATEGY_ID = OWNER;
    public static final Column ACCOUNT_ID = KEY;

    // Queries and commands repeat these lists, which can have 262,144 rows, so they are built only after a change.
    private Map<Integer, List<String>> accountsByStrategy = Map.of();
    private long groupedDigest;
    private List<Permission> listedPermissions = List.of();
    private List<Permission> listedFormerPermissions = List.of();
    private long listedDigest;

    PermissionTable() {
        super(createKeyedLayout(), 0);
    }

    public boolean isPermitted(int strategyId, int accountId) {
        return findRow(strategyId, accountId) != NO_ROW;
    }

    /** Returns each strategy's accounts, in the order of the rows. */
    public Map<Integer, List<String>> getAccountsByStrategy(AccountTable accounts) {
        if (groupedDigest != getDigest()) {
            groupedDigest = getDigest();
            accountsByStrategy = streamRows()
                    .boxed()
                    .collect(Collectors.groupingBy(
                            row -> getInt(row, STRATEGY_ID),
                            Collectors.mapping(
                                    row -> accounts.getName(getInt(row, ACCOUNT_ID)),
                                    Collectors.toUnmodifiableList())));
        }
        return accountsByStrategy;
    }

    List<Permission> listPermissions(StrategyTable strategies, AccountTable accounts) {
        List<Permission> former = IntStream.range(1, strategies.getRowLimit())
                .filter(strategyId -> strategies.isConfigured(strategyId)
                        || strategies.isSet(strategyId, StrategyTable.LAST_SEQUENCE))
                .filter(strategyId -> !strategies.isSet(strategyId, StrategyTable.HAS_KEPT_ACCOUNTS))
                .boxed()
                .flatMap(strategyId -> strategies.isSet(strategyId, StrategyTable.HAS_LOST_ACCOUNT)
                        ? Stream.of(new Permission(strategyId, ""), new Permission(strategyId, Permission.LOST_ACCOUNT))
                        : Stream.of(new Permission(strategyId, "")))
                .toList();
        if (listedDigest != getDigest() || !former.equals(listedFormerPermissions)) {
            listedDigest = getDigest();
            listedFormerPermissions = former;
            Stream<Permission> current = streamRows()
                    .mapToObj(
                            row -> new Permission(getInt(row, STRATEGY_ID), accounts.getName(getInt(row, ACCOUNT_ID))));
            listedPermissions = Stream.concat(current, former.stream())
                    .sorted(Comparator.comparingInt(Permission::strategyId).thenComparing(Permission::account))
                    .toList();
        }
        return listedPermissions;
    }
}
