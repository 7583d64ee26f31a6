package com.rakestone.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.rakestone.engine.admin.TransferView;
import com.rakestone.engine.api.Attribution;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.KeyIdentity;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolScales;
import com.rakestone.protocol.reference.SymbolTerms;
import com.rakestone.protocol.sbe.CommandEntryEncoder;
import com.rakestone.protocol.sbe.CommandType;
import com.rakestone.protocol.sbe.HaltScope;
import com.rakestone.protocol.sbe.MovedExecutionEntryEncoder;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.protocol.sbe.StageBeginEntryEncoder;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;

/** Turns a {@link Command} into journal entries. */
public final class CommandEncoder {
    private static final Set<CommandType> FILE_TYPES = EnumSet.of(
            CommandType.APPLY_SYMBOLS,
            CommandType.SET_REFERENCE_PRICES,
            CommandType.APPLY_LIMITS,
            CommandType.QUERY_LIMIT_CHANGES,
            CommandType.LOAD_POSITIONS,
            CommandType.LOAD_CLOSING_POSITIONS);

    private static final Set<CommandType> LOAD_TYPES =
            EnumSet.of(CommandType.LOAD_POSITIONS, CommandType.LOAD_CLOSING_POSITIONS);

    private final StagedRows rows = new StagedRows();
    private final CommandEntryEncoder entry = new CommandEntryEncoder()
            .wrap(new UnsafeBuffer(new byte[StagedRows.MAX_FRAME_LENGTH]), 0)
            .scope(HaltScope.NULL_VAL)
            .role(Role.NULL_VAL);

    private int rowCount;
    private int precondition;

    private CommandEncoder() {}

    /**
     * Returns the command's entry frames, headers included: those of its rows, then the one that applies them. They must
     * be journaled in order. Any other entry may come between them, except the rows of another command.
     *
     * @param commandId unique to the command and the same in its retries
     * @throws IllegalArgumentException if a name, ID or text does not fit its field, or a row is repeated
     */
    public static List<byte[]> encodeFrames(long commandId, String author, String reason, Command command) {
        return streamFrames(commandId, author, reason, command).toList();
    }

    /** Converts a command with a file's rows to a {@link Command.PackedFile}. Returns any other command unchanged. */
    public static Command packFile(Command command) {
        if (command instanceof Command.DerivedLoad derived) {
            return new Command.DerivedLoad(packFile(derived.load()), derived.inputFingerprint());
        }
        if (command instanceof Command.PackedFile) {
            return command;
        }
        CommandEncoder encoder = new CommandEncoder();
        CommandType type = encoder.encodeArguments(command);
        return FILE_TYPES.contains(type)
                ? new Command.PackedFile(
                        type,
                        encoder.precondition,
                        encoder.rows.getRowCount(),
                        PackedFrames.packFrames(encoder.rows.listFrames(type)))
                : command;
    }

    /** As {@link #encodeFrames}, and unpacks each frame of a packed file only when it is consumed. */
    public static Stream<byte[]> streamFrames(long commandId, String author, String reason, Command command) {
        requireLength("author", author, Attribution.MAX_AUTHOR_BYTES);
        requireLength("reason", reason, Attribution.MAX_REASON_BYTES);
        CommandEncoder encoder = new CommandEncoder();
        Stream<byte[]> rowFrames = encoder.encodeCommand(command);
        byte[] commandFrame = StagedRows.toFrame(encoder.entry
                .commandId(commandId)
                .rowCount(encoder.rowCount)
                .author(author)
                .reason(reason));
        if (encoder.rowCount == 0) {
            return Stream.of(commandFrame);
        }
        byte[] beginFrame = StagedRows.toFrame(new StageBeginEntryEncoder()
                .wrap(new UnsafeBuffer(new byte[StageBeginEntryEncoder.BLOCK_LENGTH]), 0)
                .commandId(commandId));
        Stream<byte[]> firstFrames = command instanceof Command.AdjustPosition adjust
                        && adjust.event().strategyId() != 0
                ? Stream.of(encodeOffer(commandId, adjust), beginFrame)
                : Stream.of(beginFrame);
        return Stream.concat(firstFrames, Stream.concat(rowFrames, Stream.of(commandFrame)));
    }

    /** A group that routes the account books this entry with its event, and then answers the command as a retry. */
    private static byte[] encodeOffer(long transferId, Command.AdjustPosition adjust) {
        MovedExecutionEntryEncoder offer = new MovedExecutionEntryEncoder()
                .wrap(new UnsafeBuffer(new byte[MovedExecutionEntryEncoder.BLOCK_LENGTH]), 0);
        TransferView.encodeExecution(new ResultData.MovedExecution(transferId, adjust.change(), adjust.event()), offer);
        return StagedRows.toFrame(offer);
    }

    /** Sets the fields of the command's own entry, and returns the frames of its rows. */
    private Stream<byte[]> encodeCommand(Command command) {
        if (command instanceof Command.DerivedLoad derived) {
            if (!(packFile(derived.load()) instanceof Command.PackedFile file && LOAD_TYPES.contains(file.type()))) {
                throw new IllegalArgumentException("load must have one of the types " + LOAD_TYPES);
            }
            entry.targetName(HexFormat.of().toHexDigits(derived.inputFingerprint()));
            return encodeCommand(derived.load());
        }
        return command instanceof Command.PackedFile file ? unpackFile(file) : encodeRows(command);
    }

    private Stream<byte[]> unpackFile(Command.PackedFile file) {
        if (!FILE_TYPES.contains(file.type())) {
            throw new IllegalArgumentException("type " + file.type() + " is not one of " + FILE_TYPES);
        }
        entry.type(file.type()).targetId(file.precondition());
        rowCount = file.rowCount();
        return PackedFrames.unpackFrames(file.frames());
    }

    private Stream<byte[]> encodeRows(Command command) {
        CommandType type = encodeArguments(command);
        entry.type(type);
        rowCount = rows.getRowCount();
        return rows.listFrames(type).stream();
    }

    private CommandType encodeArguments(Command command) {
        if (command instanceof Command.ApplyTopology apply) {
            rows.stageTopology(apply.topology());
            apply.omittedSessions().forEach(rows::stageSessionAddress);
            return CommandType.APPLY_TOPOLOGY;
        } else if (command instanceof Command.ApplyKeys apply) {
            apply.keys().forEach(rows::stageKey);
            return CommandType.APPLY_KEYS;
        } else if (command instanceof Command.ApplySymbols apply) {
            apply.symbols().forEach(rows::stageSymbol);
            return CommandType.APPLY_SYMBOLS;
        } else if (command instanceof Command.SetReferencePrices set) {
            SymbolScales scales = SymbolScales.of(set.scalesBySymbol());
            set.pricesBySymbol()
                    .forEach((symbol, price) -> rows.stageSymbol(new SymbolDefinition(symbol, price, 0, 0, 0)
                            .withTerms(SymbolTerms.ofScale(scales.getScale(symbol)))));
            return CommandType.SET_REFERENCE_PRICES;
        } else if (command instanceof Command.SetLimits set) {
            rows.stageLimits(set.limits());
            return CommandType.SET_LIMITS;
        } else if (command instanceof Command.SetExchangeRate set) {
            rows.stageExchangeRate(set.exchangeRate());
            return encodeName(CommandType.SET_EXCHANGE_RATE, set.currency());
        } else if (command instanceof Command.SetScopeLimits set) {
            new TreeMap<>(set.limits()).forEach((type, limit) -> rows.stageScopeLimit(type, 0, limit));
            new TreeMap<>(set.shares())
                    .forEach((type, shares) -> new TreeMap<>(shares)
                            .forEach((groupId, share) -> rows.stageScopeLimit(type, groupId, share)));
            return encodeTarget(CommandType.SET_SCOPE_LIMITS, set.target());
        } else if (command instanceof Command.ApplyLimits apply) {
            stageLimits(apply.limits());
            return apply.isDryRun() ? CommandType.QUERY_LIMIT_CHANGES : CommandType.APPLY_LIMITS;
        } else if (command instanceof Command.EditLimits edit) {
            stageLimits(edit.limits());
            precondition = edit.revision();
            return encodeId(CommandType.APPLY_LIMITS, precondition);
        } else if (command instanceof Command.LoadPositions load) {
            return encodePositions(CommandType.LOAD_POSITIONS, load.positions(), load.tradingDay());
        } else if (command instanceof Command.LoadClosingPositions load) {
            return encodePositions(CommandType.LOAD_CLOSING_POSITIONS, load.positions(), load.tradingDay());
        } else if (command instanceof Command.LoadCurrentPositions load) {
            load.positions().forEach(rows::stageCurrentPosition);
            precondition = load.tradingDay();
            return encodeId(CommandType.LOAD_POSITIONS, precondition);
        } else if (command instanceof Command.LoadPositionsAsOf load) {
            load.keptPositions().forEach(row -> rows.stageCurrentPosition(new Command.CurrentPosition(row, 0, true)));
            CommandType type = encodePositions(
                    load.isClosing() ? CommandType.LOAD_CLOSING_POSITIONS : CommandType.LOAD_POSITIONS,
                    load.positions(),
                    load.tradingDay());
            rows.stageCutoff(load.cutoff());
            return type;
        } else if (command instanceof Command.ImportExecutions statement) {
            statement.rows().forEach(rows::stageExecution);
            return statement.isDryRun() ? CommandType.QUERY_IMPORT_CHANGES : CommandType.IMPORT_EXECUTIONS;
        } else if (command instanceof Command.QueryTopologyChange query) {
            rows.stageTopology(query.topology());
            return CommandType.QUERY_TOPOLOGY_CHANGE;
        }
        return encodeDayChange(command);
    }

    private void stageLimits(LimitTable limits) {
        limits.accounts().forEach(row -> rows.stageLimits(LimitValues.ofAccount(row)));
        limits.overrides().forEach(row -> rows.stageLimits(LimitValues.ofSymbol(row)));
    }

    private CommandType encodePositions(CommandType type, List<OpeningPosition> positions, int tradingDay) {
        positions.forEach(rows::stagePosition);
        precondition = tradingDay;
        return encodeId(type, tradingDay);
    }

    private CommandType encodeDayChange(Command command) {
        if (command instanceof Command.OpenDay next) {
            return encodeId(CommandType.OPEN_DAY, next.tradingDay());
        } else if (command instanceof Command.OpenConfirmedDay next) {
            return encodeId(CommandType.OPEN_CONFIRMED_DAY, next.tradingDay());
        } else if (command instanceof Command.CorrectDay next) {
            return encodeId(
                    next.isConfirmed() ? CommandType.CORRECT_CONFIRMED_DAY : CommandType.CORRECT_DAY,
                    next.tradingDay());
        } else if (command instanceof Command.ReopenDay reopen) {
            return encodeId(CommandType.REOPEN_DAY, reopen.tradingDay());
        }
        return command instanceof Command.CloseDay ? CommandType.CLOSE_DAY : encodeAccountMove(command);
    }

    private CommandType encodeAccountMove(Command command) {
        if (command instanceof Command.BeginAccountImport begin) {
            return encodeName(CommandType.BEGIN_ACCOUNT_IMPORT, begin.account());
        } else if (command instanceof Command.ImportFilledNotional copy) {
            entry.targetId((int) (copy.filledNotional() >> Integer.SIZE)).minKeyGeneration((int) copy.filledNotional());
            return encodeName(CommandType.IMPORT_FILLED_NOTIONAL, copy.account());
        } else if (command instanceof Command.CopyAccount copy) {
            return encodeName(CommandType.COPY_ACCOUNT, copy.account());
        } else if (command instanceof Command.RecordMoveCount move) {
            entry.targetId(move.moveCount());
            return encodeName(CommandType.RECORD_MOVE_COUNT, move.account());
        } else if (command instanceof Command.EndAccountExport end) {
            return encodeName(CommandType.END_ACCOUNT_EXPORT, end.account());
        } else if (command instanceof Command.AdjustPosition adjust) {
            rows.stagePosition(adjust.change());
            return CommandType.ADJUST_POSITION;
        } else if (command instanceof Command.RegainAccount regain) {
            regain.positions().forEach(rows::stagePosition);
            return encodeName(CommandType.REGAIN_ACCOUNT, regain.account());
        } else if (command instanceof Command.QueryAccountCopy query) {
            return encodeName(CommandType.QUERY_ACCOUNT_COPY, query.account());
        } else if (command instanceof Command.QueryBookedTransfer query) {
            return encodeName(CommandType.QUERY_BOOKED_TRANSFER, HexFormat.of().toHexDigits(query.transferId()));
        } else if (command instanceof Command.QueryTransfers query) {
            entry.targetId(query.holderId());
            return CommandType.QUERY_TRANSFERS;
        } else if (command instanceof Command.EndExecutionTransfer end) {
            entry.targetId(end.holderId());
            return encodeName(CommandType.END_EXECUTION_TRANSFER, HexFormat.of().toHexDigits(end.transferId()));
        } else if (command instanceof Command.ReserveSession reserve) {
            entry.minKeyGeneration(reserve.groupId());
            return encodeId(CommandType.RESERVE_SESSION, reserve.sessionId());
        } else if (command instanceof Command.RegisterGroup register) {
            return encodeId(CommandType.REGISTER_GROUP, register.groupId());
        } else if (command instanceof Command.UnregisterGroup unregister) {
            return encodeId(CommandType.UNREGISTER_GROUP, unregister.groupId());
        }
        return encodeControl(command);
    }

    private CommandType encodeControl(Command command) {
        if (command instanceof Command.Halt halt) {
            return encodeTarget(CommandType.HALT, halt.target());
        } else if (command instanceof Command.Kill kill) {
            return encodeTarget(CommandType.KILL, kill.target());
        } else if (command instanceof Command.Resume resume) {
            return encodeTarget(CommandType.RESUME, resume.target());
        } else if (command instanceof Command.RevokeKeys revoke) {
            entry.role(revoke.role()).targetId(revoke.principalId()).minKeyGeneration(revoke.minGeneration());
            return CommandType.REVOKE_KEYS;
        } else if (command instanceof Command.ReplaceKey replace) {
            KeyIdentity key = replace.key();
            entry.role(key.role()).targetId(key.id()).minKeyGeneration(key.generation());
            return encodeName(CommandType.REPLACE_KEY, key.name());
        } else if (command instanceof Command.ClearBreaks) {
            return CommandType.CLEAR_BREAKS;
        } else if (command instanceof Command.ResyncSessions resync) {
            entry.targetId(resync.venueId());
            return CommandType.RESYNC_SESSIONS;
        } else if (command instanceof Command.SettleExecutions settle) {
            entry.targetId(settle.venueId()).minKeyGeneration(settle.bustsRecoveredFills() ? 1 : 0);
            return encodeName(CommandType.SETTLE_EXECUTIONS, HexFormat.of().toHexDigits(settle.cutoffNs()));
        } else if (command instanceof Command.DetachSessions detach) {
            entry.targetId(detach.venueId());
            return CommandType.DETACH_SESSIONS;
        } else if (command instanceof Command.SetSequenceNumbers numbers) {
            entry.targetId(numbers.sessionId());
            return encodeName(
                    CommandType.SET_SEQUENCE_NUMBERS,
                    HexFormat.of().toHexDigits(numbers.outboundNumber())
                            + HexFormat.of().toHexDigits(numbers.inboundNumber()));
        } else if (command instanceof Command.ActivateVersion activate) {
            entry.targetId(activate.version());
            return CommandType.ACTIVATE_VERSION;
        } else if (command instanceof Command.TakeSnapshot) {
            return CommandType.TAKE_SNAPSHOT;
        } else if (command instanceof Command.AcceptJournal) {
            return CommandType.ACCEPT_JOURNAL;
        } else if (command instanceof Command.ConfirmRestore confirm) {
            return encodeId(CommandType.CONFIRM_RESTORE, confirm.tradingDay());
        } else if (command instanceof Command.ConfirmCancels confirm) {
            return encodeId(CommandType.CONFIRM_CANCELS, confirm.venueId());
        } else if (command instanceof Command.ReconcileRestore statement) {
            entry.targetId(statement.venueId()).minKeyGeneration(statement.recoveredFillCount());
            return encodeName(
                    statement.isDryRun() ? CommandType.QUERY_RECONCILIATION : CommandType.RECONCILE_RESTORE,
                    HexFormat.of().toHexDigits(statement.cutoffNs()));
        } else if (command instanceof Command.RecordVoterChange change) {
            entry.targetId(change.voterCount());
            return CommandType.CHANGE_VOTERS;
        } else if (command instanceof Command.RecordReplicaAction action) {
            entry.targetId(action.replicaId());
            return CommandType.valueOf(action.action().name());
        }
        return encodeQuery(command);
    }

    private CommandType encodeQuery(Command command) {
        if (command instanceof Command.QueryLimitHistory query) {
            return encodeName(CommandType.QUERY_LIMIT_HISTORY, query.account());
        } else if (command instanceof Command.QueryOpenOrders query) {
            return encodeTarget(CommandType.QUERY_OPEN_ORDERS, query.target());
        } else if (command instanceof Command.QueryTopology) {
            return CommandType.QUERY_TOPOLOGY;
        } else if (command instanceof Command.QueryLaterExecutions query) {
            return encodeName(CommandType.QUERY_LATER_EXECUTIONS, HexFormat.of().toHexDigits(query.cutoffNs()));
        } else if (command instanceof Command.QueryImport) {
            return CommandType.QUERY_IMPORT;
        } else if (command instanceof Command.QueryGroupState) {
            return CommandType.QUERY_GROUP_STATE;
        } else if (command instanceof Command.QueryPage page) {
            if (page.query() instanceof Command.QueryOrders) {
                entry.minKeyGeneration(page.cursor());
            }
            entry.targetId(page.cursor());
            return encodePagedQuery(page.query());
        }
        return encodePagedQuery(command);
    }

    private CommandType encodePagedQuery(Command command) {
        if (command instanceof Command.QueryExposure query) {
            return encodeName(
                    query.includesPositions() ? CommandType.QUERY_POSITIONS : CommandType.QUERY_EXPOSURE,
                    query.account());
        } else if (command instanceof Command.QueryLimits query) {
            return encodeName(CommandType.QUERY_LIMITS, query.account());
        } else if (command instanceof Command.QueryOrders query) {
            return encodeTarget(CommandType.QUERY_ORDERS, query.target());
        } else if (command instanceof Command.QuerySymbols query) {
            return encodeName(CommandType.QUERY_SYMBOLS, query.symbol());
        } else if (command instanceof Command.QueryBookedPositions) {
            return CommandType.QUERY_BOOKED_POSITIONS;
        } else if (command instanceof Command.QueryAllocations query) {
            return encodeName(
                    query.includesSymbols() ? CommandType.QUERY_SYMBOL_ALLOCATIONS : CommandType.QUERY_ALLOCATIONS,
                    query.account());
        }
        throw new IllegalArgumentException(
                "command " + command.getClass().getSimpleName() + " is not a query with pages");
    }

    private CommandType encodeTarget(CommandType type, HaltTarget target) {
        entry.scope(target.scope()).targetId(target.id());
        return encodeName(type, target.name());
    }

    private CommandType encodeId(CommandType type, int targetId) {
        entry.targetId(targetId);
        return type;
    }

    private CommandType encodeName(CommandType type, String name) {
        if (!name.isEmpty()) {
            Names.requireValid("name", name);
        }
        entry.targetName(name);
        return type;
    }

    private static void requireLength(String fieldName, String text, int maxBytes) {
        if (text.getBytes(UTF_8).length > maxBytes) {
            throw new IllegalArgumentException(fieldName + " '" + text + "' is longer than " + maxBytes + " bytes");
        }
    }
}
