package com.rakestone.engine.admin;

import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.CommandResult.Status;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.state.CommandTable;
import com.rakestone.engine.state.StagingStatusTable;
import com.rakestone.engine.state.StagingTable;
import com.rakestone.engine.table.Hashes;
import com.rakestone.protocol.sbe.CommandEntryDecoder;
import com.rakestone.protocol.sbe.CommandType;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** Keeps the results of the latest changes, so that a retry gets its original result and changes nothing. */
final class AppliedCommands {
    private final CommandTable commands;
    private final StagingStatusTable stagingStatus;

    AppliedCommands(CommandTable commands, StagingTable staging) {
        this.commands = commands;
        stagingStatus = staging.status;
    }

    /** Covers the arguments and the staged rows. The author and the reason may differ in a retry. */
    long computeFingerprint(CommandEntryDecoder entry) {
        if (entry.type() == CommandType.REPLACE_KEY) {
            // The first attempt may have raised the generation in the client's file.
            return Hashes.combineHash(Hashes.combineHash(entry.typeRaw(), entry.roleRaw()), entry.targetId());
        }
        long hash = entry.rowCount() == 0 ? 0 : stagingStatus.get(StagingStatusTable.FINGERPRINT);
        for (int index = 0; index < CommandEntryDecoder.BLOCK_LENGTH; index++) {
            hash = Hashes.combineHash(hash, entry.buffer().getByte(entry.offset() + index));
        }
        return hash;
    }

    /** Returns null for a new {@code commandId}. Refuses one that was used with another {@code fingerprint}. */
    @Nullable
    CommandResult findResult(long commandId, long fingerprint) {
        OptionalInt match = commands.findCommand(commandId);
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

    void storeResult(CommandResult result, long fingerprint) {
        int row = commands.appendRow();
        commands.set(row, CommandTable.COMMAND_ID, result.commandId());
        commands.set(row, CommandTable.FINGERPRINT, fingerprint);
        commands.set(row, CommandTable.JOURNAL_INDEX, result.journalIndex());
        commands.set(row, CommandTable.AFFECTED_COUNT, result.affectedCount());
    }
}
