package com.rakestone.engine.order;

import com.rakestone.engine.state.State;

/** A drop copy reads only the strategies that have its account, or that have lost it in the trading day. */
public final class FormerAccounts {
    private FormerAccounts() {}

    /** Must follow the event of an earlier day's execution, whose strategy may have lost the account before today. */
    public static void recordExecution(EngineServices services, int strategyId, int accountId) {
        State state = services.state();
        if (!state.permissions.isPermitted(strategyId, accountId)
                && accountId >= 0
                && !state.formerPermissions.isPermitted(strategyId, accountId)) {
            state.formerPermissions.findOrInsertRow(strategyId, accountId);
            services.output().onReferenceDataChanged(state.copyReferenceData());
        }
    }
}
