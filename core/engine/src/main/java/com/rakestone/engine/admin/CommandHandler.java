package com.rakestone.engine.admin;

import com.rakestone.engine.api.Attribution;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.CommandResult.Status;
import com.rakestone.engine.api.KeyIdentity;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.UnsupportedJournalException;
import com.rakestone.engine.ledger.ImportQueue;
import com.rakestone.engine.ledger.ProvisionalSettlement;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.order.PositionCutoffs;
import com.rakestone.engine.order.RiskNotifier;
import com.rakestone.engine.state.EntryContext;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.StagingTable;
import com.rakestone.engine.strategy.LogonHandler;
import com.rakestone.protocol.sbe.CommandEntryDecoder;
import com.rakestone.protocol.sbe.CommandType;
import com.rakestone.protocol.sbe.MovedExecutionEntryDecoder;
import com.rakestone.protocol.sbe.StagedCurrentPositionDecoder;
import com.rakestone.protocol.sbe.StagedCutoffDecoder;
import com.rakestone.protocol.sbe.StagedExecutionDecoder;
import com.rakestone.protocol.sbe.StagedExtendedSymbolDecoder;
import com.rakestone.protocol.sbe.StagedLimitsDecoder;
import com.rakestone.protocol.sbe.StagedOrderDecoder;
import com.rakestone.protocol.sbe.StagedPositionDecoder;
import com.rakestone.protocol.sbe.StagedSymbolDecoder;
import com.rakestone.protocol.sbe.StagedTickRangeDecoder;
import com.rakestone.protocol.sbe.StagedValuedSymbolDecoder;
import java.util.EnumSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Applies each admin command at most once, and answers every command entry with one result. */
public final class CommandHandler {
    private static final int MAX_ERASED_ROWS_PER_STEP = 4096;
    private static final ResultData NO_DATA = new ResultData.None();

    /** The commands that change positions or permissions in bulk, which an unfinished state image cannot follow. */
    private static final Set<CommandType> IMAGE_ABORTING_TYPES = EnumSet.of(
            CommandType.APPLY_TOPOLOGY,
            CommandType.LOAD_POSITIONS,
            CommandType.LOAD_CLOSING_POSITIONS,
            CommandType.ADJUST_POSITION,
            CommandType.REGAIN_ACCOUNT,
            CommandType.CORRECT_DAY,
            CommandType.CORRECT_CONFIRMED_DAY,
            CommandType.OPEN_DAY,
            CommandType.OPEN_CONFIRMED_DAY);

    private final EngineServices services;
    private final StagingTable stagedRows;
    private final Staging staging;
    private final LimitReevaluation reevaluation;
    private final OrderRevaluation revaluation;
    private final PositionRevaluation positionRevaluation;
    private final AppliedCommands appliedCommands;
    private final TopologyCommands topology;
    private final KeyCommands keys;
    private final StagedSymbols symbols;
    private final SymbolCommands symbolCommands;
    private final LimitCommands limits;
    private final PositionCommands positions;
    private final HaltCommands halts;
    private final DayCommands days;
    private final VersionActivation versions;
    private final SessionCommands sessions;
    private final AccountMoveCommands moves;
    private final TransferHandler transfers;
    private final QueryCommands queryCommands;
    private final RiskNotifier notifier;
    private final ImportQueue imports;
    private final ProvisionalSettlement settlement;
    private final ImportedRows importedRows;

    public CommandHandler(
            EngineServices services, LogonHandler logons, ImportQueue imports, ProvisionalSettlement settlement) {
        this.settlement = settlement;
        this.imports = imports;
        importedRows = new ImportedRows(services.state().staging);
        this.services = services;
        notifier = new RiskNotifier(services);
        stagedRows = services.state().staging;
        reevaluation = new LimitReevaluation(services);
        appliedCommands = new AppliedCommands(services.state());
        Queries queries = new Queries(services);
        topology = new TopologyCommands(services, logons, queries);
        keys = new KeyCommands(services, logons);
        positionRevaluation = new PositionRevaluation(services);
        revaluation = new OrderRevaluation(services, positionRevaluation);
        symbols = new StagedSymbols(services.state());
        symbolCommands = new SymbolCommands(services, revaluation, positionRevaluation);
        limits = new LimitCommands(
                services.state(), notifier, services.exposure().getOpenNotionals());
        positions = new PositionCommands(services);
        transfers = new TransferHandler(services, positions, appliedCommands);
        staging = new Staging(
                services,
                Map.of(
                        StagedSymbolDecoder.TEMPLATE_ID,
                        symbols,
                        StagedValuedSymbolDecoder.TEMPLATE_ID,
                        symbols,
                        StagedExtendedSymbolDecoder.TEMPLATE_ID,
                        symbols,
                        StagedTickRangeDecoder.TEMPLATE_ID,
                        symbols,
                        StagedLimitsDecoder.TEMPLATE_ID,
                        limits,
                        StagedCurrentPositionDecoder.TEMPLATE_ID,
                        positions,
                        StagedCutoffDecoder.TEMPLATE_ID,
                        positions,
                        StagedExecutionDecoder.TEMPLATE_ID,
                        importedRows,
                        StagedOrderDecoder.TEMPLATE_ID,
                        importedRows,
                        StagedPositionDecoder.TEMPLATE_ID,
                        positions));
        sessions = new SessionCommands(services);
        halts = new HaltCommands(services);
        moves = new AccountMoveCommands(services);
        queryCommands = new QueryCommands(services, queries, halts);
        versions = new VersionActivation(services);
        days = new DayCommands(services, logons, staging);
    }

    public Staging getStaging() {
        return staging;
    }

    public boolean hasPendingWork() {
        return services.kills().isPending()
                || reevaluation.isPending()
                || revaluation.isPending()
                || services.state().sessions.findDetachingId() != 0
                || positionRevaluation.isPending()
                || services.state().replaceChainIndex.hasOrphans()
                || staging.hasStaleRows();
    }

    /** Takes one bounded step of each kind of work that applied commands have left. */
    public void continueCommands() {
        services.kills().continueKills();
        sessions.continueDetaches();
        revaluation.continueRevaluation();
        positionRevaluation.continueRevaluation();
        services.state().replaceChainIndex.deleteOrphans();
        reevaluation.continueReviews();
        staging.eraseStaleRows(MAX_ERASED_ROWS_PER_STEP);
    }

    public void applyMovedExecution(MovedExecutionEntryDecoder entry) {
        if (transfers.applyEntry(entry, services.context().index)) {
            services.images().abortImages("a moved account's execution was booked during the state image");
            reevaluation.continueReviews();
        }
    }

    public void applyCommand(CommandEntryDecoder entry, Optional<KeyIdentity> key) {
        if (entry.type() == CommandType.SBE_UNKNOWN || entry.type() == CommandType.NULL_VAL) {
            throw new UnsupportedJournalException(services.context().index, "unknown command type " + entry.typeRaw());
        }
        CommandResult result;
        try {
            result = executeCommand(entry, key);
        } catch (CommandRefusal refusal) {
            result = createFailure(entry, refusal.getStatus(), refusal.getDetail());
        }
        if (stagedRows.isStaging(entry.commandId())) {
            staging.discardRows();
            staging.eraseStaleRows(MAX_ERASED_ROWS_PER_STEP);
        }
        services.output().onCommandResult(result);
    }

    private CommandResult executeCommand(CommandEntryDecoder entry, Optional<KeyIdentity> key) {
        key.ifPresent(keys::recordUse);
        Validation.requireRange("rowCount", entry.rowCount(), 0, StagingTable.MAX_ROW_COUNT);
        int stagedCount = stagedRows.isStaging(entry.commandId()) ? stagedRows.size() : 0;
        if (stagedCount != entry.rowCount()) {
            return createFailure(
                    entry, Status.INCOMPLETE, stagedCount + " of " + entry.rowCount() + " rows are staged");
        }
        EntryContext context = services.context();
        Attribution attribution = new Attribution(
                context.index,
                context.wallClockNs,
                entry.author(),
                entry.reason(),
                key.map(KeyIdentity::toString).orElse(""));
        if (entry.type() == CommandType.QUERY_LIMIT_CHANGES) {
            return createSuccess(
                    entry, staging.requireValidRows(entry.commandId(), limits).previewLimits(attribution));
        }
        if (entry.type() == CommandType.QUERY_TOPOLOGY_CHANGE) {
            return createSuccess(entry, CommandEffect.ofCount(topology.applyTopology(true)));
        }
        if (entry.type() == CommandType.SET_REFERENCE_PRICES) {
            // A feed would displace the operators' commands from the applied commands.
            return createSuccess(
                    entry,
                    CommandEffect.ofCount(symbolCommands.setReferencePrices(
                            staging.requirePreparedRows(entry.commandId(), symbols))));
        }
        if (entry.type() == CommandType.IMPORT_EXECUTIONS || entry.type() == CommandType.QUERY_IMPORT_CHANGES) {
            staging.requireValidRows(entry.commandId(), importedRows).requireRowCount();
            ResultData.ImportProgress progress =
                    imports.startImport(entry.commandId(), entry.type() == CommandType.QUERY_IMPORT_CHANGES);
            return createSuccess(entry, new CommandEffect(progress.rows().size(), progress));
        }
        ResultData answer = entry.type() == CommandType.QUERY_IMPORT
                ? imports.describeProgress()
                : queryCommands.answerQuery(entry);
        return answer != null
                ? createSuccess(entry, new CommandEffect(0, answer))
                : applyChangeOnce(entry, attribution);
    }

    private CommandResult applyChangeOnce(CommandEntryDecoder entry, Attribution attribution) {
        long fingerprint = appliedCommands.computeFingerprint(entry);
        CommandResult result = appliedCommands.findResult(entry.commandId(), fingerprint);
        if (result == null) {
            result = createSuccess(entry, applyChange(entry, attribution));
            if (IMAGE_ABORTING_TYPES.contains(entry.type())) {
                services.images().abortImages("command " + entry.type() + " was applied during the state image");
            }
            reevaluation.continueReviews();
            appliedCommands.storeResult(result, fingerprint);
        } else if (entry.type() == CommandType.CHANGE_VOTERS) {
            appliedCommands.requireLatestVoterChange(result);
        }
        return result;
    }

    private CommandEffect applyChange(CommandEntryDecoder entry, Attribution attribution) {
        long commandId = entry.commandId();
        return switch (entry.type()) {
            case APPLY_TOPOLOGY -> {
                long changeCount = topology.applyTopology(false);
                notifier.notifyTopologyChange();
                yield CommandEffect.ofCount(changeCount);
            }
            case REVOKE_KEYS -> CommandEffect.ofCount(keys.revokeKeys(entry));
            case APPLY_KEYS -> CommandEffect.ofCount(keys.applyKeys(entry));
            case REPLACE_KEY -> CommandEffect.ofCount(keys.replaceKey(entry));
            case APPLY_SYMBOLS ->
                CommandEffect.ofCount(symbolCommands.applySymbols(staging.requirePreparedRows(commandId, symbols)));
            case SET_EXCHANGE_RATE -> symbolCommands.setExchangeRate(entry, symbols);
            case SET_LIMITS -> staging.requireValidRows(commandId, limits).setLimits(attribution);
            case SET_SCOPE_LIMITS -> new ScopeLimitCommands(services).setLimits(entry, attribution);
            case APPLY_LIMITS ->
                staging.requirePreparedRows(commandId, limits).applyLimits(attribution, entry.targetId());
            case LOAD_POSITIONS, LOAD_CLOSING_POSITIONS ->
                CommandEffect.ofCount(
                        staging.requirePreparedRows(commandId, positions).loadPositions(entry));
            case HALT -> CommandEffect.ofCount(halts.haltOrders(entry, attribution));
            case KILL -> CommandEffect.ofCount(halts.killOrders(entry, attribution));
            case RESUME -> CommandEffect.ofCount(halts.resumeOrders(entry));
            case CLOSE_DAY -> {
                long sessionCount = days.closeDay();
                sessions.closeDetachedSessions();
                yield CommandEffect.ofCount(sessionCount);
            }
            case OPEN_DAY -> CommandEffect.ofCount(days.openDay(entry.targetId(), false));
            case OPEN_CONFIRMED_DAY -> CommandEffect.ofCount(days.openDay(entry.targetId(), true));
            case CORRECT_DAY -> CommandEffect.ofCount(days.correctDay(entry.targetId(), false));
            case CORRECT_CONFIRMED_DAY -> CommandEffect.ofCount(days.correctDay(entry.targetId(), true));
            case REOPEN_DAY -> CommandEffect.ofCount(days.reopenDay(entry.targetId()));
            case BEGIN_ACCOUNT_IMPORT -> CommandEffect.ofCount(moves.beginImport(entry.targetName()));
            case IMPORT_FILLED_NOTIONAL -> CommandEffect.ofCount(moves.importFilledNotional(entry));
            case COPY_ACCOUNT -> CommandEffect.ofCount(moves.copyAccount(entry.targetName()));
            case RECORD_MOVE_COUNT ->
                CommandEffect.ofCount(moves.recordMoveCount(entry.targetName(), entry.targetId()));
            case END_ACCOUNT_EXPORT -> CommandEffect.ofCount(moves.endExport(entry.targetName()));
            case ADJUST_POSITION ->
                CommandEffect.ofCount(
                        staging.requirePreparedRows(commandId, positions).adjustPosition());
            case END_EXECUTION_TRANSFER ->
                CommandEffect.ofCount(moves.endExecutionTransfer(entry.targetName(), entry.targetId()));
            case REGAIN_ACCOUNT ->
                CommandEffect.ofCount(moves.regainAccount(
                        entry.targetName(),
                        () -> staging.requirePreparedRows(commandId, positions).addPositions()));
            case RESERVE_SESSION ->
                CommandEffect.ofCount(moves.reserveSession(entry.targetId(), entry.minKeyGeneration()));
            case REGISTER_GROUP -> CommandEffect.ofCount(moves.registerGroup(entry.targetId()));
            case UNREGISTER_GROUP -> {
                // That group has the times of its former accounts' executions.
                new PositionCutoffs(services).forgetExecutions();
                yield CommandEffect.ofCount(moves.unregisterGroup(entry.targetId()));
            }
            case RESYNC_SESSIONS -> CommandEffect.ofCount(sessions.resyncSessions(entry.targetId()));
            case SETTLE_EXECUTIONS ->
                CommandEffect.ofCount(new CutoffCommands(services).settleVenue(entry, settlement));
            case DETACH_SESSIONS -> CommandEffect.ofCount(sessions.detachSessions(entry.targetId()));
            case SET_SEQUENCE_NUMBERS ->
                CommandEffect.ofCount(sessions.setSequenceNumbers(entry.targetId(), entry.targetName()));
            case CLEAR_BREAKS -> {
                sessions.releaseUnreconciledExposure();

                yield CommandEffect.ofCount(services.alarms().clearAlarms());
            }
            case ACTIVATE_VERSION -> CommandEffect.ofCount(versions.applyCommand(entry.targetId()));
            case ACCEPT_JOURNAL -> CommandEffect.ofCount(sessions.acceptJournal());
            case CONFIRM_RESTORE ->
                CommandEffect.ofCount(new RestoreCommands(services).confirmRestore(entry.targetId()));
            case CONFIRM_CANCELS ->
                CommandEffect.ofCount(new RestoreCommands(services).confirmCancels(entry.targetId()));
            case RECONCILE_RESTORE, QUERY_RECONCILIATION ->
                CommandEffect.ofCount(new RestoreCommands(services).reconcileVenue(entry));
            case TAKE_SNAPSHOT -> {
                services.output().onSnapshotRequested();
                yield CommandEffect.ofCount(0);
            }
            case CHANGE_VOTERS -> {
                services.state().group.set(GroupTable.VOTER_CHANGE_INDEX, services.context().index);
                yield CommandEffect.ofCount(0);
            }
            case TRANSFER_PRIMARY, FORCE_JOIN, MOVE_REPLICA -> CommandEffect.ofCount(0);
            default -> throw new IllegalStateException("command type " + entry.type() + " has no handler");
        };
    }

    private CommandResult createSuccess(CommandEntryDecoder entry, CommandEffect effect) {
        return new CommandResult(
                entry.commandId(),
                services.context().index,
                Status.APPLIED,
                "",
                effect.affectedCount(),
                false,
                effect.data());
    }

    private CommandResult createFailure(CommandEntryDecoder entry, Status status, String detail) {
        return new CommandResult(entry.commandId(), services.context().index, status, detail, 0, false, NO_DATA);
    }
}
