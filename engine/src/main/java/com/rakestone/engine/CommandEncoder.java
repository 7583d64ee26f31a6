package com.rakestone.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.rakestone.engine.api.Attribution;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.sbe.CommandEntryEncoder;
import com.rakestone.protocol.sbe.CommandType;
import com.rakestone.protocol.sbe.HaltScope;
import com.rakestone.protocol.sbe.Role;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** Turns a {@link Command} into journal entries. */
public final class CommandEncoder {
    private final StagedRows rows = new StagedRows();
    private final CommandEntryEncoder entry = new CommandEntryEncoder()
            .wrap(new UnsafeBuffer(new byte[StagedRows.MAX_FRAME_LENGTH]), 0)
            .scope(HaltScope.NULL_VAL)
            .role(Role.NULL_VAL);

    private CommandEncoder() {}

    /**
     * Returns the command's entry frames, headers included: those of its rows, then the one that applies them. They must
     * be journaled in order. Any other entry may come between them, except the rows of another command.
     *
     * @param commandId unique to the command and the same in its retries
     * @throws IllegalArgumentException if a name, ID or text does not fit its field, or a row is repeated
     */
    public static List<byte[]> encodeFrames(long commandId, String author, String reason, Command command) {
        requireLength("author", author, Attribution.MAX_AUTHOR_BYTES);
        requireLength("reason", reason, Attribution.MAX_REASON_BYTES);
        CommandEncoder encoder = new CommandEncoder();
        CommandType type = encoder.encodeArguments(command);
        encoder.entry
                .commandId(commandId)
                .rowCount(encoder.rows.getRowCount())
                .type(type)
                .author(author)
                .reason(reason);
        return encoder.rows.completeFrames(commandId, type == CommandType.QUERY_LIMIT_CHANGES, encoder.entry);
    }

    private CommandType encodeArguments(Command command) {
        if (command instanceof Command.ApplyTopology apply) {
            rows.stageTopology(apply.topology());
            return CommandType.APPLY_TOPOLOGY;
        } else if (command instanceof Command.ExtendTopology extend) {
            extend.routes().forEach(rows::stageRoute);
            extend.strategies().forEach(rows::stageStrategy);
            return CommandType.EXTEND_TOPOLOGY;
        } else if (command instanceof Command.ApplySymbols apply) {
            apply.symbols().forEach(rows::stageSymbol);
            return CommandType.APPLY_SYMBOLS;
        } else if (command instanceof Command.SetLimits set) {
            rows.stageLimits(set.limits());
            return CommandType.SET_LIMITS;
        } else if (command instanceof Command.ApplyLimits apply) {
            apply.limits().accounts().forEach(row -> rows.stageLimits(LimitValues.ofAccount(row)));
            apply.limits().overrides().forEach(row -> rows.stageLimits(LimitValues.ofSymbol(row)));
            return apply.isDryRun() ? CommandType.QUERY_LIMIT_CHANGES : CommandType.APPLY_LIMITS;
        } else if (command instanceof Command.LoadPositions load) {
            load.positions().forEach(rows::stagePosition);
            return CommandType.LOAD_POSITIONS;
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
        } else if (command instanceof Command.OpenDay open) {
            entry.targetId(open.tradingDay());
            return CommandType.OPEN_DAY;
        } else if (command instanceof Command.CloseDay) {
            return CommandType.CLOSE_DAY;
        } else if (command instanceof Command.ClearBreaks) {
            return CommandType.CLEAR_BREAKS;
        } else if (command instanceof Command.TakeSnapshot) {
            return CommandType.TAKE_SNAPSHOT;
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
        } else if (command instanceof Command.QueryHalts) {
            return CommandType.QUERY_HALTS;
        } else if (command instanceof Command.QueryTopology) {
            return CommandType.QUERY_TOPOLOGY;
        } else if (command instanceof Command.QueryPage page) {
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
