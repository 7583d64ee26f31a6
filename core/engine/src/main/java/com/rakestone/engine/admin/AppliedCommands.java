package com.rakestone.engine.admin;

import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.CommandResult.Status;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.state.CommandTable;
import com.rakestone.engine.state.FormerCommandTable;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.StagingStatusTable;
import com.rakestone.engine.state.StagingTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.table.Hashes;
import com.rakestone.protocol.sbe.CommandEntryDecoder;
import com.rakestone.protocol.sbe.CommandType;
import com.rakestone.protocol.sbe.StagedSessionAddressDecoder;
import com.rakestone.protocol.sbe.StagedSessionDecoder;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps the results of the latest changes, so that a retry gets its original result and changes nothing. */
final class AppliedCommands {
    /** A transfer's ID identifies its execution, whether a command or a message carries it. */
    private static final long TRANSFER_FINGERPRINT = CommandType.ADJUST_POSITION.value();

    private final CommandTable commands;
    private final FormerCommandTable formerCommands;
    private final StagingTable staging;
    private final GroupTable group;

    AppliedCommands(State state) {
        commands = state.commands;
        formerCommands = state.formerCommands;
        staging = state.staging;
        group = state.group;
    }

    /** Covers the arguments and the staged rows. The author and the reason may differ in a retry. */
    long computeFingerprint(CommandEntryDecoder entry) {
        if (entry.type() == CommandType.REPLACE_KEY) {
            // The first attempt may have raised the generation in the client's file.
            return Hashes.combineHash(Hashes.combineHash(entry.typeRaw(), entry.roleRaw()), entry.targetId());
        }
        return switch (entry.type()) {
            // The client selects REOPEN_DAY if the group has closed that day.
            case OPEN_DAY, OPEN_CONFIRMED_DAY, REOPEN_DAY ->
                Hashes.combineHash(Hashes.combineHash(0, CommandType.OPEN_DAY.value()), entry.targetId());
            case ADJUST_POSITION -> TRANSFER_FINGERPRINT;
            case APPLY_TOPOLOGY -> entry.rowCount() == 0 ? hashEntry(entry) : hashPlannedTopology();
            case LOAD_POSITIONS, LOAD_CLOSING_POSITIONS ->
                entry.targetName().isEmpty()
                        ? hashEntry(entry)
                        : entry.targetName().chars().asLongStream().reduce(0, Hashes::combineHash);
            default -> hashEntry(entry);
        };
    }

    /** Skips the addresses of omitted sessions, which the client lists only while the group has those sessions. */
    private long hashPlannedTopology() {
        Set<Integer> plannedIds =
                Set.copyOf(staging.decodeRows(new StagedSessionDecoder(), StagedSessionDecoder::sessionId));
        StagedSessionAddressDecoder address = new StagedSessionAddressDecoder();
        long hash = 0;
        for (int row = 1; row <= staging.size(); row++) {
            int type = staging.getInt(row, StagingTable.ENTRY_TYPE);
            if (type != StagedSessionAddressDecoder.TEMPLATE_ID
                    || plannedIds.contains(staging.decodeRow(row, address).sessionId())) {
                hash = staging.hashRow(hash, row);
            }
        }
        return hash;
    }

    private long hashEntry(CommandEntryDecoder entry) {
        long hash = entry.rowCount() == 0 ? 0 : staging.status.get(StagingStatusTable.FINGERPRINT);
        for (int index = 0; index < CommandEntryDecoder.BLOCK_LENGTH; index++) {
            hash = Hashes.combineHash(hash, entry.buffer().getByte(entry.offset() + index));
        }
        return hash;
    }

    /** Returns null for a new {@code commandId}. Refuses one that was used with another {@code fingerprint}. */
    @Nullable
    CommandResult findResult(long commandId, long fingerprint) {
        OptionalInt match = commands.findCommand(commandId);
        if (match.isEmpty() && formerCommands.containsId(commandId)) {
            if (fingerprint == TRANSFER_FINGERPRINT) {
                return new CommandResult(commandId, 0, Status.APPLIED, "", 1, true, new ResultData.None());
            }
            throw new CommandRefusal("commandId " + commandId
                    + " was applied earlier, and its result is no longer stored; nothing was changed");
        }
        if (match.isEmpty()) {
            return null;
        }
        int row = match.getAsInt();
        long journalIndex = commands.get(row, CommandTable.JOURNAL_INDEX);
        if (commands.get(row, CommandTable.FINGERPRINT) != fingerprint) {
            throw new CommandRefusal(
                    "commandId " + commandId + " was used by another command at journal index " + journalIndex);
        }
        long affectedCount = commands.get(row, CommandTable.AFFECTED_COUNT);
        return new CommandResult(
                commandId, journalIndex, Status.APPLIED, "", affectedCount, true, new ResultData.None());
    }

    /** The primary continues a change of the voters at each retry, which would undo a later change. */
    void requireLatestVoterChange(CommandResult retry) {
        long latestIndex = group.get(GroupTable.VOTER_CHANGE_INDEX);
        if (retry.journalIndex() != latestIndex) {
            throw new CommandRefusal("commandId " + retry.commandId()
                    + " is superseded by the change of the voters at journal index " + latestIndex
                    + "; this retry changed nothing");
        }
    }

    void storeTransfer(long transferId, long journalIndex) {
        storeResult(
                new CommandResult(transferId, journalIndex, Status.APPLIED, "", 1, false, new ResultData.None()),
                TRANSFER_FINGERPRINT);
    }

    void storeResult(CommandResult result, long fingerprint) {
        commands.findReplacedRow().ifPresent(row -> formerCommands.addId(commands.get(row, CommandTable.COMMAND_ID)));
        int row = commands.appendRow();
        commands.set(row, CommandTable.COMMAND_ID, result.commandId());
        commands.set(row, CommandTable.FINGERPRINT, fingerprint);
        commands.set(row, CommandTable.JOURNAL_INDEX, result.journalIndex());
        commands.set(row, CommandTable.AFFECTED_COUNT, result.affectedCount());
    }
}
