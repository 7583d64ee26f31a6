package com.rakestone.engine.allocation;

import static com.rakestone.engine.risk.Amounts.addSaturated;
import static com.rakestone.engine.state.AllocationTable.NO_SYMBOL;
import static com.rakestone.engine.state.AllocationTable.REQUEST_INDEX;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.risk.Amounts;
import com.rakestone.engine.risk.OpenNotionals;
import com.rakestone.engine.risk.Outcome;
import com.rakestone.engine.risk.SharedLimitChecks;
import com.rakestone.engine.state.AccountGroupTable;
import com.rakestone.engine.state.AllocationTable;
import com.rakestone.engine.state.AnswerTable;
import com.rakestone.engine.state.Candidate;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.OpenNotionalAnswerTable;
import com.rakestone.engine.state.PositionCapacity;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.sbe.AllocationKind;
import com.rakestone.protocol.sbe.Reason;
import java.util.function.IntFunction;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2LongHashMap;

/** Admits an order within this group's allocations. Otherwise it denies the order, or defers it and asks for more. */
final class AllocationChecks implements SharedLimitChecks {
    private final State state;
    private final GroupTable group;
    private final AllocationTable allocations;
    private final AnswerTable answers;
    private final OpenNotionalAnswerTable capAnswers;
    private final OpenNotionals openNotionals;
    private final Balances balances;
    private final Overdrafts overdrafts;
    private final AccountGroupTable accountGroups;
    private final Mailbox mailbox;
    private final IntFunction<GroupRole> rolesByRow;

    /** What the orders deferred by the current entry request of each allocation. Empty between entries. */
    private final Long2LongHashMap deferredAmounts = new Long2LongHashMap(0);

    /** The keys of {@link #deferredAmounts}, in an order that does not depend on the map's capacity. */
    private final IntArrayList deferredRows = new IntArrayList();

    /** The allocations that the orders admitted by the current entry have taken below their watermarks. */
    private final IntArrayList lowRows = new IntArrayList();

    private long arrivalIndex;
    private boolean canWait;
    private boolean needsTransfer;
    private boolean isDeferred;

    AllocationChecks(AllocationContext shared, IntFunction<GroupRole> rolesByRow) {
        this.rolesByRow = rolesByRow;
        state = shared.state();
        group = state.group;
        allocations = shared.tables().allocations;
        answers = shared.tables().answers;
        capAnswers = shared.tables().openNotionalAnswers;
        openNotionals = shared.exposure().getOpenNotionals();
        balances = shared.balances();
        overdrafts = new Overdrafts(shared.state());
        accountGroups = shared.tables().accountGroups;
        mailbox = shared.mailbox();
    }

    /** Precedes each attempt to apply the request that was journaled at {@code requestIndex}. */
    void beginAttempt(long requestIndex, boolean isExpired) {
        arrivalIndex = requestIndex;
        canWait = !isExpired;
        needsTransfer = false;
        isDeferred = false;
    }

    boolean isDeferred() {
        return isDeferred;
    }

    @Override
    public boolean checkCandidate(Candidate candidate, long addedQuantity, long addedNotional, Outcome outcome) {
        LimitType positionType = candidate.isSell() ? LimitType.MAX_SHORT_POSITION : LimitType.MAX_LONG_POSITION;
        int lowRowCount = lowRows.size();
        boolean isAdmissible = checkLimit(candidate, positionType, addedQuantity, outcome)
                && (checkLimit(candidate, LimitType.MAX_GROSS_NOTIONAL, addedNotional, outcome)
                        || outcome.markNotional())
                && checkLimit(candidate, LimitType.MAX_ORDERS_PER_SECOND, 1, outcome)
                && checkOverdrafts(candidate, positionType, addedQuantity, outcome);
        isDeferred = isAdmissible && needsTransfer;
        while ((!isAdmissible || isDeferred) && lowRows.size() > lowRowCount) {
            lowRows.popInt();
        }
        return isDeferred ? outcome.defer() : isAdmissible;
    }

    /** Requests what the deferred orders need, and refills, except where an earlier request is still open. */
    void sendRequests() {
        for (int index = 0; index < deferredRows.size(); index++) {
            int row = deferredRows.getInt(index);
            long target = addSaturated(balances.getUsage(row), deferredAmounts.remove(row));
            if (!allocations.isSet(row, REQUEST_INDEX)) {
                rolesByRow.apply(row).requestAllocation(row, target);
            }
        }
        deferredRows.clear();
        while (!lowRows.isEmpty()) {
            int row = lowRows.popInt();
            rolesByRow.apply(row).requestRefill(row);
        }
    }

    /** Returns false after a denial. */
    private boolean checkLimit(Candidate candidate, LimitType type, long requested, Outcome outcome) {
        int accountId = candidate.accountId;
        int symbolId = type.isPerSymbol() ? candidate.symbolId : NO_SYMBOL;
        if (balances.getLimit(accountId, type, symbolId) == LimitValues.UNSET) {
            return outcome.deny(Reason.LIMIT_MISSING, 0, balances.getUsage(accountId, type, symbolId), requested);
        }
        if (requested <= 0) {
            return true;
        }
        long unused = balances.getUnused(accountId, type, symbolId);
        boolean fits = !Amounts.exceedsLimit(requested, unused) && !balances.isFrozen(accountId, type, symbolId);
        int row = allocations.findAllocation(accountId, type, symbolId);
        int watermarkRow = row != NO_ROW ? row : allocations.findAllocation(accountId, type, NO_SYMBOL);
        if (fits && unused - requested >= allocations.get(watermarkRow, AllocationTable.LOW_WATERMARK)) {
            return true;
        }
        if (row == NO_ROW && allocations.size() >= getRowCapacity(accountId)) {
            return fits || outcome.deny(Reason.CAPACITY, getRowCapacity(accountId), allocations.size(), 1);
        }
        row = allocations.findOrAddAllocation(accountId, type, symbolId);
        if (fits) {
            lowRows.addInt(row);
        }
        return fits || deferOrDeny(row, requested, outcome);
    }

    /** Returns false after a denial. The overdraft's answer retries a deferred order, so that needs no request. */
    private boolean checkOverdrafts(Candidate candidate, LimitType type, long addedQuantity, Outcome outcome) {
        if (addedQuantity <= 0 || !overdrafts.blocksAccount(candidate.accountId)) {
            return true;
        }
        if (!canWait || isHomeUnresponsive(candidate.accountId)) {
            long usage = balances.getUsage(candidate.accountId, type, candidate.symbolId);
            return outcome.deny(Reason.ALLOCATION_UNAVAILABLE, usage, usage, addedQuantity);
        }
        needsTransfer = true;
        return true;
    }

    /** An answer decides only the orders that arrived before its request. Later ones may follow a cancel elsewhere. */
    private boolean deferOrDeny(int row, long requested, Outcome outcome) {
        int answer = arrivalIndex <= allocations.get(row, REQUEST_INDEX) ? answers.findAnswer(row) : NO_ROW;
        long usage = balances.getUsage(row);
        if (answers.hasKind(answer, AllocationKind.GRANT_REMAINDER)) {
            long firmUsage = addSaturated(usage, answers.get(answer, AnswerTable.USAGE_ELSEWHERE));
            long limit = answers.get(answer, AnswerTable.LIMIT);
            Reason reason = limit == 0 && (balances.isZeroedByReduceOnly(row) || hasReduceOnlyNotice(row))
                    ? Reason.REDUCE_ONLY
                    : getDenialReason(allocations.getType(row));
            if (!checkCap(row, limit, addSaturated(firmUsage, requested), outcome)
                    || !outcome.checkLimit(reason, limit, firmUsage, requested)) {
                return false;
            }
        }
        if (!canWait
                || answers.hasKind(answer, AllocationKind.GRANT_REACHABLE)
                || isHomeUnresponsive(allocations.getAccountId(row))) {
            return outcome.deny(
                    Reason.ALLOCATION_UNAVAILABLE, addSaturated(usage, balances.getUnused(row)), usage, requested);
        }
        long earlierAmount = deferredAmounts.get(row);
        if (earlierAmount == 0) {
            deferredRows.addInt(row);
        }
        long deferredAmount = addSaturated(earlierAmount, requested);
        if (earlierAmount == 0 || !exceedsAnsweredCap(row, addSaturated(usage, deferredAmount))) {
            deferredAmounts.put(row, deferredAmount);
        }
        needsTransfer = true;
        return true;
    }

    private boolean hasReduceOnlyNotice(int row) {
        return capAnswers.get(capAnswers.findAnswer(row), OpenNotionalAnswerTable.TERM)
                == OpenNotionalAnswerTable.REDUCE_ONLY_TERM;
    }

    /** Denies the order if the open notional has lowered the position limit to {@code cap}, below {@code quantity}. */
    private boolean checkCap(int row, long cap, long quantity, Outcome outcome) {
        int answer = capAnswers.findAnswer(row);
        if (answer == NO_ROW
                || quantity <= cap
                || capAnswers.get(answer, OpenNotionalAnswerTable.LIMIT) == LimitType.NONE) {
            return true;
        }
        long term = openNotionals.computeNotional(allocations.getSymbolId(row), quantity);
        return outcome.deny(
                        capAnswers.isSet(answer, OpenNotionalAnswerTable.IS_FIRM_LIMIT)
                                ? Reason.FIRM_LIMIT
                                : Reason.OPEN_NOTIONAL_LIMIT,
                        capAnswers.get(answer, OpenNotionalAnswerTable.LIMIT),
                        capAnswers.get(answer, OpenNotionalAnswerTable.USAGE),
                        Math.max(0, term - capAnswers.get(answer, OpenNotionalAnswerTable.TERM)))
                || outcome.markNotional();
    }

    /** A demand above a cap gets nothing, so the one that follows such an answer includes only the oldest orders. */
    private boolean exceedsAnsweredCap(int row, long target) {
        if (capAnswers.findAnswer(row) == NO_ROW) {
            return false;
        }
        int answer = answers.findAnswer(row);
        return addSaturated(target, answers.get(answer, AnswerTable.USAGE_ELSEWHERE))
                > answers.get(answer, AnswerTable.LIMIT);
    }

    /** Orders that each waited for a lost home group would fill their strategy's in-flight window, and delay the rest. */
    private boolean isHomeUnresponsive(int accountId) {
        return mailbox.isUnresponsive(accountGroups.getGroupId(accountId, AccountGroupTable.HOME_INDEX));
    }

    private long getRowCapacity(int accountId) {
        return 2 * PositionCapacity.getCapacity(state, accountId)
                + AllocationTable.TYPES.size() * group.get(GroupTable.MAX_ACCOUNTS);
    }

    private static Reason getDenialReason(LimitType type) {
        return switch (type) {
            case MAX_GROSS_NOTIONAL -> Reason.NOTIONAL_LIMIT;
            case MAX_ORDERS_PER_SECOND -> Reason.RATE_LIMIT;
            default -> Reason.POSITION_LIMIT;
        };
    }
}
