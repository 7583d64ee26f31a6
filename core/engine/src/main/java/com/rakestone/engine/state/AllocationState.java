package com.rakestone.engine.state;

import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.TableSet;

/** The tables of limits that several groups share. All are empty unless an account spans groups. */
public final class AllocationState {
    public final AccountGroupTable accountGroups = new AccountGroupTable();
    public final PeerTable peers = new PeerTable();
    public final OutboxTable outbox = new OutboxTable();
    public final AllocationTable allocations = new AllocationTable();
    public final HolderTable holders = new HolderTable(allocations, accountGroups);
    public final AnswerTable answers = new AnswerTable();
    public final OpenNotionalAnswerTable openNotionalAnswers = new OpenNotionalAnswerTable();
    public final WaitingRequestTable waitingRequests = new WaitingRequestTable();

    /** The set of (strategy ID, client order ID) that waiting requests name. */
    public final KeyedTable blockedIds = new KeyedTable(KeyedTable.createKeyedLayout(), 0);

    /** The set of (0, allocation) with a deficit or an unanswered demand, which the home group reviews on a timer. */
    public final KeyedTable unsettled = new KeyedTable(KeyedTable.createKeyedLayout(), 0);

    /** The set of (divisor, allocation) that the home group has recalled: a divisor of 1 for all, or 2 for half. */
    public final KeyedTable postponedRecalls = new KeyedTable(KeyedTable.createKeyedLayout(), 0);

    /** The set of (recall scope, allocation) whose answer must follow a release of other symbols. */
    public final KeyedTable wideRecalls = new KeyedTable(KeyedTable.createKeyedLayout(), 0);

    /** The set of (0, holder) whose overdraft is answered when the pending review of the limits has ended. */
    public final KeyedTable postponedOverdrafts = new KeyedTable(KeyedTable.createKeyedLayout(), 0);

    void addTables(TableSet tables) {
        tables.addTable("account_groups", accountGroups)
                .addTable("peers", peers)
                .addTable("outbox", outbox)
                .addTable("allocations", allocations)
                .addTable("holders", holders)
                .addTable("answers", answers)
                .addTable("waiting_requests", waitingRequests)
                .addTable("waiting_request_tails", waitingRequests.tails)
                .addTable("blocked_ids", blockedIds)
                .addTable("unsettled", unsettled)
                .addTable("postponed_recalls", postponedRecalls)
                .addTable("open_notional_answers", openNotionalAnswers)
                .addTable("wide_recalls", wideRecalls)
                .addTable("postponed_overdrafts", postponedOverdrafts);
    }
}
