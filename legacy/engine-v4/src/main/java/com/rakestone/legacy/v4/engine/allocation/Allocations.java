package com.rakestone.legacy.v4.engine.allocation;

import static com.rakestone.legacy.v4.engine.state.AllocationTable.NO_SYMBOL;
import static com.rakestone.legacy.v4.engine.table.SlotTable.NO_ROW;

import com.rakestone.legacy.v4.engine.api.AllocationOutbox;
import com.rakestone.legacy.v4.engine.api.Topology;
import com.rakestone.legacy.v4.engine.risk.Exposure;
import com.rakestone.legacy.v4.engine.risk.SharedLimitChecks;
import com.rakestone.legacy.v4.engine.state.AccountTable;
import com.rakestone.legacy.v4.engine.state.Alarms;
import com.rakestone.legacy.v4.engine.state.AllocationTable;
import com.rakestone.legacy.v4.engine.state.AnswerTable;
import com.rakestone.legacy.v4.engine.state.EntryContext;
import com.rakestone.legacy.v4.engine.state.GroupTable;
import com.rakestone.legacy.v4.engine.state.PeerTable;
import com.rakestone.legacy.v4.engine.state.PositionTable;
import com.rakestone.legacy.v4.engine.state.ReviewTable;
import com.rakestone.legacy.v4.engine.state.State;
import com.rakestone.legacy.v4.engine.state.WaitingRequestTable;
import com.rakestone.legacy.v4.protocol.reference.LimitType;
import com.rakestone.legacy.v4.protocol.sbe.AllocationConfirmationEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.AllocationEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.AllocationKind;
import com.rakestone.legacy.v4.protocol.sbe.PeerGenerationEntryDecoder;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** The state machine's entry point to shared limits. Its review methods ignore accounts that are not shared. */
public final class Allocations {
    private final State state;
    private final Alarms alarms;
    private final AllocationContext context;
    private final AllocationTable allocations;
    private final SharedAccounts accounts;
    private final HomeRole home;
    private final MemberRole member;
    private final AllocationChecks checks;
    private final BalanceExchange exchange;
    private final IntConsumer answerDiscarder = this::discardAnswer;

    public Allocations(State state, EntryContext entry, Exposure exposure, Alarms alarms) {
        this.state = state;
        this.alarms = alarms;
        context = new AllocationContext(
                state,
                entry,
                exposure,
                new Balances(state, exposure),
                new Mailbox(state.shared, state.accounts, state.symbols, state.group, state.review, entry));
        allocations = state.shared.allocations;
        accounts = new SharedAccounts(state, exposure.getOpenNotionals());
        home = new HomeRole(context);
        member = new MemberRole(context);
        exchange = new BalanceExchange(context, member);
        checks = new AllocationChecks(context, this::getRole);
    }

    public SharedLimitChecks getLimitChecks() {
        return checks;
    }

    public AllocationOutbox getOutbox() {
        return context.mailbox();
    }

    public AllocationQueries createQueries() {
        return new AllocationQueries(context);
    }

    /** Returns the journal time from which waiting requests are retried, or {@link Long#MAX_VALUE}. */
    public long getNextTimerNs() {
        return Math.max(getRetryDueTimeNs(), state.shared.waitingRequests.getNextRetryTimeNs());
    }

    private long getRetryDueTimeNs() {
        if (state.shared.answers.size() > 0) {
            return 0;
        }
        WaitingRequestTable queue = state.shared.waitingRequests;
        long expiryTimeNs = queue.size() == 0
                ? Long.MAX_VALUE
                : queue.get(queue.getOldest(), WaitingRequestTable.ARRIVAL_TIME_NS)
                        + state.group.getMaxAllocationWaitNs();
        long reviewTimeNs = state.group.get(GroupTable.NEXT_ALLOCATION_REVIEW_NS);
        long timerNs = reviewTimeNs == 0 ? expiryTimeNs : Math.min(reviewTimeNs, expiryTimeNs);
        return state.shared.wideRecalls.size() == 0
                ? timerNs
                : Math.min(timerNs, state.review.get(ReviewTable.NEXT_WIDE_RECALL_NS));
    }

    /** Applies a validated part of the topology. */
    public void applySharing(Topology.Sharing sharing) {
        state.group.set(GroupTable.GROUP_ID, sharing.groupId());
        state.group.set(GroupTable.MAX_ALLOCATION_WAIT_MS, sharing.maxWaitMs());
        for (Topology.SharedAccount account : sharing.accounts()) {
            int accountId = state.accounts.internName(account.account());
            if (accounts.addGroups(accountId, account.groupIds())) {
                reviewLimits(accountId, false);
            }
        }
    }

    /** Follows a change of the limits of a position without an override. */
    public void reviewDefaultLimits(int position) {
        int accountId = state.positions.getInt(position, PositionTable.ACCOUNT_ID);
        for (LimitType type : AllocationTable.TYPES) {
            if (isShared(accountId) && type.isPerSymbol() && !hasBaseDeficit(accountId, type)) {
                reviewUsage(accountId, type, state.positions.getInt(position, PositionTable.SYMBOL_ID));
            }
        }
    }

    /** Follows a change of the limits of an allocation row with a symbol. */
    public void reviewSymbolRow(int row) {
        if (!hasBaseDeficit(allocations.getAccountId(row), allocations.getType(row))) {
            getRole(row).reviewAllocation(row);
        }
    }

    /**
     * Follows a change of the account's limits.
     *
     * @param areSymbolsReviewed whether the caller has reviewed each of its positions and symbol rows since the change
     */
    public void reviewLimits(int accountId, boolean areSymbolsReviewed) {
        if (!isShared(accountId)) {
            return;
        }
        for (LimitType type : AllocationTable.TYPES) {
            int row = allocations.findOrAddAllocation(accountId, type, NO_SYMBOL);
            boolean isReviewedBaseRow = areSymbolsReviewed && type.isPerSymbol();
            if (context.balances().isHome(accountId)) {
                home.redistributeLimit(row, isReviewedBaseRow);
            } else if (!isReviewedBaseRow) {
                member.reviewAllocation(row);
            }
        }
    }

    /** Follows the last step of the pending reviews. */
    public void finishReviews() {
        home.answerPostponedOverdrafts();
    }

    /** Follows an execution or a new opening position. */
    public void reviewPosition(int position) {
        int accountId = state.positions.getInt(position, PositionTable.ACCOUNT_ID);
        if (isShared(accountId)) {
            int symbolId = state.positions.getInt(position, PositionTable.SYMBOL_ID);
            reviewUsage(accountId, LimitType.MAX_LONG_POSITION, symbolId);
            reviewUsage(accountId, LimitType.MAX_SHORT_POSITION, symbolId);
            reviewUsage(accountId, LimitType.MAX_GROSS_NOTIONAL, NO_SYMBOL);
        }
    }

    /** Follows a revaluation of working orders. */
    public void reviewGrossNotionals() {
        IntStream.range(0, state.accounts.size())
                .filter(this::isShared)
                .forEach(accountId -> reviewUsage(accountId, LimitType.MAX_GROSS_NOTIONAL, NO_SYMBOL));
    }

    public void applyConfirmation(AllocationConfirmationEntryDecoder entry) {
        context.mailbox()
                .confirmMessages(
                        entry.groupId(), entry.number() - context.mailbox().getNumberBase(entry.groupId()));
    }

    /** Follows a restore, once the venues' fills are counted. */
    public void discardBalances() {
        exchange.discardBalances();
    }

    public void applyPeerGeneration(PeerGenerationEntryDecoder entry) {
        exchange.applyPeerGeneration(entry.groupId(), entry.journalGeneration());
    }

    public void reviewAllLimits() {
        IntStream.range(0, state.accounts.size()).forEach(accountId -> reviewLimits(accountId, false));
    }

    public void applyMessage(AllocationEntryDecoder message) {
        int ownGroupId = state.group.getInt(GroupTable.GROUP_ID);
        if (message.groupId() == 0 || message.groupId() == ownGroupId) {
            raiseInvalidMessage(message);
        } else if (context.mailbox().acceptMessage(message)) {
            applyAcceptedMessage(message);
        }
    }

    private void applyAcceptedMessage(AllocationEntryDecoder message) {
        if (message.kind() == AllocationKind.BALANCES_END) {
            state.shared.peers.setFlag(message.groupId(), PeerTable.IS_AWAITING_BALANCES, false);
            reviewAllLimits();
            return;
        }
        int row = accounts.resolveAllocation(message);
        if (row == NO_ROW || !applyOrRefuse(row, message)) {
            raiseInvalidMessage(message);
        }
    }

    void fireDueTimer() {
        home.fireDueTimer();
    }

    /** Finishes the requests for allocation whose answers the waiting orders have seen, and the recalls behind them. */
    void discardAnswers() {
        member.answerPostponedRecalls();
        state.shared.answers.forEachRow(answerDiscarder);
    }

    AllocationContext getContext() {
        return context;
    }

    AllocationChecks getAllocationChecks() {
        return checks;
    }

    /** A member that this group does not know yet is granted nothing, and asks again. */
    private boolean applyOrRefuse(int row, AllocationEntryDecoder message) {
        if (getRole(row).applyMessage(row, message)) {
            return true;
        }
        boolean isRequest = SharedAccounts.isRequest(message.kind());
        if (isRequest) {
            context.mailbox().sendMessage(message.groupId(), row, AllocationKind.GRANT, 0);
        }
        return isRequest;
    }

    private void raiseInvalidMessage(AllocationEntryDecoder message) {
        alarms.raiseMalformedEntry("allocation message " + message.number() + " from group " + message.groupId()
                + " is invalid, or the groups disagree about the account's home group");
    }

    private void discardAnswer(int answer) {
        int row = state.shared.answers.getInt(answer, AnswerTable.ALLOCATION);
        state.shared.answers.deleteRow(answer);
        state.shared.openNotionalAnswers.discardAnswer(row);
        allocations.set(row, AllocationTable.REQUEST_INDEX, 0);
        getRole(row).reviewAllocation(row);
    }

    private void reviewUsage(int accountId, LimitType type, int symbolId) {
        if (context.balances().getUnused(accountId, type, symbolId) < 0) {
            int row = allocations.findOrAddAllocation(accountId, type, symbolId);
            getRole(row).reviewAllocation(row);
        }
    }

    /** Such a deficit freezes every symbol, and its end reviews them. */
    private boolean hasBaseDeficit(int accountId, LimitType type) {
        return context.balances().getUnused(accountId, type, NO_SYMBOL) < 0;
    }

    private boolean isShared(int accountId) {
        return state.accounts.isSet(accountId, AccountTable.IS_SHARED);
    }

    private GroupRole getRole(int row) {
        return context.balances().isHome(allocations.getAccountId(row)) ? home : member;
    }
}
