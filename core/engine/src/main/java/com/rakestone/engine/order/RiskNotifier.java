package com.rakestone.engine.order;

import static com.rakestone.protocol.Frame.HEADER_LENGTH;

import com.rakestone.engine.api.EngineOutput;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.state.EntryContext;
import com.rakestone.engine.state.HaltTable;
import com.rakestone.engine.state.PermissionTable;
import com.rakestone.engine.state.ScopeLimitTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.engine.state.WallClockOffsetTable;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.sbe.HaltNoticeEncoder;
import com.rakestone.protocol.sbe.HaltScope;
import com.rakestone.protocol.sbe.LimitsNoticeEncoder;
import com.rakestone.protocol.sbe.RemovedGroupNoticeEncoder;
import com.rakestone.protocol.sbe.RiskStatusEndEncoder;
import com.rakestone.protocol.sbe.ScopeLimitNoticeEncoder;
import com.rakestone.protocol.sbe.SendWindowEncoder;
import com.rakestone.protocol.sbe.WallClockOffsetEncoder;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * Sends strategies the halts and limits that apply to them. Notices are output without a sequence, and not replicated
 * state: each logon gets the complete status, from which its client derives what it missed.
 */
public final class RiskNotifier {
    private final State state;
    private final EntryContext context;
    private final EngineOutput output;
    private final ExpandableArrayBuffer frame = new ExpandableArrayBuffer();
    private final LimitsNoticeEncoder limitsNotice = new LimitsNoticeEncoder();

    public RiskNotifier(EngineServices services) {
        state = services.state();
        context = services.context();
        output = services.output();
    }

    public void sendStatus(int strategyId) {
        state.halts.forEachRow(halt -> sendHalt(strategyId, halt, true));
        sendLimits(state.permissions.streamStrategyRows(strategyId));
        for (HaltScope scope : List.of(HaltScope.FIRM, HaltScope.STRATEGY)) {
            ScopeLimitType.ALL.stream()
                    .filter(type -> type.isValidFor(scope))
                    .forEach(type -> sendScopeLimit(strategyId, scope, type));
        }
        sendMessage(
                strategyId,
                new RiskStatusEndEncoder()
                        .wrap(frame, HEADER_LENGTH)
                        .wallClockOffsetNs(context.wallClockNs - context.journalTimeNs));
    }

    /** Lets a client give each event its Unix time. */
    public void sendWallClockOffsets(long connectionToken) {
        WallClockOffsetTable offsets = state.wallClockOffsets;
        offsets.streamRows()
                .forEach(row -> sendOffset(
                        connectionToken,
                        offsets.get(row, WallClockOffsetTable.JOURNAL_TIME_NS),
                        offsets.get(row, WallClockOffsetTable.OFFSET_NS)));
        sendOffset(connectionToken, context.journalTimeNs, context.wallClockNs - context.journalTimeNs);
    }

    /** The strategy stage then gives the logon no send window. */
    public void forbidShedding(long connectionToken) {
        sendFrame(
                connectionToken,
                new SendWindowEncoder().wrap(frame, HEADER_LENGTH).requestCount(0));
    }

    public void sendRemovedGroupNotice(long connectionToken) {
        sendFrame(connectionToken, new RemovedGroupNoticeEncoder().wrap(frame, HEADER_LENGTH));
    }

    private void sendOffset(long connectionToken, long journalTimeNs, long offsetNs) {
        sendFrame(
                connectionToken,
                new WallClockOffsetEncoder()
                        .wrap(frame, HEADER_LENGTH)
                        .journalTimeNs(journalTimeNs)
                        .offsetNs(offsetNs));
    }

    /** Must follow a change of permissions or routes. */
    public void notifyTopologyChange() {
        streamLoggedOnPermissions().forEach(this::sendResumeOfAccount);
        streamLoggedOnIds().forEach(this::sendStatus);
    }

    /** A strategy that regains an account has missed its resume. */
    private void sendResumeOfAccount(int permission) {
        int accountId = getAccountId(permission);
        if (!state.halts.isHalted(HaltScope.ACCOUNT, accountId)) {
            sendMessage(
                    getStrategyId(permission),
                    new HaltNoticeEncoder()
                            .wrap(frame, HEADER_LENGTH)
                            .targetName(state.accounts.getName(accountId))
                            .venueId(0)
                            .scope(HaltScope.ACCOUNT.value())
                            .isHalted((short) 0));
        }
    }

    /** {@code halt} is a row of the halt table, so a resume must precede its deletion. */
    public void notifyHalt(int halt, boolean isHalted) {
        streamLoggedOnIds().forEach(strategyId -> sendHalt(strategyId, halt, isHalted));
    }

    public void notifyLimitChange(IntPredicate accountIdFilter) {
        sendLimits(streamLoggedOnPermissions().filter(permission -> accountIdFilter.test(getAccountId(permission))));
    }

    public void notifyScopeLimitChange(HaltTarget target, ScopeLimitType type) {
        streamLoggedOnIds()
                .filter(strategyId -> target.scope() == HaltScope.FIRM || strategyId == target.id())
                .forEach(strategyId -> sendScopeLimit(strategyId, target.scope(), type));
    }

    private void sendScopeLimit(int strategyId, HaltScope scope, ScopeLimitType type) {
        ScopeLimitTable limits = state.scopeLimits;
        int row = scope == HaltScope.FIRM ? limits.findFirmRow() : limits.findStrategyRow(strategyId);
        sendMessage(
                strategyId,
                new ScopeLimitNoticeEncoder()
                        .wrap(frame, HEADER_LENGTH)
                        .amount(limits.hasLimit(row, type) ? limits.getShare(row, type) : LimitType.UNSET)
                        .scope(scope.value())
                        .typeIndex((short) type.getIndex()));
    }

    private void sendLimits(IntStream permissions) {
        int revision = state.limitHistory.getRevision();
        permissions.forEach(permission -> sendLimits(getStrategyId(permission), getAccountId(permission), revision));
    }

    private void sendLimits(int strategyId, int accountId, int revision) {
        limitsNotice.wrap(frame, HEADER_LENGTH).revision(revision).account(state.accounts.getName(accountId));
        LimitsNoticeEncoder.LimitsEncoder limits = limitsNotice.limitsCount(LimitType.ALL.size());
        for (int index = 0; index < LimitType.ALL.size(); index++) {
            limits.next().amount(state.limits.getAccountLimit(accountId, LimitType.ALL.get(index)));
        }
        sendMessage(strategyId, limitsNotice);
    }

    private void sendHalt(int strategyId, int halt, boolean isHalted) {
        HaltScope scope = state.halts.getScope(halt);
        int targetId = state.halts.getInt(halt, HaltTable.TARGET_ID);
        if ((scope == HaltScope.STRATEGY && targetId != strategyId)
                || (scope == HaltScope.ACCOUNT && !state.permissions.isPermitted(strategyId, targetId))) {
            return;
        }
        String name = switch (scope) {
            case ACCOUNT -> state.accounts.getName(targetId);
            case SYMBOL -> state.symbols.getName(targetId);
            default -> "";
        };
        sendMessage(
                strategyId,
                new HaltNoticeEncoder()
                        .wrap(frame, HEADER_LENGTH)
                        .targetName(name)
                        .venueId(scope == HaltScope.VENUE ? targetId : 0)
                        .scope(scope.value())
                        .isHalted((short) (isHalted ? 1 : 0)));
    }

    private void sendMessage(int strategyId, MessageEncoderFlyweight message) {
        if (isLoggedOn(strategyId)) {
            sendFrame(state.strategies.get(strategyId, StrategyTable.CONNECTION_TOKEN), message);
        }
    }

    private void sendFrame(long connectionToken, MessageEncoderFlyweight message) {
        Frame.putHeader(frame, 0, message.sbeTemplateId(), message.encodedLength());
        output.onRiskNotice(connectionToken, frame, HEADER_LENGTH + message.encodedLength());
    }

    private IntStream streamLoggedOnIds() {
        return state.strategies.streamIds().filter(this::isLoggedOn);
    }

    private IntStream streamLoggedOnPermissions() {
        return streamLoggedOnIds().flatMap(state.permissions::streamStrategyRows);
    }

    private boolean isLoggedOn(int strategyId) {
        return state.strategies.isSet(strategyId, StrategyTable.IS_LOGGED_ON);
    }

    private int getStrategyId(int permission) {
        return state.permissions.getInt(permission, PermissionTable.STRATEGY_ID);
    }

    private int getAccountId(int permission) {
        return state.permissions.getInt(permission, PermissionTable.ACCOUNT_ID);
    }
}
