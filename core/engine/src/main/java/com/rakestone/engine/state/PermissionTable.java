package com.rakestone.engine.state;

import com.rakestone.engine.api.ReferenceSnapshot.Permission;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import java.util.AbstractList;
import java.util.Arrays;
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

    // By strategy ID: its first row, and the row after its last. A topology inserts each strategy's rows together.
    private int[] startRows = {};
    private int[] endRows = {};
    private long indexedDigest;

    PermissionTable() {
        super(createKeyedLayout(), 0);
    }

    public boolean isPermitted(int strategyId, int accountId) {
        return findRow(strategyId, accountId) != NO_ROW;
    }

    /** Returns the strategy's rows in ascending order, without visiting those of other strategies. */
    public IntStream streamStrategyRows(int strategyId) {
        if (indexedDigest != getDigest()) {
            indexStrategies();
        }
        return strategyId >= endRows.length
                ? IntStream.empty()
                : IntStream.range(startRows[strategyId], endRows[strategyId])
                        .filter(row -> getInt(row, STRATEGY_ID) == strategyId);
    }

    private void indexStrategies() {
        indexedDigest = getDigest();
        int maxStrategyId =
                streamRows().map(row -> getInt(row, STRATEGY_ID)).max().orElse(0);
        startRows = new int[maxStrategyId + 1];
        endRows = new int[maxStrategyId + 1];
        forEachRow(row -> {
            int strategyId = getInt(row, STRATEGY_ID);
            if (startRows[strategyId] == NO_ROW) {
                startRows[strategyId] = row;
            }
            endRows[strategyId] = row + 1;
        });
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

    List<Permission> listPermissions(
            PermissionTable formerPermissions, StrategyTable strategies, AccountTable accounts) {
        Stream<Permission> unnamed = IntStream.range(1, strategies.getRowLimit())
                .filter(strategyId -> strategies.isConfigured(strategyId)
                        || strategies.isSet(strategyId, StrategyTable.LAST_SEQUENCE))
                .filter(strategyId -> !strategies.isSet(strategyId, StrategyTable.HAS_KEPT_ACCOUNTS))
                .mapToObj(strategyId -> new Permission(strategyId, ""));
        Stream<Permission> named = formerPermissions
                .streamRows()
                .mapToObj(row -> new Permission(
                        formerPermissions.getInt(row, STRATEGY_ID),
                        accounts.getName(formerPermissions.getInt(row, ACCOUNT_ID))));
        List<Permission> former = Stream.concat(unnamed, named).toList();
        if (listedDigest != getDigest() || !former.equals(listedFormerPermissions)) {
            listedDigest = getDigest();
            listedFormerPermissions = former;
            listedPermissions = sortPermissions(accounts, former);
        }
        return listedPermissions;
    }

    /** Sorts by strategy ID and account. A permission is one word until it is read, which another thread does. */
    private List<Permission> sortPermissions(AccountTable accounts, List<Permission> former) {
        String[] names = Stream.concat(
                        IntStream.range(0, accounts.size()).mapToObj(accounts::getName),
                        former.stream().map(Permission::account))
                .distinct()
                .sorted()
                .toArray(String[]::new);
        int[] ranks = IntStream.range(0, accounts.size())
                .map(accountId -> Arrays.binarySearch(names, accounts.getName(accountId)))
                .toArray();
        long[] keys = new long[size() + former.size()];
        int keyCount = 0;
        for (int row = NO_ROW + 1; row < getRowLimit(); row++) {
            if (isAllocated(row)) {
                keys[keyCount++] = get(row, STRATEGY_ID) << Integer.SIZE | ranks[getInt(row, ACCOUNT_ID)];
            }
        }
        for (Permission row : former) {
            keys[keyCount++] = (long) row.strategyId() << Integer.SIZE | Arrays.binarySearch(names, row.account());
        }
        Arrays.sort(keys);
        return new AbstractList<>() {
            @Override
            public Permission get(int index) {
                return new Permission((int) (keys[index] >>> Integer.SIZE), names[(int) keys[index]]);
            }

            @Override
            public int size() {
                return keys.length;
            }
        };
    }
}
