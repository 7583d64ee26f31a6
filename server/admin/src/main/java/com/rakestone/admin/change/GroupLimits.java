package com.rakestone.admin.change;

import com.rakestone.admin.GroupRequests;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.SymbolLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The limits that one group has journaled. */
record GroupLimits(int revision, List<LimitValues> rows) {
    static GroupLimits read(GroupRequests requests, int groupId) {
        int revision = requests.executeStep(groupId, new Command.QueryGroupState())
                .getData(ResultData.GroupState.class)
                .limitRevision();
        return new GroupLimits(
                revision,
                requests
                        .executeStep(groupId, new Command.QueryLimits(""))
                        .getData(ResultData.LimitRows.class)
                        .rows()
                        .stream()
                        .filter(row -> LimitType.ALL.stream().anyMatch(type -> row.getLimit(type) != LimitValues.UNSET))
                        .toList());
    }

    List<LimitValues> selectRows(Set<String> accounts) {
        return rows.stream().filter(row -> accounts.contains(row.account())).toList();
    }

    /** Returns the command that replaces the rows of {@code accounts} by {@code newRows}. */
    Command buildReplacement(Set<String> accounts, List<LimitValues> newRows) {
        List<AccountLimits> accountRows = new ArrayList<>();
        List<SymbolLimits> overrides = new ArrayList<>();
        Stream.concat(rows.stream().filter(row -> !accounts.contains(row.account())), newRows.stream())
                .forEach(row -> {
                    if (row.symbol().equals(LimitValues.ALL_SYMBOLS)) {
                        accountRows.add(AccountLimits.of(row.account(), row::getLimit));
                    } else {
                        overrides.add(new SymbolLimits(
                                row.account(), row.symbol(), row.maxLongPosition(), row.maxShortPosition()));
                    }
                });
        return new Command.EditLimits(new LimitTable(accountRows, overrides), revision);
    }
}
